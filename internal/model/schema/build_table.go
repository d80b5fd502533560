package schema

import (
	"fmt"
	"regexp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/expression"
	"meshdb/internal/model/value"
)

// builtTable is the part of a Table that depends on no other table, and the conflicts in that part.
type builtTable struct {
	Table
	source    *tableState
	conflicts []Conflict
}

func buildTable(source *tableState) *builtTable {
	b := &builtTable{source: source, Table: Table{
		ID: source.id, DatabaseID: source.name.database, Name: source.name.name, TableOptions: source.options, Drop: source.drop,
		ReplacesParent: source.replacesParent,
	}}
	b.buildColumns()
	b.setGroupMembers()
	positions := make([]int, len(source.primaryKey))
	for i, id := range source.primaryKey {
		positions[i] = b.GetPosition(id)
	}
	b.Primary = &Index{
		IndexDefinition: IndexDefinition{ID: ID(b.ID), Name: PrimaryKeyName, Columns: b.referToPositions(positions), Unique: true},
		StorageID:       uint64(b.ID), Positions: positions,
	}
	if b.Drop != nil {
		b.conflicts = nil
		if source.isUnknownToAuthors {
			change := CreateTable(b.DatabaseID, b.GetDefinition())
			b.addConflict(ID(b.ID), "database", source.origin, change, newError(ErrConcurrentChange, "the database was dropped"))
		}
		return b
	}
	for _, index := range source.indexes {
		if _, hasWholeForm := source.findEquivalentIndex(index.id); !index.isDropped && !hasWholeForm {
			b.buildIndex(index)
		}
	}
	for _, check := range source.checks {
		if !check.isDropped {
			b.buildCheck(check)
		}
	}
	return b
}

func (t *tableState) newMemberConflict(id ID, topic string, origin causal.Dot, change *Change, cause error) Conflict {
	change.TableName = t.name.name
	return newConflict(hashID("member", t.id, id, topic), origin, t.id, change.Describe(), cause)
}

func (b *builtTable) addConflict(id ID, topic string, origin causal.Dot, change Change, cause error) {
	b.conflicts = append(b.conflicts, b.source.newMemberConflict(id, topic, origin, &change, cause))
}

// The options that a column's comment can hold.
var (
	optionPattern     = regexp.MustCompile(`(?i)\bmesh(:\w|\s*:\s*\w+\s*=|\W+(group|merge)\s*[:=])\S*`) // also a misspelled one
	groupPattern      = regexp.MustCompile(`\bmesh:group=([\pL\pN_-]+)`)
	mergeByMaxPattern = regexp.MustCompile(`\bmesh:merge=max\b`)
)

func (b *builtTable) setGroupMembers() {
	for _, column := range slices.Concat(b.Columns, b.DroppedColumns) {
		if column.Group != "" {
			column.GroupMembers = slices.DeleteFunc(slices.Clone(b.Columns), func(member *Column) bool { return member.Group != column.Group })
		}
	}
}

func (b *builtTable) buildColumns() {
	for i := range b.source.columns {
		source := &b.source.columns[i]
		column := &Column{
			ID: source.id, ColumnDefinition: b.source.showColumn(source.ColumnDefinition),
			IsStored:          !source.Generated.IsSet() && !b.source.isKeyColumn(source.id),
			MayHoldOtherTypes: source.mayHoldOtherTypes, Hidden: source.isHidden, Drop: source.drop, IsWidenedKey: source.isWidenedKey,
		}
		column.MayHaveTerms = (source.mayHaveTerms || source.allowsOtherTypes) && column.IsStored && hasTermRegister(column.ID)
		column.MayHoldReferences = source.mayHoldReferences && column.IsStored
		b.MayHoldReferences = b.MayHoldReferences || column.MayHoldReferences || source.allowsOtherTypes
		column.LocalRetypes = source.localRetypes
		column.WrittenFill, column.HasRowDefault = column.ApplyLocalRetypes(source.fill, 0), source.hasRowDefault
		_, fits := column.Type.Coerce(column.WrittenFill)
		column.Fill = column.Type.CoerceForDisplay(column.WrittenFill)
		column.IsAdded = column.IsStored && column.ID&addedColumnBit != 0
		column.HasFillConflict = !fits || source.hasRowDefault
		if match := groupPattern.FindStringSubmatch(column.Comment); match != nil && column.IsStored {
			column.Group = match[1]
			column.IsAddedToGroup = column.IsAdded && groupPattern.FindString(source.created.Comment) == match[0]
		}
		if column.Drop != nil {
			b.DroppedColumns = append(b.DroppedColumns, column)
			continue
		}
		if column.ID&addedColumnBit != 0 {
			b.addedColumns = append(b.addedColumns, addedColumn{column.ID, len(b.Columns)})
		} else {
			for len(b.creationPositions) <= int(column.ID) {
				b.creationPositions = append(b.creationPositions, -1)
			}
			b.creationPositions[column.ID] = len(b.Columns)
		}
		if column.MayHaveTerms {
			b.TermPositions = append(b.TermPositions, len(b.Columns))
		}
		b.Columns = append(b.Columns, column)
	}
	b.groupReferenceColumns()
	b.linkKeyColumns()
	b.setPolicies()
	inProgress := make([]bool, len(b.Columns))
	for position, column := range b.Columns {
		for topic, e := range map[string]*Expression{"default": &column.Default, "ON UPDATE": &column.OnUpdate} {
			if _, err := b.findInputs(*e, "the "+topic+" of "+column.Name); err != nil {
				b.addColumnConflict(column, topic, err)
				*e = Expression{}
			}
		}
		b.buildGenerated(position, inProgress)
	}
}

// groupReferenceColumns puts the stored columns of each composite foreign key in one group, so that a merge forms no
// reference that nobody wrote. Groups that share a column become one.
func (b *builtTable) groupReferenceColumns() {
	for _, foreignKey := range b.source.foreignKeys {
		ids := getColumnIDs(foreignKey.definition.Columns)
		members := slices.DeleteFunc(slices.Clone(b.Columns), func(column *Column) bool { return !column.IsStored || !slices.Contains(ids, column.ID) })
		if foreignKey.isDropped || len(members) < 2 {
			continue
		}
		var groups []string
		for _, member := range members {
			if member.Group != "" {
				groups = append(groups, member.Group)
			}
		}
		// No comment can give a name with a space.
		group := append(groups, "foreign key "+foreignKey.definition.Name)[0]
		for _, column := range b.Columns {
			if slices.Contains(members, column) || slices.Contains(groups, column.Group) {
				column.Group = group
			}
		}
	}
}

func (b *builtTable) addColumnConflict(column *Column, topic string, cause error) {
	source := b.source.findColumn(column.ID)
	b.addConflict(ID(column.ID), topic, source.origin, AddColumn(b.ID, b.source.showColumn(source.ColumnDefinition), ColumnOrder{}, nil), cause)
}

// buildGenerated compiles a column's expression after those of its inputs. A column whose expression
// cannot be evaluated any more is NULL.
func (b *builtTable) buildGenerated(position int, inProgress []bool) {
	column := b.Columns[position]
	if !column.Generated.IsSet() || slices.Contains(b.generatedPositions, position) {
		return
	}
	inProgress[position] = true
	generator, err := b.compileExpression(column.Generated, column.Type, "generated column "+column.Name)
	for i := 0; err == nil && i < len(generator.inputs); i++ {
		if inProgress[generator.inputs[i]] {
			err = newError(ErrInvalidExpression, "generated column %s depends on itself", column.Name)
		} else {
			b.buildGenerated(generator.inputs[i], inProgress)
		}
	}
	inProgress[position] = false
	if err != nil {
		b.addColumnConflict(column, "expression", err)
		column.Generated = Expression{Text: "(NULL)"}
	} else {
		column.generator = generator
	}
	column.generator.fingerprint = b.getFingerprint(column.Generated.getCanonicalText(), column.generator.inputs)
	b.generatedPositions = append(b.generatedPositions, position)
}

func (b *builtTable) findInputs(e Expression, user string) ([]int, error) {
	references := make([]ColumnReference, len(e.Columns))
	for i, id := range e.Columns {
		references[i] = ColumnReference{b.source.getColumnName(id), id}
	}
	return b.findPositions(references, user)
}

func (b *builtTable) compileExpression(e Expression, resultType *value.Type, user string) (bound boundProgram, err error) {
	if bound.inputs, err = b.findInputs(e, user); err != nil {
		return bound, err
	}
	inputTypes := make([]*value.Type, len(bound.inputs))
	for i, position := range bound.inputs {
		inputTypes[i] = b.Columns[position].Type
	}
	template, err := e.parse()
	if err == nil {
		bound.program, err = expression.Compile(template, inputTypes, resultType, !e.NamesCurrentCollation)
	}
	if err != nil {
		return bound, fmt.Errorf("%w: %s: %w", ErrInvalidExpression, user, err)
	}
	return bound, nil
}

// getFingerprint hashes subject with everything that decides which values the columns at positions show.
func (t *Table) getFingerprint(subject any, positions []int) ID {
	parts := []any{subject}
	for _, position := range positions {
		column := t.Columns[position]
		parts = append(parts, column.ID, column.Type, []byte(column.Fill), column.Policy == PolicyMax, column.generator.fingerprint)
		for _, retype := range column.LocalRetypes {
			parts = append(parts, retype.clock, retype.isReverted)
		}
		if column.IsAddedToGroup {
			parts = append(parts, "added to group")
		}
		// A group shows one write whole, so the value depends on the other members.
		for _, member := range t.Columns {
			if column.Group != "" && member.Group == column.Group {
				parts = append(parts, member.ID)
			}
		}
	}
	return hashID(parts...)
}

func (t *Table) referToPositions(positions []int) []ColumnReference {
	references := make([]ColumnReference, len(positions))
	for i, position := range positions {
		references[i] = ColumnReference{t.Columns[position].Name, t.Columns[position].ID}
	}
	return references
}

func (t *Table) newIndex(definition IndexDefinition, positions []int) *Index {
	storageID := t.getFingerprint([]any{t.ID, definition.ID, definition.PrefixLengths}, positions) | indexStorageBit
	return &Index{IndexDefinition: definition, StorageID: uint64(storageID), Positions: positions}
}

// isKnownToDrop reports whether a column was dropped by somebody who knew that dependent used it.
func (b *builtTable) isKnownToDrop(id commit.ColumnID, dependent ID) bool {
	column := b.source.findColumn(id)
	return column != nil && slices.Contains(column.knownDependents, dependent)
}

func (b *builtTable) buildIndex(declared member[IndexDefinition]) {
	written := b.source.showIndex(declared.definition)
	report := func(topic string, cause error) {
		b.addConflict(declared.id, topic, declared.origin, CreateIndex(b.ID, written), cause)
	}
	// As in MySQL, a dropped column leaves the index, and a column that is no longer a string loses its prefix.
	definition := written
	definition.Columns, definition.PrefixLengths = nil, nil
	for i, reference := range written.Columns {
		if b.isKnownToDrop(reference.ID, declared.id) {
			continue
		}
		prefixLength := 0
		if position := b.GetPosition(reference.ID); len(written.PrefixLengths) > 0 && position >= 0 && b.Columns[position].Type.IsString() {
			prefixLength = written.PrefixLengths[i]
		}
		definition.Columns, definition.PrefixLengths = append(definition.Columns, reference), append(definition.PrefixLengths, prefixLength)
	}
	if len(definition.Columns) == 0 {
		return
	}
	if slices.Max(definition.PrefixLengths) == 0 {
		definition.PrefixLengths = nil
	}
	positions, err := b.findPositions(definition.Columns, "index "+definition.Name)
	for _, position := range positions {
		if column := b.Columns[position]; !column.Type.HasOrderedKey() {
			err = newError(ErrInvalidDefinition, "index %s cannot hold %s column %s: index a generated column instead",
				definition.Name, column.Type, column.Name)
		} else if definition.Fulltext && !column.Type.IsString() {
			err = newError(ErrInvalidDefinition, "FULLTEXT index %s cannot hold %s column %s", definition.Name, column.Type, column.Name)
		}
	}
	if err != nil {
		report("invalid", err)
		return
	}
	if definition.Name, err = claimName(written.Name, declared.id, b.isIndexNameTaken, ErrIndexExists); err != nil {
		report("name "+written.Name, err)
	}
	if definition.Fulltext {
		b.FulltextIndexes = append(b.FulltextIndexes, &Index{IndexDefinition: definition, Positions: positions})
	} else {
		b.Indexes = append(b.Indexes, b.newIndex(definition, positions))
	}
}

func (b *builtTable) buildCheck(declared member[CheckDefinition]) {
	definition := b.source.showCheck(declared.definition)
	if slices.ContainsFunc(definition.Expression.Columns, func(id commit.ColumnID) bool { return b.isKnownToDrop(id, declared.id) }) {
		return
	}
	condition, err := b.compileExpression(definition.Expression, nil, "check "+definition.Name)
	if err != nil {
		b.addConflict(declared.id, "invalid", declared.origin, AddCheck(b.ID, definition), err)
		return
	}
	condition.fingerprint = b.getFingerprint(declared.id, condition.inputs)
	check := &Check{CheckDefinition: definition, condition: condition}
	isTaken := func(name string) bool { return b.GetCheck(name) != nil }
	if check.Name, err = claimName(definition.Name, declared.id, isTaken, ErrConstraintExists); err != nil {
		b.addConflict(declared.id, "name "+definition.Name, declared.origin, AddCheck(b.ID, definition), err)
	}
	b.Checks = append(b.Checks, check)
}
