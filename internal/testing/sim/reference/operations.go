package reference

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// WriteSet holds what a transaction leaves in each row that it writes: its values, or nil for no row.
type WriteSet map[RowID][]value.Value

// BuildOperations returns the operations of a SQL transaction that ran on s. They have no marks, tags or guards.
func (s *State) BuildOperations(writes WriteSet) (operations []commit.Operation) {
	byRecord := map[RowID]commit.Operation{}
	for _, key := range slices.SortedFunc(maps.Keys(writes), CompareRowIDs) {
		id := append(slices.Clone(s.Holders[key]), RowID{key.Table, key.Key, s.records[key].getNextGeneration()})[0]
		build := func(id RowID, add func(*operationBuilder)) {
			record := RowID{Table: id.Table, Key: id.Key}
			builder := operationBuilder{byRecord[record], s.Catalog.Tables[id.Table], s.Versions[id], id.Generation}
			builder.Table, builder.Key = id.Table, []byte(id.Key)
			if add(&builder); len(builder.Writes) > 0 {
				SortOperation(&builder.Operation)
				byRecord[record] = builder.Operation
			}
		}
		switch before, after := s.Rows[key], writes[key]; {
		case before == nil && after != nil:
			build(id, func(b *operationBuilder) { b.addInsert(s.records[key], after) })
		case before != nil && after != nil:
			build(id, func(b *operationBuilder) { b.addUpdate(before, after); b.markRemainingInserts() })
		case before != nil:
			for index, holder := range s.Holders[key] {
				build(holder, func(b *operationBuilder) { b.addDelete(index > 0) })
			}
		}
	}
	for _, record := range slices.SortedFunc(maps.Keys(byRecord), CompareRowIDs) {
		operations = append(operations, byRecord[record])
	}
	return operations
}

// NormalizeOperations returns what operations, which ran on s, say of their own rows: without marks, flags, ranges, acceptances and guards.
// Of a term it keeps the difference, and of equal pending copies of one write the first.
func (s *State) NormalizeOperations(operations []commit.Operation) (normalized []commit.Operation) {
	for _, operation := range operations {
		written, record := commit.Operation{Table: operation.Table, Key: operation.Key}, s.records[RowID{Table: operation.Table, Key: string(operation.Key)}]
		for _, superseded := range operation.Supersedes {
			if superseded.Column.IsTermRegister() && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool { return write.Column == superseded.Column }) {
				continue
			}
			register := record[superseded.Column]
			if stored := register[findVersion(register, superseded.ID)]; !IsAcceptance(stored.Write) && !IsEffectiveDeletion(stored.Write) {
				written.Supersedes = append(written.Supersedes, superseded)
			}
		}
		for _, write := range operation.Writes {
			if write.Column == commit.PresenceColumn {
				if IsAcceptance(write) || IsRowless(write) || !write.Origin.IsZero() {
					continue
				}
				state, spelling := decodePresence(write.Value)
				write.Value = encodePresence(state&flagDeleted, spelling)
			}
			if write.Column.IsTermRegister() {
				write.Value, _ = value.MustParseType("decimal(40,10)").Coerce(decodeTerm(write.Value).difference.Encode())
			}
			write.Marks = commit.Marks{}
			if write.Priority != commit.Pending || !slices.ContainsFunc(written.Writes, func(other commit.Write) bool { return reflect.DeepEqual(other, write) }) {
				written.Writes = append(written.Writes, write)
			}
		}
		if SortOperation(&written); len(written.Writes) > 0 {
			normalized = append(normalized, written)
		}
	}
	return normalized
}

// CompareRowIDs orders rows by table and key.
func CompareRowIDs(left, right RowID) int {
	return cmp.Or(cmp.Compare(left.Table, right.Table), cmp.Compare(left.Key, right.Key), cmp.Compare(left.Generation, right.Generation))
}

// SortOperation sorts the references and writes of operation, so that equivalent operations are equal.
func SortOperation(operation *commit.Operation) {
	slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int {
		return cmp.Or(cmp.Compare(left.Column, right.Column), cmp.Compare(right.Generation, left.Generation))
	})
	slices.SortFunc(operation.Supersedes, func(left, right commit.Reference) int {
		return cmp.Or(cmp.Compare(left.Column, right.Column), left.ID.Dot.Compare(right.ID.Dot), cmp.Compare(left.ID.Ordinal, right.ID.Ordinal))
	})
}

type operationBuilder struct {
	commit.Operation
	table      *schema.Table
	row        Row
	generation uint32
}

func (b *operationBuilder) addInsert(record Row, values []value.Value) {
	b.write(commit.PresenceColumn, encodePresence(0, b.encodeSpelling(values)))
	for _, open := range record[commit.PresenceColumn] {
		if state, spelling := decodePresence(open.Value); Covers(open.Write, b.generation) && !record.isClosedByCopy(open) {
			open.Origin, open.Value = cmp.Or(open.Origin, open.ID.Dot), encodePresence(state|int64(b.generation-open.Generation)<<12, spelling)
			b.Supersedes, b.Writes = append(b.Supersedes, commit.Reference{ID: open.ID}), append(b.Writes, open.Write)
		}
	}
	for position, column := range b.table.Columns {
		if column.IsStored {
			b.write(column.ID, values[position])
			b.markBase(column)
		}
	}
}

// mayReplace reports whether an update can discard version.
func (b *operationBuilder) mayReplace(version Version) bool {
	return !b.row.hasCollision(b.table) || b.row.hasSeenAllInserts(b.row.listSeenTags(version, tagSubject))
}

// isSeen is isShown for an update. An assignment leaves a value that the row cannot show.
func (b *operationBuilder) isSeen(column *schema.Column, version Version, before, after []value.Value) bool {
	position := b.table.GetPosition(column.ID)
	return b.isShown(column, version) && (slices.Equal(before[position], after[position]) || !b.row.hasUnfitTotal(column, &version))
}

// hidesInCollision reports whether version, of a row with a collision, is greater than written under max.
func (b *operationBuilder) hidesInCollision(column *schema.Column, version Version, written value.Value) bool {
	return column.Policy == schema.PolicyMax && b.row.hasCollision(b.table) && compareValues(column, version.Value, written) > 0
}

// keepInsertedValues repeats as pending the superseded versions that a separation needs.
func (b *operationBuilder) keepInsertedValues(column commit.ColumnID, isSuperseded func(Version) bool) {
	for _, version := range b.row[column] {
		if isSuperseded(version) && !b.mayReplace(version) {
			b.repeat(version, commit.Pending, cmp.Or(version.Origin, version.ID.Dot))
		}
	}
}

// respellKey writes a key that is equal under its collation but spelled differently.
func (b *operationBuilder) respellKey(values []value.Value) {
	keys, written := b.row.listKeys(b.table, string(b.Key)), encodeKeyValue(string(b.table.AppendKey(nil, b.table.Primary, values)), b.encodeSpelling(values))
	isReplaced := func(key Version) bool {
		return slices.Equal(key.Value, keys[0].Value) || slices.Equal(key.Value, written)
	}
	b.supersede(commit.KeyColumn, func(key Version) bool {
		return slices.Equal(key.Value, keys[0].Value) || isReplaced(key) && b.mayReplace(key)
	})
	b.write(commit.KeyColumn, written)
	b.keepInsertedValues(commit.KeyColumn, func(key Version) bool { return slices.Equal(key.Value, keys[0].Value) })
	for _, insert := range slices.DeleteFunc(slices.Clone(keys[len(b.row[commit.KeyColumn]):]), isReplaced) {
		b.repeat(insert, commit.Pending, cmp.Or(insert.Origin, insert.ID.Dot))
	}
}

func (b *operationBuilder) addUpdate(before, after []value.Value) {
	changedGroups := map[string]bool{}
	for position, column := range b.table.Columns {
		if column.Group != "" && !slices.Equal(before[position], after[position]) {
			changedGroups[column.Group] = true
		}
	}
	for position, column := range b.table.Columns {
		hasNewKey := slices.ContainsFunc(column.KeyPositions, func(other int) bool { return !slices.Equal(before[other], after[other]) })
		if column.IsStored && (hasNewKey || changedGroups[column.Group] || !slices.Equal(before[position], after[position])) && !b.addDifference(column, after[position]) {
			b.supersede(column.ID, func(version Version) bool {
				isNullReference := version.Value.IsNull() && slices.ContainsFunc(b.table.ForeignKeys, func(key *schema.ForeignKey) bool {
					return slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], position)
				})
				return b.isSeen(column, version, before, after) || b.hidesInCollision(column, version, after[position]) || b.mayReplace(version) && !isNullReference && b.isRepeatedBy(column, version, after)
			})
			// The rest of a group keeps a value that the row cannot show, and a computed one stays computed.
			switch shown := b.row.FindShown(b.table, column); {
			case !slices.Equal(before[position], after[position]):
				b.write(column.ID, after[position])
			case shown != nil && (isUnfit(column, *shown) || shown.IsComputed && slices.Equal(shown.Value, after[position])):
				b.repeat(*shown, commit.Direct, cmp.Or(shown.Origin, shown.ID.Dot))
			case shown != nil || !column.HasFillConflict:
				b.write(column.ID, after[position])
			}
			b.markBase(column)
			b.keepInsertedValues(column.ID, func(version Version) bool {
				isGreater := column.Policy == schema.PolicyMax && compareValues(column, version.Value, after[position]) > 0
				return b.isSeen(column, version, before, after) && !isGreater
			})
		}
	}
	if !slices.Equal(b.encodeSpelling(before), b.encodeSpelling(after)) {
		b.respellKey(after)
	}
	b.repeatImpliedFills()
}

// repeatImpliedFills stores each losing Fill of a concurrent insert that the update would end by writing its column.
func (b *operationBuilder) repeatImpliedFills() {
	for _, column := range b.table.Columns {
		insert, wins := b.row.findOmittingInsert(b.table, column)
		if insert != nil && !wins && slices.ContainsFunc(b.Writes, func(write commit.Write) bool { return write.Column == column.ID }) {
			b.repeat(Version{Write: commit.Write{Column: column.ID, Value: column.WrittenFill}}, commit.Pending, cmp.Or(insert.Origin, insert.ID.Dot))
		}
	}
}

func (b *operationBuilder) repeat(version Version, priority commit.Priority, origin causal.Dot) {
	b.Writes = append(b.Writes, commit.Write{
		Column: version.Column, Priority: priority, Value: version.Value,
		Annotation: commit.Annotation{Generation: b.generation, Origin: origin, IsComputed: version.IsComputed},
	})
}

func (b *operationBuilder) addDelete(isDuplicate bool) {
	b.supersede(commit.PresenceColumn, func(version Version) bool { return !b.row.isPendingDeletionOfSeparatedRow(version) })
	b.supersede(commit.KeyColumn, func(key Version) bool { return slices.Equal(key.Value, b.row[commit.KeyColumn][0].Value) })
	key := wire.NewReader(b.row.listKeys(b.table, string(b.Key))[0].Value.GetPayload())
	key.ReadBytes() // its spelling remains, which a hidden duplicate need not share with the shown row
	if b.write(commit.PresenceColumn, encodePresence(flagDeleted|1<<12, key.Remaining())); isDuplicate {
		return
	}
	for _, column := range b.table.Columns {
		hasConflict := !column.HasUpdateConflicts() && slices.ContainsFunc(b.row[column.ID], func(version Version) bool { return b.row.isLosing(b.table, column, version) })
		b.supersede(column.ID, func(version Version) bool {
			return b.isShown(column, version) && !b.row.hasUnfitTotal(column, &version) &&
				(!hasConflict || haveSameValue(column, version.Value, b.row.FindShown(b.table, column).Value))
		})
		b.supersede(column.ID.GetTermRegister(), func(Version) bool { return true })
	}
	for _, column := range b.table.DroppedColumns {
		for _, register := range []commit.ColumnID{column.ID, column.ID.GetTermRegister()} {
			b.supersede(register, func(version Version) bool { return !b.row.isInDropConflict(column, version) })
		}
	}
}

func (b *operationBuilder) encodeSpelling(values []value.Value) (spelling []byte) {
	for _, position := range b.table.Primary.Positions {
		if !b.table.Columns[position].Type.HasReversibleKey() {
			spelling = append(spelling, values[position]...)
		}
	}
	return spelling
}

func encodePresence(state int64, spelling []byte) value.Value {
	return value.FromBytes(append(value.FromInteger(state), spelling...))
}

// isShown reports whether the author was shown the value of version. The value of a grouped column is that of
// its whole group.
func (b *operationBuilder) isShown(column *schema.Column, version Version) bool {
	if shown := b.row.FindShown(b.table, column); shown != nil && shown.ID == version.ID {
		return true
	}
	return !slices.ContainsFunc(listGroup(b.table, column), func(member *schema.Column) bool {
		index := findVersion(b.row[member.ID], version.ID)
		if shown := b.row.FindShown(b.table, member); shown != nil && b.row.omitsColumn(b.table, member, version) {
			return !haveSameValue(member, shown.Value, member.WrittenFill)
		}
		return index >= 0 && b.row.isLosing(b.table, member, b.row[member.ID][index])
	})
}

// isRepeatedBy reports whether values has the value of version, in all of its group.
func (b *operationBuilder) isRepeatedBy(column *schema.Column, version Version, values []value.Value) bool {
	return !slices.ContainsFunc(listGroup(b.table, column), func(member *schema.Column) bool {
		index := findVersion(b.row[member.ID], version.ID)
		return index >= 0 && !haveSameValue(member, b.row[member.ID][index].Value, values[b.table.GetPosition(member.ID)])
	})
}

func (b *operationBuilder) supersede(column commit.ColumnID, isSuperseded func(Version) bool) {
	for _, version := range b.row[column] {
		if isSuperseded(version) {
			b.Supersedes = append(b.Supersedes, commit.Reference{Column: column, ID: version.ID})
		}
	}
}

func (b *operationBuilder) write(column commit.ColumnID, written value.Value) {
	b.Writes = append(b.Writes, commit.Write{Column: column, Priority: commit.Direct, Value: written, Annotation: commit.Annotation{Generation: b.generation}})
}

// markRemainingInserts gives the writes to a row that has lost an insert its tags. By default they could mean that insert, and be strays.
func (b *operationBuilder) markRemainingInserts() {
	if len(b.row.listSeparatedTags()) == 0 {
		return
	}
	var marks []commit.Mark
	for _, tag := range b.row.listTags() {
		marks = append(marks, commit.Mark{Subject: tagSubject, Identity: tag})
	}
	for index, write := range b.Writes {
		if write.Column != commit.PresenceColumn && write.Priority == commit.Direct {
			b.Writes[index].Marks = commit.NewMarks(marks)
		}
	}
}
