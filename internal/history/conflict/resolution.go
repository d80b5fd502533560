package conflict

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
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

	records       map[derive.RowID]*draftRecord
	loadedRecords []*draftRecord
	loadedRows    []*draftRow
	memory        history.MemoryCharge // of the drafts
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
	// baseAncestors holds the results of history.FindAncestors.
	baseAncestors map[causal.Dot]*causal.CommitSet
	// shownCopies holds the results of changeset.FindShownCopies.
	shownCopies map[*schema.Table]map[uint32][]merge.RowID
	// shownIdentities holds the results of listShownIdentities.
	shownIdentities map[*schema.Table]map[uint32]bool
	// arrivals is nil until it is needed.
	arrivals *retentionclock.ArrivalOrder
	// keptRows lists the rows in whose favour a conflict was resolved; see merge.Draft.Affirm.
	keptRows []*draftRow
	// affirmedRowCount counts those that the commit does not otherwise change.
	affirmedRowCount int
	// separatedKey and sharedEdits are as in Result.
	separatedKey json.RawMessage
	sharedEdits  []SharedEdit
	unseenCheck
}

// draftRecord is a stored record with the resolution's changes to any of its rows.
type draftRecord struct {
	table  *schema.Table
	record *merge.Record
	draft  merge.Draft
	rows   []*draftRow
}

type draftRow struct {
	*draftRecord
	id     merge.RowID
	stored *merge.Row
	// cause is the conflict whose resolution first read the row.
	cause *openConflict
	// isJoined is set by addJoinedRow.
	isJoined bool
}

// selectDraft returns the draft of the row's record, whose steps apply to the row until another is selected.
func (d *draftRow) selectDraft() *merge.Draft {
	d.draft.SelectRow(d.id.Generation)
	return &d.draft
}

func newResolution(ctx context.Context, transaction *store.Transaction, request Request) *resolution {
	r := &resolution{
		reader: newReader(transaction.GetView()), ctx: ctx, transaction: transaction, request: request,
		records: map[derive.RowID]*draftRecord{}, selectedIDs: map[string]bool{}, orphanReaders: map[*schema.ForeignKey]*store.IndexReader{},
		dropObservers: map[causal.Dot]func(causal.Dot) bool{}, ancestry: map[[2]causal.Dot]bool{}, baseAncestors: map[causal.Dot]*causal.CommitSet{},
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

// loadRecord returns the draft of the record at birthKey, which has no versions if it was never written.
func (r *resolution) loadRecord(table *schema.Table, birthKey string) (*draftRecord, error) {
	if loaded := r.records[derive.RowID{Table: table.ID, Key: birthKey}]; loaded != nil {
		return loaded, nil
	}
	record, err := r.rows.CopyRecord(table.ID, []byte(birthKey))
	if err = cmp.Or(err, r.ctx.Err()); err != nil {
		return nil, err
	}
	loaded := &draftRecord{table: table, record: record}
	// The capacity suffices for an affirmation, which would otherwise double it.
	loaded.draft.GetRow().Versions = make([]merge.Version, 0, len(record.Versions)+1)
	loaded.draft.Reset(table, record, commit.KindResolution)
	r.records[derive.RowID{Table: table.ID, Key: birthKey}], r.loadedRecords = loaded, append(r.loadedRecords, loaded)
	return loaded, r.memory.AddBytes(estimateDraftBytes(table, record))
}

func (r *resolution) loadRow(table *schema.Table, id merge.RowID) (*draftRow, error) {
	loaded, err := r.loadRecord(table, id.Key)
	if err != nil {
		return nil, err
	} else if index := slices.IndexFunc(loaded.rows, func(row *draftRow) bool { return row.id == id }); index >= 0 {
		return loaded.rows[index], nil
	}
	row := &draftRow{loaded, id, loaded.record.SelectRow(id.Generation), r.current, false}
	loaded.rows, r.loadedRows = append(loaded.rows, row), append(r.loadedRows, row)
	return row, nil
}

// loadLastRow is loadRow for the last row of the record at birthKey.
func (r *resolution) loadLastRow(table *schema.Table, birthKey []byte) (*draftRow, error) {
	loaded, err := r.loadRecord(table, string(birthKey))
	if err != nil {
		return nil, err
	}
	return r.loadRow(table, merge.RowID{Key: string(birthKey), Generation: loaded.record.GetLastGeneration()})
}

func (r *resolution) loadConflictRow(open *openConflict) (*draftRow, error) {
	id, _, err := r.rows.FindConflictRow(open.Conflict)
	if err != nil {
		return nil, err
	}
	return r.loadRow(open.Table, id)
}

// estimateDraftBytes includes the conflict that caused the draft, and its share of the commit.
func estimateDraftBytes(table *schema.Table, stored *merge.Record) int {
	const overheadBytes, versionBytes = 2048, int(unsafe.Sizeof(merge.Version{}))
	byteCount := overheadBytes + stored.History.GetSize() + (len(stored.Versions)+max(len(stored.Versions), len(table.Columns)))*versionBytes
	for index := range stored.Versions {
		byteCount += len(stored.Versions[index].Value)
	}
	return byteCount
}

// getValues returns what the draft shows, or nil.
func (d *draftRow) getValues() ([]value.Value, error) {
	return new(merge.Projection).GetValues(d.table, d.record.BirthKey, d.selectDraft().GetRow())
}

// refuse returns an ErrRefused whose message is the row's name followed by problem.
func (d *draftRow) refuse(problem string) error {
	name, err := history.NameRow(d.table, d.record.BirthKey, d.stored)
	if err != nil {
		return err
	}
	return history.NewRowError(name, "row %s %s", name, problem)
}

// listShownRows returns the rows that the view finds in index under prefix, and that their drafts still show.
func (r *resolution) listShownRows(table *schema.Table, index *schema.Index, prefix []byte) (rows []*draftRow, err error) {
	err = r.rows.FindRowIDs(table, index, prefix, func(id merge.RowID) error {
		row, err := r.loadRow(table, id)
		if err == nil && row.selectDraft().GetRow().IsShown() {
			rows = append(rows, row)
		}
		return err
	})
	return rows, err
}

func (d *draftRow) getConflictID(open merge.Conflict) string {
	return derive.GetConflictID(d.table, open, d.stored).String()
}

// cancellableSource ends the scans of a restoration with ctx. They read the history of every row.
type cancellableSource struct {
	*store.RowReaders
	ctx context.Context
}

func (s cancellableSource) GetHistory(table commit.TableID, key []byte, row *merge.Record) ([]merge.Supersession, error) {
	records, err := s.RowReaders.GetHistory(table, key, row)
	return records, cmp.Or(err, s.ctx.Err())
}
