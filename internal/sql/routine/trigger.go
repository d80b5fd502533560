package routine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// field is a column of a trigger's row NEW or OLD.
type field struct {
	variable
	columnName string
	isNew      bool
	// isAssigned is true if the body can change the field, hasInput if to a value that is no constant, and isRead if the body reads it.
	isAssigned, hasInput, isRead bool
}

// findField returns nil unless name refers to NEW or OLD in a trigger.
func (p *Program) findField(name *sqlparser.ColName) *field {
	trigger, rowName, columnName := p.Definition.TriggerSpec, strings.ToLower(name.Qualifier.Name.String()), name.Name.Lowered()
	isNew := rowName == cmp.Or(p.rowName, "new")
	if trigger == nil || !isNew && (rowName != "old" || p.rowName != "") || !name.Qualifier.DbQualifier.IsEmpty() {
		return nil
	}
	if isNew && trigger.Event == sqlparser.DeleteStr || !isNew && trigger.Event == sqlparser.InsertStr {
		p.recordError(sql.ErrInvalidUseOfOldNew.New(rowName, trigger.Event))
	}
	index := slices.IndexFunc(p.fields, func(known *field) bool { return known.isNew == isNew && known.columnName == columnName })
	if index < 0 {
		index = len(p.fields)
		p.fields = append(p.fields, &field{variable: variable{Name: rowName + "." + columnName}, columnName: columnName, isNew: isNew})
	}
	return p.fields[index]
}

// recordAssignment notes that the body sets assigned to the value of source.
func (p *Program) recordAssignment(assigned *field, source sqlparser.Expr) {
	if assigned.isAssigned = true; !assigned.isNew {
		p.recordError(sql.ErrInvalidUpdateOfOldRow.New())
	} else if p.Definition.TriggerSpec.Time == sqlparser.AfterStr {
		p.recordError(sql.ErrInvalidUpdateInAfterTrigger.New())
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node.(type) {
		case *sqlparser.ColName, *sqlparser.Subquery:
			assigned.hasInput = true
		}
		return true, nil
	}, source)
}

// CheckFields refuses a trigger that names a field of NEW or OLD that is not among columns.
func (p *Program) CheckFields(columns sql.Schema) error {
	for _, used := range p.fields {
		if columns.IndexOfColName(used.columnName) < 0 {
			return sql.ErrUnknownColumn.New(used.Name, "trigger "+p.Definition.TriggerSpec.TrigName.Name.String())
		}
	}
	return nil
}

// ListFieldPrivileges returns those that the body's use of NEW and OLD needs on the trigger's table.
func (p *Program) ListFieldPrivileges() (privileges []sql.PrivilegeType) {
	if slices.ContainsFunc(p.fields, func(used *field) bool { return used.isRead }) {
		privileges = append(privileges, sql.PrivilegeType_Select)
	}
	if slices.ContainsFunc(p.fields, func(used *field) bool { return used.isAssigned }) {
		privileges = append(privileges, sql.PrivilegeType_Update)
	}
	return privileges
}

// ListComputedColumns returns the columns of NEW to which a trigger can assign a value with an input.
func (p *Program) ListComputedColumns() (names []string) {
	for _, used := range p.fields {
		if used.hasInput {
			names = append(names, used.columnName)
		}
	}
	return names
}

// ListAssignedColumns returns the columns of NEW that a trigger can set.
func (p *Program) ListAssignedColumns() (names []string) {
	for _, used := range p.fields {
		if used.isAssigned {
			names = append(names, used.columnName)
		}
	}
	return names
}

// FireTrigger runs a trigger of table for one row, and changes newRow in place. The row that the
// trigger's event lacks is nil.
func (p *Program) FireTrigger(ctx *sql.Context, table backend.TriggerTable, oldRow, newRow sql.Row, runner Runner) error {
	columns := table.GetColumns()
	if err := p.CheckFields(columns); err != nil {
		return err
	}
	isRead := func(columnName string) bool {
		return slices.ContainsFunc(p.fields, func(used *field) bool { return used.isRead && used.columnName == columnName })
	}
	if err := cmp.Or(backend.LoadLazyValues(ctx, oldRow, isRead), backend.LoadLazyValues(ctx, newRow, isRead)); err != nil {
		return err
	}
	for _, used := range p.fields {
		row, position := oldRow, columns.IndexOfColName(used.columnName)
		if used.isNew {
			row = newRow
		}
		used.ColumnType = table.GetColumnType(position)
		used.Value = row[position]
		if used.ValueType = columns[position].Type; oldRow == nil && p.Definition.TriggerSpec.Time == sqlparser.BeforeStr {
			_ = used.assignValue(ctx, used.Value, used.ValueType) // the INSERT converts it later, and reports a value that does not fit
		}
	}
	_, err := p.runBody(ctx, table.GetDatabaseName(), runner)
	for _, used := range p.fields {
		if used.isAssigned {
			newRow[columns.IndexOfColName(used.columnName)] = used.Value
		}
	}
	return err
}
