package changeset

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// Editor applies a change set to rows of one table. It is not safe for concurrent use.
type Editor interface {
	// EditRecord adds the change's steps to planner, which has been reset to stored, the record that rows has just read.
	// The steps can alias the editor's buffers until the next call.
	EditRecord(planner *merge.Planner, changed *Row, stored *merge.Record, rows *store.RowReader) error
	Close() error
}

// ChangeSet is a change to the rows in Chunks.
type ChangeSet struct {
	Kind   commit.Kind
	Chunks []Chunk
	// Tables holds the definitions after the commit's schema changes.
	Tables map[commit.TableID]*schema.Table
	// NewEditor is called concurrently.
	NewEditor func(commit.TableID) Editor
	// MinChildClock, if not zero, lets a parent be deleted under children whose reference is older.
	MinChildClock causal.Clock
	// HasSeen, unless nil, reports whether a commit of the view is known to precede the whole change. A foreign key that such a
	// commit dropped relates none of the changed rows.
	HasSeen func(causal.Dot) bool
	// PrecedesOperation reports whether the author of an operation in Chunks, whose commit has header, had seen a version of the view
	// with stamp. It is called concurrently.
	PrecedesOperation func(stamp merge.Stamp, header *commit.Header) (bool, error)
}

// Plan is the operations of a change set on one view.
type Plan struct {
	set    *ChangeSet
	view   *store.View
	chunks []plannedChunk
	// added holds the records outside the change set in which a row defends its key.
	added []*plannedRecord
	// operationBytes is the size of the records' operations.
	operationBytes atomic.Int64
	// planners holds those of the serial passes.
	planners map[commit.TableID]*recordPlanner
	orphans  []orphan
}

type plannedChunk struct {
	table   *schema.Table
	records []plannedRecord
}

// BuildPlan applies the change set to the rows of view. It plans each record alone, and then again each one that depends on others.
func (s *ChangeSet) BuildPlan(ctx context.Context, view *store.View) (_ *Plan, err error) {
	plan := &Plan{set: s, view: view, chunks: make([]plannedChunk, len(s.Chunks)), planners: map[commit.TableID]*recordPlanner{}}
	defer func() {
		for _, planner := range plan.planners {
			planner.close(&err)
		}
	}()
	err = concurrent.RunOnAllCores(ctx, len(s.Chunks), func(index int) (err error) {
		chunk := s.Chunks[index]
		planner := plan.newRecordPlanner(s.Tables[chunk.Table])
		defer planner.close(&err)
		records, rows := make([]plannedRecord, len(chunk.Rows)), make([]plannedRow, len(chunk.Rows))
		for position := 0; position < len(records) && err == nil; position++ {
			records[position] = plannedRecord{Row: &chunk.Rows[position], table: planner.table, rows: rows[position : position : position+1]}
			err = planner.planRecord(&records[position])
		}
		plan.chunks[index] = plannedChunk{planner.table, records}
		return err
	})
	if err == nil {
		err = plan.addSeparatedRows()
	}
	if err == nil {
		err = plan.contestCopies(ctx)
	}
	if err == nil {
		err = plan.applyForeignKeys(ctx)
	}
	if err == nil {
		err = plan.omitMovesOfDeletedRows()
	}
	if err == nil {
		err = plan.doubtReferences()
	}
	if err == nil {
		err = plan.rankKeyClaims(ctx)
	}
	return plan, err
}

func (p *Plan) getPlanner(table *schema.Table) *recordPlanner {
	if p.planners[table.ID] == nil {
		p.planners[table.ID] = p.newRecordPlanner(table)
	}
	return p.planners[table.ID]
}

// constrainRow lets edit change the constraint of row, and plans its record again.
func (p *Plan) constrainRow(row rowHandle, edit func(*merge.RowConstraint)) error {
	edit(row.getConstraint())
	return p.getPlanner(row.record.table).planRecord(row.record)
}

// HasOperations reports whether the plan changes any row.
func (p *Plan) HasOperations() bool { return p.operationBytes.Load() > 0 }

// searchRecord returns the chunk and the position that the record at key has, or would have.
func (p *Plan) searchRecord(table commit.TableID, key []byte) (index, position int, isFound bool) {
	index, _ = slices.BinarySearchFunc(p.chunks, key, func(chunk plannedChunk, key []byte) int {
		return cmp.Or(cmp.Compare(chunk.table.ID, table), bytes.Compare(chunk.records[len(chunk.records)-1].Key, key))
	})
	if index < len(p.chunks) && p.chunks[index].table.ID == table {
		position, isFound = slices.BinarySearchFunc(p.chunks[index].records, key, func(record plannedRecord, key []byte) int { return bytes.Compare(record.Key, key) })
	}
	return index, position, isFound
}

// findRecord returns the record of the change set at key, or nil.
func (p *Plan) findRecord(table commit.TableID, key []byte) *plannedRecord {
	if index, position, isFound := p.searchRecord(table, key); isFound {
		return &p.chunks[index].records[position]
	}
	return nil
}

// findRow returns the row id if the plan changes it, or else nil. It is valid until its record is planned again.
func (p *Plan) findRow(table commit.TableID, id merge.RowID) *plannedRow {
	if record := p.findRecord(table, []byte(id.Key)); record != nil {
		return rowHandle{record, id.Generation}.getRow()
	}
	return nil
}

// iterateRecords yields the planned records.
func (p *Plan) iterateRecords(yield func(*plannedRecord) bool) {
	for _, chunk := range p.chunks {
		for index := range chunk.records {
			if !yield(&chunk.records[index]) {
				return
			}
		}
	}
	slices.Values(p.added)(yield)
}

// selectRows returns the planned rows for which isSelected is true.
func (p *Plan) selectRows(isSelected func(*plannedRow) bool) (selected []rowHandle) {
	for record := range p.iterateRecords {
		for index := range record.rows {
			if isSelected(&record.rows[index]) {
				selected = append(selected, record.rows[index].rowHandle)
			}
		}
	}
	return selected
}

// AddTo adds the operations to transaction, whose view the plan was built on, and returns them encoded.
//
// A small local commit can be applied between that view and the plan's commit. Its writes are direct, so
// they outrank the plan's, and each overlap is a conflict. Only a deletion would hide such a write, so those records are locked.
func (p *Plan) AddTo(transaction *store.Transaction) (body []byte, _ error) {
	body, operationCount := make([]byte, 0, p.operationBytes.Load()), 0
	for record := range p.iterateRecords {
		if len(record.operation) > 0 {
			body, operationCount = append(body, record.operation...), operationCount+1
		}
		if record.writesDeletion {
			if err := transaction.LockFingerprint(record.table.ID, record.Key, record.fingerprint); err != nil {
				return nil, err
			}
		}
	}
	for _, child := range p.orphans {
		transaction.KeepConflict(child.key.Child, derive.GetForeignKeyConflict(child.key), child.reference, child.childKey)
	}
	return body, transaction.AddOperations(body, operationCount)
}
