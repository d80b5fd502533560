package schema

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A migration can move a foreign key: it gives the same columns one to another table, or to other columns of the parent. A reference
// still means the row that its author saw, and so only that row's copy. A copy's identity is that of its original, XOR the
// GetCopyMask of the original's table.

// ReferenceTarget is the parent columns of a foreign key.
type ReferenceTarget struct {
	Table   commit.TableID
	Columns []commit.ColumnID
	// IsPrimaryKey is true if Columns are the table's primary key.
	IsPrimaryKey bool
	// IdentityMask converts the identity of a row of Table to that of its counterpart in the present parent.
	IdentityMask uint32
	// CopyMasks is the union of each Change.CopyMasks for this target.
	CopyMasks []uint32
	// DropClock is the clock at which the foreign key was dropped, or causal.MaxClock.
	DropClock causal.Clock
}

func (t ReferenceTarget) hasSameColumns(other ReferenceTarget) bool {
	return t.Table == other.Table && slices.Equal(t.Columns, other.Columns)
}

// GetTarget returns the table and the columns that d refers to.
func (d *ForeignKeyDefinition) GetTarget() ReferenceTarget {
	return ReferenceTarget{Table: d.ParentID, Columns: getColumnIDs(d.ParentColumns)}
}

// GetCopyMask returns the bits in which the identity of a row of source differs from that of its copy.
func GetCopyMask(source commit.TableID) uint32 { return max(1, uint32(hashID("copy", source))) }

// HasMoved reports whether a reference without a mark was written for another target than the present one.
func (k *ForeignKey) HasMoved() bool { return len(k.FormerTargets) > 0 }

// WasReferenced reports whether a foreign key, dropped or not, refers to table. It ignores those of ignoredChildren.
func (c *Catalog) WasReferenced(table commit.TableID, ignoredChildren ...commit.TableID) bool {
	for id, child := range c.state.tables {
		if !slices.Contains(ignoredChildren, id) && slices.ContainsFunc(child.foreignKeys, func(key member[ForeignKeyDefinition]) bool { return key.definition.ParentID == table }) {
			return true
		}
	}
	return false
}

// listBoundKeys returns, in the order of their creation, the foreign keys by the columns of definition that have or had a parent.
func (t *tableState) listBoundKeys(definition *ForeignKeyDefinition) []member[ForeignKeyDefinition] {
	return slices.DeleteFunc(slices.Clone(t.foreignKeys), func(key member[ForeignKeyDefinition]) bool {
		return key.definition.ParentID == 0 || !slices.Equal(getColumnIDs(key.definition.Columns), getColumnIDs(definition.Columns))
	})
}

func findFirstKey(keys []member[ForeignKeyDefinition], target ReferenceTarget) int {
	return slices.IndexFunc(keys, func(key member[ForeignKeyDefinition]) bool { return key.definition.GetTarget().hasSameColumns(target) })
}

// findPredecessor returns the Change.Predecessor of a foreign key that is added with definition.
func (t *tableState) findPredecessor(definition *ForeignKeyDefinition) ID {
	keys := t.listBoundKeys(definition)
	if len(keys) == 0 || findFirstKey(keys, definition.GetTarget()) >= 0 {
		return 0
	}
	slices.Reverse(keys)
	return slices.MinFunc(keys, compareLatestDropFirst).id
}

// traceTargets returns the targets, oldest first, through which the references of keys have reached target. The last is target. Each
// has the mask that converts an identity of the first.
func (s *state) traceTargets(keys []member[ForeignKeyDefinition], target ReferenceTarget) (path []ReferenceTarget) {
	if first := findFirstKey(keys, target); first >= 0 {
		if predecessor := findMember(keys[:first], keys[first].predecessor); predecessor != nil {
			path = s.traceTargets(keys, predecessor.definition.GetTarget())
		}
	}
	if len(path) > 0 {
		previous := path[len(path)-1]
		if target.IdentityMask = previous.IdentityMask; previous.Table != target.Table {
			target.IdentityMask ^= GetCopyMask(previous.Table)
		}
	}
	target.IsPrimaryKey = s.tables[target.Table] != nil && slices.Equal(target.Columns, s.tables[target.Table].primaryKey)
	for _, key := range keys {
		if key.definition.GetTarget().hasSameColumns(target) {
			target.CopyMasks = uniteMasks(target.CopyMasks, key.copyMasks)
			if target.DropClock = max(target.DropClock, key.dropClock); !key.isDropped {
				target.DropClock = causal.MaxClock
			}
		}
	}
	return append(path, target)
}

func uniteMasks(left, right []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// setOtherTargets sets the FormerTargets, AbandonedTargets and CopyMasks of key, a foreign key of child.
func (s *state) setOtherTargets(key *ForeignKey, child *tableState) {
	keys := child.listBoundKeys(&key.ForeignKeyDefinition)
	if !slices.ContainsFunc(keys, func(other member[ForeignKeyDefinition]) bool { return other.predecessor != 0 || other.copyMasks != nil }) {
		return
	}
	path := s.traceTargets(keys, key.GetTarget())
	present := path[len(path)-1]
	key.CopyMasks = path[0].CopyMasks
	for _, former := range path[:len(path)-1] {
		former.IdentityMask ^= present.IdentityMask
		key.FormerTargets = append(key.FormerTargets, former)
	}
	for _, earlier := range keys {
		if earlier.id == key.ID {
			return
		}
		otherPath := s.traceTargets(keys, earlier.definition.GetTarget())
		if other := otherPath[len(otherPath)-1]; otherPath[0].hasSameColumns(path[0]) && !slices.ContainsFunc(slices.Concat(path, key.AbandonedTargets), other.hasSameColumns) {
			other.IdentityMask ^= present.IdentityMask
			key.AbandonedTargets = append(key.AbandonedTargets, other)
		}
	}
}

// hashOtherTargets returns zero for a foreign key that has had one target, which has no copies.
func (k *ForeignKey) hashOtherTargets() (hash uint64) {
	if len(k.CopyMasks) > 0 {
		hash = uint64(hashID(k.CopyMasks))
	}
	for _, target := range slices.Concat(k.FormerTargets, k.AbandonedTargets) {
		hash = uint64(hashID(hash, target.Table, target.Columns, target.IdentityMask))
	}
	return hash
}

// GetCreation returns the commit that created a table, or its column unless that is zero, and its clock. An object that is only planned
// has the zero Dot and causal.MaxClock.
func (c *Catalog) GetCreation(table commit.TableID, column commit.ColumnID) (causal.Dot, causal.Clock) {
	state := c.state.tables[table]
	if added := state.findColumn(column); added != nil && column&addedColumnBit != 0 {
		return added.origin, added.additionClock
	}
	return state.origin, state.creationClock
}

// FindDrop returns the commit that dropped a foreign key at clock, or the zero Dot.
func (c *Catalog) FindDrop(clock causal.Clock) causal.Dot {
	if index := slices.IndexFunc(c.records, func(record Record) bool { return record.Clock == clock }); index >= 0 {
		return c.records[index].Dot
	}
	return causal.Dot{}
}

// GetDeclarationClock returns the clock at which the columns of key first got a foreign key to its target, or causal.MaxClock if that is only planned.
func (c *Catalog) GetDeclarationClock(key *ForeignKey) causal.Clock {
	keys := c.state.tables[key.Child.ID].listBoundKeys(&key.ForeignKeyDefinition)
	origin := keys[findFirstKey(keys, key.GetTarget())].origin
	if index := slices.IndexFunc(c.records, func(record Record) bool { return record.Dot == origin }); index >= 0 {
		return c.records[index].Clock
	}
	return causal.MaxClock
}
