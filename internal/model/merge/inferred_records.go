package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// An edit and a concurrent deletion can both supersede one version. If the edit's record is collected, a restore would take that version for a competitor of the
// edit. The node that collected it no longer has the version, so a state sync infers the record from that.

// overwriteTest reports whether a commit other than that of removal has superseded removed, an entry of that record.
type overwriteTest func(timeline *Timeline, removal *Supersession, removed *Version) bool

// appendInferredRecords appends to records, the history of row, one for each effective edit of a deleted row that lacks one, and whose commit isSelected
// selects. It names the versions that a deletion has removed from the edit's cells, and for which isOverwritten is true.
func appendInferredRecords(records []Supersession, row *Record, isSelected func(causal.Dot) bool, isOverwritten overwriteTest) []Supersession {
	timeline := NewTimeline(row, records)
	for _, edit := range row.Versions[len(row.GetPresence()):] {
		// An insert has replaced nothing, and a second deletion can be what superseded the version.
		deletions := row.ListDeletionsOf(edit.Generation)
		if edit.Priority == commit.Pending || !isSelected(edit.Dot) || len(deletions) != 1 ||
			slices.ContainsFunc(row.GetPresence(), func(presence Version) bool { return presence.Dot == edit.Dot }) ||
			slices.ContainsFunc(records, func(record Supersession) bool { return record.By.Dot == edit.Dot }) {
			continue
		}
		inferred, removal := Supersession{By: edit.Stamp}, timeline.findRecord(deletions[0].Dot)
		for index := 0; removal != nil && index < len(removal.Versions); index++ {
			removed := &removal.Versions[index]
			if isColumn(removed.Column) && !removed.Column.IsTermRegister() && !removed.IsLastValue() && findWrite(row.GetRegister(removed.Column), edit.GetID()) >= 0 &&
				isOverwritten(&timeline, removal, removed) {
				inferred.Versions = append(inferred.Versions, Version{Stamp: Stamp{Dot: removed.Dot}, Column: removed.Column, Ordinal: removed.Ordinal})
			}
		}
		if len(inferred.Versions) > 0 {
			records = append(records, inferred)
		}
	}
	return records
}

// isOverwrittenUnrecorded is the overwriteTest of a sender: the version was gone when the deletion arrived, and no record has its value.
func isOverwrittenUnrecorded(timeline *Timeline, _ *Supersession, removed *Version) bool {
	return removed.Value == nil && timeline.getSuperseded()[removed.GetReference()] == nil
}

// addInferredRecords is the receiver's part, for the deletions outside remoteSet. remote is the sender's row, and isNew selects its edits.
func (r *Record) addInferredRecords(remote *Record, isNew func(causal.Dot) bool, remoteSet causal.Coverer) {
	if !slices.ContainsFunc(r.Versions[len(r.GetPresence()):], func(version Version) bool { return isNew(version.Dot) }) {
		return
	}
	records, err := DecodeHistory(nil, r.History.Append(nil))
	if err != nil { // the readers of the history report that
		return
	}
	extended := appendInferredRecords(records, r, isNew, func(_ *Timeline, removal *Supersession, removed *Version) bool {
		return !remoteSet.Covers(removal.By.Dot) && remoteSet.Covers(removed.Dot) && remote.findVersion(removed.GetReference()) < 0
	})
	for _, inferred := range extended[len(records):] {
		r.History.Add(inferred)
	}
}
