package conflict

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/history"
)

// unseenCheck refuses a resolution that would decide on a version which arrived after its author listed the conflict.
type unseenCheck struct {
	listings listingRecords
	// bulkListing stands for the conflicts of a bulk selection that were never listed.
	bulkListing *listingRecord
	coverages   map[*listingRecord]causal.Coverage
	// unseen maps each commit that a listing does not cover to the ID of a conflict that it affects.
	unseen map[causal.Dot]string
}

// chooseBulkListing takes the oldest listing of a selected conflict, or else the latest of any.
func (c *unseenCheck) chooseBulkListing(selected []*openConflict) {
	oldest := len(c.listings) - 1
	for _, open := range selected {
		if record := c.listings.find(open.getID()); record != nil {
			oldest = min(oldest, slices.Index(c.listings, record))
		}
	}
	if oldest >= 0 {
		c.bulkListing = c.listings[oldest]
	}
}

// getSeen returns the commits that the author had been shown of open, or nil if there is no record. A dry run can count
// again what was only counted.
func (r *resolution) getSeen(open *openConflict) causal.Coverage {
	record := cmp.Or(r.listings.find(open.getID()), r.bulkListing)
	// A revision covers the conflict's versions, and a preview the rows that its resolution deletes.
	if _, hasRevision := r.request.Revisions[open.getID()]; record == nil || hasRevision && (r.request.DryRun || r.request.PreviewToken != "") ||
		r.request.DryRun && !record.isShown {
		return nil
	}
	return r.expandListing(record)
}

// expandListing returns the commits that the node held at a listing, which are none if record is nil.
func (r *resolution) expandListing(record *listingRecord) causal.Coverage {
	if record != nil && r.coverages[record] == nil {
		r.coverages[record] = r.view.Store.GetGraph().Expand(record.vector)
	}
	return r.coverages[record]
}

// checkSeen checks the commits that the selected conflicts name, and those whose values a deletion removes.
func (r *resolution) checkSeen(selected []*openConflict) error {
	for _, open := range selected {
		_, hasRevision := r.request.Revisions[open.getID()]
		if seen := r.getSeen(open); seen != nil && !hasRevision {
			if err := r.loadDetail(open); err != nil {
				return err
			}
			r.addUnseen(open, seen, open.detail.listCommits()...)
			open.detail = nil // a bulk selection would hold all details at once
		}
	}
	for _, row := range r.loadedRows {
		if !row.stored.IsShown() || row.draft.GetRow().IsShown() {
			continue
		}
		if seen := r.getSeen(row.cause); seen != nil {
			for _, version := range row.stored.Versions {
				if !version.IsAffirmation() {
					r.addUnseen(row.cause, seen, version.Dot)
				}
			}
		}
	}
	err := r.refuseUnseen()
	if errors.Is(err, history.ErrRefused) {
		return cmp.Or(r.request.getViewer().moveToAccount(r.view), err)
	}
	return err
}

func (c *unseenCheck) addUnseen(open *openConflict, seen causal.Coverage, dots ...causal.Dot) {
	for _, dot := range dots {
		if !seen.Covers(dot) {
			c.unseen[dot] = open.getID()
		}
	}
}

// refuseUnseen accepts the commits that the author made on this node.
func (r *resolution) refuseUnseen() error {
	dots := slices.SortedFunc(maps.Keys(r.unseen), causal.Dot.Compare)
	commits, err := history.DescribeCommits(r.ctx, r.view, dots)
	for index := 0; index < len(dots) && err == nil; index++ {
		if made := commits[dots[index]]; made.IsPruned || made.Node != r.view.Store.GetOptions().Node || made.Author != r.request.Author {
			err = history.NewError(history.ErrRefused, "conflict %s has changed since it was listed: commit %s of node %s arrived later; list it again",
				r.unseen[made.ID], made.ID, made.Node)
		}
	}
	return err
}
