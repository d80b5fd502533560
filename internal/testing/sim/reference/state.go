// Package reference is a slow, obvious second implementation of the merge rules. It recomputes tables and
// conflicts from a whole commit set, with maps and full scans, so it has no notion of order, batch or index.
//
// It shares the commit format, value types and the schema catalog with the product. It must not import
// the packages that it checks: merge and store.
package reference

import (
	"cmp"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// RowID identifies a row by its table and encoded primary key.
type RowID struct {
	Table commit.TableID
	Key   string
}

// Version is a write that no commit of the set supersedes.
type Version struct {
	commit.Write
	ID     commit.VersionID
	Writer *commit.Header
}

// Row holds the registers of one key, each with its highest version first.
type Row map[commit.ColumnID][]Version

// State is everything that follows from one commit set.
type State struct {
	Snapshot
	// Versions has every row that was ever written, shown or not.
	Versions map[RowID]Row
}

// ComputeCatalog returns the schema after commits, which can be in any order.
func ComputeCatalog(commits []*commit.Commit) (*schema.Catalog, error) {
	var records []schema.Record
	for _, held := range commits {
		if len(held.Schema) > 0 {
			changes, err := schema.DecodeChanges(held.Schema)
			if err != nil {
				return nil, fmt.Errorf("commit %s: %w", held.Dot, err)
			}
			records = append(records, schema.Record{Clock: held.Clock, Dot: held.Dot, Changes: changes})
		}
	}
	return schema.NewCatalog().Replay(records), nil
}

// ComputeState returns the state after commits, which can be in any order. catalog is their ComputeCatalog.
func ComputeState(catalog *schema.Catalog, commits []*commit.Commit) (*State, error) {
	rows, err := collectVersions(commits)
	if err != nil {
		return nil, err
	}
	state := &State{Snapshot: NewSnapshot(catalog), Versions: rows}
	suppressed := findSuppressedRows(rows)
	for id, row := range rows {
		if table := catalog.Tables[id.Table]; table.Drop == nil && (suppressed[id] || isStaleCopy(catalog, rows, id)) {
			state.Conflicts[Conflict{Kind: KindDelete, Row: id}] = true
			for _, column := range table.DroppedColumns {
				if row.hasUnacceptedValue(column.Drop, column) {
					state.Conflicts[Conflict{Kind: KindSchema, Row: id, Subject: uint64(column.ID)}] = true
				}
			}
		} else if table.Drop == nil && row.IsShown() {
			state.Rows[id] = row.computeValues(table, []byte(id.Key))
		}
	}
	state.findConflicts()
	return state, nil
}

// collectVersions returns all writes minus all superseded versions.
func collectVersions(commits []*commit.Commit) (map[RowID]Row, error) {
	rows, superseded := map[RowID]Row{}, map[RowID][]commit.Reference{}
	for _, held := range commits {
		for operation, err := range commit.ReadOperations(held.Body) {
			if err != nil {
				return nil, fmt.Errorf("commit %s: %w", held.Dot, err)
			}
			id := RowID{operation.Table, string(operation.Key)}
			if rows[id] == nil {
				rows[id] = Row{}
			}
			rows[id].addWrites(&held.Header, operation.Writes)
			superseded[id] = append(superseded[id], operation.Supersedes...)
		}
	}
	for id, row := range rows {
		for _, reference := range superseded[id] {
			row[reference.Column] = slices.DeleteFunc(row[reference.Column], func(version Version) bool { return version.ID == reference.ID })
		}
		for _, register := range row {
			slices.SortFunc(register, func(left, right Version) int { return compareRanks(right, left) })
		}
	}
	return rows, nil
}

func (r Row) addWrites(origin *commit.Header, writes []commit.Write) {
	for _, write := range writes {
		if write.IsLastValue() {
			continue
		}
		id, register := commit.VersionID{Dot: origin.Dot}, r[write.Column]
		if len(register) > 0 && register[len(register)-1].Writer == origin {
			id.Ordinal = register[len(register)-1].ID.Ordinal + 1
		}
		r[write.Column] = append(register, Version{write, id, origin})
	}
}

// compareRanks orders versions by generation, priority, clock and dot. A revert's prior value is the lowest of its priority, and of
// one operation's writes the first is highest.
func compareRanks(left, right Version) int {
	getLevel := func(version Version) int {
		if version.IsPriorValue {
			return 2 * int(version.Priority)
		}
		return 2*int(version.Priority) + 1
	}
	return cmp.Or(cmp.Compare(left.Generation, right.Generation), cmp.Compare(getLevel(left), getLevel(right)), cmp.Compare(left.getClock(), right.getClock()),
		left.ID.Dot.Compare(right.ID.Dot), cmp.Compare(right.ID.Ordinal, left.ID.Ordinal))
}

// getClock returns zero for a presence version, whose rank must survive the loss of its clock to collection.
func (v Version) getClock() causal.Clock {
	if v.Column == commit.PresenceColumn {
		return 0
	} else if halves := listIdentities(v, contentSubject); v.Writer.Kind == commit.KindSchema && len(halves) == 2 {
		return causal.Clock(halves[0])<<32 | causal.Clock(halves[1]) // a retype's conversion has the clock of the converted value
	}
	return v.Writer.Clock
}

// decodePresence returns the values in a presence value: NULL for `deleted` or zero for `live`, and then
// the key's collated columns as the author spelled them.
func decodePresence(presence value.Value) (values []value.Value) {
	if presence[0] != value.TagBytes {
		return []value.Value{presence}
	}
	for reader := wire.NewReader(presence.GetPayload()[len(getMove(presence)):]); len(reader.Remaining()) > 0; {
		values = append(values, value.Read(&reader))
	}
	return values
}

// getMove returns the binary string that starts a presence value if a row has left its key, or nil.
func getMove(presence value.Value) value.Value {
	if presence[0] != value.TagBytes || presence.GetPayload()[0] != value.TagBytes {
		return nil
	}
	return value.Read(new(wire.NewReader(presence.GetPayload())))
}

// IsDeletion reports whether write is `deleted`, at any priority.
func IsDeletion(write commit.Write) bool {
	return write.Column == commit.PresenceColumn && decodePresence(write.Value)[0].IsNull()
}

// IsEffectiveDeletion reports whether write is a `deleted` that hides its row.
func IsEffectiveDeletion(write commit.Write) bool {
	return IsDeletion(write) && write.Priority != commit.Pending
}

// IsShown reports whether the row has a presence version, and no effective deletion that one of the latest row's writes can have repeated.
func (r Row) IsShown() bool {
	presence := r[commit.PresenceColumn]
	return len(presence) > 0 && !slices.ContainsFunc(presence, func(version Version) bool {
		if !IsEffectiveDeletion(version.Write) {
			return false
		}
		arrivals := slices.DeleteFunc(r.listCurrent(new(schema.Column)), isPending)
		return len(arrivals) == 0 || slices.ContainsFunc(arrivals, func(arrival Version) bool { return !IsOtherRow(arrival.Write, version.Generation) }) &&
			slices.ContainsFunc(arrivals, func(arrival Version) bool { return !IsOtherMovedRow(arrival.Write, version.Write) })
	})
}

// IsOtherMovedRow reports whether write and the earlier deletion, both effective presence versions, are marked as those of rows with
// different first keys, and write records the primary key update of the deleted row.
func IsOtherMovedRow(write, deletion commit.Write) bool {
	arrival, removal := Version{Write: write, Writer: new(commit.Header)}, Version{Write: deletion, Writer: new(commit.Header)}
	sources, removals := listIdentities(arrival, sourceSubject), listIdentities(removal, removalSubject)
	first := append(listIdentities(arrival, firstGenerationSubject), 0)[0]
	departure, hasDeparture := findDeparture(arrival)
	return !IsDeletion(write) && first < deletion.Generation && deletion.Generation < write.Generation &&
		len(sources) > 0 && len(removals) == 1 && removals[0] != sources[len(sources)-1] &&
		hasDeparture && removesDepartedRow(removal, arrival, departure)
}

// IsOtherRow reports whether write, a presence version, is marked as that of a row which never had the given generation of its key.
func IsOtherRow(write commit.Write, generation uint32) bool {
	first := listIdentities(Version{Write: write}, firstGenerationSubject)
	return !IsDeletion(write) && len(first) > 0 && generation < first[0] && generation < write.Generation
}

func (r Row) computeValues(table *schema.Table, key []byte) []value.Value {
	values := make([]value.Value, len(table.Columns))
	for position, column := range table.Columns {
		values[position] = r.GetValue(table, column)
	}
	spelling := decodePresence(r[commit.PresenceColumn][0].Value)[1:]
	for _, position := range table.Primary.Positions {
		column, length := table.Columns[position], value.GetKeyLength(key)
		written, _ := value.DecodeKey(nil, key[:length])
		if !column.Type.HasReversibleKey() {
			written, spelling = spelling[0], spelling[1:]
		}
		values[position], key = convertIfFitting(column, written), key[length:]
	}
	table.ComputeGenerated(values)
	return values
}

// listCurrent returns the versions of column that belong to the latest row with the key.
func (r Row) listCurrent(column *schema.Column) []Version {
	return slices.DeleteFunc(slices.Clone(r[column.ID]), func(version Version) bool {
		return version.Generation < r[commit.PresenceColumn][0].Generation
	})
}

func findVersion(register []Version, id commit.VersionID) int {
	return slices.IndexFunc(register, func(version Version) bool { return version.ID == id })
}

func listGroup(table *schema.Table, column *schema.Column) []*schema.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(member *schema.Column) bool {
		return member.ID != column.ID && (column.Group == "" || member.Group != column.Group)
	})
}

// FindShown returns the version that a column shows, or nil.
func (r Row) FindShown(table *schema.Table, column *schema.Column) *Version {
	candidates := r.listCurrent(column)
	if len(candidates) == 0 {
		return nil
	}
	if highest := candidates[0]; column.MergesByMax {
		candidates = slices.DeleteFunc(candidates, func(version Version) bool {
			isBelowEdit := version.Priority < highest.Priority || version.IsPriorValue && highest.Writer.Kind == commit.KindMerge
			return version.Writer.Kind == commit.KindSchema && isBelowEdit ||
				version.Writer.Kind == commit.KindRevert && isBelowEdit && !version.IsComputed || version.isOfOtherRow() != highest.isOfOtherRow()
		})
		encode := func(version Version) []byte {
			converted, _ := column.Type.Coerce(version.Value)
			return column.Type.AppendKey(nil, converted)
		}
		return new(slices.MaxFunc(candidates, func(left, right Version) int { return slices.Compare(encode(left), encode(right)) }))
	}
	if _, wins := r.findImpliedFill(table, column); wins {
		return nil
	} else if split := r.findSplitWrite(table, column); split != nil {
		return &candidates[max(0, findVersion(candidates, split.ID))]
	}
	return &candidates[0]
}

// findSplitWrite returns the highest write that is highest in one column of a group and outranked in another, or nil. It is
// shown in both.
func (r Row) findSplitWrite(table *schema.Table, column *schema.Column) *Version {
	var split []Version
	for _, member := range listGroup(table, column) {
		for _, other := range listGroup(table, column) {
			if register := r.listCurrent(member); len(register) > 0 && findVersion(r.listCurrent(other), register[0].ID) > 0 {
				if _, isOutranked := r.findOmittingWrite(table, member); !isOutranked {
					split = append(split, register[0])
				}
			}
		}
	}
	if len(split) == 0 {
		return nil
	}
	return new(slices.MaxFunc(split, compareRanks))
}

// GetValue returns what a column shows. A value that does not fit the column's type shows as NULL, or as a rounded JSON document.
func (r Row) GetValue(table *schema.Table, column *schema.Column) value.Value {
	shown := r.FindShown(table, column)
	if shown == nil {
		return column.Fill
	}
	return column.Type.CoerceForDisplay(shown.Value)
}

func convertIfFitting(column *schema.Column, written value.Value) value.Value {
	if converted, fits := column.Type.Coerce(written); fits {
		return converted
	}
	return written
}

// isOfOtherRow reports whether v is a value of a branch's row that did not get the key. Such a value has its row's identity.
func (v Version) isOfOtherRow() bool {
	return isPending(v) && slices.ContainsFunc(v.Marks.GetList(), func(mark commit.Mark) bool { return mark.Subject == 0 })
}

// isLosing reports whether version is not represented by what its column shows.
func (r Row) isLosing(table *schema.Table, column *schema.Column, version Version) bool {
	shown := r.FindShown(table, column)
	switch {
	case shown == nil || version.Generation != shown.Generation:
		return true
	case column.MergesByMax && version.isOfOtherRow() == shown.isOfOtherRow():
		return false
	case !column.MergesByMax && (version.IsComputed || shown.IsComputed) && cmp.Or(version.Origin, version.ID.Dot) != cmp.Or(shown.Origin, shown.ID.Dot):
		return true
	}
	return !haveSameValue(column, version.Value, shown.Value)
}

func haveSameValue(column *schema.Column, left, right value.Value) bool {
	return slices.Equal(convertIfFitting(column, left), convertIfFitting(column, right))
}

// HoldsValue reports whether any version of a column, shown or not, has the given value.
func (r Row) HoldsValue(column *schema.Column, held value.Value) bool {
	return slices.ContainsFunc(r[column.ID], func(version Version) bool {
		return haveSameValue(column, version.Value, held)
	})
}
