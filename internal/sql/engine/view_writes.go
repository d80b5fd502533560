package engine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/routine"
	"meshdb/internal/sql/viewwrite"
)

// redirectViewWrite returns statement, which is authorized, as a write to the tables of the views that it targets.
func (s *Session) redirectViewWrite(ctx *sql.Context, statement parsedStatement) (parsedStatement, error) {
	redirected, err := s.restoreLiterals(ctx, statement)
	if err != nil {
		return statement, err
	}
	tree, checks, err := viewwrite.RewriteStatement(ctx, redirected.getExecutedTree(ctx), func(query sqlparser.Statement) (sql.Node, error) {
		return s.bindStatement(ctx, query, "")
	})
	if err != nil || tree == nil {
		return statement, err
	}
	if err := backend.CheckNoTableIsHidden(ctx); err != nil {
		return statement, err
	}
	properties := &s.transaction.Statement
	*properties = withRowLocks(*properties, tree)
	properties.CheckRow, properties.CheckExistingRow = s.compileCheckOptions(checks, false), s.compileCheckOptions(checks, true)
	if insert, isInsert := tree.(*sqlparser.Insert); isInsert {
		properties.InsertedTable, properties.InsertedColumns = insert.Table.Name.String(), insert.Columns
	}
	return redirected.withExecutedTree(ctx, tree), nil
}

const errorCheckOptionFailed = 1369

// compileCheckOptions returns a backend.Statement.CheckRow or CheckExistingRow.
func (s *Session) compileCheckOptions(checks []viewwrite.Check, isForExistingRow bool) func(*sql.Context, backend.TriggerTable, sql.Row) error {
	checks = slices.DeleteFunc(slices.Clone(checks), func(check viewwrite.Check) bool { return check.IsForExistingRow != isForExistingRow })
	if len(checks) == 0 {
		return nil
	}
	runners := make([]routineRunner, len(checks))
	for index, check := range checks {
		runners[index] = routineRunner{session: s, program: routine.CompileRowCondition(check.Condition, check.RowName), plans: s.triggers.plans}
	}
	return func(ctx *sql.Context, target backend.TriggerTable, row sql.Row) error {
		defer s.enterProgram(ctx, "", target.GetDatabaseName())()
		for index, check := range checks {
			if !strings.EqualFold(check.Table.Name.String(), target.GetName()) || !strings.EqualFold(check.Table.DbQualifier.String(), target.GetDatabaseName()) {
				continue
			} else if isTrue, err := runners[index].program.TestRow(ctx, target, row, runners[index]); err != nil {
				return err
			} else if !isTrue { // IGNORE skips a row for the library's kind of error
				return sql.ErrCheckConstraintViolated.Wrap(mysql.NewSQLError(errorCheckOptionFailed, "44000", "CHECK OPTION failed '%s'", check.View), check.View)
			}
		}
		return nil
	}
}
