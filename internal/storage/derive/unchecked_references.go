package derive

import (
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// A scoped node's base has a verdict for each orphan, so any other absent parent is outside the scope. No full node has checked a reference of the
// tail. Its author had the parent, so it is a conflict while the node lacks that, until a download includes its commit.

// ExtendTail returns s, in which the commits for which isAdded is true are in the tail too.
func (s State) ExtendTail(isAdded func(causal.Dot) bool) State {
	if isInTail := s.IsInTail; isInTail != nil {
		s.IsInTail = func(dot causal.Dot) bool { return isAdded(dot) || isInTail(dot) }
	}
	return s
}

// extendTailBy is ExtendTail for commits, which are in causal order.
func (s State) extendTailBy(commits []*commit.Commit) State {
	if s.IsInTail == nil {
		return s
	}
	firstSequences := map[causal.Epoch]uint64{}
	for _, added := range slices.Backward(commits) {
		firstSequences[added.Dot.Epoch] = added.Dot.Sequence
	}
	return s.ExtendTail(func(dot causal.Dot) bool {
		first, isAdded := firstSequences[dot.Epoch]
		return isAdded && dot.Sequence >= first
	})
}

// isUnchecked reports whether only the tail has written the reference by key of the row that is shown under childKey. One that a revert or
// resolution has written again can be to an outside row, so it counts only if the node has a record under the parent's key.
func (p *parentSet) isUnchecked(key *schema.ForeignKey, childKey []byte) bool {
	if p.source.IsInTail == nil {
		return false
	}
	child := p.loadShownRow(key.Child, childKey)
	if child == nil {
		return false
	}
	references := child.ListReferenceVersions(key)
	return len(references) > 0 && !slices.ContainsFunc(references, func(version merge.Version) bool {
		return !p.source.IsInTail(version.Dot) || !p.source.IsInTail(version.GetOrigin()) && (!p.reader.isWholeKey || p.reader.Cursor.Lookup(p.reference) == nil)
	})
}

// meansWithheldInsert reports whether the unchecked reference of the row under childKey is to an insert of its parent that a download has replaced by another.
func (p *parentSet) meansWithheldInsert(key *schema.ForeignKey, childKey []byte) bool {
	if !p.reader.isWholeKey || !p.isUnchecked(key, childKey) {
		return false
	}
	child, parent := p.loadShownRow(key.Child, childKey), p.loadShownRow(key.Parent, p.reference)
	return parent != nil && slices.ContainsFunc(child.ListReferenceVersions(key), func(reference merge.Version) bool {
		if slices.Contains(reference.Marks.GetList(), merge.MarkOwnParent(key)) {
			return !slices.Contains(parent.GetTags(), merge.GetEpochTag(reference.GetOrigin().Epoch))
		}
		return !child.ListParentTagsOf(&reference, key, parent).Intersects(parent.GetTags())
	})
}

// RecheckOrphans checks each open foreign_key conflict again. It follows a download, which can take a reference out of the tail without changing its row.
func (d *Delta) RecheckOrphans(pool concurrent.Pool) error {
	var tasks []constraintTask
	for _, table := range ListReplicatedTables(d.After.Catalog) {
		for _, key := range table.ForeignKeys {
			if d.After.Counts[table.ID].Conflicts > 0 && table.Drop == nil && key.Parent != nil && key.ChildIndex != nil && key.ParentIndex != nil {
				tasks = append(tasks, recheckOrphans(key))
			}
		}
	}
	folded := &FoldedRows{pool: pool, writes: kv.Layer{}, conflicts: map[commit.TableID][]*conflictChanges{}}
	if err := folded.runConstraintTasks(pool, d.After, tasks); err != nil || len(folded.conflicts) == 0 {
		return err
	}
	d.OverridesSpill = d.OverridesSpill || d.After.Spilled != nil
	return d.Add(folded.Finish(d.After, maps.Clone(d.After.Counts)))
}

// recheckOrphans reports only the conflicts that have closed.
func recheckOrphans(key *schema.ForeignKey) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		parents := parentSet{source: after, reader: NewIndexReader(after, key.Parent, key.ParentIndex, key.ColumnCount)}
		defer parents.close(&err)
		return after.ScanPrefix(kv.GetConflictSpace(key.Child.ID), EncodeConflictKey(GetForeignKeyConflict(key), nil, nil), func(conflictKey, stored []byte) error {
			open := DecodeConflict(key.Child, conflictKey, stored)
			child := parents.loadShownRow(key.Child, open.RowKey)
			if child == nil || child.FindConflictVerdict(open.Conflict, open.ConstraintValue) != nil {
				return parents.err
			}
			var required conflictChanges
			parents.loadParents(open.ConstraintValue)
			parents.checkMarkedChild(key, open.RowKey, child.GetEntryMarks(key.Child, key.ChildIndex, child.BirthKey), func(*schema.Table) *conflictChanges { return &required })
			if len(required.required.Entries) == 0 {
				report(key.Child).obsolete.Add(conflictKey, nil)
			}
			return parents.err
		})
	}
}
