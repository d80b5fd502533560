package marking

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// wasOrphanedKnowingly reports whether the commit is without foreign key checks, and so was the deletion of the parent of child, whose author
// had seen the reference. Together they reload the parent, as TRUNCATE and INSERT do.
func (m *marker) wasOrphanedKnowingly(reference referencedValue, child merge.RowID) (bool, error) {
	key := reference.key
	if !m.AllowsOrphans || m.IsScoped || len(m.parentChanges[reference].removed) > 0 {
		return false, nil
	}
	record, err := m.Snapshot.CopyRecord(key.Child.ID, []byte(child.Key))
	if err != nil {
		return false, err
	}
	row := record.SelectRow(child.Generation)
	written := cascade.GetReferenceVersion(key, row)
	for _, identity := range row.GetReferenceMarks(key.Child, key.ChildIndex, row.BirthKey).ListMeantIdentities(key, []byte(reference.encoded)) {
		deletions, err := m.listDeletions(reference, identity)
		for index := 0; index < len(deletions) && err == nil; index++ {
			var hasSeen bool
			if hasSeen, err = m.Snapshot.HasSeen(key.Parent.ID, deletions[index], written.Dot); hasSeen {
				return true, err
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// listDeletions returns the SQL commits that have deleted the parent with identity, which had reference.
func (m *marker) listDeletions(reference referencedValue, identity uint32) ([]causal.Dot, error) {
	addDeletions := func(deletions map[uint32][]causal.Dot, record *merge.Record) {
		for row := range record.IterateRows() {
			if row.IsDeleted() && !slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return version.Kind != commit.KindWrite }) {
				deletions[row.GetIdentity(record.BirthKey)] = row.ListDeletions()
			}
		}
	}
	table, deletions := reference.key.Parent.ID, map[uint32][]causal.Dot{}
	if !reference.key.RefersToUniqueIndex() {
		record, err := m.Snapshot.CopyRecord(table, []byte(reference.encoded))
		if err == nil {
			addDeletions(deletions, record)
		}
		return deletions[identity], err
	} else if scanned := m.deletions[table]; scanned != nil {
		return scanned[identity], nil
	}
	m.deletions[table] = deletions
	err := m.Snapshot.ScanRows(table, func(_ []byte, record *merge.Record) error { addDeletions(deletions, record); return nil })
	return deletions[identity], err
}
