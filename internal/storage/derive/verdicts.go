package derive

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file has the constraint checks of a scoped node, which lacks rows that can break or satisfy a constraint; see merge.Verdict.

// checkScopedUnique is checkUnique for a scoped node.
func checkScopedUnique(table *schema.Table, index *schema.Index, changes *kv.Run) constraintTask {
	return func(after State, report func(*schema.Table) *conflictChanges) (err error) {
		conflict := merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}
		stored := newConflictReader(after, table, conflict)
		holders := parentSet{source: after, reader: NewIndexReader(after, table, index, len(index.Positions))}
		defer kv.CloseCursor(stored.cursor, &err)
		defer holders.close(&err)
		for group := range groupByValue(changes, len(index.Positions)) {
			stored.reportObsolete(report, group.value)
			var wholeRowKeys [][]byte
			for rowKey := range holders.reader.FindRows(group.value) {
				marks := merge.DecodeReferenceMarks(table, rowKey, holders.reader.Cursor.GetValue())
				verdict, isPartial := holders.findVerdict(table, rowKey, marks, conflict, group.value)
				if verdict != nil {
					report(table).require(conflict, group.value, rowKey)
				}
				if !isPartial {
					wholeRowKeys = append(wholeRowKeys, bytes.Clone(rowKey))
				}
			}
			for index := 0; index < len(wholeRowKeys) && len(wholeRowKeys) > 1; index++ {
				report(table).require(conflict, group.value, wholeRowKeys[index])
			}
		}
		return nil
	}
}

// findVerdict returns the verdict on conflict of the row that is shown under rowKey with the entry marks.
func (p *parentSet) findVerdict(
	table *schema.Table, rowKey []byte, marks merge.ReferenceMarks, conflict merge.Conflict, constraintValue []byte,
) (_ *merge.Verdict, isPartial bool) {
	if !marks.HasVerdicts() {
		return nil, false
	} else if row := p.loadShownRow(table, rowKey); row != nil {
		return row.FindConflictVerdict(conflict, constraintValue), row.HasVerdict(merge.VerdictPartial)
	}
	return nil, false
}

// hasChildWithVerdict reports whether group, of the changes to the child index of key, adds an entry of a row that can have a verdict.
func hasChildWithVerdict(key *schema.ForeignKey, changes *kv.Run, group valueGroup) bool {
	return slices.ContainsFunc(changes.Entries[group.start:group.end], func(change kv.Entry) bool {
		entry := changes.GetValue(change)
		return merge.HasMarksEncoding(entry) && merge.DecodeReferenceMarks(key.Child, GetRowKey(key.Child, key.ChildIndex, changes.GetKey(change)), entry).HasVerdicts()
	})
}

// isPartial reports whether the parent that is shown under rowKey has merge.VerdictPartial.
func (p *parentSet) isPartial(rowKey []byte) bool {
	row := p.loadShownRow(p.reader.Table, rowKey)
	return row == nil || row.HasVerdict(merge.VerdictPartial)
}

// checkScopedChild reports the conflict of a verdict. It returns false if the node's own rows decide instead. An absent parent counts as present,
// unless the node holds its deletion, which only the tail can have made, or the tail has written the reference.
func (p *parentSet) checkScopedChild(key *schema.ForeignKey, childKey []byte, marks merge.ReferenceMarks, report func(*schema.Table) *conflictChanges) bool {
	conflict, isAccepted := GetForeignKeyConflict(key), marks.AcceptsParent(key, p.reference, p.identities)
	verdict, isPartial := p.findVerdict(key.Child, childKey, marks, conflict, p.reference)
	switch {
	case verdict == nil && isAccepted && !isPartial && p.hasVerdicts && p.meansWithheldInsert(key, childKey):
		report(key.Child).require(conflict, p.reference, childKey, suffixUncertainParent)
	case verdict == nil || isAccepted && !isPartial && !p.hasVerdicts:
		isParentKnown := isAccepted || p.reader == nil || p.reader.isWholeKey && p.hasDeletedParent(key, marks) || p.isUnchecked(key, childKey)
		return isPartial || !isParentKnown
	case verdict.Kind == merge.VerdictUncertainParent:
		report(key.Child).require(conflict, p.reference, childKey, suffixUncertainParent)
	default:
		report(key.Child).require(conflict, p.reference, childKey)
	}
	return true
}

// hasDeletedParent reports whether the record at the referenced primary key is a tombstone, has a guard or key update of the tail, or has deleted the
// row that marks mean.
func (p *parentSet) hasDeletedParent(key *schema.ForeignKey, marks merge.ReferenceMarks) bool {
	encoded := p.reader.Cursor.Lookup(p.reference)
	if encoded == nil || len(p.identities) == 0 && merge.IsTombstoneEncoding(encoded) {
		return encoded != nil
	}
	var record merge.Record
	p.err = cmp.Or(p.err, DecodeRow(&record, &p.source, key.Parent.ID, p.reference, encoded, SelectNoValues))
	if len(p.identities) == 0 {
		return p.source.IsInTail != nil && slices.ContainsFunc(record.Versions, func(version merge.Version) bool {
			return (version.Column == commit.KeyColumn || version.HasFlag(merge.FlagRowless)) && p.source.IsInTail(version.GetOrigin())
		})
	}
	return slices.ContainsFunc(record.ListGenerations(), func(generation uint32) bool {
		row := record.SelectRow(generation)
		return row.IsDeleted() && marks.AcceptsParent(key, p.reference, []uint32{row.GetIdentity(p.reference)})
	})
}

// reportTombstoneChange makes the constraint checks visit the children of key, if the edit has added or removed a tombstone there.
func (f *RowUpdater) reportTombstoneChange(key, before, after []byte) {
	if f.tracksKeys && merge.IsTombstoneEncoding(before) != merge.IsTombstoneEncoding(after) && !merge.IsShownEncoding(before) && !merge.IsShownEncoding(after) {
		f.indexRuns[len(f.Table.Indexes)].Add(key, nil)
	}
}
