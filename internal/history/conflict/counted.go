package conflict

import (
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
)

// A bulk resolution also decides conflicts that its author has only counted. It takes each as it was at the first listing
// that counted it, so that no reload, poll or dry run makes a later version pass for seen.

// findLastCount returns the record at which the author learned how many conflicts pass filter: the last that counted them, or the
// one at oldestShownIndex if that is later. Without either, it is the last record, or nil.
func (l listingRecords) findLastCount(filter Filter, oldestShownIndex int) *listingRecord {
	for index, record := range slices.Backward(l) {
		if counted := record.count.Filter; index == oldestShownIndex || counted != nil && counted.includesFilter(filter) {
			return record
		}
	}
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1]
}

// includesFilter reports whether f selects every conflict that other, the filter of a bulk resolution, does.
func (f *Filter) includesFilter(other Filter) bool {
	includes := func(counted, selected string) bool { return counted == "" || counted == selected }
	return includes(f.Table, other.Table) && includes(f.Kind, other.Kind) && includes(f.Commit, other.Commit) &&
		includes(f.Account, other.Account) && includes(f.User, other.User) && includes(f.Node, other.Node) && includes(f.Search, other.Search)
}

// findLastAuthorListing returns the last record that told its viewer which conflicts pass filter, or nil.
func (l listingRecords) findLastAuthorListing(filter Filter) *listingRecord {
	for _, record := range slices.Backward(l) {
		if counted := record.count; counted.HasUnknownAuthorFilter || counted.Filter != nil && counted.Filter.includesFilter(filter) {
			return record
		}
	}
	return nil
}

// checkAttributedCount refuses a filter that selects a conflict only by a commit whose history was pending at its listing.
func (r *resolution) checkAttributedCount(selectedCount int) error {
	listing, filter := r.lastAuthorListing, r.request.filter
	if listing == nil || listing.count.PendingPositions == nil || r.request.isPreviewed() {
		return nil
	}
	earlier, attributedCount := newReader(r.view), 0
	defer earlier.close()
	earlier.pendingPositions = listing.count.PendingPositions
	err := earlier.scan(r.ctx, *filter, func(open *openConflict) error {
		if !r.request.searchesUnreadableRow(open) {
			attributedCount++
		}
		return nil
	})
	if err != nil || attributedCount == selectedCount {
		return err
	}
	return cmp.Or(r.request.getViewer().moveToAccount(r.view), newChangedCountError(selectedCount, attributedCount))
}

func newChangedCountError(selectedCount, expectedCount int) error {
	return history.NewError(history.ErrRefused,
		"the conflicts have changed since they were listed: %d match, expected %d; list them again", selectedCount, expectedCount)
}

// findFirstCounted returns the commits that open had at the oldest of counts since which it can have been open, or nil.
func (r *resolution) findFirstCounted(open *openConflict, counts listingRecords) (seen seenCommits, _ error) {
	followsRemoved := false
	for _, record := range slices.Backward(counts) {
		if wasOpen, err := r.mayHaveBeenOpenAt(open, record, record.count.AreAllShown); err != nil || !wasOpen && !followsRemoved {
			return seen, err
		} else if !wasOpen { // a removed record can have counted it, with fewer versions
			inferred, err := r.inferSeen(open)
			if inferred != nil {
				seen = append(seen, commitUnion{r.expandListing(record), inferred})
			}
			return seen, err
		}
		seen, followsRemoved = append(seen[:0], r.expandListing(record)), record.count.FollowsRemoved
	}
	return seen, nil
}

// isReopenedSince reports whether open was closed at a count after record, which showed it, and has not been shown to the account since.
// A bulk resolution then takes it for a conflict that was never shown. A collision must be shown again.
func (r *resolution) isReopenedSince(open *openConflict, record *listingRecord) (bool, error) {
	if record == nil || len(r.counts) == 0 {
		return false, nil
	} else if err := r.loadDetail(open); err != nil {
		return false, err
	} else if open.detail.Cause == causeConcurrentInserts || !slices.ContainsFunc(open.detail.listCommits(), seenCommits{r.expandListing(record)}.lacksCommit) {
		return false, nil
	}
	lastShown := r.accountListings.find(open.getID())
	if lastShown == nil {
		return false, nil
	} else if wasOpen, err := r.mayHaveBeenOpenAt(open, lastShown, false); err != nil || !wasOpen {
		return false, err // the past of such a conflict cannot be read
	}
	for _, count := range r.accountListings[slices.Index(r.accountListings, lastShown):].selectRecords(false) {
		if slices.ContainsFunc(lastShown.vector, seenCommits{r.expandListing(count)}.lacksCommit) {
			continue // it has read an older snapshot
		}
		// AreAllShown proves nothing, because it can be of the listing that showed open.
		if wasOpen, err := r.mayHaveBeenOpenAt(open, count, false); err != nil || !wasOpen {
			return err == nil, err
		}
	}
	return false, nil
}

// commitUnion covers the commits of both its elements.
type commitUnion [2]causal.Coverer

func (u commitUnion) Covers(dot causal.Dot) bool { return u[0].Covers(dot) || u[1].Covers(dot) }

// mayHaveBeenOpenAt is false only if the node can tell that a conflict was not open, with any versions, at record. isOmitted is true
// if record showed every open conflict, and not this one.
func (r *resolution) mayHaveBeenOpenAt(open *openConflict, record *listingRecord, isOmitted bool) (bool, error) {
	if err := r.loadDetail(open); err != nil {
		return false, err
	}
	held := r.expandListing(record)
	isLater := func(dot causal.Dot) bool { return !held.Covers(dot) }
	involvesOtherRow, deletions := open.Kind == merge.ConflictForeignKey || open.Kind == merge.ConflictUnique, open.detail.Deletions
	switch {
	case !slices.ContainsFunc(open.detail.listCommits(), isLater):
		return true, nil
	case open.change != nil || isOmitted:
		return false, nil
	case involvesOtherRow && !slices.ContainsFunc(open.detail.Versions, func(version versionDetail) bool { return isLater(version.Commit) }):
		return len(deletions) == 0 || slices.ContainsFunc(deletions, func(deletion origin) bool { return !isLater(deletion.Commit) }), nil
	}
	var past merge.Row
	values, err := r.rewindRow(&past, open, isLater)
	switch {
	case errors.Is(err, merge.ErrContentCollected) || errors.Is(err, commitlog.ErrHistoryPending):
		return true, nil
	case err != nil || len(past.Versions) == 0:
		return false, err
	case involvesOtherRow: // whose past is not read, so only a NULL or a deleted row rules the conflict out
		return values != nil && !slices.ContainsFunc(open.detail.listColumnIDs(open), func(column commit.ColumnID) bool {
			return values[open.Table.GetPosition(column)].IsNull()
		}), nil
	}
	return slices.Contains(past.AppendConflicts(nil, open.Table, values), open.Conflict.Conflict), nil
}

// rewindRow sets past to the row of open without the commits for which isLater is true, and returns its values if it was shown.
func (r *resolution) rewindRow(past *merge.Row, open *openConflict, isLater func(causal.Dot) bool) ([]value.Value, error) {
	row, err := r.rows.GetRow(open.Table.ID, open.RowKey)
	if err != nil {
		return nil, err
	}
	records, err := r.rows.GetHistory(open.Table.ID, open.RowKey, row)
	if err != nil {
		return nil, err
	}
	// A pruned commit has no record of the versions that it superseded.
	lacksRecord := func(version merge.Version) bool { return isLater(version.Dot) && r.view.IsPruned(version.Dot) }
	if slices.ContainsFunc(row.Versions, lacksRecord) ||
		slices.ContainsFunc(records, func(record merge.Supersession) bool { return slices.ContainsFunc(record.Versions, lacksRecord) }) {
		return nil, merge.ErrContentCollected
	}
	var rewound merge.Record
	if err := new(merge.NewTimeline(row, records)).Rewind(&rewound, isLater); err != nil || len(rewound.Versions) == 0 {
		return nil, err
	}
	*past = *rewound.SelectRow(open.Generation)
	return new(merge.Projection).GetValues(open.Table, open.RowKey, past)
}
