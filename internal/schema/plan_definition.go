package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/commit"
	"meshdb/internal/expression"
	"meshdb/internal/value"
)

func (p *planner) completeCreateTable() error {
	definition := *p.change.NewTable
	definition.Columns = slices.Clone(definition.Columns)
	p.change.NewTable, p.change.TableName = &definition, definition.Name

	// The ID covers all that a row operation assumes: what each column ID means, and which keys are valid.
	var identity []any
	hasAutoIncrement := slices.ContainsFunc(definition.Columns, func(column ColumnDefinition) bool { return column.AutoIncrement })
	for i := range definition.Columns {
		column := &definition.Columns[i]
		if column.AutoIncrement || hasAutoIncrement && isNamedLikeReference(column) {
			p.widenColumn(definition.Name, column)
		}
		identity = append(identity, strings.ToLower(column.Name), column.Generated.IsSet())
	}
	for _, name := range definition.PrimaryKey {
		position := definition.findColumn(name)
		if position < 0 {
			return newError(ErrUnknownColumn, "%s, in the primary key", name)
		}
		definition.Columns[position].NotNull = true
		identity = append(identity, position, definition.Columns[position].Type)
	}
	name := tableName{p.change.Database, definition.Name}
	toTableID := func(id ID) commit.TableID { return commit.TableID(id &^ indexStorageBit) }
	p.change.Table = toTableID(findUnusedID(func(id ID) bool { return p.tables[toTableID(id)] != nil },
		"table", name.database, strings.ToLower(name.name), p.countHolders(name, 0), identity))

	table := newTableState(p.change.Table, &definition)
	table.name = name
	for i := range definition.Columns {
		if err := table.completeColumn(&definition.Columns[i]); err != nil {
			return err
		}
	}
	return p.completeMembers(table, &definition)
}

func (p *planner) completeMembers(table *tableState, definition *TableDefinition) error {
	var indexErr, foreignKeyErr, checkErr error
	definition.Indexes, indexErr = completeEach(definition.Indexes, ErrIndexExists,
		func(index *IndexDefinition) string { return index.Name },
		func(index IndexDefinition, isTaken func(string) bool) (*IndexDefinition, error) {
			return completeIndex(table, index, isTaken)
		})
	definition.ForeignKeys, foreignKeyErr = completeEach(definition.ForeignKeys, ErrConstraintExists,
		func(foreignKey *ForeignKeyDefinition) string { return foreignKey.Name },
		func(foreignKey ForeignKeyDefinition, isTaken func(string) bool) (*ForeignKeyDefinition, error) {
			return p.completeForeignKey(table, foreignKey, isTaken)
		})
	definition.Checks, checkErr = completeEach(definition.Checks, ErrConstraintExists,
		func(check *CheckDefinition) string { return check.Name },
		func(check CheckDefinition, isTaken func(string) bool) (*CheckDefinition, error) {
			return completeCheck(table, check, isTaken)
		})
	return getFirstError(indexErr, foreignKeyErr, checkErr)
}

// completeEach completes the definitions of one kind in a CREATE TABLE, which must have distinct names.
func completeEach[T any](definitions []T, errExists error, getName func(*T) string, complete func(T, func(string) bool) (*T, error)) ([]T, error) {
	completed := slices.Clone(definitions)
	for i := range completed {
		isTaken := func(name string) bool {
			for j := range completed {
				if j != i && strings.EqualFold(getName(&completed[j]), name) {
					return true
				}
			}
			return false
		}
		result, err := complete(completed[i], isTaken)
		if err != nil {
			return nil, err
		}
		if completed[i] = *result; isTaken(getName(result)) {
			return nil, newError(errExists, "%s", getName(result))
		}
	}
	return completed, nil
}

// generateName returns prefix followed by the lowest number from first that gives a free name.
func generateName(prefix, separator string, first int, isTaken func(string) bool) string {
	for number := first; ; number++ {
		if name := addNameSuffix(prefix, fmt.Sprint(separator, number)); !isTaken(name) {
			return name
		}
	}
}

func completeIndex(table *tableState, index IndexDefinition, isTaken func(string) bool) (_ *IndexDefinition, err error) {
	if index.Columns, err = table.bindReferences(index.Columns); err != nil {
		return nil, err
	}
	if index.Name == "" && len(index.Columns) > 0 {
		if index.Name = index.Columns[0].Name; isTaken(index.Name) {
			index.Name = generateName(index.Name, "_", 2, isTaken)
		}
	}
	if !slices.ContainsFunc(index.PrefixLengths, func(length int) bool { return length != 0 }) {
		index.PrefixLengths = nil
	}
	for i, length := range index.PrefixLengths[:min(len(index.PrefixLengths), len(index.Columns))] {
		if column := table.findColumn(index.Columns[i].ID); length != 0 && column.Type != nil && !column.Type.IsString() {
			return nil, newError(ErrInvalidDefinition, "column %s is not a string, so it cannot have a prefix length", column.Name)
		}
	}
	index.ID = findUnusedMemberID(table.indexes, "index", table.id, strings.ToLower(index.Name),
		getColumnIDs(index.Columns), index.PrefixLengths, index.Unique)
	return &index, nil
}

func (p *planner) completeForeignKey(
	table *tableState, foreignKey ForeignKeyDefinition, isTaken func(string) bool,
) (_ *ForeignKeyDefinition, err error) {
	if foreignKey.Columns, err = table.bindReferences(foreignKey.Columns); err != nil {
		return nil, err
	}
	if foreignKey.Name == "" {
		foreignKey.Name = generateName(table.name.name, "_ibfk_", 1, isTaken)
	}
	if foreignKey.ParentDatabase == "" {
		foreignKey.ParentDatabase = p.databases[table.name.database].name
	}
	foreignKey.ParentID, foreignKey.ParentColumns = 0, ReferToColumns(GetColumnNames(foreignKey.ParentColumns)...)
	parentName := tableName{p.findLiveDatabase(foreignKey.ParentDatabase), foreignKey.ParentTable}
	if parentName.toLower() == table.name.toLower() {
		foreignKey.bindParent(table)
	} else if parent := p.findLiveTable(parentName); parent != nil {
		foreignKey.bindParent(parent)
	}
	parentIdentity := []any{foreignKey.ParentID, getColumnIDs(foreignKey.ParentColumns)}
	if foreignKey.ParentID == 0 {
		parentIdentity = []any{foreignKey.ParentDatabase, foreignKey.ParentTable, foreignKey.ParentColumns}
	}
	foreignKey.ID = findUnusedMemberID(table.foreignKeys, "foreign key", table.id, strings.ToLower(foreignKey.Name),
		getColumnIDs(foreignKey.Columns), parentIdentity, foreignKey.OnDelete, foreignKey.OnUpdate)
	return &foreignKey, nil
}

func completeCheck(table *tableState, check CheckDefinition, isTaken func(string) bool) (*CheckDefinition, error) {
	if err := table.bindExpression(&check.Expression); err != nil {
		return nil, err
	}
	if check.Name == "" {
		check.Name = generateName(table.name.name, "_chk_", 1, isTaken)
	}
	check.ID = findUnusedMemberID(table.checks, "check", table.id, strings.ToLower(check.Name),
		check.Expression.getCanonicalText(), check.NotEnforced)
	return &check, nil
}

func (t *tableState) bindReferences(references []ColumnReference) ([]ColumnReference, error) {
	bound := make([]ColumnReference, len(references))
	for i, reference := range references {
		column := t.findLiveColumn(reference.Name)
		if column == nil || column.isHidden {
			return nil, newError(ErrUnknownColumn, "%s.%s", t.name.name, reference.Name)
		}
		bound[i] = ColumnReference{column.Name, column.id}
	}
	return bound, nil
}

func (t *tableState) bindExpression(e *Expression) error {
	if e.Columns = nil; !e.IsSet() {
		return nil
	}
	template, err := e.parse()
	if err != nil {
		return err
	}
	references, err := t.bindReferences(ReferToColumns(template.ColumnNames...))
	e.Columns = getColumnIDs(references)
	return err
}

func (t *tableState) bindOrder(order *ColumnOrder) error {
	if order.First || order.After.Name == "" {
		order.After = ColumnReference{}
		return nil
	}
	references, err := t.bindReferences([]ColumnReference{order.After})
	if err == nil {
		order.After = references[0]
	}
	return err
}

func (t *tableState) completeColumn(column *ColumnDefinition) error {
	for _, e := range column.getExpressions() {
		if err := t.bindExpression(e); err != nil {
			return err
		}
	}
	// A misspelled option would otherwise go unnoticed until a merge did what it was meant to prevent.
	options := optionPattern.FindAllString(column.Comment, -1)
	if len(options) > 1 || len(options) == 1 && !groupPattern.MatchString(options[0]) && !mergeByMaxPattern.MatchString(options[0]) {
		return newError(ErrInvalidDefinition, "the comment of column %s has %s; expected one of mesh:group=NAME and mesh:merge=max",
			column.Name, strings.Join(options, " and "))
	}
	return nil
}

func (p *planner) completeAddColumn(table *tableState) (err error) {
	change, column := p.change, *p.change.NewColumn
	change.NewColumn = &column
	if len(p.catalog.Tables[table.id].Columns) >= maxColumnCount {
		return newError(ErrInvalidDefinition, "a table can have %d columns", maxColumnCount)
	}
	if column.AutoIncrement {
		p.widenColumn(table.name.name, &column)
	}
	if err := getFirstError(table.completeColumn(&column), table.bindOrder(&change.Order)); err != nil {
		return err
	}
	name, holderCount := strings.ToLower(column.Name), 0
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
	if column.NotNull {
		return column.Type.GetZero(), nil
	}
	return value.Null, nil
}

func evaluateConstant(e Expression, resultType *value.Type) (value.Value, error) {
	template, err := e.parse()
	if err != nil {
		return nil, err
	}
	program, err := expression.Compile(template, nil, resultType)
	if err != nil {
		return nil, err
	}
	return program.Compute(nil, nil)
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
	desired.NotNull = desired.NotNull || table.isKeyColumn(column.id)
	needsBigint := desired.AutoIncrement
	p.forEachAutoIncrementReference(table, func(id commit.ColumnID) { needsBigint = needsBigint || id == column.id })
	if needsBigint {
		p.widenColumn(table.name.name, &desired)
	}
	if err := getFirstError(table.completeColumn(&desired), table.bindOrder(&change.Order)); err != nil {
		return err
	}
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
	if !slices.ContainsFunc(p.catalog.Tables[table.id].Columns, func(other *Column) bool { return isOther(other.ID) && !other.Hidden }) {
		return newError(ErrInvalidDefinition, "%s is the only column of %s: use DROP TABLE", column.Name, table.name.name)
	}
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
