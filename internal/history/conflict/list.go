// Package conflict lists and resolves open conflicts. Its errors have the classes of package history.
//
// The store derives which conflicts are open. This package describes them, from nothing that depends on
// arrival order or garbage collection, and turns a resolution into one commit.
package conflict

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// Conflict is an open conflict. Except for Commits, it is equal on all nodes with the same commits.
type Conflict struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	// RowName.Key is the empty array in a conflict between schema changes, whose table can be empty too.
	history.RowName
	// Column is empty unless Kind is "update".
	Column string          `json:"column_name,omitempty"`
	Detail json.RawMessage `json:"detail"`
	// Actions lists the actions that fit the kind.
	Actions []Action `json:"actions"`
	// Commits says who wrote the versions in Detail, and when. Only List and Get set it.
	Commits []history.Commit `json:"commits,omitempty"`
	// Revision changes whenever Detail or the row does; see Request.Revisions. Only List and Get set it.
	Revision string `json:"revision,omitempty"`

	tableID commit.TableID
}

// IsReadable reports whether canSelect, which is that of history.CanReadPast, covers the conflict's table.
func (c *Conflict) IsReadable(catalog *schema.Catalog, canSelect func(database, table string) bool) bool {
	return history.CanReadPast(catalog, c.tableID, c.Database, c.Table, canSelect)
}

// computeRevision returns a digest of the detail, revisionSeparator, and a digest of the versions of the row.
func (r *reader) computeRevision(open *openConflict, described *Conflict) (string, error) {
	var versions []byte
	if open.change == nil {
		row, err := readRow(r.rows, open.Table, open.GetRowID())
		if err != nil {
			return "", err
		}
		for _, version := range row.Versions {
			if !version.IsAffirmation() {
				versions = wire.AppendBytes(versions, formatVersionID(version.GetID()))
			}
		}
	}
	detailDigest, rowDigest := sha256.Sum256(described.Detail), sha256.Sum256(versions)
	return hex.EncodeToString(detailDigest[:8]) + revisionSeparator + hex.EncodeToString(rowDigest[:8]), nil
}

const revisionSeparator = "-"

// Filter selects conflicts. Its zero value selects all.
type Filter struct {
	Table string `json:"table"`
	Kind  string `json:"kind"`
	// Commit selects the conflicts that hold a version written by the commit with this ID.
	Commit string `json:"commit"`
	// AuthorFilter selects the conflicts that hold a version or deletion of a commit that passes it.
	history.AuthorFilter
	// Search selects the conflicts whose row or versions contain each of its words, compared without case.
	Search string `json:"search,omitempty"`
	// RowKey selects the conflicts of one row of Table; see history.ParseRowKey.
	RowKey string `json:"-"`
	// DuplicatesOf is the ID of a unique conflict. It selects those of the other rows that share its value.
	DuplicatesOf string `json:"-"`
	// ExactTableName selects by Conflict.Table. Unlike Table, it covers every database and can match nothing.
	ExactTableName string `json:"-"`
	// IsLocal selects the conflicts of node-local tables instead. No other node has them, and only SQL closes them.
	IsLocal bool `json:"-"`
}

// errStopScan ends a scan early.
var errStopScan = errors.New("scan stopped")

// Read iterates over the open conflicts that pass filter, in an order that is equal on every node. An
// error ends the iteration.
func Read(ctx context.Context, view *store.View, filter Filter) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		all := describer{ctx: ctx, view: view, emit: func(_ *openConflict, described Conflict) error { return yieldOrStop(yield, described) }}
		yieldError(yield, all.describePage(filter, &pageCursor{}))
	}
}

// ReadHeadings is Read without each conflict's Key and Detail, for which it reads no row.
func ReadHeadings(ctx context.Context, view *store.View, filter Filter) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		reader := newReader(view)
		defer reader.close()
		yieldError(yield, reader.scan(ctx, filter, func(open *openConflict) error { return yieldOrStop(yield, open.describeHeading()) }))
	}
}

// ReadAuthors is ReadHeadings with each conflict's Commits.
func ReadAuthors(ctx context.Context, view *store.View, filter Filter) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		yieldError(yield, scanBatches(ctx, view, filter, &pageCursor{}, func(batch []*openConflict) error {
			described := make([]Conflict, len(batch))
			err := readInParallel(ctx, view, len(batch), func(conflicts *reader, index int) error {
				described[index] = batch[index].describeHeading()
				return conflicts.loadDetail(batch[index])
			})
			if err == nil {
				err = addCommits(ctx, view, described, batch)
			}
			for index := 0; index < len(batch) && err == nil; index++ {
				err = yieldOrStop(yield, described[index])
			}
			return err
		}))
	}
}

func yieldOrStop(yield func(Conflict, error) bool, described Conflict) error {
	if !yield(described, nil) {
		return errStopScan
	}
	return nil
}

func yieldError(yield func(Conflict, error) bool, err error) {
	if err != nil && !errors.Is(err, errStopScan) {
		yield(Conflict{}, err)
	}
}

// Listing is one page of conflicts.
type Listing struct {
	Conflicts     []Conflict `json:"conflicts"`
	ConflictCount int        `json:"conflict_count"` // on all pages
	// UnattributedCount counts the conflicts that the filter omits, and might select if the log had their commits.
	UnattributedCount int `json:"unattributed_count,omitempty"`

	filter Filter
}

// GetReceipt returns the receipt of l, a listing of view.
func (l *Listing) GetReceipt(view *store.View) ListingReceipt {
	var counted listingCount
	if l.filter.RowKey == "" && l.filter.DuplicatesOf == "" { // no bulk resolution has such a filter
		counted.Filter = &l.filter
	}
	receipt := newCountReceipt(view, counted)
	for index := range l.Conflicts {
		receipt.ShownIDs = append(receipt.ShownIDs, l.Conflicts[index].ID)
	}
	return receipt
}

func listOpenIDs(view *store.View) (ids []string, _ error) {
	for open, err := range ReadHeadings(context.Background(), view, Filter{}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, open.ID)
	}
	return ids, nil
}

// List returns one page of Read, with each conflict's Commits.
func List(ctx context.Context, view *store.View, filter Filter, page history.Page) (Listing, error) {
	if err := page.Validate(); err != nil {
		return Listing{}, err
	}
	listing := Listing{Conflicts: []Conflict{}, filter: filter}
	var shown []*openConflict
	memory := history.NewListingCharge(view)
	paged := describer{ctx: ctx, view: view, emit: func(open *openConflict, described Conflict) error {
		listing.Conflicts, shown = append(listing.Conflicts, described), append(shown, open)
		const annotationBytes = 512 // Commits and Revision
		return memory.AddEntry(len(described.Key) + len(described.Detail) + annotationBytes)
	}}
	cursor := pageCursor{Page: page}
	if err := paged.describePage(filter, &cursor); err != nil {
		return Listing{}, err
	}
	listing.ConflictCount, listing.UnattributedCount = cursor.conflictCount, cursor.unattributedCount
	return listing, annotateConflicts(ctx, view, listing.Conflicts, shown)
}

// annotateConflicts sets the Commits and Revision of conflicts, to which sources is parallel.
func annotateConflicts(ctx context.Context, view *store.View, conflicts []Conflict, sources []*openConflict) error {
	return cmp.Or(addCommits(ctx, view, conflicts, sources), readInParallel(ctx, view, len(sources), func(rows *reader, index int) (err error) {
		conflicts[index].Revision, err = rows.computeRevision(sources[index], &conflicts[index])
		return err
	}))
}

func addCommits(ctx context.Context, view *store.View, conflicts []Conflict, sources []*openConflict) error {
	commitLists := make([][]causal.Dot, len(sources))
	for index, open := range sources {
		commitLists[index] = open.detail.listCommits()
	}
	commits, err := history.DescribeCommits(ctx, view, slices.Concat(commitLists...))
	for index := 0; index < len(sources) && err == nil; index++ {
		for _, dot := range commitLists[index] {
			described := commits[dot]
			described.ArrivalTime = time.Time{} // a conflict is the same on every node
			conflicts[index].Commits = append(conflicts[index].Commits, described)
		}
	}
	return err
}

// Get returns the conflict with the given ID, or history.ErrNotFound if it is not open.
func Get(view *store.View, id string) (Conflict, error) {
	open, described, err := describeByID(view, id)
	if err != nil {
		return Conflict{}, err
	}
	conflicts := []Conflict{described}
	err = annotateConflicts(context.Background(), view, conflicts, []*openConflict{open})
	return conflicts[0], err
}

// GetDetail is Get without Commits and Revision, and so does not read the log.
func GetDetail(view *store.View, id string) (Conflict, error) {
	_, described, err := describeByID(view, id)
	return described, err
}

func describeByID(view *store.View, id string) (open *openConflict, described Conflict, err error) {
	reader := newReader(view)
	defer reader.close()
	if open, err = reader.find(id); err == nil {
		described, err = reader.describe(open)
	}
	return open, described, err
}

// ComputeDigest returns a hexadecimal digest of all open conflicts with their details.
func ComputeDigest(ctx context.Context, view *store.View) (string, error) {
	digest := sha256.New()
	var encoded []byte
	for open, err := range Read(ctx, view, Filter{}) {
		if err != nil {
			return "", err
		}
		encoded = encoded[:0]
		for _, field := range []string{open.ID, open.Kind, open.Database, open.Table, string(open.Key), open.Column, string(open.Detail)} {
			encoded = wire.AppendBytes(encoded, field)
		}
		digest.Write(encoded)
	}
	return hex.EncodeToString(digest.Sum(nil)), nil
}
