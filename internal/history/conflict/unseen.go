package conflict

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// unseenCheck refuses a resolution that would decide on a version which arrived after its author listed the conflict.
type unseenCheck struct {
	listings listingRecords
	// bulkListing stands for the conflicts of a bulk selection that were never listed.
	bulkListing *listingRecord
	coverages   map[*listingRecord]causal.Coverage
	// inferred holds the results of inferSeen, by conflict ID.
	inferred map[string]causal.Coverage
	unseen   map[causal.Dot]unseenCommit
}

// unseenCommit is a commit that a listing does not cover.
type unseenCommit struct {
	conflictID string
	// isDiscarded is true if the resolution discards a value of the commit.
	isDiscarded bool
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

// getSeen returns the commits that the author had been shown of open, or nil if the request needs no such check. A dry run
// can count again what was only counted.
func (r *resolution) getSeen(open *openConflict) (_ causal.Coverage, err error) {
	id, request := open.getID(), &r.request
	record := cmp.Or(r.listings.find(id), r.bulkListing)
	// A revision covers the conflict's versions and its row, and a preview the other rows that its resolution deletes.
	_, hasRevision := request.Revisions[id]
	isPreviewed := request.DryRun || request.PreviewToken != ""
	switch {
	case hasRevision && isPreviewed:
		return nil, nil
	case record != nil && (record.isShown || !request.DryRun && (request.isBulk || isPreviewed)):
		return r.expandListing(record), nil
	case hasRevision || isPreviewed || request.isBulk || !request.IsFromClient:
		return nil, nil
	}
	if _, isInferred := r.inferred[id]; !isInferred {
		r.inferred[id], err = r.inferSeen(open)
	}
	return r.inferred[id], err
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
		seen, err := r.getSeen(open)
		if err == nil && seen != nil && !hasRevision {
			if err = r.loadDetail(open); err == nil {
				for _, dot := range open.detail.listCommits() {
					r.addUnseen(open, seen, dot, r.discardsValueOf(open, dot))
				}
			}
		}
		if open.detail = nil; err != nil { // a bulk selection would hold all details at once
			return err
		}
	}
	for _, row := range r.loadedRows {
		if !row.stored.IsShown() || row.draft.GetRow().IsShown() {
			continue
		}
		seen, err := r.getSeen(row.cause)
		if err != nil {
			return err
		}
		for _, version := range row.stored.Versions {
			if seen != nil && !version.IsAffirmation() {
				r.addUnseen(row.cause, seen, version.Dot, true)
			}
		}
	}
	err := r.refuseUnseen()
	if errors.Is(err, history.ErrRefused) {
		return cmp.Or(r.request.getViewer().moveToAccount(r.view), err)
	}
	return err
}

func (r *resolution) discardsValueOf(open *openConflict, dot causal.Dot) bool {
	return slices.ContainsFunc(open.detail.Versions, func(version versionDetail) bool {
		isKept := r.request.Action == ActionRestore || r.request.Action == ActionKeep && version.IsShown ||
			r.request.Action == ActionChoose && (r.request.Version == version.ID || r.request.Version == version.Commit.String())
		return version.Commit == dot && !isKept
	})
}

func (c *unseenCheck) addUnseen(open *openConflict, seen causal.Coverage, dot causal.Dot, isDiscarded bool) {
	if !seen.Covers(dot) {
		c.unseen[dot] = unseenCommit{open.getID(), isDiscarded || c.unseen[dot].isDiscarded}
	}
}

// refuseUnseen accepts the commits of the request's own connection. An account can be shared, so it accepts that account's
// other commits on this node only if they are resolutions or lose no value. A conflict that was not listed here can
// be resolved in a way that discards no value.
func (r *resolution) refuseUnseen() error {
	dots := slices.SortedFunc(maps.Keys(r.unseen), causal.Dot.Compare)
	commits, err := history.DescribeCommits(r.ctx, r.view, dots)
	for index := 0; index < len(dots) && err == nil; index++ {
		made, unseen := commits[dots[index]], r.unseen[dots[index]]
		isOfAccount := !made.IsPruned && made.Node == r.view.Store.GetOptions().Node && made.Author == r.request.Author
		_, isUnlisted := r.inferred[unseen.conflictID]
		if r.request.Connection.hasCommit(made.ID) || (isOfAccount || isUnlisted) && !unseen.isDiscarded ||
			isOfAccount && made.Kind == commit.KindResolution.String() {
			continue
		} else if isUnlisted {
			return history.NewError(history.ErrRefused, "conflict %s was not listed on this node, which cannot tell whether you have seen "+
				"commit %s of node %s; list it here, or pass its revision", unseen.conflictID, made.ID, made.Node)
		}
		err = history.NewError(history.ErrRefused, "conflict %s has changed since it was listed: commit %s of node %s arrived later; list it again",
			unseen.conflictID, made.ID, made.Node)
	}
	return err
}
