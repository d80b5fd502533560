package changeset

import (
	"bytes"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// plannedRecord is the operation of a plan on one record.
type plannedRecord struct {
	*Row
	table *schema.Table
	// operation is encoded, and empty if the change set leaves the record as it is.
	operation      []byte
	writesDeletion bool
	fingerprint    uint64 // of the stored record
	constraints    []merge.RowConstraint
	rows           []plannedRow
	separated      []merge.SeparatedEffect
}

// rowHandle names a row of a plan.
type rowHandle struct {
	record     *plannedRecord
	generation uint32
}

// getRow returns nil unless the plan changes the row. The result is valid until the record is planned again.
func (h rowHandle) getRow() *plannedRow {
	if index := slices.IndexFunc(h.record.rows, func(row plannedRow) bool { return row.generation == h.generation }); index >= 0 {
		return &h.record.rows[index]
	}
	return nil
}

func (h rowHandle) getConstraint() *merge.RowConstraint {
	index := slices.IndexFunc(h.record.constraints, func(constraint merge.RowConstraint) bool { return constraint.Generation == h.generation })
	if index < 0 {
		index, h.record.constraints = len(h.record.constraints), append(h.record.constraints, merge.RowConstraint{Generation: h.generation})
	}
	return &h.record.constraints[index]
}

// plannedRow is what the other rows of a plan need to know of one row.
type plannedRow struct {
	rowHandle
	wasLive, isLive bool
	// isWithheld, hasMovedAway, isPrivate and causes are those of merge.RowOutcome.
	isWithheld, isPrivate    bool
	hasMovedAway, writesNull bool
	causes                   []causal.Dot
	// parents names the parents that the row needs afterwards.
	parents []parentName
	// names holds those by which children can refer to the row, if the change deletes it.
	names []parentName
	// identity is that of a live row with children, and original names the row that it is a copy of. Both are zero unless the record has a
	// trace of a key update of formats 2 and 3.
	identity uint32
	original parentName
	// isMoved is the result of merge.Planner.MovesRow for such a row.
	isMoved bool
	// deletedCopySources is that of merge.RowOutcome.
	deletedCopySources []uint32
	// doubtedSubjects is the result of listDoubtedSubjects.
	doubtedSubjects []uint32
	keyClaim
}

// recordPlanner plans records of one table.
type recordPlanner struct {
	plan       *Plan
	table      *schema.Table
	rows       *store.RowReader
	parentRows *store.RowReaders // nil until it is needed
	editor     Editor
	draft      merge.Planner
	operation  commit.Operation
	projection merge.Projection
	encoded    []byte
	// childKeys is the result of Plan.listChildKeys.
	childKeys []*schema.ForeignKey
}

func (p *Plan) newRecordPlanner(table *schema.Table) *recordPlanner {
	return &recordPlanner{plan: p, table: table, rows: p.view.NewRowReader(table.ID), editor: p.set.NewEditor(table.ID), childKeys: p.listChildKeys(table)}
}

func (p *recordPlanner) close(result *error) {
	if p.parentRows != nil {
		p.parentRows.Close()
	}
	*result = errors.Join(*result, p.rows.Close(), p.editor.Close())
}

// draftedRow is a row before and after the change.
type draftedRow struct {
	rowHandle
	*merge.RowOutcome
	before, after *merge.Row
}

// draftRecord applies the change to record, and calls visit with each changed row, which is valid during the call.
func (p *recordPlanner) draftRecord(record *plannedRecord, visit func(draftedRow) error) error {
	stored, err := p.rows.GetRow(record.Key)
	if err != nil {
		return err
	}
	record.fingerprint = stored.GetFingerprint()
	if p.draft.Reset(p.table, record.Key, stored, p.plan.set.Kind, record.constraints); len(record.Operations) > 0 {
		err = p.editor.EditRecord(&p.draft, record.Row, stored, p.rows)
	}
	for outcomes := p.draft.Finish(); len(outcomes) > 0 && err == nil; outcomes = outcomes[1:] {
		generation := outcomes[0].Generation
		p.draft.SelectRow(generation)
		err = visit(draftedRow{rowHandle{record, generation}, &outcomes[0], stored.SelectRow(generation), p.draft.GetRow()})
	}
	return err
}

func (p *recordPlanner) planRecord(record *plannedRecord) error {
	p.plan.operationBytes.Add(-int64(len(record.operation)))
	record.rows, record.operation, record.writesDeletion, record.separated = record.rows[:0], nil, false, nil
	if err := p.draftRecord(record, p.addRow); err != nil || !p.draft.BuildOperation(&p.operation) {
		return err
	}
	record.writesDeletion = slices.ContainsFunc(p.operation.Writes, func(write commit.Write) bool {
		return write.Column == commit.PresenceColumn && write.Priority != commit.Pending && (&merge.Version{Value: write.Value}).IsDeletion()
	})
	p.operation.Table, p.operation.Key = p.table.ID, record.Key
	p.encoded = commit.AppendOperation(p.encoded[:0], &p.operation)
	if p.plan.operationBytes.Add(int64(len(p.encoded))) > int64(min(store.MaxTransactionBytes, p.plan.view.Store.GetOptions().MaxRequestBytes)) {
		return store.ErrTransactionTooLarge
	}
	record.operation = bytes.Clone(p.encoded)
	return nil
}

func (p *recordPlanner) addRow(drafted draftedRow) (err error) {
	row := plannedRow{
		rowHandle: drafted.rowHandle, wasLive: drafted.before.IsShown(), isLive: drafted.after.IsShown(), keyClaim: findKeyClaim(drafted),
		isWithheld: drafted.IsWithheld, isPrivate: drafted.IsPrivate, writesNull: len(drafted.Nulls) > 0, causes: drafted.Causes,
		hasMovedAway: drafted.HasMovedAway, deletedCopySources: drafted.DeletedCopySources,
	}
	if row.isLive && len(p.table.ForeignKeys) > 0 {
		if row.parents, err = p.listNeededParents(drafted); err == nil {
			row.doubtedSubjects, err = p.listDoubtedSubjects(drafted)
		}
	}
	if err == nil && len(p.childKeys) > 0 && (row.wasLive && !row.isLive || len(row.causes) > 0) {
		row.names, err = p.listNames(drafted)
	}
	if len(p.childKeys) > 0 && p.draft.HasMoveData() {
		row.identity, row.original, row.isMoved = drafted.after.GetIdentity(drafted.record.Key), p.findOriginalName(drafted), p.draft.MovesRow()
	}
	drafted.record.rows, drafted.record.separated = append(drafted.record.rows, row), append(drafted.record.separated, drafted.Separated...)
	return err
}
