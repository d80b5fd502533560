package conflict

import (
	"bytes"
	"cmp"
	"context"
	"unsafe"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/retentionclock"
	"meshdb/internal/storage/store"
)

// resolution is one batch of an attempt at a resolution's commit. It drafts the rows that it changes, so that several
// conflicts and cascades can affect one row.
type resolution struct {
	*reader
	// ctx is checked for each row that is read, since one conflict can cascade to any number.
	ctx         context.Context
	transaction *store.Transaction
	request     Request
	// allowedConflicts lists the constraint breaks that the commit may open.
	allowedConflicts []merge.ConflictKind
	acceptedDrops    []*schema.Drop

	drafts     map[rowID]*draftRow
	loadedRows []*draftRow
	encodedRow []byte
	memory     history.MemoryCharge // of the drafts
	// selectedIDs holds the IDs of the conflicts to resolve, and current is the one in progress.
	selectedIDs map[string]bool
	current     *openConflict
	restoration *cascade.Restoration
	// orphanReaders holds the results of getOrphanReader.
	orphanReaders map[*schema.ForeignKey]*store.IndexReader
	// dropObservers holds the results of history.FindObservers for the drops of foreign keys.
	dropObservers map[causal.Dot]func(causal.Dot) bool
	// ancestry holds the results of history.IsKnownAncestor.
	ancestry map[[2]causal.Dot]bool
	// arrivals is nil until it is needed.
	arrivals *retentionclock.ArrivalOrder
	// keptRows lists the rows in whose favour a conflict was resolved; see merge.Draft.Affirm.
	keptRows []*draftRow
	// affirmedRowCount counts those that the commit does not otherwise change.
	affirmedRowCount int
	unseenCheck
}

type rowID struct {
	table commit.TableID
	key   string
}

type draftRow struct {
	table  *schema.Table
	key    []byte
	stored merge.Row
	draft  merge.Draft
	// cause is the conflict whose resolution first read the row.
	cause *openConflict
}

func newResolution(ctx context.Context, transaction *store.Transaction, request Request) *resolution {
	r := &resolution{
		reader: newReader(transaction.GetView()), ctx: ctx, transaction: transaction, request: request,
		drafts: map[rowID]*draftRow{}, selectedIDs: map[string]bool{}, orphanReaders: map[*schema.ForeignKey]*store.IndexReader{},
		dropObservers: map[causal.Dot]func(causal.Dot) bool{}, ancestry: map[[2]causal.Dot]bool{},
		unseenCheck: unseenCheck{coverages: map[*listingRecord]causal.Coverer{}, inferred: map[string]causal.Coverer{}},
	}
	r.memory = history.NewMemoryCharge(r.view, fewerConflictsAdvice)
	r.restoration = cascade.NewRestoration(cancellableSource{r.rows, ctx}, restorer{r})
	if request.Action == ActionRestore {
		// SQL cannot repair a hidden row, so a break that lies in the row itself must not block its return.
		r.allowedConflicts = []merge.ConflictKind{merge.ConflictCheck, merge.ConflictSchema}
	}
	return r
}

// runRestoration restores the rows that the selected conflicts have added to the restoration.
func (r *resolution) runRestoration() error {
	err := r.restoration.Run()
	for _, reader := range r.orphanReaders {
		if reader != nil {
			err = cmp.Or(err, reader.Close())
		}
	}
	return err
}

// loadRow returns the draft of the row at key, which has no versions if it was never written.
func (r *resolution) loadRow(table *schema.Table, key []byte) (*draftRow, error) {
	if row := r.drafts[rowID{table.ID, string(key)}]; row != nil {
		return row, nil
	}
	stored, err := r.rows.GetRow(table.ID, key)
	if err = cmp.Or(err, r.ctx.Err()); err != nil {
		return nil, err
	}
	// The reader reuses its buffer, so the draft needs a copy.
	var copied merge.Row
	r.encodedRow = stored.Append(r.encodedRow[:0])
	if err := r.memory.AddBytes(estimateDraftBytes(table, stored, len(r.encodedRow))); err != nil {
		return nil, err
	}
	if err := copied.Decode(bytes.Clone(r.encodedRow)); err != nil {
		return nil, err
	}
	return r.addDraft(table, key, copied), nil
}

// estimateDraftBytes includes the conflict that caused the draft, and its share of the commit.
func estimateDraftBytes(table *schema.Table, stored *merge.Row, encodedBytes int) int {
	const overheadBytes, versionBytes = 2048, int(unsafe.Sizeof(merge.Version{}))
	return overheadBytes + encodedBytes + (len(stored.Versions)+max(len(stored.Versions), len(table.Columns)))*versionBytes
}

// addDraft takes over stored.
func (r *resolution) addDraft(table *schema.Table, key []byte, stored merge.Row) *draftRow {
	row := &draftRow{table: table, key: bytes.Clone(key), stored: stored, cause: r.current}
	// The capacity suffices for an affirmation or a restore, either of which would otherwise double it.
	capacity := len(stored.Versions) + 1
	if stored.IsDeleted() {
		capacity += len(table.Columns) - 1
	}
	row.draft.GetRow().Versions = make([]merge.Version, 0, capacity)
	row.draft.Reset(table, &row.stored, commit.KindResolution)
	r.drafts[rowID{table.ID, string(key)}], r.loadedRows = row, append(r.loadedRows, row)
	return row
}

// getValues returns what the draft shows, or nil.
func (d *draftRow) getValues() ([]value.Value, error) {
	return new(merge.Projection).GetValues(d.table, d.key, d.draft.GetRow())
}

// refuse returns an ErrRefused whose message is the row's name followed by problem.
func (d *draftRow) refuse(problem string) error {
	name, err := history.NameRow(d.table, d.key, &d.stored)
	if err != nil {
		return err
	}
	return history.NewError(history.ErrRefused, "row %s %s", name, problem)
}

// listShownRows returns the rows that the view finds in index under prefix, and that their drafts still show.
func (r *resolution) listShownRows(table *schema.Table, index *schema.Index, prefix []byte) (rows []*draftRow, err error) {
	err = r.view.FindRows(table, index, prefix, func(key []byte) error {
		row, err := r.loadRow(table, key)
		if err == nil && row.draft.GetRow().IsShown() {
			rows = append(rows, row)
		}
		return err
	})
	return rows, err
}

func (d *draftRow) getConflictID(open merge.Conflict) string {
	return derive.DecodeConflict(d.table, derive.EncodeConflictKey(open, nil, d.key), nil).ID.String()
}

// cancellableSource ends the scans of a restoration with ctx. They read the history of every row.
type cancellableSource struct {
	*store.RowReaders
	ctx context.Context
}

func (s cancellableSource) GetHistory(table commit.TableID, key []byte, row *merge.Row) ([]merge.Supersession, error) {
	records, err := s.RowReaders.GetHistory(table, key, row)
	return records, cmp.Or(err, s.ctx.Err())
}
