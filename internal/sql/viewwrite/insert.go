package viewwrite

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

func (r *rewriter) rewriteInsert(insert sqlparser.Insert) (sqlparser.Statement, error) {
	if _, err := r.bindSource(&sqlparser.AliasedTableExpr{Expr: insert.Table}); err != nil {
		return nil, err
	}
	view, err := r.mergeView(insert.Table, false)
	switch {
	case err != nil:
		return nil, err
	case len(view.tables) > 1 && len(insert.Columns) == 0:
		return nil, mysql.NewSQLError(errorJoinViewColumns, "", "Can not insert into the join view %s without fields list", view.name.Name)
	case len(view.tables) > 1 && insert.Action == sqlparser.ReplaceStr:
		return nil, mysql.NewSQLError(errorJoinViewDelete, "", "Can not delete from the join view %s", view.name.Name)
	}
	view.alias = insert.Table.Name.String()
	written, err := r.redirectColumns(view, &insert)
	if err != nil {
		return nil, err
	}
	if r.addCheck(view, written); insert.Action == sqlparser.ReplaceStr || len(insert.OnDup) > 0 {
		r.addRowConditions(view, written, view.listGuardedConditions(), true)
	}
	insert.Table = written.Expr.(sqlparser.TableName)
	if len(insert.Returning) > 0 {
		return nil, backend.NewUnsupportedError("RETURNING after an INSERT into a view", "SELECT the rows in the same transaction")
	}
	if _, isValues := insert.Rows.(*sqlparser.AliasedValues); isValues {
		insert.Rows = syntax.CopyTree(insert.Rows, func(node any) any { return r.redirectValueNode(view, written, node) })
	}
	insert.OnDup = syntax.CopyTree(insert.OnDup, func(node any) any { return r.redirectUpsertNode(view, written, node) })
	return &insert, nil
}

// redirectColumns gives the columns of insert the names that they have in the table that it returns.
func (r *rewriter) redirectColumns(view *mergedView, insert *sqlparser.Insert) (written *sqlparser.AliasedTableExpr, _ error) {
	names := insert.Columns
	for position := 0; len(insert.Columns) == 0 && position < len(view.columns); position++ {
		names = append(names, sqlparser.NewColIdent(view.columns[position].name))
	}
	var storedNames sqlparser.Columns
	for _, name := range names {
		stored, table, err := r.findWrittenColumn(view, name.String())
		if err != nil && !sql.ErrTableColumnNotFound.Is(err) {
			return nil, mysql.NewSQLError(errorNotInsertable, "", "the column %s of the view %s is not insertable-into", name, view.name.Name)
		} else if err != nil {
			return nil, err
		} else if written = cmp.Or(written, table); table != written {
			return nil, newSeveralTablesError(view)
		}
		storedNames = append(storedNames, stored.Name)
	}
	if rows, isValues := insert.Rows.(*sqlparser.AliasedValues); !isValues || len(rows.Values[0]) > 0 || len(insert.Columns) > 0 { // VALUES () has no columns
		insert.Columns = storedNames
	}
	return written, nil
}

// redirectValueNode is the replacement of syntax.CopyTree for VALUES, which can name a column of the new row.
func (r *rewriter) redirectValueNode(view *mergedView, written *sqlparser.AliasedTableExpr, node any) any {
	injected, _ := node.(sqlparser.InjectedExpr)
	if deferred, isColumn := injected.Expression.(*binder.DeferredColumn); isColumn {
		if redirected, isRedirected := r.redirectUpsertNode(view, written, deferred.Name).(*sqlparser.ColName); isRedirected {
			return binder.DeferInsertedColumn(redirected)
		}
	}
	return nil
}

// redirectUpsertNode is the replacement of syntax.CopyTree for ON DUPLICATE KEY UPDATE.
func (r *rewriter) redirectUpsertNode(view *mergedView, written *sqlparser.AliasedTableExpr, node any) any {
	tableName := sqlparser.TableName{Name: written.Expr.(sqlparser.TableName).Name}
	errUnsupported := backend.NewUnsupportedError("this ON DUPLICATE KEY UPDATE of a view", "use no subquery and only plain columns, or write to the table")
	switch node := node.(type) {
	case *sqlparser.Subquery:
		r.err = errUnsupported
	case *sqlparser.Default:
		return &sqlparser.Default{}
	case *binder.DeferredColumn: // its name cannot change
		redirected, _ := r.redirectUpsertNode(view, written, node.Name).(*sqlparser.ColName)
		if redirected != nil && !redirected.Equal(node.Name) {
			r.err = errUnsupported
		}
	case *sqlparser.ColName:
		isNamed := func(name string) bool { return syntax.MayBeSameName(name, node.Qualifier.Name.String()) }
		if strings.HasPrefix(node.Name.String(), "@") || !node.Qualifier.IsEmpty() && !isNamed(view.alias) && !isNamed(tableName.Name.String()) {
			return nil
		}
		stored, table, err := r.findWrittenColumn(view, node.Name.String())
		if err != nil || table != written {
			r.err = cmp.Or(err, newSeveralTablesError(view))
			return nil
		} else if node.Qualifier.IsEmpty() {
			return &sqlparser.ColName{Name: stored.Name}
		}
		return &sqlparser.ColName{Qualifier: tableName, Name: stored.Name}
	}
	return nil
}
