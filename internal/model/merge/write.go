package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Intent is what a transaction's statements did to a key that the values before and after it do not show.
type Intent struct {
	// IsRemoved is true if the row that held the key was deleted or given another key, so that any row which holds
	// the key afterwards is a new one.
	IsRemoved bool
	// MovedTo is the key of the removed row after the transaction, or nil.
	MovedTo []byte
	// Source is the stored row that a primary key update has brought to this key, or nil.
	Source *Row
	// SourceKey is the key of Source, and Key is the one that it gets.
	SourceKey, Key []byte
	// ComputedPositions lists the columns whose new value can depend on their previous one.
	ComputedPositions []int
}

// BuildWrite sets the references and writes of operation to the net effect of a SQL transaction on row.
// before is the row's projection and after is what the transaction left; nil means no row. It returns
// false if nothing changed.
func BuildWrite(operation *commit.Operation, table *schema.Table, row *Row, before, after []value.Value) bool {
	return Intent{}.BuildWrite(operation, table, row, before, after)
}

// BuildWrite is the function BuildWrite for a transaction with this intent.
func (i Intent) BuildWrite(operation *commit.Operation, table *schema.Table, row *Row, before, after []value.Value) bool {
	operation.Supersedes, operation.Writes = operation.Supersedes[:0], operation.Writes[:0]
	builder := writeBuilder{Intent: i, operation: operation, table: table, row: row, generation: row.GetGeneration()}
	if len(row.Versions) > 0 {
		builder.move = getMoveRecord(row.Versions[0].Value)
	}
	if before != nil && after != nil && !i.IsRemoved {
		if builder.addUpdate(before, after); len(row.GetPresence()) > 1 {
			builder.repeatImpliedVersions()
		}
	} else if before != nil || after != nil {
		builder.addReplacement(before, after)
	}
	sortWrites(operation)
	return len(operation.Writes) > 0
}

type writeBuilder struct {
	Intent
	operation  *commit.Operation
	table      *schema.Table
	row        *Row
	generation uint32
	move       moveRecord
	// departure holds the marks of move; see departureSubject.
	departure ReferenceMarks
	// removal holds the marks of removalSubject.
	removal ReferenceMarks
	// firstGeneration is above the generations of the deletions that the operation leaves in place.
	firstGeneration uint32
}

func (b *writeBuilder) addWrite(column commit.ColumnID, written value.Value, isComputed bool) {
	b.operation.Writes = append(b.operation.Writes, commit.Write{
		Column: column, Priority: commit.Direct, Value: written, Annotation: commit.Annotation{Generation: b.generation, IsComputed: isComputed},
	})
}

// repeatVersion adds a write of the value of version under origin, and returns it.
func (b *writeBuilder) repeatVersion(version *Version, origin causal.Dot) *commit.Write {
	b.addWrite(version.Column, version.Value, version.IsComputed && !version.isRespelling())
	write := &b.operation.Writes[len(b.operation.Writes)-1]
	if write.Origin = origin; version.isDrafted() {
		write.Origin = version.Origin
	}
	return write
}

func (b *writeBuilder) isComputed(position int) bool {
	return slices.Contains(b.ComputedPositions, position) && !b.table.Columns[position].MergesByMax
}

func (b *writeBuilder) addUpdate(before, after []value.Value) {
	// An update writes presence only to respell a key that is equal under its collation.
	if spelling := encodeSpelling(b.table, after); !bytes.Equal(spelling, encodeSpelling(b.table, before)) {
		for _, version := range b.row.GetPresence() {
			if !version.IsDeletion() && bytes.Equal(getMoveRecord(version.Value), b.move) && !version.isAffirmationBefore(b.generation) {
				b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference())
			}
		}
		b.addWrite(commit.PresenceColumn, joinPresence(b.move, false, spelling), true) // see isRespelling
		b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks(b.row.listKeyUpdateMarks())
		b.keepLosingSpellings(encodeSpelling(b.table, before), spelling)
		b.supersedeExcused()
		b.repeatDroppedValues(b.row, b.row.isExcusedByCreation)
	}
	for position, column := range b.table.Columns {
		if column.IsStored && isChanged(b.table, position, before, after) {
			isAssigned := !bytes.Equal(before[position], after[position])
			b.supersedeShown(column)
			b.supersedeAdopted(column, after)
			if isAssigned || !b.repeatUnfitValue(b.row, column, after[position]) {
				b.addWrite(column.ID, after[position], isAssigned && b.isComputed(position))
				if b.markSeenInsert(column); !isAssigned {
					b.inheritAnnotation(b.row, column)
				}
			}
		}
	}
}

// addReplacement deletes the row before and inserts the row after, either of which can be nil.
func (b *writeBuilder) addReplacement(before, after []value.Value) {
	var replaced *Row
	if replaced, b.firstGeneration = b.row.splitLastingRemovals(); len(b.row.Versions) > 0 {
		b.move = b.row.chooseMoveRecord()
		b.departure = b.row.getDepartureMarks(b.move)
		if b.MovedTo == nil {
			b.removal = b.row.markRemoval()
		}
	}
	removedRowCount := b.row.countRemovedRows()
	for _, version := range replaced.GetPresence() {
		// SQL does not show the delete conflict of an affirmation.
		if !version.isAffirmationBefore(removedRowCount) {
			b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference())
		}
	}
	if before != nil {
		b.supersedeRow()
		if b.MovedTo != nil {
			b.move, b.departure = b.move.addMove(b.generation, b.MovedTo), b.row.markDeparture()
			defer b.repeatImpliedVersions()
		}
	} else {
		b.supersedeExcused()
	}
	if after == nil {
		b.addPresence(true, before)
		b.repeatCompetingMoves(replaced, true)
		return
	}
	if len(b.row.Versions) > 0 {
		b.generation++
	}
	b.addPresence(false, after)
	if b.Source != nil {
		b.completeArrival(after)
	}
	b.repeatCompetingMoves(replaced, false)
	for position, column := range b.table.Columns {
		if column.IsStored && !b.repeatUnfitValue(b.Source, column, after[position]) {
			if before == nil && b.Source == nil {
				b.supersedeAdopted(column, after)
			}
			b.addWrite(column.ID, after[position], b.isComputed(position))
			b.inheritAnnotation(b.Source, column)
		}
	}
	if b.Source != nil {
		b.repeatDroppedValues(b.Source, func(*schema.Column, *Version) bool { return true })
	}
}

// addPresence adds the presence of an insert or a deletion of the row with the given values.
func (b *writeBuilder) addPresence(isDeleted bool, values []value.Value) {
	b.addWrite(commit.PresenceColumn, joinPresence(b.move, isDeleted, encodeSpelling(b.table, values)), false)
	marks := slices.Concat(b.departure, b.removal)
	if !isDeleted && b.firstGeneration > 0 {
		marks = marks.setFirstGeneration(b.firstGeneration)
	}
	b.operation.Writes[len(b.operation.Writes)-1].Marks = commit.NewMarks(marks)
}

// inheritAnnotation applies to the last write if it repeats a value of source, under a new key or with its group. A computed
// value stays computed, and a NULL reference names its first writer.
func (b *writeBuilder) inheritAnnotation(source *Row, column *schema.Column) {
	write := &b.operation.Writes[len(b.operation.Writes)-1]
	if source == nil {
		return
	}
	shown := source.FindShown(b.table, column)
	if shown == nil {
		return
	}
	b.markRepeatedNull(write, source, column, shown)
	if !write.IsComputed && shown.IsComputed && !shown.isDrafted() && bytes.Equal(shown.Value, write.Value) {
		write.IsComputed, write.Origin = true, shown.GetOrigin()
	}
}

// repeatCompetingMoves keeps open the conflict over where an earlier row went, which SQL does not show. replaced has the
// presence versions that the operation can supersede.
func (b *writeBuilder) repeatCompetingMoves(replaced *Row, isDeleted bool) {
	for _, version := range replaced.GetPresence() {
		if move := getMoveRecord(version.Value); !bytes.Equal(move, b.row.chooseMoveRecord()) && !version.isAffirmationBefore(b.row.countRemovedRows()) {
			// A later generation would turn a version that removed no row into one that suppresses.
			generation := b.generation
			if version.GetOwnMove() == nil && findWrite(b.row.ListSuppressingVersions(), version.GetID()) < 0 {
				generation = 0
			}
			_, spelling := splitPresence(version.Value)
			b.operation.Writes = append(b.operation.Writes, commit.Write{
				Priority: commit.Pending, Value: joinPresence(move, isDeleted, spelling),
				Annotation: commit.Annotation{Origin: version.GetOrigin(), Generation: generation, Marks: commit.NewMarks(b.row.getDepartureMarks(move))},
			})
		}
	}
}

// isChanged reports whether the column at position, or another column of its group, changed.
func isChanged(table *schema.Table, position int, before, after []value.Value) bool {
	group := table.Columns[position].Group
	if group == "" {
		return !bytes.Equal(before[position], after[position])
	}
	for member, column := range table.Columns {
		if column.Group == group && !bytes.Equal(before[member], after[member]) {
			return true
		}
	}
	return false
}

// supersedeRow adds references to the column versions that the deletion of a shown row removes.
func (b *writeBuilder) supersedeRow() {
	for _, column := range b.table.Columns {
		b.supersedeSeen(column)
	}
	for _, column := range b.table.DroppedColumns {
		for _, version := range b.row.GetRegister(column.ID) {
			if !b.row.IsInDropConflict(column, &version) {
				b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference())
			}
		}
	}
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
	b.supersedeShownIf(column, func(_, _ *Version) bool { return true })
}

func (b *writeBuilder) supersedeShownIf(column *schema.Column, isSelected func(version, shown *Version) bool) {
	register := b.row.GetRegister(column.ID)
	shown := b.row.findShownIn(b.table, column, register)
	for index := range selectGeneration(register, b.generation) {
		version := &register[index]
		isShown := version == shown || shown != nil && !version.competesWith(column, shown) && !b.row.losesInGroup(b.table, column.Group, version.GetID())
		if isShown && isSelected(version, shown) {
			b.operation.Supersedes = append(b.operation.Supersedes, version.GetReference())
		}
	}
}

// supersedeAdopted adds references to the losing versions of column that the author writes as constants in after, and
// that would still compete with an equal value: computed ones, and those of a previous row.
func (b *writeBuilder) supersedeAdopted(column *schema.Column, after []value.Value) {
	register := b.row.GetRegister(column.ID)
	for index := range register {
		if version := &register[index]; (version.IsComputed || version.Generation < b.generation) &&
			!slices.Contains(b.operation.Supersedes, version.GetReference()) && b.repeatsWrite(column, version.GetID(), after) {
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

// sortWrites puts the writes of operation in the order that its encoding requires.
func sortWrites(operation *commit.Operation) {
	slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
}
