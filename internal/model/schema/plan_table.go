package schema

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/expression"
	"meshdb/internal/model/value"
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
		p.widenColumn(definition.Name, column, column.getGeneratedWidth())
		identity = append(identity, strings.ToLower(column.Name), column.Generated.IsSet())
	}
	for _, name := range definition.PrimaryKey {
		position := definition.findColumn(name)
		if position < 0 {
			return newError(ErrUnknownColumn, "%s, in the primary key", name)
		}
		definition.Columns[position].NotNull = true
		identity = append(identity, position, definition.Columns[position].getFormat3Type(hasAutoIncrement))
	}
	if definition.IsLocal {
		identity = append(identity, "local")
	}
	if p.change.Salt != 0 {
		identity = append(identity, "salt", p.change.Salt)
	}
	name := tableName{p.change.Database, definition.Name}
	toTableID := func(id ID) commit.TableID { return commit.TableID(id &^ indexStorageBit) }
	p.change.Table = toTableID(findUnusedID(func(id ID) bool { return p.tables[toTableID(id)] != nil },
		"table", name.database, strings.ToLower(name.name), p.countHolders(name, 0)+p.countReservations(name.database, 0, name.name), identity))

	table := newTableState(p.change.Table, &definition)
	table.name = name
	for i := range definition.Columns {
		if err := table.completeColumn(&definition.Columns[i], new(ColumnDefinition)); err != nil {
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
	if index.Fulltext || !slices.ContainsFunc(index.PrefixLengths, func(length int) bool { return length != 0 }) {
		index.PrefixLengths = nil
	}
	for i, length := range index.PrefixLengths[:min(len(index.PrefixLengths), len(index.Columns))] {
		if column := table.findColumn(index.Columns[i].ID); length != 0 && column.Type != nil && !column.Type.IsString() {
			return nil, newError(ErrInvalidDefinition, "column %s is not a string, so it cannot have a prefix length", column.Name)
		}
	}
	index.ID = findUnusedMemberID(table.indexes, formatFlag(index.Fulltext, "fulltext ")+"index", table.id, strings.ToLower(index.Name),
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
	var inputTypes []*value.Type
	for _, reference := range references {
		if inputType := t.findColumn(reference.ID).Type; inputType != nil {
			inputTypes = append(inputTypes, inputType)
		}
	}
	e.Columns, e.NamesCurrentCollation = getColumnIDs(references), e.NamesCurrentCollation && expression.HasVersions(e.Text, inputTypes)
	e.ComparesLikeQuery = e.ComparesLikeQuery && expression.DependsOnQueryRules(template, inputTypes)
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
