package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// unseenCheck refuses a resolution that would decide on a version which arrived after its author listed the conflict.
type unseenCheck struct {
	// listings says when each conflict was last shown: to the client, or else its account, or else another account.
	listings listingRecords
	// clientListings is the part of listings that was shown to this client, and accountListings the other part.
	clientListings, accountListings listingRecords
	// The next four are set for a bulk resolution; see counted.go. ownListings and ownCounts are those of the client, or else of its account.
	ownListings, ownCounts, counts listingRecords
	lastCount                      *listingRecord
	// lastAuthorListing is set for a bulk resolution by account or user: that of the client, or else of its account.
	lastAuthorListing *listingRecord

	coverages map[*listingRecord]causal.Coverer
	// inferred holds the results of inferSeen, by conflict ID.
	inferred map[string]causal.Coverer
	// changed lists the conflicts that Request.SkipsChanged leaves open.
	changed []*openConflict
	// rowsWithSkips holds the rows of which an earlier attempt at the resolution has left a conflict open.
	rowsWithSkips map[tableRowID]bool
	// joinedCount and joinedRows are those of Result.
	joinedCount int
	joinedRows  []history.RowName
	// unshownChildren lists the conflicts of collisions' children that a bulk resolution accepts although they were not shown, and
	// decidedChildren holds the children of the collisions that it decides.
	unshownChildren []*openConflict
	decidedChildren map[childID]bool
}

// unseenCommit is a commit of a conflict that its listing does not cover.
type unseenCommit struct {
	dot  causal.Dot
	open *openConflict
	// isDiscarded is true if the resolution discards a value of the commit.
	isDiscarded bool
}

// seenCommits is the intersection of its elements, and so all commits if it is empty.
type seenCommits []causal.Coverer

func (s seenCommits) lacksCommit(dot causal.Dot) bool {
	return slices.ContainsFunc(s, func(seen causal.Coverer) bool { return !seen.Covers(dot) })
}

// chooseListings loads the records that say what the request's author saw of selected.
func (r *resolution) chooseListings(selected []selectedConflict) error {
	listingMutex.Lock()
	client, account, err := r.request.getViewer().loadListings(r.view.Store)
	listingMutex.Unlock()
	if filter := r.request.filter; filter != nil && filter.NeedsLog() {
		r.lastAuthorListing = slices.Concat(account, client).findLastAuthorListing(*filter)
	}
	r.clientListings = client
	own, oldestShownIndex := client, client.findOldestShown(selected)
	if r.listings = slices.Concat(client, account); oldestShownIndex < 0 {
		own, oldestShownIndex = account, account.findOldestShown(selected)
	}
	if err == nil && oldestShownIndex < 0 && (r.request.filter == nil || len(account) == 0) {
		account, err = findOtherListings(r.view.Store, selected)
		r.listings, own, oldestShownIndex = account, account, account.findOldestShown(selected)
	}
	if r.accountListings = account; r.request.filter != nil {
		r.ownListings, r.ownCounts, r.counts = own, own.selectRecords(false), account.selectRecords(false)
		r.lastCount = own.findLastCount(*r.request.filter, oldestShownIndex)
	}
	return err
}

// getSeen returns the commits that the request's author has seen of open.
func (r *resolution) getSeen(open *openConflict) (seen seenCommits, err error) {
	id, request := open.getID(), &r.request
	// A revision covers the conflict's versions and its row, and a preview the other rows that its resolution deletes.
	_, hasRevision := request.Revisions[id]
	isPreviewed := request.isPreviewed()
	if hasRevision && isPreviewed {
		return nil, nil
	}
	record, isOwn := r.listings.find(id), r.ownListings.find(id) != nil
	if isReopened, err := r.isReopenedSince(open, record); err != nil {
		return nil, err
	} else if isReopened {
		record, isOwn = nil, false
	}
	if record == nil {
		seen, err = r.findFirstCounted(open, r.counts)
	} else if !isOwn { // another client of the account can be another person
		seen, err = r.findFirstCounted(open, r.ownCounts)
	}
	if record != nil {
		seen = append(seen, r.expandListing(record))
	}
	if r.lastCount != nil && !request.isCountedByPreview() && !isOwn {
		seen = append(seen, r.expandListing(r.lastCount))
	}
	if seen != nil || hasRevision || isPreviewed || request.filter != nil || !request.IsFromClient {
		return seen, err
	}
	if _, isInferred := r.inferred[id]; !isInferred {
		r.inferred[id], err = r.inferSeen(open)
	}
	if r.inferred[id] != nil {
		seen = append(seen, r.inferred[id])
	}
	return seen, err
}

// expandListing returns the commits that the node held at a listing.
func (r *resolution) expandListing(record *listingRecord) causal.Coverer {
	if r.coverages[record] == nil {
		r.coverages[record] = r.view.ExpandShownCommits(record.vector)
	}
	return r.coverages[record]
}

// checkSeen checks the commits that the selected conflicts name, and those whose values a deletion removes.
func (r *resolution) checkSeen(selected []*openConflict) error {
	var unseen []unseenCommit
	seenByConflict := make(map[*openConflict]seenCommits, len(selected))
	for _, open := range selected {
		_, hasRevision := r.request.Revisions[open.getID()]
		seen, err := r.getSeen(open)
		if seenByConflict[open] = seen; err == nil && seen != nil && !hasRevision {
			if err = r.loadDetail(open); err == nil {
				for _, dot := range open.detail.listCommits() {
					if seen.lacksCommit(dot) {
						unseen = append(unseen, unseenCommit{dot, open, r.discardsValueOf(open, dot)})
					}
				}
			}
		}
		if open.detail = nil; err != nil { // a bulk selection would hold all details at once
			return err
		}
	}
	for _, row := range r.loadedRows {
		if !row.stored.IsShown() || row.selectDraft().GetRow().IsShown() {
			continue
		}
		for _, version := range row.stored.Versions {
			if !version.IsAffirmation() && seenByConflict[row.cause].lacksCommit(version.Dot) {
				unseen = append(unseen, unseenCommit{version.Dot, row.cause, true})
			}
		}
	}
	return r.refuseUnseen(unseen)
}

func (r *resolution) discardsValueOf(open *openConflict, dot causal.Dot) bool {
	return slices.ContainsFunc(open.detail.Versions, func(version versionDetail) bool {
		isKept := r.request.Action == ActionRestore || r.request.Action == ActionKeep && version.IsShown ||
			r.request.Action == ActionChoose && (r.request.Version == version.ID || r.request.Version == version.Commit.String())
		return version.Commit == dot && !isKept
	})
}

// refuseUnseen accepts the commits of the request's own connection. An account can be shared, so it accepts the
// other commits of that account and application user on this node only if they are resolutions or lose no value. A conflict that was not listed here can
// be resolved in a way that discards no value.
func (r *resolution) refuseUnseen(candidates []unseenCommit) error {
	dots := make([]causal.Dot, len(candidates))
	for index, unseen := range candidates {
		dots[index] = unseen.dot
	}
	commits, err := history.DescribeCommits(r.ctx, r.view, dots)
	if err != nil {
		return err
	}
	for _, unseen := range candidates {
		made, open := commits[unseen.dot], unseen.open
		isOfAccount := !made.IsPruned && made.Node == r.view.Store.GetOptions().Node && commit.JoinAuthor(made.Author, made.User) == commit.JoinAuthor(commit.SplitAuthor(r.request.Author))
		_, isUnlisted := r.inferred[open.getID()]
		if r.request.Connection.hasCommit(made.ID) || (isOfAccount || isUnlisted) && !unseen.isDiscarded ||
			isOfAccount && made.Kind == commit.KindResolution.String() {
			continue
		}
		switch err := r.loadDetail(open); {
		case err != nil:
			return err
		case r.request.SkipsChanged:
			r.changed, open.detail = append(r.changed, open), nil
		case isUnlisted:
			return history.NewError(history.ErrRefused, "conflict %s was not listed on this node, which cannot tell whether you have seen "+
				"commit %s of node %s; list it here, or pass its revision", open.getID(), made.ID, made.Node)
		default:
			return cmp.Or(r.request.getViewer().moveToAccount(r.view), r.describeChange(open, made))
		}
	}
	return nil
}

func (r *resolution) describeChange(open *openConflict, made history.Commit) error {
	advice := "list it again"
	if r.request.filter != nil {
		advice += ", or leave such conflicts open with --skip-changed"
	}
	return history.NewRowError(open.name, "conflict %s has changed since it was listed: commit %s of node %s arrived later for %s; %s",
		open.getID(), made.ID, made.Node, open.name, advice)
}
