package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// writeBuilder adds the changes of one row to an operation.
type writeBuilder struct {
	Intent
	operation  *commit.Operation
	table      *schema.Table
	row        *Row
	generation uint32
	// requiredTags holds the row's tags if it has a collision. An update discards only the versions that have them all.
	requiredTags Tags
	// demoted holds the shown versions that lack one. The update writes them again as pending.
	demoted []*Version
}

func (i Intent) startOperation(operation *commit.Operation, table *schema.Table, row *Row) writeBuilder {
	operation.Supersedes, operation.Writes = operation.Supersedes[:0], operation.Writes[:0]
	return writeBuilder{Intent: i, operation: operation, table: table, row: row, generation: row.GetGeneration()}
}

// addWrite returns the added write, which is valid until the next.
func (b *writeBuilder) addWrite(column commit.ColumnID, written value.Value) *commit.Write {
	b.operation.Writes = append(b.operation.Writes, commit.Write{
		Column: column, Priority: commit.Direct, Value: written, Annotation: commit.Annotation{Generation: b.generation},
	})
	return &b.operation.Writes[len(b.operation.Writes)-1]
}

// repeatVersion is addWrite for the value and origin of version.
func (b *writeBuilder) repeatVersion(version *Version) *commit.Write {
	write := b.addWrite(version.Column, version.Value)
	if write.IsComputed, write.Marks, write.Origin = version.IsComputed, version.getCopyMarks(), version.GetOrigin(); version.isDrafted() {
		write.Origin = version.Origin
	} else if column := FindColumn(b.table, version.Column); column != nil && !column.HasUpdateConflicts() {
		write.Marks = ReferenceMarks(write.Marks.GetList()).withClock(version.getWriteClock())
	}
	return write
}

func (b *writeBuilder) mayDiscard(version *Version) bool {
	return b.requiredTags == nil || b.row.ListTagsOf(version).Includes(b.requiredTags)
}

// supersede adds a reference to version, unless the operation has one.
func (b *writeBuilder) supersede(version *Version) {
	if b.requiredTags != nil && slices.Contains(b.operation.Supersedes, version.GetReference()) {
		return
	}
	if b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference()); !b.mayDiscard(version) {
		b.demoted = append(b.demoted, version)
	}
}

func (b *writeBuilder) isComputed(position int) bool {
	return slices.Contains(b.ComputedPositions, position) && b.table.Columns[position].Policy != schema.PolicyMax
}

// isBackfill reports whether the update gives the column at position its first value, which is no difference from the Fill.
func (b *writeBuilder) isBackfill(position int) bool {
	column := b.table.Columns[position]
	return slices.Contains(b.BackfilledPositions, position) && len(b.row.GetRegister(column.ID))+len(b.row.GetTerms(column)) == 0
}

func (b *writeBuilder) addInsertedValues(values []value.Value) {
	for position, column := range b.table.Columns {
		if column.IsStored {
			write := b.addWrite(column.ID, values[position])
			write.IsComputed = b.isComputed(position)
			b.row.markBase(column, write)
			b.markWriteTime(column, write)
		}
	}
	slices.SortStableFunc(b.operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
}

func (b *writeBuilder) addUpdate(before, after []value.Value) {
	shown := before
	if b.row.HasCollision(b.table) {
		b.requiredTags = b.row.GetTags()
	}
	for _, position := range b.BackfilledPositions {
		if b.isBackfill(position) {
			before = slices.Clone(before)
			before[position] = nil // it differs from every value
		}
	}
	if isKeyChanged(b.table, before, after) {
		b.addKeyUpdate(before, after)
	}
	for position, column := range b.table.Columns {
		if !column.IsStored || !isChanged(b.table, position, before, after) || !b.isBackfill(position) && b.addDifference(column, after[position]) {
			continue
		}
		isAssigned := !bytes.Equal(before[position], after[position])
		b.supersedeGreater(column, after[position])
		if isAssigned && !b.ReplacesUnfitValues {
			b.supersedeSeen(column)
		} else {
			b.supersedeShown(column)
		}
		b.supersedeAdopted(column, after)
		if isAssigned || !b.repeatUnfitValue(column, after[position]) {
			write := b.addWrite(column.ID, after[position])
			write.IsComputed = isAssigned && b.isComputed(position)
			if b.isBackfill(position) && bytes.Equal(shown[position], after[position]) { // it must not hide a concurrent edit
				write.Priority, write.IsComputed = commit.Derived, false
			}
			if b.markSeenInsert(column); !isAssigned {
				b.inheritAnnotation(write, column, before, after)
			}
			if !b.isBackfill(position) {
				b.row.markBase(column, write)
			}
			b.markReplacedValues(column, write)
			b.markReplacedConversions(column, write)
			b.markWriteTime(column, write)
			if hasChangeAt(column.KeyPositions, before, after) || b.keepsKeyGroupWrite(column) {
				write.Marks = commit.NewMarks(ReferenceMarks(write.Marks.GetList()).ReplaceSubject(keyGroupSubject, markKeyGroup(b.table, after)))
			}
		}
	}
	if tags := b.row.markSeenTags(tagSubject, b.Epoch); tags != nil {
		for index, write := range b.operation.Writes {
			if write.Origin.IsZero() {
				b.operation.Writes[index].Marks = commit.NewMarks(slices.Concat(write.Marks.GetList(), tags))
			}
		}
	}
	for _, version := range b.demoted {
		b.repeatVersion(version).Priority = commit.Pending
	}
	if len(b.row.GetPresence()) > 1 {
		b.repeatImpliedVersions()
	}
}

// keepsKeyGroupWrite reports whether the update leaves a version in column that would outrank its write, unless that has the mark of markKeyGroup too.
func (b *writeBuilder) keepsKeyGroupWrite(column *schema.Column) bool {
	return len(column.KeyPositions) > 0 && slices.ContainsFunc(b.row.getCurrentRegister(column), func(version Version) bool {
		return version.isKeyGroupWrite() && !slices.Contains(b.operation.Supersedes, version.GetReference())
	})
}

// inheritAnnotation applies to write, which repeats the value of column with its group. A computed value stays computed, and a NULL
// reference keeps the deletion that caused it, unless another of its columns is assigned.
func (b *writeBuilder) inheritAnnotation(write *commit.Write, column *schema.Column, before, after []value.Value) {
	isAssigned := func(key *schema.ForeignKey) bool {
		return HoldsReference(key, column.ID) && hasChangeAt(key.ChildIndex.Positions[:key.ColumnCount], before, after)
	}
	shown := b.row.findOwnNull(b.row.FindShown(b.table, column))
	if shown != nil && !shown.isDrafted() && bytes.Equal(shown.Value, write.Value) &&
		(shown.IsComputed || shown.isDetachment() && !slices.ContainsFunc(b.table.ForeignKeys, isAssigned)) {
		write.IsComputed, write.Origin, write.Marks = shown.IsComputed, shown.GetOrigin(), commit.NewMarks(shown.getMarks().ReplaceSubject(keyGroupSubject))
	}
}

// addKeyUpdate writes the key in after. An insert whose key has lost, and that the new version would hide, becomes a pending one.
func (b *writeBuilder) addKeyUpdate(before, after []value.Value) {
	written, versions := NewKeyVersion(b.table, after).Value, b.row.listKeyVersions(b.table, b.row.BirthKey)
	b.supersedeKey(written)
	write := b.addWrite(commit.KeyColumn, written)
	write.Marks = b.row.addSeenArrivals(write.Marks)
	for _, position := range b.table.Primary.Positions {
		if b.isComputed(position) && !bytes.Equal(before[position], after[position]) {
			write.IsComputed, write.Marks = true, commit.NewMarks(append(write.Marks.GetList(), markComputedKey(b.table.Columns[position])))
		}
	}
	for _, implied := range versions[len(b.row.GetRegister(commit.KeyColumn)):] {
		if !bytes.Equal(implied.Value, versions[0].Value) && !bytes.Equal(implied.Value, written) {
			b.repeatVersion(&implied).Priority = commit.Pending
		}
	}
}

// supersedeKey adds references to the key versions with the shown value, unless they compete with it, and to those with written.
func (b *writeBuilder) supersedeKey(written value.Value) {
	register := b.row.GetRegister(commit.KeyColumn)
	for index := range register {
		if !register[index].competesWith(keyRegister, &register[0]) || bytes.Equal(register[index].Value, written) && b.mayDiscard(&register[index]) {
			b.supersede(&register[index])
		}
	}
}

func isKeyChanged(table *schema.Table, before, after []value.Value) bool {
	return hasChangeAt(table.Primary.Positions, before, after)
}

func hasChangeAt(positions []int, before, after []value.Value) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return !bytes.Equal(before[position], after[position]) })
}

// isChanged reports whether the column at position, or another column of its group, changed. That can be in the primary key.
func isChanged(table *schema.Table, position int, before, after []value.Value) bool {
	group := table.Columns[position].Group
	if hasChangeAt(table.Columns[position].KeyPositions, before, after) {
		return true
	} else if group == "" {
		return !bytes.Equal(before[position], after[position])
	}
	for member, column := range table.Columns {
		if column.Group == group && !bytes.Equal(before[member], after[member]) {
			return true
		}
	}
	return false
}

// supersedeRow adds references to the versions, other than presence, that the deletion of a shown row removes.
func (b *writeBuilder) supersedeRow() {
	for _, column := range b.table.Columns {
		b.supersedeRemoved(column)
		b.supersedeTerms(column)
	}
	b.supersedeKey(nil)
	for _, column := range b.table.DroppedColumns {
		b.supersedeTerms(column)
		for _, version := range b.row.GetRegister(column.ID) {
			if !b.row.IsInDropConflict(column, &version) {
				b.supersede(&version)
			}
		}
	}
}

// supersedeRemoved is supersedeSeen for the removal of the row. If column has a conflict despite its policy, the values that the policy has
// settled stay too: it can prefer one of them to the competing value.
func (b *writeBuilder) supersedeRemoved(column *schema.Column) {
	if column.HasUpdateConflicts() || !hasCompetingValues(column, b.row.getCurrentRegister(column)) {
		b.supersedeSeen(column)
		return
	}
	shown := b.row.FindShown(b.table, column)
	b.supersedeShownIf(column, func(version *Version) bool {
		return HaveSameValue(column, version.Value, shown.Value) && !b.row.isUnfitBase(column, version)
	})
}

// supersedeAll adds references to versions.
func supersedeAll(operation *commit.Operation, versions []Version) {
	for index := range versions {
		operation.Supersedes = append(operation.Supersedes, versions[index].GetReference())
	}
}

// supersedeShown adds references to the versions of column whose value the author sees. A losing
// version stays, so that only a resolution closes its conflict.
func (b *writeBuilder) supersedeShown(column *schema.Column) {
	b.supersedeShownIf(column, func(*Version) bool { return true })
}

func (b *writeBuilder) supersedeShownIf(column *schema.Column, isSelected func(*Version) bool) {
	register := b.row.GetRegister(column.ID)
	shown := b.row.findShownIn(b.table, column, register)
	for index := range selectGeneration(register, b.generation) {
		version := &register[index]
		isShown := version == shown || shown != nil && !version.competesWith(column, shown) && !b.row.losesInGroup(b.table, column.Group, version.GetID())
		if isShown && isSelected(version) {
			b.supersede(version)
		}
	}
}

// supersedeAdopted adds references to the losing versions of column that the author writes as constants in after. A losing NULL
// reference stays, because the new one can have another cause.
func (b *writeBuilder) supersedeAdopted(column *schema.Column, after []value.Value) {
	register := b.row.GetRegister(column.ID)
	if len(register) == 1 && register[0].Generation == b.generation {
		return
	}
	for index := range register {
		version := &register[index]
		isReference := func(key *schema.ForeignKey) bool { return HoldsReference(key, column.ID) }
		if (!version.Value.IsNull() || !slices.ContainsFunc(b.table.ForeignKeys, isReference)) && b.mayDiscard(version) &&
			!slices.Contains(b.operation.Supersedes, version.GetReference()) && b.repeatsWrite(column, version.GetID(), after) {
			b.supersede(version)
		}
	}
}

// supersedeGreater applies to a row with a collision. It adds references to the versions of a column that merges by maximum which
// would hide written.
func (b *writeBuilder) supersedeGreater(column *schema.Column, written value.Value) {
	if b.requiredTags == nil || column.Policy != schema.PolicyMax {
		return
	}
	for _, version := range b.row.getCurrentRegister(column) {
		if compareValues(column, &version, &Version{Value: written}) > 0 && !slices.Contains(b.operation.Supersedes, version.GetReference()) {
			b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference())
		}
	}
}

// repeatsWrite reports whether after has, as constants, the values of the write id in column and its group.
func (b *writeBuilder) repeatsWrite(column *schema.Column, id commit.VersionID, after []value.Value) bool {
	for position, member := range b.table.Columns {
		if !isInGroupOf(member, column) {
			continue
		}
		register := b.row.GetRegister(member.ID)
		if index := findWrite(register, id); index >= 0 &&
			(slices.Contains(b.ComputedPositions, position) || !HaveSameValue(member, register[index].Value, after[position])) {
			return false
		}
	}
	return true
}

// isInGroupOf reports whether member is column, or a stored column of its group.
func isInGroupOf(member, column *schema.Column) bool {
	return member == column || column.Group != "" && member.Group == column.Group && member.IsStored
}

// losesInGroup reports whether the write id holds a losing value in any column of group. Such a write
// stays whole, so that a resolution can choose it for all of the group's columns.
func (r *Row) losesInGroup(table *schema.Table, group string, id commit.VersionID) bool {
	return group != "" && slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		register := r.GetRegister(column.ID)
		index := findWrite(register, id)
		if column.Group == group && index < 0 && r.isOmittedBy(column, id) {
			shown := r.FindShown(table, column)
			return shown != nil && !HaveSameValue(column, shown.Value, column.WrittenFill)
		}
		return column.Group == group && index >= 0 && r.IsLosing(table, column, &register[index])
	})
}
