package marking

import (
	"bytes"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// meansAnotherParent reports whether child must stay a conflict when the commit adds reference.key, which has had another target. None
// of parents, which hold reference, is the copy of its parent. Any other such child is one that the migration has matched to its row.
func (m *marker) meansAnotherParent(reference referencedValue, child *merge.Row, parents []parent) (bool, error) {
	key, encoded := reference.key, []byte(reference.encoded)
	marks, version := child.GetReferenceMarks(key.Child, key.ChildIndex, child.BirthKey), cascade.GetReferenceVersion(key, child)
	if len(parents) == 0 {
		return false, nil
	} else if key.PreviousDropClock != 0 {
		return slices.ContainsFunc(key.AbandonedTargets, func(target schema.ReferenceTarget) bool { return len(marks.SelectTarget(key, target, encoded)) > 0 }), nil
	} else if !key.HasMoved() {
		return false, nil
	}
	// A branch has matched the children that it saw.
	if m.kind == commit.KindMerge || m.IsConcurrentWithMigration != nil && m.IsConcurrentWithMigration(key, version.Dot) {
		return true, nil
	}
	former := key.FormerTargets[len(key.FormerTargets)-1]
	if version.Clock <= former.DropClock {
		if isCopy, err := m.isHeldByCopy(reference, former.Table); isCopy || err != nil {
			return isCopy, err
		}
	}
	if !former.IsPrimaryKey || m.Snapshot.GetCatalog().Tables[former.Table] == nil {
		return false, nil
	}
	// The migration can have renumbered the reference since.
	past, err := m.rewindChild(key.Child, child, former.DropClock)
	if past == nil {
		return false, err
	}
	values, err := projectRow(key.Child, past)
	if reference.encoded = cascade.EncodeReference(key, values); reference.encoded == "" {
		return false, err
	}
	meant := past.GetReferenceMarks(key.Child, key.ChildIndex, past.BirthKey).ListMeantIdentities(key, []byte(reference.encoded))
	return m.hadLostFormerParent(reference, meant, former)
}

// rewindChild returns child as it was at clock, or nil if this node lacks that state.
func (m *marker) rewindChild(table *schema.Table, child *merge.Row, clock causal.Clock) (*merge.Row, error) {
	record, err := m.Snapshot.CopyRecord(table.ID, child.BirthKey)
	if err != nil {
		return nil, err
	}
	past, err := m.rewindRecord(table, record, clock)
	if past == nil {
		return nil, err
	}
	return past.SelectRow(child.GetGeneration()), nil
}

// isHeldByCopy reports whether a row with reference has the identity that it got as the copy of a row of source.
func (m *marker) isHeldByCopy(reference referencedValue, source commit.TableID) (isCopy bool, _ error) {
	key := reference.key
	err := m.Snapshot.FindRowIDs(key.Parent, key.ParentIndex, []byte(reference.encoded), func(id merge.RowID) error {
		record, err := m.Snapshot.CopyRecord(key.Parent.ID, []byte(id.Key))
		if err == nil {
			row := record.SelectRow(id.Generation)
			isCopy = isCopy || row.AsRecord().HasCopyMarkOf(source) && row.GetIdentity(row.BirthKey) != merge.GetDefaultIdentity(row.BirthKey, id.Generation)
		}
		return err
	})
	return isCopy && key.ParentIndex == key.Parent.Primary && !key.Parent.ReplacesParent, err
}

// hadLostFormerParent reports whether a child that means the identities meant was in a conflict under its former target, a primary key.
// So it is if its parent has taken the key of another row since the creation of the present parent table or the snapshot of its copy, which can have the copy of that
// row. A later deletion can be that of the migration.
func (m *marker) hadLostFormerParent(reference referencedValue, meant []uint32, former schema.ReferenceTarget) (bool, error) {
	table, hasHolder, hasParent := m.Catalog.Tables[former.Table], false, false
	_, creationClock := m.Catalog.GetCreation(reference.key.Parent.ID, reference.key.ParentColumns[0].ID)
	isMeant := func(row *merge.Row) bool {
		return slices.Contains(meant, max(1, row.GetIdentity(row.BirthKey)^former.IdentityMask))
	}
	err := m.Snapshot.FindRowIDs(table, table.Primary, []byte(reference.encoded), func(id merge.RowID) error {
		record, err := m.Snapshot.CopyRecord(table.ID, []byte(id.Key))
		if hasHolder = true; err == nil {
			holder := record.SelectRow(id.Generation)
			taking := findKeyTaking(holder)
			isNewHolder := taking != nil && (taking.Clock > creationClock || m.IsMissedByCopy != nil && m.IsMissedByCopy(reference.key, taking.Dot))
			hasParent = isMeant(holder) && !holder.HasCollision(table) && (table == reference.key.Parent || !isNewHolder)
		}
		return err
	})
	if hasHolder || err != nil {
		return !hasParent, err
	}
	record, err := m.Snapshot.CopyRecord(table.ID, []byte(reference.encoded))
	if err != nil {
		return false, err
	}
	return len(record.Versions) > 0 && !slices.ContainsFunc(slices.Collect(record.IterateRows()), func(row *merge.Row) bool {
		return isMeant(row) && row.IsDeleted() && row.Versions[0].Clock > creationClock && (row.Versions[0].Clock > former.DropClock || m.Snapshot.IsEmpty(table.ID))
	}), nil
}

// findKeyTaking returns the version by which row got a primary key that another row can have had, or nil.
func findKeyTaking(row *merge.Row) *merge.Version {
	if keys := row.GetRegister(commit.KeyColumn); len(keys) > 0 {
		return &keys[0]
	} else if row.GetGeneration() > 0 {
		return &row.Versions[0]
	}
	return nil
}

// findFormerKey returns the foreign key from whose primary key the commit moves key, or nil.
func (m *marker) findFormerKey(key *schema.ForeignKey) *schema.ForeignKey {
	if !key.HasMoved() || key.PreviousDropClock != 0 {
		return nil
	}
	catalog, former := m.Snapshot.GetCatalog(), key.FormerTargets[len(key.FormerTargets)-1]
	for _, other := range catalog.ListLastForeignKeys(catalog.Tables[key.Child.ID]) {
		if former.IsPrimaryKey && other.Parent != nil && other.Parent.ID == former.Table && other.ParentIndex == other.Parent.Primary &&
			slices.EqualFunc(other.Columns, key.Columns, func(left, right schema.ColumnReference) bool { return left.ID == right.ID }) {
			return other
		}
	}
	return nil
}

// detachFromCopy keeps child, which has marks, in the conflict that it had under formerKey about which insert of its parent it means.
func (m *marker) detachFromCopy(reference referencedValue, formerKey *schema.ForeignKey, child *merge.Row, marks merge.ReferenceMarks) error {
	key, encoded := reference.key, []byte(reference.encoded)
	if formerKey == nil || !marks.IsForFormerTarget(key, encoded) {
		return nil
	}
	originals, err := m.listParents(referencedValue{formerKey, reference.encoded})
	if !slices.ContainsFunc(originals, func(original parent) bool {
		return original.row != nil && (original.row.HasUncertainChildren(formerKey.Parent) && child.HasUncertainParent(formerKey, original.row) ||
			marks.IsForFormerTarget(formerKey, encoded) && child.MeansOtherOriginal(formerKey, original.row))
	}) {
		return err
	}
	m.Orphans = append(m.Orphans, Orphan{key, encoded, bytes.Clone(child.GetKey(child.BirthKey))})
	_, err = m.extendOperation(key.Child, bytes.Clone(child.BirthKey), func(_ *merge.Record, draft *merge.Draft) bool {
		draft.SelectRow(child.GetGeneration())
		draft.RejectParents(key, encoded)
		return true
	})
	return err
}
