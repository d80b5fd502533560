package cascade

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// MarkLastParents precedes the collection of record. It gives each deletion in expired, which then becomes a marker, the digests of its row's parents.
// It reads only the inline history, which has a tombstone's last records.
func MarkLastParents(table *schema.Table, record *merge.Record, expired causal.Coverer) error {
	var timeline merge.Timeline
	for index := range record.GetPresence() {
		deletion := &record.Versions[index]
		if !deletion.IsDeletion() || deletion.Clock <= merge.MaxMarkerChecksum || !expired.Covers(deletion.Dot) {
			continue
		}
		// A copy of a marker has that marker's digests.
		if deletion.SetLastParents(nil); deletion.HasFlag(merge.FlagRowless) || !slices.ContainsFunc(table.ForeignKeys, needsLastParents) {
			continue
		} else if timeline.GetRow() == nil {
			history, err := merge.DecodeHistory(nil, record.History.Append(nil))
			if err != nil {
				return err
			}
			timeline = merge.NewTimeline(record, history)
		}
		// An archived edit can decide which of several deletions removed the last reference.
		tombstone := timeline.GetRowTombstone(table, deletion.Generation)
		if len(tombstone.Causes) == 0 || !tombstone.IsComplete || record.History.HasArchive && len(tombstone.Causes) > 1 {
			continue
		}
		var marks merge.ReferenceMarks
		rows := listLastRows(tombstone.GetLastRow(record.SelectRow(deletion.Generation)))
		for _, key := range table.ForeignKeys {
			if needsLastParents(key) {
				marks = append(marks, merge.MarkLastParents(key, listParentDigests(key, rows))...)
			}
		}
		deletion.SetLastParents(marks)
	}
	return nil
}

// needsLastParents is false if the primary key has the reference, and if a later expression can generate another.
func needsLastParents(key *schema.ForeignKey) bool {
	positions := key.ChildIndex.Positions[:key.ColumnCount]
	return key.Parent != nil && key.RefersToUniqueKey() &&
		slices.ContainsFunc(positions, func(position int) bool { return !slices.Contains(key.Child.Primary.Positions, position) }) &&
		!slices.ContainsFunc(positions, func(position int) bool { return key.Child.Columns[position].Generated.IsSet() })
}

// listLastRows returns last, a result of merge.Tombstone.GetLastRow, and its state for each of its inserts, which can have had different parents.
func listLastRows(last *merge.Row) []*merge.Row {
	rows := []*merge.Row{last}
	for _, insert := range last.ListInserts() {
		if own := last.SelectTag(insert.GetInsertTag()); len(last.GetTags()) > 1 {
			slices.Reverse(own.Versions)
			rows = append(rows, last.WithLastValues(own.Versions))
		}
	}
	return rows
}

// listParentDigests returns nil if one of rows is malformed, or refers to whichever parent has a value.
func listParentDigests(key *schema.ForeignKey, rows []*merge.Row) (parents []merge.ParentDigest) {
	for _, last := range rows {
		values, err := new(merge.Projection).GetHiddenValues(key.Child, last.BirthKey, last)
		if err != nil {
			return nil
		}
		reference := EncodeReference(key, values)
		if reference == "" {
			parents = append(parents, merge.NoParentDigest)
			continue
		}
		identities := last.GetReferenceMarks(key.Child, key.ChildIndex, last.BirthKey).ListMeantIdentities(key, []byte(reference))
		if identities == nil {
			return nil
		}
		for _, identity := range identities {
			parents = append(parents, merge.GetParentDigest(identity))
		}
	}
	return parents
}
