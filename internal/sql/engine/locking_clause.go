package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// withRowLocks returns properties with the row locks that tree takes.
func withRowLocks(properties backend.Statement, tree sqlparser.SQLNode) backend.Statement {
	properties.WaitPolicy = cmp.Or(properties.WaitPolicy, backend.WaitForRowLocks)
	var searched sqlparser.TableExprs
	switch tree := tree.(type) {
	case *sqlparser.Update:
		searched = tree.TableExprs
	case *sqlparser.Delete:
		searched = tree.TableExprs
	}
	if len(searched) == 1 {
		properties.SearchedTable = formatSearchedTable(searched[0])
	}
	var clauses []*sqlparser.Lock
	clauses, properties.HasSubquery = listLockingClauses(tree)
	properties.LocksRows = len(clauses) > 0
	return properties
}

// formatSearchedTable returns an empty name unless source names a table.
func formatSearchedTable(source sqlparser.TableExpr) string {
	if aliased, isAliased := source.(*sqlparser.AliasedTableExpr); isAliased {
		if table, isTable := aliased.Expr.(sqlparser.TableName); isTable {
			return backend.FormatSearchedTable(table.DbQualifier.String(), table.Name.String())
		}
	}
	return ""
}

func listLockingClauses(tree sqlparser.SQLNode) (clauses []*sqlparser.Lock, hasQuery bool) {
	if insert, isInsert := tree.(*sqlparser.Insert); isInsert && hasOnlyLiterals(insert) {
		return nil, false
	}
	typing.RewriteSyntax(tree, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.Select:
			hasQuery = true
		case *sqlparser.Lock:
			if node.Type != "" {
				clauses = append(clauses, node)
			}
		}
		return node
	})
	return clauses, hasQuery
}

// hasOnlyLiterals spares a bulk insert the search by reflection.
func hasOnlyLiterals(insert *sqlparser.Insert) bool {
	rows, isValues := insert.Rows.(*sqlparser.AliasedValues)
	return isValues && len(insert.OnDup) == 0 && len(insert.Returning) == 0 && !slices.ContainsFunc(rows.Values, func(row sqlparser.ValTuple) bool {
		return slices.ContainsFunc(row, func(inserted sqlparser.Expr) bool {
			_, isLiteral := inserted.(*sqlparser.SQLVal)
			_, isNull := inserted.(*sqlparser.NullVal)
			return !isLiteral && !isNull
		})
	})
}

// evaluateQueryArguments replaces by its value each argument of a CALL that can lock rows or start the snapshot, and so must run as a query.
func (s *Session) evaluateQueryArguments(ctx *sql.Context, statement parsedStatement, call *sqlparser.Call) (parsedStatement, error) {
	needsQuery := func(argument sqlparser.Expr) bool {
		clauses, _ := listLockingClauses(argument)
		return len(clauses) > 0 || (!s.transaction.IsSnapshotFixed() || s.transaction.HasLeftSnapshot()) && canReadTable(argument)
	}
	if !slices.ContainsFunc(call.Params, needsQuery) {
		return statement, nil
	}
	var err error
	if execute, isPrepared := statement.tree.(*sqlparser.Execute); isPrepared {
		if statement.bindings, err = bindVariables(ctx, execute.VarList); err != nil {
			return statement, err
		}
	}
	call = syntax.CopyTree(call, nil)
	for index, argument := range call.Params {
		if !needsQuery(argument) {
			continue
		}
		query := binder.RewriteStatement(&sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: argument, As: sqlparser.NewColIdent("argument")}}})
		result, err := s.runQuery(ctx, parsedStatement{text: statement.text, tree: query, bindings: selectBindings(query, statement.bindings)}, query)
		if err != nil {
			return statement, err
		}
		rows, err := result.readRows(ctx)
		if err != nil {
			return statement, err
		}
		call.Params[index] = typing.InjectCall("argument", func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
			return expression.NewLiteral(rows[0][0], result.columns[0].Type), nil
		})
	}
	return parsedStatement{text: statement.text, tree: call, bindings: selectBindings(call, statement.bindings)}, nil
}

// getQueryProperties returns the properties of a statement that writes nothing. It refuses FOR UPDATE in a transaction that cannot write.
func (s *Session) getQueryProperties(ctx *sql.Context, tree sqlparser.SQLNode) (backend.Statement, error) {
	if query, isSelect := tree.(*sqlparser.Select); isSelect && len(query.From) == 0 && query.Where == nil && query.With == nil {
		tree = query.SelectExprs // its own clause locks no table
	}
	clauses, _ := listLockingClauses(tree)
	switch {
	case len(clauses) > 0 && !s.isReadOnly(ctx):
		return withRowLocks(backend.Statement{IsQuery: true}, tree), nil
	case !slices.ContainsFunc(clauses, func(clause *sqlparser.Lock) bool { return strings.HasPrefix(clause.Type, sqlparser.ForUpdateStr) }):
		return backend.Statement{IsQuery: true, IsReadOnly: true}, nil
	case s.explicit.isReadLock:
		return backend.Statement{}, mysql.NewSQLError(mysql.ERTableNotLockedForWrite, "", "FOR UPDATE needs a WRITE lock, and LOCK TABLES has taken only READ locks")
	default:
		return backend.Statement{}, sql.ErrReadOnlyTransaction.New()
	}
}

// checkNoLockingClause takes a schema change, which can be nil and takes no row locks.
func checkNoLockingClause(definition *sqlparser.DDL) error {
	if definition != nil && definition.OptSelect != nil {
		if clauses, _ := listLockingClauses(definition.OptSelect.Select); len(clauses) > 0 {
			return backend.NewUnsupportedError("a locking read in CREATE TABLE ... AS SELECT", "create the table first, and use INSERT ... SELECT")
		}
	}
	return nil
}
