package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/expression"
	"meshdb/internal/model/value"
)

// completeColumn validates the comment unless the definition previous has it.
func (t *tableState) completeColumn(column *ColumnDefinition, previous *ColumnDefinition) error {
	for _, e := range column.getExpressions() {
		if err := t.bindExpression(e); err != nil {
			return err
		}
	}
	if column.Type != nil && !column.Type.HasOrderedKey() && column.getDeclaredPolicy() == PolicyMax &&
		(previous.getDeclaredPolicy() != PolicyMax || previous.Type.HasOrderedKey()) {
		return newError(ErrInvalidDefinition, "column %s cannot have mesh:merge=max, because values of the type %s have no order", column.Name, column.Type)
	} else if column.Comment == previous.Comment {
		return nil
	}
	// A misspelled option would otherwise go unnoticed until a merge did what it was meant to prevent.
	options := optionPattern.FindAllString(column.Comment, -1)
	if len(options) > 1 || len(options) == 1 && !groupPattern.MatchString(options[0]) && !policyPattern.MatchString(options[0]) {
		return newError(ErrInvalidDefinition, "the comment of column %s has %s; expected one of mesh:group=NAME and mesh:merge=%s",
			column.Name, strings.Join(options, " and "), joinPolicies("|"))
	}
	return nil
}

func (p *planner) completeAddColumn(table *tableState) (err error) {
	change, column := p.change, *p.change.NewColumn
	change.NewColumn = &column
	if len(p.catalog.Tables[table.id].Columns) >= maxColumnCount {
		return newError(ErrInvalidDefinition, "a table can have %d columns", maxColumnCount)
	}
	p.widenColumn(table.name.name, &column, column.getGeneratedWidth())
	if err := getFirstError(table.completeColumn(&column, new(ColumnDefinition)), table.bindOrder(&change.Order)); err != nil {
		return err
	}
	name, holderCount := strings.ToLower(column.Name), p.countReservations(0, table.id, column.Name)
	for _, other := range table.columns {
		if slices.Contains(other.heldNames, name) {
			holderCount++
		}
	}
	toColumnID := func(id ID) commit.ColumnID { return commit.ColumnID(id) | addedColumnBit }
	change.Column = toColumnID(findUnusedID(func(id ID) bool { return table.findColumn(toColumnID(id)) != nil },
		"column", table.id, name, holderCount, column.Generated.IsSet()))
	if err := column.validate(); err != nil {
		return err
	}
	change.Fill, err = getFill(&column, change.Fill)
	return err
}

// HasRowDefault reports whether ADD COLUMN would give each existing row a value of its own.
func (d *ColumnDefinition) HasRowDefault() bool {
	if d.AutoIncrement || len(d.Default.Columns) > 0 {
		return true
	} else if !d.Default.IsSet() || strings.HasPrefix(d.Default.Text, "CURRENT_TIMESTAMP") {
		return false
	}
	_, err := evaluateConstant(d.Default, d.Type)
	return errors.Is(err, expression.ErrNotDeterministic)
}

// getFill returns the value that existing rows show in a new column.
func getFill(column *ColumnDefinition, given value.Value) (value.Value, error) {
	if column.Generated.IsSet() {
		return value.Null, nil
	}
	if len(given) > 0 {
		if fill, ok := column.Type.Coerce(given); ok {
			return fill, nil
		}
		return nil, newError(ErrInvalidDefinition, "the default of column %s does not fit %s", column.Name, column.Type)
	}
	if column.Default.IsSet() && len(column.Default.Columns) == 0 {
		fill, err := evaluateConstant(column.Default, column.Type)
		if err == nil {
			return fill, nil
		}
		if !errors.Is(err, expression.ErrNotDeterministic) {
			return nil, fmt.Errorf("%w: the default of column %s: %w", ErrInvalidExpression, column.Name, err)
		}
	}
	if column.NotNull && types.IsJSON(column.Type.GetSQLType()) {
		return column.Type.Encode(types.JSONDocument{})
	} else if column.NotNull {
		return column.Type.GetZero(), nil
	}
	return value.Null, nil
}

func evaluateConstant(e Expression, resultType *value.Type) (value.Value, error) {
	template, err := e.parse()
	if err != nil {
		return nil, err
	}
	program, err := expression.Compile(template, nil, resultType, !e.NamesCurrentCollation)
	if err != nil {
		return nil, err
	}
	return program.Compute(context.Background(), nil, nil)
}

func (p *planner) completeColumnChange(table *tableState) error {
	change := p.change
	column := table.findColumn(change.Column)
	if column == nil {
		return newError(ErrUnknownColumn, "ID %d", change.Column)
	}
	change.TargetName = column.Name
	if err := checkDropped(change.Kind == KindRestoreColumn, column.drop != nil, ErrUnknownColumn, column.Name); err != nil {
		return err
	}
	switch change.Kind {
	case KindModifyColumn:
		return p.completeModifyColumn(table, column)
	case KindDropColumn:
		return p.completeDropColumn(table, column)
	default:
		return nil
	}
}

func (p *planner) completeModifyColumn(table *tableState, column *columnState) error {
	change, desired, expected := p.change, *p.change.NewColumn, table.showColumn(column.ColumnDefinition)
	change.NewColumn, change.Expected.Column = &desired, &expected
	desired.DeclaredPolicy, expected.DeclaredPolicy = desired.getDeclaredPolicy(), expected.getDeclaredPolicy()
	desired.NotNull = desired.NotNull || table.isKeyColumn(column.id)
	p.widenColumn(table.name.name, &desired, p.getModifiedWidth(table, column, &desired))
	if err := getFirstError(table.completeColumn(&desired, &expected), table.bindOrder(&change.Order)); err != nil {
		return err
	}
	table.completeLocalRetype(column, change)
	change.SeesRepeatedCreation = column.isAddedTwice && desired.Name != expected.Name
	change.PrefersSignedKey = table.isKeyColumn(column.id) && getBigint(desired.Type) != nil && !desired.Type.Equals(expected.Type)
	if shown := p.catalog.Tables[table.id]; change.Order != (ColumnOrder{}) {
		change.Expected.Order = ColumnOrder{First: true}
		if position := shown.GetPosition(column.id); position > 0 {
			change.Expected.Order = ColumnOrder{After: shown.referToPositions([]int{position - 1})[0]}
		}
	}
	return nil
}

// completeDropColumn lists what goes with the column. Any other dependent would be a Conflict, so Plan
// refuses the drop.
func (p *planner) completeDropColumn(table *tableState, column *columnState) error {
	isOther := func(id commit.ColumnID) bool { return id != column.id }
	for _, index := range table.indexes {
		if !index.isDropped && slices.Contains(getColumnIDs(index.definition.Columns), column.id) {
			p.change.Dependents = append(p.change.Dependents, index.id)
		}
	}
	for _, check := range table.checks {
		if inputs := check.definition.Expression.Columns; !check.isDropped && len(inputs) > 0 && !slices.ContainsFunc(inputs, isOther) {
			p.change.Dependents = append(p.change.Dependents, check.id)
		}
	}
	return p.recordSeen(table.id)
}
