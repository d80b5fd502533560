package engine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// runDDL ends the open transaction and runs a schema change as one commit.
func (s *Session) runDDL(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	definition, _ := tree.(*sqlparser.DDL)
	statement = resolveCreatedColumns(ctx, statement, definition)
	// The body of a trigger or procedure is analyzed as it will run, like the query of a new table.
	plansQuery := definition != nil && (definition.OptSelect != nil || definition.TriggerSpec != nil || definition.ProcedureSpec != nil)
	properties := backend.Statement{IsWrite: true, NeedsDeclarations: !plansQuery, Lock: backend.LockSerial}
	if definition != nil && definition.OptSelect != nil {
		// Sync must not wait for the query. Without the lock, the commit loses a race only to another schema change.
		properties.Lock = backend.LockNone
	}
	if definition != nil && definition.OptLike != nil {
		template := definition.OptLike.LikeTables[0]
		properties.TemplateTable = backend.TableName{Database: cmp.Or(template.DbQualifier.String(), ctx.GetCurrentDatabase()), Name: template.Name.String()}
	}
	if definition != nil && definition.Temporary {
		return s.createTemporaryTable(ctx, statement, definition, properties)
	} else if err := checkNoLockingClause(definition); err != nil {
		return resultSet{}, err
	} else if err := s.commitImplicitly(ctx); err != nil {
		return resultSet{}, err
	}
	if definition != nil && definition.OptSelect != nil {
		return s.createTableFromQuery(ctx, statement, definition, properties)
	}
	properties.DefinesStoredObject = definition != nil && (definition.ViewSpec != nil || definition.TriggerSpec != nil || definition.ProcedureSpec != nil)
	return s.runAndCommit(ctx, properties, func() (resultSet, error) {
		// go-mysql-server would apply the foreign keys of a hidden table.
		if definition != nil && definition.Action == sqlparser.TruncateStr && s.transaction.HasTemporaryTable(resolveTableName(ctx, definition.Table)) {
			s.transaction.TruncateTemporaryTable(resolveTableName(ctx, definition.Table))
			return newOkResult(), nil
		}
		if definition != nil && definition.Action == sqlparser.RenameStr {
			return newOkResult(), s.renameTables(ctx, definition)
		}
		if syntax.IsFunction(definition) {
			return newOkResult(), s.changeFunction(ctx, statement.text, definition)
		}
		if definition != nil && definition.ViewSpec != nil {
			return s.createView(ctx, statement, definition)
		}
		if definition != nil && definition.TriggerSpec != nil && definition.Action == sqlparser.CreateStr {
			// go-mysql-server ignores the database of the trigger's name.
			defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
			ctx.SetCurrentDatabase(cmp.Or(definition.TriggerSpec.TrigName.Qualifier.String(), ctx.GetCurrentDatabase()))
		}
		alteration, _ := tree.(*sqlparser.AlterTable)
		if alteration == nil {
			return s.collectResult(ctx, statement)
		}
		return newOkResult(), s.alterTable(ctx, statement.text, alteration)
	})
}

// alterTable plans each clause after the earlier ones have applied, so that it can name what they added.
func (s *Session) alterTable(ctx *sql.Context, text string, alteration *sqlparser.AlterTable) error {
	ctx.ClearWarnings()
	authorize := func() error {
		return s.engine.executor.Analyzer.Catalog.AuthorizationHandler().HandleAuth(ctx, nil, alteration.Auth)
	}
	clauses, isConditional := syntax.CutTableCondition(alteration)
	if isConditional && backend.FindTable(ctx, alteration.Table) == nil {
		err := authorize()
		if err == nil {
			ctx.Warn(mysql.ERNoSuchTable, "table not found: %s", alteration.Table.Name.String())
		}
		return err
	}
	if engineName := syntax.FindEngineName(text, sql.LoadSqlMode(ctx).ParserOptions()); engineName != "" {
		if err := authorize(); err != nil {
			return err
		} else if err := backend.SetEngine(ctx, resolveTableName(ctx, alteration.Table), engineName); err != nil {
			return err
		}
	}
	var renames []*sqlparser.DDL
	for pending := slices.Clone(clauses); len(pending) > 0; {
		table, index := backend.FindTable(ctx, alteration.Table), 0
		if table != nil {
			index = findNextClause(pending, table)
		}
		clause := pending[index]
		if pending = slices.Delete(pending, index, index+1); clause.Action == sqlparser.RenameStr {
			renames = append(renames, clause)
		} else if err := s.alterTableByClause(ctx, text, *alteration, clause, table); err != nil {
			return err
		}
	}
	for _, rename := range renames {
		if err := s.renameTables(ctx, rename); err != nil {
			return err
		}
	}
	return nil
}

// renameTables replaces go-mysql-server's RENAME TABLE, which ignores the databases that it names.
func (s *Session) renameTables(ctx *sql.Context, rename *sqlparser.DDL) error {
	resolveDatabase := func(name sqlparser.TableName) string {
		if name.DbQualifier.IsEmpty() {
			return ctx.GetCurrentDatabase()
		}
		return name.DbQualifier.String()
	}
	for i, from := range rename.FromTables {
		to := rename.ToTables[i]
		if oldName := resolveTableName(ctx, from); s.transaction.HasTemporaryTable(oldName) {
			if err := backend.RenameTemporaryTable(ctx, oldName, resolveTableName(ctx, to)); err != nil {
				return err
			}
			continue
		}
		names := []string{resolveDatabase(from), from.Name.String(), resolveDatabase(to), to.Name.String()}
		request := sqlparser.AuthInformation{AuthType: sqlparser.AuthType_RENAME, TargetType: sqlparser.AuthTargetType_Ignore, TargetNames: names}
		if err := s.engine.executor.Analyzer.Catalog.AuthorizationHandler().HandleAuth(ctx, nil, request); err != nil {
			return err
		}
		if err := s.checkRenamedTable(ctx, names[0], names[1]); err != nil {
			return err
		}
		if err := backend.RenameTable(ctx, names[0], names[1], names[2], names[3]); err != nil {
			return err
		}
	}
	return nil
}

// createTableFromQuery creates the table and then fills it by an INSERT. go-mysql-server's own copy
// applies no defaults, and also fills a table that already existed.
func (s *Session) createTableFromQuery(ctx *sql.Context, statement parsedStatement, definition *sqlparser.DDL, properties backend.Statement) (resultSet, error) {
	createAndFill := func() (resultSet, error) {
		s.transaction.Statement.DefinesColumns = true
		_, err := s.collectResult(ctx, statement)
		if s.transaction.Statement.DefinesColumns = false; err != nil || !s.transaction.HasChanges() || properties.CopiesNoRow {
			return newOkResult(), err
		}
		hasSalt := s.transaction.Statement.HasTableSalt
		result, err := s.insertQueryResult(ctx, statement, definition)
		if err == nil && hasSalt && !s.transaction.HasRowChanges() {
			err = errNoRowCopied
		}
		return result, err
	}
	result, err := s.runAndCommit(ctx, properties, createAndFill)
	if properties.CopiesNoRow = errors.Is(err, errNoRowCopied); properties.CopiesNoRow {
		return s.runAndCommit(ctx, properties, createAndFill)
	}
	return result, err
}

// errNoRowCopied rolls back a table with a salt, because an empty one can count once like any other creation.
var errNoRowCopied = errors.New("the query of the new table has no row")

// insertQueryResult fills the new table of CREATE TABLE ... AS SELECT.
func (s *Session) insertQueryResult(ctx *sql.Context, statement parsedStatement, definition *sqlparser.DDL) (resultSet, error) {
	builder := planbuilder.New(ctx, s.engine.executor.Analyzer.Catalog, nil)
	builder.SetBindings(statement.bindings)
	expanded, err := s.expandJoinedStars(ctx, definition.OptSelect.Select)
	if err != nil {
		return resultSet{}, err
	}
	query, _, err := builder.BindOnly(expanded, statement.text, nil)
	if err != nil {
		return resultSet{}, err
	}
	insert := &sqlparser.Insert{Action: sqlparser.InsertStr, Table: definition.Table, Rows: definition.OptSelect.Select, Auth: sqlparser.AuthInformation{
		AuthType: sqlparser.AuthType_INSERT, TargetType: sqlparser.AuthTargetType_SingleTableIdentifier,
		TargetNames: []string{definition.Table.DbQualifier.String(), definition.Table.Name.String()},
	}}
	for _, column := range query.Schema(ctx) {
		insert.Columns = append(insert.Columns, sqlparser.NewColIdent(column.Name))
	}
	statement.tree = insert
	return s.checkStrictWarnings(ctx, false, func() (resultSet, error) { return s.collectResult(ctx, statement) })
}
