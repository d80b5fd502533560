package conflict

import (
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
)

// A bulk resolution also decides conflicts that its author has only counted. It takes each as it was at the first listing
// that counted it, so that no reload, poll or dry run makes a later version pass for seen.

// findLastCount returns the record at which the author learned how many conflicts pass filter: the last that counted them, or the
// one at oldestShownIndex if that is later. Without either, it is the last record, or nil.
func (l listingRecords) findLastCount(filter Filter, oldestShownIndex int) *listingRecord {
	includes := func(counted, selected string) bool { return counted == "" || counted == selected }
	for index, record := range slices.Backward(l) {
		if counted := record.count.Filter; index == oldestShownIndex ||
			counted != nil && includes(counted.Table, filter.Table) && includes(counted.Kind, filter.Kind) && includes(counted.Commit, filter.Commit) {
			return record
		}
	}
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1]
}

// findFirstCount returns the oldest of the account's listings since which open has been open, or nil.
func (r *resolution) findFirstCount(open *openConflict) (first *listingRecord, _ error) {
	for _, record := range slices.Backward(r.counts) {
		if wasOpen, err := r.wasOpenAt(open, r.expandListing(record).Covers); !wasOpen {
			return first, err
		}
		first = record
	}
	return first, nil
}

// wasOpenAt reports whether the conflict was open, with any versions, when the node had the commits for which wasHeld is true.
func (r *resolution) wasOpenAt(open *openConflict, wasHeld func(causal.Dot) bool) (bool, error) {
	if err := r.loadDetail(open); err != nil {
		return false, err
	}
	isLater := func(dot causal.Dot) bool { return !wasHeld(dot) }
	named, deletions := open.detail.listCommits(), open.detail.Deletions
	switch {
	case !slices.ContainsFunc(named, isLater):
		return true, nil
	case open.change != nil:
		return false, nil
	case open.Kind == merge.ConflictForeignKey || open.Kind == merge.ConflictUnique:
		return !slices.ContainsFunc(open.detail.Versions, func(version versionDetail) bool { return isLater(version.Commit) }) &&
			(len(deletions) == 0 || slices.ContainsFunc(deletions, func(deletion origin) bool { return wasHeld(deletion.Commit) })), nil
	}
	past, err := r.listPastConflicts(open, isLater)
	if errors.Is(err, merge.ErrContentCollected) || errors.Is(err, commitlog.ErrHistoryPending) {
		return len(slices.DeleteFunc(named, isLater)) > 1, nil // two of its versions competed then
	}
	return slices.Contains(past, open.Conflict.Conflict), err
}

// listPastConflicts returns the conflicts that the row of open had without the commits for which isLater is true.
func (r *resolution) listPastConflicts(open *openConflict, isLater func(causal.Dot) bool) ([]merge.Conflict, error) {
	row, err := r.rows.GetRow(open.Table.ID, open.RowKey)
	if err != nil {
		return nil, err
	}
	records, err := r.rows.GetHistory(open.Table.ID, open.RowKey, row)
	if err != nil {
		return nil, err
	}
	var past merge.Row
	if err := new(merge.NewTimeline(row, records)).Rewind(&past, isLater); err != nil || len(past.Versions) == 0 {
		return nil, err
	}
	values, err := new(merge.Projection).GetValues(open.Table, open.RowKey, &past)
	if err != nil {
		return nil, err
	}
	return past.AppendConflicts(nil, open.Table, values), nil
}
