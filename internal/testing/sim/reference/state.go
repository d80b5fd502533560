// Package reference is a slow, obvious second implementation of the merge rules. It recomputes tables and
// conflicts from a whole commit set, with maps and full scans, so it has no notion of order, batch or index.
//
// It shares the commit format, value types and the schema catalog with the product. It must not import
// the packages that it checks: merge and store. It does not read the key updates and replacements of formats 1 to 3.
package reference

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// RowID identifies a row by its table, birth key and generation. With generation zero it also names a record, or a primary key.
type RowID struct {
	Table      commit.TableID
	Key        string
	Generation uint32
}

// Version is a write that no commit of the set supersedes.
type Version struct {
	commit.Write
	ID     commit.VersionID
	Writer *commit.Header
}

// Row holds the registers of one row, each with its highest version first.
type Row map[commit.ColumnID][]Version

// State is everything that follows from one commit set.
type State struct {
	Snapshot
	// Versions has every row that was ever written, shown or not.
	Versions map[RowID]Row
	// Holders has the live rows with each primary key. The first is shown.
	Holders map[RowID][]RowID
	// UncertainChildren holds the foreign_key conflicts whose parent is shown, and which so break no constraint.
	UncertainChildren map[Conflict]bool
	records           map[RowID]Row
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
	records, err := collectVersions(commits)
	if err != nil {
		return nil, err
	}
	state := &State{NewSnapshot(catalog), splitRecords(records), map[RowID][]RowID{}, map[Conflict]bool{}, records}
	for _, id := range slices.SortedFunc(maps.Keys(state.Versions), CompareRowIDs) {
		table, row := catalog.Tables[id.Table], state.Versions[id]
		if table.Drop == nil && state.isStaleCopy(id) {
			state.Conflicts[Conflict{Kind: KindDelete, Row: id}] = true
			for _, column := range table.DroppedColumns {
				if row.hasUnacceptedValue(column.Drop, column) {
					state.Conflicts[Conflict{Kind: KindSchema, Row: id, Subject: uint64(column.ID)}] = true
				}
			}
		} else if table.Drop == nil && row.IsShown() {
			key := RowID{Table: id.Table, Key: string(new(wire.NewReader(row.listKeys(table, id.Key)[0].Value.GetPayload())).ReadBytes())}
			state.Holders[key] = append(state.Holders[key], id)
		}
	}
	for key, holders := range state.Holders {
		table := catalog.Tables[key.Table]
		slices.SortStableFunc(holders, func(left, right RowID) int {
			return compareKeyRanks(state.Versions[right].getKeyRank(table), state.Versions[left].getKeyRank(table))
		})
		state.Rows[key] = state.Versions[holders[0]].computeValues(table, holders[0].Key)
		for _, duplicate := range holders[1:] {
			state.Conflicts[Conflict{KindUnique, duplicate, uint64(table.Primary.ID), key.Key}] = true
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
			id := RowID{Table: operation.Table, Key: string(operation.Key)}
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

// compareRanks orders versions by generation, priority, clock and dot. A revert's prior value is the lowest of its priority, and a
// value that was written with a key column the highest. Of
// one operation's writes the first is highest.
func compareRanks(left, right Version) int {
	getLevel := func(version Version) int {
		if version.IsPriorValue {
			return 2 * int(version.Priority)
		} else if version.Priority == commit.Direct && version.Writer.Kind == commit.KindWrite && len(listIdentities(version, keyGroupSubject)) > 0 {
			return 2*int(version.Priority) + 2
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
	} else if halves := listIdentities(v, contentSubject); (v.Writer.Kind == commit.KindSchema || v.ranksByWriteTime()) && len(halves) == 2 {
		return causal.Clock(halves[0])<<32 | causal.Clock(halves[1]) // a retype's conversion has the clock of the converted value
	}
	return v.Writer.Clock
}

// IsEffectiveDeletion reports whether write is a `deleted` that hides its row.
func IsEffectiveDeletion(write commit.Write) bool {
	return IsDeletion(write) && write.Priority != commit.Pending
}

// IsShown reports whether the row has a presence version, and no effective deletion.
func (r Row) IsShown() bool {
	presence := r[commit.PresenceColumn]
	return len(presence) > 0 && !slices.ContainsFunc(presence, func(version Version) bool { return IsEffectiveDeletion(version.Write) }) &&
		(len(r[commit.SeparationColumn]) == 0 || len(r.listTags()) > 0)
}

func (r Row) computeValues(table *schema.Table, birthKey string) []value.Value {
	values := make([]value.Value, len(table.Columns))
	for position, column := range table.Columns {
		values[position] = r.GetValue(table, column)
	}
	for position, shown := range decodeKey(table, r.listKeys(table, birthKey)[0]) {
		values[position] = shown
	}
	table.ComputeGenerated(values)
	return values
}

// listCurrent returns a copy of the register of column.
func (r Row) listCurrent(column *schema.Column) []Version { return slices.Clone(r[column.ID]) }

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
	if column.Policy == schema.PolicyMax {
		return findGreatest(column, candidates)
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
	cell := r.addTerms(column, r.FindShown(table, column))
	if cell.bound != nil {
		return cell.bound
	}
	return column.Type.CoerceForDisplay(cell.total)
}

func convertIfFitting(column *schema.Column, written value.Value) value.Value {
	if converted, fits := column.Type.Coerce(written); fits {
		return converted
	}
	return written
}

// isLosing reports whether version is not represented by what its column shows.
func (r Row) isLosing(table *schema.Table, column *schema.Column, version Version) bool {
	shown := r.FindShown(table, column)
	return shown == nil || competes(column, version, *shown) || (!version.isReserveCopy() || shown.isOutcome()) && escapesPolicy(column, version, *shown)
}

// isReplacedConversion reports whether a retype wrote converted, and edit names its value as replaced.
func isReplacedConversion(converted, edit Version) bool {
	const conversionSubject = 1<<32 - 17
	identity := xxhash.Sum64(binary.BigEndian.AppendUint64(causal.AppendDot(nil, converted.Origin), uint64(converted.getClock())))
	return converted.Writer.Kind == commit.KindSchema && len(listIdentities(converted, contentSubject)) == 2 && converted.Generation == edit.Generation &&
		slices.Contains(listIdentities(edit, conversionSubject), max(1, uint32(identity)))
}

func competes(column *schema.Column, left, right Version) bool {
	return column.HasUpdateConflicts() && !isReplacedConversion(left, right) && (!left.isReserveCopy() || right.isOutcome()) && (!haveSameValue(column, left.Value, right.Value) || getSeenAmount(left).Subtract(getSeenAmount(right)).GetSign() != 0 ||
		(left.IsComputed || right.IsComputed) && cmp.Or(left.Origin, left.ID.Dot) != cmp.Or(right.Origin, right.ID.Dot))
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
