package engine

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

func resolveTableName(ctx *sql.Context, name sqlparser.TableName) backend.TableName {
	return backend.TableName{Database: cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), Name: name.Name.String()}
}

// writesOnlyTemporaryTables reports whether each target of tree certainly is a temporary table.
func writesOnlyTemporaryTables(ctx *sql.Context, tree sqlparser.Statement) bool {
	// isTemporary takes an empty alias or column for any.
	isTemporary := func(from sqlparser.TableExprs, alias sqlparser.TableName, column string) bool {
		for table := range syntax.ListTables(from) {
			name, isNamed := table.Expr.(sqlparser.TableName)
			if isNamed && (alias.IsEmpty() || alias.DbQualifier.IsEmpty() && syntax.IsSameName(syntax.GetAlias(table), alias.Name.String())) {
				if found := backend.FindTemporaryDefinition(ctx, resolveTableName(ctx, name)); found != nil && (column == "" || found.GetColumn(column) != nil) {
					return true
				}
			}
		}
		return false
	}
	switch tree := tree.(type) {
	case *sqlparser.Insert:
		return backend.FindTemporaryDefinition(ctx, resolveTableName(ctx, tree.Table)) != nil
	case *sqlparser.Update:
		return !slices.ContainsFunc(tree.Exprs, func(assignment *sqlparser.AssignmentExpr) bool {
			return !isTemporary(tree.TableExprs, assignment.Name.Qualifier, assignment.Name.Name.String())
		})
	case *sqlparser.Delete:
		return isTemporary(tree.TableExprs, sqlparser.TableName{}, "") &&
			!slices.ContainsFunc(tree.Targets, func(target sqlparser.TableName) bool { return !isTemporary(tree.TableExprs, target, "") })
	}
	return false
}

// createTemporaryTable leaves the open transaction open. A rollback removes the rows of AS SELECT, and not the table.
func (s *Session) createTemporaryTable(ctx *sql.Context, statement parsedStatement, definition *sqlparser.DDL, properties backend.Statement) (resultSet, error) {
	name := resolveTableName(ctx, definition.Table)
	if isTaken := s.transaction.HasTemporaryTable(name); isTaken && definition.IfNotExists {
		return newOkResult(), nil
	} else if isTaken {
		return resultSet{}, sql.ErrTableAlreadyExists.New(name.Name)
	}
	properties.Lock, properties.IsWrite = backend.LockNone, false
	if definition.OptSelect == nil {
		return s.runWrite(ctx, properties, func() (resultSet, error) { return s.collectResult(ctx, statement) })
	}
	if properties = withRowLocks(properties, definition.OptSelect.Select); !properties.LocksRows {
		if err := s.transaction.StartTemporaryWrite(ctx); err != nil {
			return resultSet{}, err
		}
	}
	// The query can read a permanent table of the same name, so the rows are inserted under a provisional one.
	result, err := s.runWrite(ctx, properties, func() (result resultSet, err error) {
		s.transaction.DropTemporaryTable(name) // that of an earlier attempt
		provisional := *definition
		provisional.Table.Name, provisional.IfNotExists = sqlparser.NewTableIdent(backend.ProvisionalTableName), false
		defer s.transaction.NameProvisionalTable()
		s.transaction.Statement.DefinesColumns = true
		_, err = s.collectResult(ctx, statement)
		if s.transaction.Statement.DefinesColumns = false; err == nil {
			result, err = s.insertQueryResult(ctx, statement, &provisional)
		}
		return result, cmp.Or(err, ctx.Err())
	})
	if err != nil {
		s.transaction.DropTemporaryTable(name)
	}
	return result, err
}

// dropTables runs DROP TABLE, which prefers a temporary table to a permanent one. With TEMPORARY, it leaves the open transaction open.
func (s *Session) dropTables(ctx *sql.Context, statement parsedStatement, drop *sqlparser.DDL) (result resultSet, err error) {
	permanent := *drop
	permanent.FromTables = slices.DeleteFunc(slices.Clone(drop.FromTables), func(name sqlparser.TableName) bool {
		return s.transaction.HasTemporaryTable(resolveTableName(ctx, name))
	})
	switch result = newOkResult(); {
	case drop.Temporary && len(permanent.FromTables) > 0 && !drop.IfExists:
		err = mysql.NewSQLError(mysql.ERBadTable, "42S02", "Unknown temporary table '%s'", permanent.FromTables[0].Name)
	case drop.Temporary:
	case len(permanent.FromTables) == 0:
		err = s.commitImplicitly(ctx)
	default:
		permanent.Auth.TargetNames, statement.tree = permanent.FromTables.AuthMultipleTableIdentifiers(), &permanent
		result, err = s.runDDL(ctx, statement, &permanent)
	}
	for index := 0; index < len(drop.FromTables) && err == nil; index++ {
		s.transaction.DropTemporaryTable(resolveTableName(ctx, drop.FromTables[index]))
	}
	return result, err
}
