package reference

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// WriteSet holds what a transaction leaves in each row that it writes: its values, or nil for no row.
type WriteSet map[RowID][]value.Value

// BuildOperations returns the operations of a SQL transaction that ran on s, ordered by row.
func (s *State) BuildOperations(writes WriteSet) (operations []commit.Operation) {
	for _, id := range slices.SortedFunc(maps.Keys(writes), CompareRowIDs) {
		builder := operationBuilder{Operation: commit.Operation{Table: id.Table, Key: []byte(id.Key)}, table: s.Catalog.Tables[id.Table], row: s.Versions[id]}
		if presence := builder.row[commit.PresenceColumn]; len(presence) > 0 {
			builder.generation, builder.move = presence[0].Generation, getMove(presence[0].Value)
		}
		switch before, after := s.Rows[id], writes[id]; {
		case before == nil && after != nil:
			builder.addInsert(after)
		case before != nil && after != nil:
			builder.addUpdate(before, after)
			builder.repeatImpliedFills()
		case before != nil:
			builder.addDelete(before)
		}
		if len(builder.Writes) > 0 {
			SortOperation(&builder.Operation)
			operations = append(operations, builder.Operation)
		}
	}
	return operations
}

// CompareRowIDs orders rows by table and key.
func CompareRowIDs(left, right RowID) int {
	return cmp.Or(cmp.Compare(left.Table, right.Table), cmp.Compare(left.Key, right.Key))
}

// SortOperation sorts the references and writes of operation, so that equivalent operations are equal.
func SortOperation(operation *commit.Operation) {
	slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
	slices.SortFunc(operation.Supersedes, func(left, right commit.Reference) int {
		return cmp.Or(cmp.Compare(left.Column, right.Column), left.ID.Dot.Compare(right.ID.Dot), cmp.Compare(left.ID.Ordinal, right.ID.Ordinal))
	})
}

type operationBuilder struct {
	commit.Operation
	table      *schema.Table
	row        Row
	generation uint32
	move       value.Value
}

func (b *operationBuilder) addInsert(values []value.Value) {
	if b.row != nil {
		b.generation++
	}
	b.replacePresence(b.encodePresence(value.FromInteger(0), values))
	for position, column := range b.table.Columns {
		if !b.row.IsShown() {
			b.supersede(column.ID, func(version Version) bool { return b.isRepeatedBy(column, version, values) })
		}
		if column.IsStored {
			b.write(column.ID, values[position])
		}
	}
	for _, column := range b.table.DroppedColumns {
		b.supersedeExcused(column)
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
		if column.IsStored && (changedGroups[column.Group] || !slices.Equal(before[position], after[position])) {
			b.supersede(column.ID, func(version Version) bool {
				return b.isShown(column, version) || (version.IsComputed || version.Generation < b.generation) && b.isRepeatedBy(column, version, after)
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
		}
	}
	// A key that is equal under its collation but spelled differently.
	live := value.FromInteger(0)
	if presence := b.encodePresence(live, after); !slices.Equal(presence, b.encodePresence(live, before)) {
		b.supersede(commit.PresenceColumn, func(version Version) bool {
			return !IsDeletion(version.Write) && slices.Equal(getMove(version.Value), b.move) && !b.row.affirmsRemovedRow(version)
		})
		b.write(commit.PresenceColumn, presence)
		b.Writes[len(b.Writes)-1].IsComputed = true
		for _, version := range b.row.listSpellingVersions() {
			if !slices.Equal(version.Value, presence) && !slices.Equal(version.Value, b.encodePresence(live, before)) {
				b.repeat(version, commit.Pending, cmp.Or(version.Origin, version.ID.Dot))
			}
		}
		for _, column := range b.table.DroppedColumns {
			excused := b.supersedeExcused(column)
			if version := (Row{commit.PresenceColumn: b.row[commit.PresenceColumn], column.ID: excused}).FindShown(new(schema.Table), withoutImpliedFill(column)); version != nil {
				origin := version.ID.Dot
				if !version.Origin.IsZero() && column.Drop.Seen.Covers(version.Origin) {
					origin = version.Origin
				}
				b.repeat(*version, commit.Pending, origin)
			}
		}
	}
}

// repeatImpliedFills stores each Fill of a concurrent insert that the update would end by writing its column or the presence, unless
// the author was shown it and replaces it.
func (b *operationBuilder) repeatImpliedFills() {
	isWritten := func(id commit.ColumnID) bool {
		return slices.ContainsFunc(b.Writes, func(write commit.Write) bool { return write.Column == id })
	}
	for _, column := range b.table.Columns {
		insert, wins := b.row.findOmittingInsert(b.table, column)
		fill := Version{Write: commit.Write{Column: column.ID, Value: column.WrittenFill}}
		if insert != nil && !wins && (isWritten(column.ID) || isWritten(commit.PresenceColumn)) {
			b.repeat(fill, commit.Pending, cmp.Or(insert.Origin, insert.ID.Dot))
		} else if wins && !isWritten(column.ID) && isWritten(commit.PresenceColumn) {
			b.repeat(fill, commit.Direct, cmp.Or(insert.Origin, insert.ID.Dot))
		}
	}
}

// supersedeExcused supersedes and returns the versions of a dropped column that only their commit's presence keeps out of a conflict.
func (b *operationBuilder) supersedeExcused(column *schema.Column) []Version {
	isExcused := func(version Version) bool {
		return !column.Drop.Seen.Covers(version.ID.Dot) && !b.row.isInDropConflict(column, version)
	}
	b.supersede(column.ID, isExcused)
	return slices.DeleteFunc(slices.Clone(b.row[column.ID]), func(version Version) bool { return !isExcused(version) })
}

func (b *operationBuilder) repeat(version Version, priority commit.Priority, origin causal.Dot) {
	isRespelling := version.Column == commit.PresenceColumn && version.Priority == commit.Direct && version.Writer.Kind == commit.KindWrite
	b.Writes = append(b.Writes, commit.Write{
		Column: version.Column, Priority: priority, Value: version.Value,
		Annotation: commit.Annotation{Generation: b.generation, Origin: origin, IsComputed: version.IsComputed && !isRespelling},
	})
}

func (b *operationBuilder) addDelete(values []value.Value) {
	b.replacePresence(b.encodePresence(value.Null, values))
	for _, column := range b.table.Columns {
		b.supersede(column.ID, func(version Version) bool { return b.isShown(column, version) && !isUnfit(column, version) })
	}
	for _, column := range b.table.DroppedColumns {
		b.supersede(column.ID, func(version Version) bool { return !b.row.isInDropConflict(column, version) })
	}
}

func (b *operationBuilder) encodePresence(state value.Value, values []value.Value) value.Value {
	var spelling []byte
	for _, position := range b.table.Primary.Positions {
		if !b.table.Columns[position].Type.HasReversibleKey() {
			spelling = append(spelling, values[position]...)
		}
	}
	if spelling == nil && b.move == nil {
		return state
	}
	return value.FromBytes(slices.Concat([]byte(b.move), state, spelling))
}

func (b *operationBuilder) replacePresence(presence value.Value) {
	b.supersede(commit.PresenceColumn, func(version Version) bool { return !b.row.affirmsRemovedRow(version) })
	b.write(commit.PresenceColumn, presence)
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
