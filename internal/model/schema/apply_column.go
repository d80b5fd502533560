package schema

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

func newColumnState(id commit.ColumnID, definition *ColumnDefinition, fill value.Value) columnState {
	return columnState{
		ColumnDefinition: *definition, id: id, created: definition, fill: fill,
		heldNames: []string{strings.ToLower(definition.Name)}, keyWidth: definition.getGeneratedWidth(), mayHaveTerms: definition.DeclaredPolicy == PolicySum,
		mayHoldReferences: definition.DeclaredPolicy == PolicyLazy,
	}
}

// addWrittenType records that some node may write the column under writtenType.
func (c *columnState) addWrittenType(writtenType *value.Type) {
	c.mayHoldOtherTypes = c.mayHoldOtherTypes || !c.Type.Contains(writtenType)
	c.mayHaveOtherKeys = c.mayHaveOtherKeys || !c.Type.HasSameKeys(writtenType)
}

// compareColumnCreation handles a second creation of column under its ID. The first one stands, with the wider type for generated keys.
func (t *tableState) compareColumnCreation(column *columnState, definition *ColumnDefinition) error {
	column.mayHaveTerms = column.mayHaveTerms || definition.DeclaredPolicy == PolicySum
	column.mayHoldReferences = column.mayHoldReferences || definition.DeclaredPolicy == PolicyLazy
	other := *definition
	other.Name = column.created.Name                                                      // the names can differ only in case
	other.Type = other.Type.WithLegacyCollation(column.created.Type.HasLegacyCollation()) // one statement can run under two formats
	if t.mergeCreatedWidths(column, definition) {
		other.Type = column.created.Type
	}
	if column.addWrittenType(definition.Type); !other.isEquivalent(column.created) {
		return newError(ErrConcurrentChange, "column %s was created as %s", column.Name, column.created.describe())
	}
	return nil
}

func (d *ColumnDefinition) isEquivalent(other *ColumnDefinition) bool {
	return d.Name == other.Name && d.Type.Equals(other.Type) && d.NotNull == other.NotNull &&
		d.AutoIncrement == other.AutoIncrement && d.Virtual == other.Virtual && d.Comment == other.Comment && d.getDeclaredPolicy() == other.getDeclaredPolicy() &&
		d.Default.isEquivalent(other.Default) && d.OnUpdate.isEquivalent(other.OnUpdate) && d.Generated.isEquivalent(other.Generated)
}

// mergeAttributes applies to d the attributes in which desired differs from expected. It applies none if the
// type of one definition would not hold the automatic values of the other.
func (d *ColumnDefinition) mergeAttributes(expected, desired *ColumnDefinition) error {
	var merge attributeMerge
	previous := *d
	mergeAttribute(&merge, "name", &d.Name, expected.Name, desired.Name)
	d.Type = mergeType(&merge, d.Type, expected.Type, desired.Type)
	mergeAttribute(&merge, "nullability", &d.NotNull, expected.NotNull, desired.NotNull)
	mergeAttribute(&merge, "AUTO_INCREMENT", &d.AutoIncrement, expected.AutoIncrement, desired.AutoIncrement)
	mergeAttributeFunc(&merge, "default", &d.Default, expected.Default, desired.Default, Expression.isEquivalent)
	mergeAttributeFunc(&merge, "ON UPDATE", &d.OnUpdate, expected.OnUpdate, desired.OnUpdate, Expression.isEquivalent)
	mergeAttributeFunc(&merge, "expression", &d.Generated, expected.Generated, desired.Generated, Expression.isEquivalent)
	mergeAttribute(&merge, "storage", &d.Virtual, expected.Virtual, desired.Virtual)
	d.mergePolicy(&merge, expected, desired)
	mergeAttribute(&merge, "comment", &d.Comment, expected.Comment, desired.Comment)
	for _, attribute := range automaticAttributes {
		if !attribute.fitsType(d, &previous) && !attribute.fitsType(d, desired) {
			err := newError(ErrConcurrentChange, "the %s of column %s would not fit the type %s", attribute.label, previous.Name, d.Type)
			*d = previous
			return err
		}
	}
	return merge.getError()
}

// mergeType merges the version of a collation apart from the rest of the type. Any MODIFY converts a column, which must not compete with
// a concurrent change of its length.
func mergeType(merge *attributeMerge, current, expected, desired *value.Type) *value.Type {
	oldCurrent, oldExpected, oldDesired := current.WithLegacyCollation(true), expected.WithLegacyCollation(true), desired.WithLegacyCollation(true)
	merged, versionSource := oldCurrent, current
	mergeAttributeFunc(merge, "type", &merged, oldExpected, oldDesired, (*value.Type).Equals)
	if !merged.HasSameKeys(oldCurrent) || merged.HasSameKeys(oldDesired) && oldExpected.HasSameKeys(oldDesired) && !expected.HasSameKeys(desired) {
		versionSource = desired
	}
	return merged.WithLegacyCollation(versionSource.HasLegacyCollation())
}

// automaticAttributes lists the attributes that produce values. fitsType reports whether the attribute of merged
// is valid for the type of merged, given that source is a valid definition.
var automaticAttributes = []struct {
	label    string
	fitsType func(merged, source *ColumnDefinition) bool
}{
	{"default", func(merged, source *ColumnDefinition) bool {
		return merged.Default.fitsType(merged.Type, source.Default, source.Type)
	}},
	{"ON UPDATE value", func(merged, source *ColumnDefinition) bool {
		return merged.OnUpdate.fitsType(merged.Type, source.OnUpdate, source.Type)
	}},
	{"AUTO_INCREMENT value", func(merged, source *ColumnDefinition) bool {
		return !merged.AutoIncrement || source.AutoIncrement && merged.Type.Contains(source.Type)
	}},
}

// fitsType reports whether e is known to fit columnType, given that valid fits validType.
func (e Expression) fitsType(columnType *value.Type, valid Expression, validType *value.Type) bool {
	if !e.IsSet() || e.isEquivalent(valid) && columnType.WithLegacyCollation(true).Contains(validType.WithLegacyCollation(true)) {
		return true
	}
	if len(e.Columns) > 0 {
		return false
	}
	_, err := evaluateConstant(e, columnType)
	return err == nil
}

func (t *tableState) addColumn(change *Change, origin causal.Dot, clock causal.Clock) error {
	if existing := t.findColumn(change.Column); existing != nil {
		return t.compareColumnCreation(existing, change.NewColumn)
	}
	column := newColumnState(change.Column, change.NewColumn, change.Fill)
	column.origin, column.additionClock, column.hasRowDefault = origin, clock, change.NewColumn.HasRowDefault()
	err := getFirstError(t.claimAutoIncrement(&column), t.claimColumnName(&column))
	position := len(t.columns)
	if t.columns[position-1].isHidden {
		position--
	}
	t.columns = slices.Insert(t.columns, position, column)
	t.moveColumn(change.Column, change.Order)
	return err
}

// claimColumnName names a column that is about to become live.
func (t *tableState) claimColumnName(column *columnState) (err error) {
	isTaken := func(name string) bool { return t.findLiveColumn(name) != nil }
	column.Name, err = claimName(column.Name, column.id, isTaken, ErrColumnExists)
	return err
}

// claimAutoIncrement removes AUTO_INCREMENT from a column that is or becomes live, if another column has it.
func (t *tableState) claimAutoIncrement(column *columnState) error {
	for _, other := range t.columns {
		if column.AutoIncrement && other.AutoIncrement && other.drop == nil && other.id != column.id {
			column.AutoIncrement = false
			return newError(ErrInvalidDefinition, "table %s can have one AUTO_INCREMENT column, which is %s", t.name.name, other.Name)
		}
	}
	return nil
}

// moveColumn ignores concurrent moves, since no order loses anything.
func (t *tableState) moveColumn(id commit.ColumnID, order ColumnOrder) {
	findPosition := func(id commit.ColumnID) int {
		return slices.IndexFunc(t.columns, func(column columnState) bool { return column.id == id })
	}
	if after := t.findColumn(order.After.ID); !order.First && (after == nil || after.id == id || after.isHidden) {
		return
	}
	position := findPosition(id)
	column := t.columns[position]
	t.columns = slices.Delete(t.columns, position, position+1)
	if position = 0; !order.First {
		position = findPosition(order.After.ID) + 1
	}
	t.columns = slices.Insert(t.columns, position, column)
}

func (e *editor) changeColumn(table *tableState, change *Change) (err error) {
	column := table.findColumn(change.Column)
	if column == nil || column.isHidden {
		return newError(ErrUnknownColumn, "%s", change.TargetName)
	}
	switch change.Kind {
	case KindModifyColumn:
		previousName := column.Name
		err = table.modifyColumn(column, change, e.clock)
		if column.Name != previousName {
			e.closeConflicts(ErrColumnExists, table.id, column.id)
		}
		if column.drop == nil {
			err = getFirstError(err, table.claimAutoIncrement(column))
		} else if err == nil {
			err = errColumnDropped
		}
		table.moveColumn(column.id, change.Order)
	case KindDropColumn:
		if table.isKeyColumn(column.id) {
			return newPrimaryKeyError(column.Name + " is in the primary key")
		}
		if !slices.ContainsFunc(table.columns, func(other columnState) bool { return other.id != column.id && other.drop == nil && !other.isHidden }) {
			return newError(ErrInvalidDefinition, "%s is the only column of %s: use DROP TABLE", column.Name, table.name.name)
		}
		e.reportUnseenChanges(table, change)
		column.addDrop(e.dot, change.getSeenWrites(table.id, e.dot), table.collectSeenTypes(change), change.Dependents)
		column.drop.Successors = slices.Concat(column.drop.Successors, change.Successors)
		e.closeConflicts(ErrColumnExists, table.id, column.id)
	case KindRestoreColumn:
		if column.drop != nil {
			err = getFirstError(table.claimColumnName(column), table.claimAutoIncrement(column))
			column.undoDrop(change)
			e.closeConflicts(errColumnDropped, table.id, column.id)
		}
	}
	return err
}

func newPrimaryKeyError(detail string) error {
	return newError(ErrPrimaryKeyChange, "%s; create a table under a new name and copy the rows with INSERT ... SELECT", detail)
}

func (t *tableState) modifyColumn(column *columnState, change *Change, clock causal.Clock) error {
	merged, expected, desired := column.ColumnDefinition, *change.Expected.Column, change.NewColumn
	if merged.Generated.IsSet() != desired.Generated.IsSet() || merged.Generated.IsSet() != expected.Generated.IsSet() {
		return newError(ErrNotReplicable, "column %s cannot become or stop being generated: add a column and drop this one", column.Name)
	}
	if desired.Name != expected.Name && merged.Name == getConflictName(expected.Name, column.id, 0) {
		expected.Name = merged.Name // the author had not seen the column lose its name
	}
	err := merged.mergeAttributes(&expected, desired)
	if err == nil && merged.DeclaredPolicy == PolicyMax && removesMaxByComment(&expected, desired) {
		err = newError(ErrConcurrentChange, "column %s keeps the policy max; mesh_set_policy removes it", merged.Name)
	}
	if err != nil && column.isAddedTwice && !change.SeesRepeatedCreation && desired.Name != expected.Name && desired.Name != merged.Name {
		err = mixedRowsError{fmt.Errorf("%w; several nodes had added this column, so %s has the values of all, and those for %s must be moved with SQL", err, merged.Name, desired.Name)}
	}
	if holder := t.findLiveColumn(merged.Name); holder != nil && holder != column && column.drop == nil {
		err, merged.Name = newError(ErrColumnExists, "%s", merged.Name), column.Name
	}
	if merged.AutoIncrement && desired.GeneratesBigintKeys() && !expected.GeneratesBigintKeys() {
		merged.Type = widenType(merged.Type, widthBigint) // the author may have generated such keys
	}
	if t.isKeyColumn(column.id) {
		merged.NotNull = true
		if merged.Type = getKeyType(column.Type, expected.Type, desired.Type, change.PrefersSignedKey); merged.Type == nil {
			return newPrimaryKeyError("key column " + column.Name + " can only be widened, within its kind of type and its collation")
		}
	}
	column.mayHaveTerms = column.mayHaveTerms || desired.DeclaredPolicy == PolicySum
	column.mayHoldReferences = column.mayHoldReferences || desired.DeclaredPolicy == PolicyLazy
	previousType := column.Type
	if !merged.Type.Equals(previousType) {
		column.addLocalRetype(change, clock)
	}
	column.ColumnDefinition = merged
	column.addWrittenType(previousType)
	column.addWrittenType(desired.Type)
	column.heldNames = append(slices.Clip(column.heldNames), strings.ToLower(merged.Name))
	column.keyWidth = max(column.keyWidth, desired.getGeneratedWidth(), merged.getGeneratedWidth())
	return err
}

// getKeyType returns the type of a primary key column after a change from expected to desired, or nil
// if that change could alter or lose keys. A key that does not fit cannot be shown as NULL, so of two
// concurrent changes the wider wins.
func getKeyType(current, expected, desired *value.Type, prefersSigned bool) *value.Type {
	if desired.Equals(expected) {
		return current
	}
	// Two nodes that each appended a label would give one key to two values.
	if sqlType := desired.GetSQLType(); !desired.Contains(expected) || types.IsEnum(sqlType) || types.IsSet(sqlType) {
		return nil
	}
	for _, candidate := range []*value.Type{desired, current, signedBigint, current.CombineTextTypes(desired)} {
		if candidate != nil && candidate.Contains(current) && candidate.Contains(desired) {
			return candidate
		}
	}
	// No type has both negative keys and those from 2^63 on, which are the rarer.
	if prefersSigned {
		return signedBigint
	}
	return current
}
