package marking

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file makes rows that a commit's author saw accept the parents that the commit gives them; see
// merge.Draft.AcceptParents. Each row records that itself, so a child that arrives later is a conflict.

// adoptSeenChildren handles the children that the author leaves on a value which passes to another row: by supplying a
// parent that they never had, replacing one without foreign key checks, or resolving a shared UNIQUE value by a deletion. SQL that deletes such a
// row leaves its children in conflicts.
func (m *marker) adoptSeenChildren() error {
	for _, reference := range m.changedReferences {
		key, change := reference.key, m.parentChanges[reference]
		mayHaveOrphans := m.Snapshot.HasConflicts(key.Child.ID)
		if m.IsScoped && !mayHaveOrphans && len(change.added) > 0 { // it lists no conflict for a child in its tail
			var err error
			if mayHaveOrphans, err = m.holdsOnlyDeletedRows(reference); err != nil {
				return err
			}
		}
		mayPassValue := len(change.added) > 0 && isTransactionKind(m.kind) && (len(change.removed) > 0 || mayHaveOrphans)
		mayDeleteDuplicate := len(change.added) == 0 && key.RefersToUniqueIndex() && len(change.deleted) == len(change.removed) && choosesParents(m.kind) &&
			m.Snapshot.HasConflicts(key.Parent.ID)
		if !key.RefersToUniqueKey() || !mayPassValue && !mayDeleteDuplicate {
			continue
		}
		shownParents, err := m.selectShownParents(reference, change.removed)
		if err != nil {
			return err
		}
		isFirstHolder, err := m.isFirstHolder(reference)
		if err != nil {
			return err
		}
		err = m.Snapshot.FindRowIDs(key.Child, key.ChildIndex, []byte(reference.encoded), func(child merge.RowID) error {
			if mayDeleteDuplicate && isTransactionKind(m.kind) {
				return m.keepOrphan(reference, child)
			}
			isReloaded, err := m.wasOrphanedKnowingly(reference, child)
			if err != nil {
				return err
			}
			// A child that was written for yet another row stays in its conflict.
			_, err = m.adoptChild(reference, child, func(marks merge.ReferenceMarks, parents []parent) bool {
				wasOrphan := len(change.removed) == 0 && len(parents) == len(change.added)
				own := marks.SelectSubject(merge.GetSubject(key, []byte(reference.encoded)))
				return wasOrphan && (isReloaded || own.HasMissingParentMark() || isFirstHolder && len(own) == 0) || reference.acceptsAny(marks, shownParents...)
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// keepOrphan keeps child from refusing the commit, if a row still has its reference.
func (m *marker) keepOrphan(reference referencedValue, child merge.RowID) error {
	parents, err := m.listParents(reference)
	if len(parents) == 0 {
		return err
	}
	record, err := m.Snapshot.CopyRecord(reference.key.Child.ID, []byte(child.Key))
	if err == nil {
		m.Orphans = append(m.Orphans, Orphan{reference.key, []byte(reference.encoded), record.SelectRow(child.Generation).GetKey(record.BirthKey)})
	}
	return err
}

// isFirstHolder reports whether a child without a mark for reference can mean no row from before the commit. The children of a
// replaced table pass to its successor only without foreign key checks, as in a dump.
func (m *marker) isFirstHolder(reference referencedValue) (bool, error) {
	key := reference.key
	if m.IsScoped && !key.Parent.IsLocal || !m.AllowsOrphans && (key.Parent.ReplacesParent || key.MayHaveOtherMarks || key.HasMoved()) {
		return false, nil
	}
	wasUsed, err := m.wasPrimaryKeyUsed(reference)
	return !wasUsed, err
}

// wasPrimaryKeyUsed reports whether reference is a primary key under which a row was inserted before the commit.
func (m *marker) wasPrimaryKeyUsed(reference referencedValue) (bool, error) {
	if reference.key.RefersToUniqueIndex() {
		return false, nil
	}
	record, err := m.Snapshot.CopyRecord(reference.key.Parent.ID, []byte(reference.encoded))
	return err == nil && len(record.Versions) > 0, err
}

// holdsOnlyDeletedRows reports whether reference is a primary key whose record has a marker and no live row. A scoped node then knows that its
// base has no such parent.
func (m *marker) holdsOnlyDeletedRows(reference referencedValue) (bool, error) {
	if !cascade.RefersToPrimaryKey(reference.key) {
		return false, nil
	}
	record, err := m.Snapshot.CopyRecord(reference.key.Parent.ID, []byte(reference.encoded))
	return err == nil && record.HasDeletion() && !record.HasLiveRow(), err
}

// selectShownParents returns parents, which had reference before the commit, without the hidden duplicates.
func (m *marker) selectShownParents(reference referencedValue, parents []parent) (shown []parent, _ error) {
	table := reference.key.Parent
	err := m.Snapshot.FindRowIDs(table, reference.key.ParentIndex, []byte(reference.encoded), func(id merge.RowID) error {
		record, err := m.Snapshot.CopyRecord(table.ID, []byte(id.Key))
		if err != nil {
			return err
		}
		if holder := newParent(record.SelectRow(id.Generation)); slices.Contains(listIdentities(parents), holder.identity) {
			shown = append(shown, holder)
		}
		return nil
	})
	return shown, err
}

// adoptChild makes child accept the parents of reference, if the commit leaves it with that reference and without a mark for any of them,
// and isSelected is true for its stored marks and those parents. It reports whether it did.
func (m *marker) adoptChild(reference referencedValue, child merge.RowID, isSelected func(merge.ReferenceMarks, []parent) bool) (bool, error) {
	parents, err := m.listParents(reference)
	if len(parents) == 0 {
		return false, err
	}
	key, birthKey := reference.key, []byte(child.Key)
	return m.extendOperation(key.Child, birthKey, func(stored *merge.Record, draft *merge.Draft) bool {
		draft.SelectRow(child.Generation)
		values, _ := projectRow(key.Child, draft.GetRow()) // the fold reports a malformed key
		if !isSelected(stored.SelectRow(child.Generation).GetReferenceMarks(key.Child, key.ChildIndex, birthKey), parents) ||
			cascade.EncodeReference(key, values) != reference.encoded ||
			m.isAttached(reference, draft.GetRow().GetReferenceMarks(key.Child, key.ChildIndex, birthKey), parents) {
			return false
		}
		tagMarks := markAllTags(key, parents)
		for _, accepted := range parents { // an acceptance has no origin from which the default would follow
			tagMarks = append(tagMarks, merge.MarkParentTags(key, accepted.insertedTags)...)
		}
		draft.AcceptParents(key, []byte(reference.encoded), listIdentities(parents), tagMarks)
		return true
	})
}

// adoptChildrenOfNewForeignKeys makes the rows under a foreign key that the commit adds children of the present parents.
func (m *marker) adoptChildrenOfNewForeignKeys() (err error) {
	for _, id := range slices.Sorted(maps.Keys(m.Catalog.Tables)) {
		previous := m.Snapshot.GetCatalog().Tables[id]
		for _, key := range m.Catalog.Tables[id].ForeignKeys {
			isSame := func(other *schema.ForeignKey) bool { return other.ID == key.ID }
			if err == nil && previous != nil && previous.Drop == nil && key.Parent != nil && !slices.ContainsFunc(previous.ForeignKeys, isSame) &&
				(key.PreviousDropClock != 0 || m.hasMarkedParents(key)) {
				err = m.adoptAllChildren(key)
			}
		}
	}
	return err
}

// adoptAllChildren leaves the children that broke key before it was dropped in their conflicts.
func (m *marker) adoptAllChildren(key *schema.ForeignKey) error {
	getChangedReferences := sync.OnceValues(func() (map[string]bool, error) { return m.findChangedReferences(key) })
	formerKey := m.findFormerKey(key)
	adopt := func(child *merge.Row) error {
		values, err := projectRow(key.Child, child)
		reference := referencedValue{key, cascade.EncodeReference(key, values)}
		if reference.encoded == "" {
			return err
		}
		parents, err := m.listParents(reference)
		marks := child.GetReferenceMarks(key.Child, key.ChildIndex, child.BirthKey)
		if err != nil {
			return err
		} else if m.isAttached(reference, marks, parents) {
			return m.detachFromCopy(reference, formerKey, child, marks)
		} else if reference.acceptsAny(marks, parents...) ||
			len(key.AbandonedTargets) > 0 && reference.acceptsAny(cascade.GetReferenceVersion(key, child).Marks.GetList(), parents...) { // as before the move
			return m.attachChild(reference, child.GetID())
		}
		staysOrphan, err := m.meansAnotherParent(reference, child, parents)
		if err == nil && !staysOrphan && cascade.GetReferenceVersion(key, child).Clock <= key.PreviousDropClock {
			var isChanged map[string]bool
			isChanged, err = getChangedReferences()
			staysOrphan = !isChanged[reference.encoded]
		}
		if staysOrphan || err != nil {
			m.Orphans = append(m.Orphans, Orphan{key, []byte(reference.encoded), bytes.Clone(child.GetKey(child.BirthKey))})
			return err
		}
		return m.attachChild(reference, child.GetID())
	}
	return m.Snapshot.ScanRows(key.Child.ID, func(_ []byte, record *merge.Record) (err error) {
		for _, generation := range record.ListGenerations() {
			err = cmp.Or(err, adopt(record.SelectRow(generation)))
		}
		return err
	})
}

func (m *marker) attachChild(reference referencedValue, child merge.RowID) error {
	isAdopted, err := m.adoptChild(reference, child, func(merge.ReferenceMarks, []parent) bool { return true })
	if isAdopted {
		m.AdoptedCount++
	}
	return err
}

// isAttached reports whether a child with marks needs no acceptance to belong to one of parents. A statement that adds a foreign key to a
// UNIQUE index marks the existing children, which would otherwise belong to any later row with their value.
func (m *marker) isAttached(reference referencedValue, marks merge.ReferenceMarks, parents []parent) bool {
	return reference.acceptsAny(marks, parents...) &&
		(m.kind != commit.KindSchema || marks.ListMeantIdentities(reference.key, []byte(reference.encoded)) != nil || !reference.key.RefersToUniqueIndex())
}

// findChangedReferences returns the values that a parent has lost or gained since key was dropped.
func (m *marker) findChangedReferences(key *schema.ForeignKey) (map[string]bool, error) {
	changed := map[string]bool{}
	return changed, m.Snapshot.ScanRows(key.Parent.ID, func(_ []byte, record *merge.Record) error {
		// A change whose prior values this node lacks counts as older than the drop, which leaves the child in a conflict.
		past, err := m.rewindRecord(key.Parent, record, key.PreviousDropClock)
		if past == nil || past == record {
			return err
		}
		for _, generation := range append(past.ListGenerations(), record.ListGenerations()...) {
			before, beforeErr := projectRow(key.Parent, past.SelectRow(generation))
			after, afterErr := projectRow(key.Parent, record.SelectRow(generation))
			if lost, gained := cascade.EncodeReferenced(key, before), cascade.EncodeReferenced(key, after); lost != gained {
				changed[lost], changed[gained] = true, true
			}
			err = cmp.Or(err, beforeErr, afterErr)
		}
		return err
	})
}

// rewindRecord returns record, of table, as it was at clock: itself if it has no later version, and nil if this node lacks the prior values.
func (m *marker) rewindRecord(table *schema.Table, record *merge.Record, clock causal.Clock) (*merge.Record, error) {
	isLater := map[causal.Dot]bool{}
	for _, version := range record.Versions {
		if version.Clock > clock {
			isLater[version.Dot] = true
		}
	}
	if len(isLater) == 0 {
		return record, nil
	}
	history, isKnown, err := m.Snapshot.GetKnownHistory(table.ID, record)
	for _, supersession := range history {
		isLater[supersession.By.Dot] = supersession.By.Clock > clock
	}
	past := new(merge.Record)
	if !isKnown || new(merge.NewTimeline(record, history)).Rewind(past, func(dot causal.Dot) bool { return isLater[dot] }) != nil {
		return nil, err
	}
	return past, err
}
