package changeset

import (
	"context"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// parentColumns identifies the columns that foreign keys refer to.
type parentColumns struct {
	index       *schema.Index
	columnCount int
}

func getParentColumns(key *schema.ForeignKey) parentColumns {
	return parentColumns{key.ParentIndex, key.ColumnCount}
}

type childReference struct {
	foreignKey *schema.ForeignKey
	childKey   string
}

// affectedParents holds the rows that a revert changes or moves references away from.
type affectedParents struct {
	mutex sync.Mutex
	// rowKeys maps a reference to the parent's row key, which is nil unless the revert changes the parent.
	rowKeys map[parentColumns]map[string][]byte
	// plannedRemovals holds the references that a revert which is not applied yet would remove.
	plannedRemovals map[childReference]bool
	// plannedAdditions holds those that it would write again.
	plannedAdditions []Dependent
}

// rowTransition is a row's values before and after a revert. They are nil if the revert restores or deletes the row.
type rowTransition struct{ before, after []value.Value }

func findAffectedParents(ctx context.Context, view *store.View, chunks []Chunk) (*affectedParents, error) {
	affected := &affectedParents{rowKeys: map[parentColumns]map[string][]byte{}, plannedRemovals: map[childReference]bool{}}
	restoresRows := map[commit.TableID]bool{}
	err := VisitWrites(chunks, func(table commit.TableID, _ []byte, _ causal.Dot, written *merge.Row) {
		restoresRows[table] = restoresRows[table] || written.IsShown()
	})
	if err != nil {
		return affected, err
	}
	return affected, concurrent.RunOnAllCores(ctx, len(chunks), func(index int) error {
		table := view.GetCatalog().Tables[chunks[index].Table]
		if len(table.ForeignKeys)+len(table.ReferencedBy) == 0 {
			return nil
		}
		reader := transitionReader{table: table, rows: view.NewRowReader(table.ID)}
		defer reader.rows.Close()
		for _, row := range chunks[index].Rows {
			transition, err := reader.readTransition(&row)
			if err != nil {
				return err
			}
			affected.addRow(table, &row, transition, restoresRows[table.ID])
			if row.Operations[0].Header.Dot.IsZero() {
				affected.addPlannedReferences(table, &row, transition, &reader.effect.Written)
			}
		}
		return nil
	})
}

// addRow adds a changed row and the parents that it leaves. A reference inside a primary key moves by a deletion and
// an insertion, so a deleted row leaves its parents if the revert restores rows of the same table.
func (a *affectedParents) addRow(table *schema.Table, row *Row, transition rowTransition, restoresRows bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, values := range [][]value.Value{transition.before, transition.after} {
		for index, key := range table.ReferencedBy {
			if values != nil && (index == 0 || !haveSameTarget(key, table.ReferencedBy[index-1])) {
				a.addParent(key, cascade.EncodeReferenced(key, values), row.Key)
			}
		}
	}
	if transition.before == nil {
		return
	}
	for _, key := range table.ForeignKeys {
		reference := cascade.EncodeReference(key, transition.before)
		if transition.after != nil && reference == cascade.EncodeReference(key, transition.after) {
			continue
		}
		if transition.after != nil || restoresRows {
			a.addParent(key, reference, nil)
		}
		if row.Operations[0].Header.Dot.IsZero() {
			a.plannedRemovals[childReference{key, string(row.Key)}] = true
		}
	}
}

// addPlannedReferences adds the references that a planned revert, which writes the versions in written, gives to row.
func (a *affectedParents) addPlannedReferences(table *schema.Table, row *Row, transition rowTransition, written *merge.Row) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range table.ForeignKeys {
		reference := cascade.EncodeReference(key, transition.after)
		register := written.GetRegister(key.Columns[0].ID)
		for index := 1; index < len(key.Columns) && len(register) == 0; index++ {
			register = written.GetRegister(key.Columns[index].ID)
		}
		if len(register) == 0 {
			register = written.GetPresence()
		}
		if reference != "" && reference != cascade.EncodeReference(key, transition.before) && len(register) > 0 && !register[0].Origin.IsZero() {
			a.plannedAdditions = append(a.plannedAdditions, Dependent{ForeignKey: key, ChildKey: row.Key, Reference: reference, Author: register[0].Origin})
		}
	}
}

func (a *affectedParents) addParent(key *schema.ForeignKey, reference string, rowKey []byte) {
	columns := getParentColumns(key)
	if a.rowKeys[columns] == nil {
		a.rowKeys[columns] = map[string][]byte{}
	}
	if reference != "" && key.Parent != nil && a.rowKeys[columns][reference] == nil {
		a.rowKeys[columns][reference] = rowKey
	}
}

// listReferences returns the sorted values by which key can refer to an affected parent.
func (a *affectedParents) listReferences(key *schema.ForeignKey) []string {
	return slices.Sorted(maps.Keys(a.rowKeys[getParentColumns(key)]))
}

// transitionReader reads what a revert does to rows of one table.
type transitionReader struct {
	table      *schema.Table
	rows       *store.RowReader
	operation  commit.Operation
	effect     merge.Effect
	projection merge.Projection
}

// readTransition returns a result that is valid until the next call. Columns that the revert does not write have
// their current values.
func (r *transitionReader) readTransition(row *Row) (transition rowTransition, _ error) {
	timeline, err := ReadTimeline(r.rows, row.Key)
	if err == nil {
		err = row.Operations[0].Decode(&r.operation)
	}
	if err != nil {
		return transition, err
	}
	if header := row.Operations[0].Header; header.Dot.IsZero() {
		r.effect.LoadPlanned(timeline.GetRow(), &r.operation)
	} else {
		// The only error is a prior value that this node never held.
		_ = timeline.LoadEffect(&r.effect, &r.operation, merge.GetStamp(header))
	}
	if transition.before, err = r.projection.GetHiddenValues(r.table, row.Key, timeline.GetRow()); err != nil {
		return transition, err
	}
	transition.after = slices.Clone(transition.before)
	var last []value.Value // of a deleted row, whose cells the revert can only write as pending
	if timeline.GetRow().IsDeleted() && slices.ContainsFunc(r.effect.Written.Versions, func(version merge.Version) bool { return version.ReplacesDeleted }) {
		if last, err = cascade.ReadLastValues(r.table, row.Key, &timeline); err != nil {
			return transition, err
		}
	}
	for position, column := range r.table.Columns {
		if written := r.effect.Written.GetRegister(column.ID); last != nil && len(written) > 0 && written[0].ReplacesDeleted {
			transition.before[position], transition.after[position] = last[position], merge.GetShownValue(column, written)
			continue
		}
		if superseded := r.effect.Superseded.GetRegister(column.ID); len(superseded) > 0 {
			transition.before[position] = merge.GetShownValue(column, superseded)
		}
		if written := r.effect.Written.GetRegister(column.ID); len(written) > 0 && written[0].Priority != commit.Pending {
			transition.after[position] = merge.GetShownValue(column, written)
		}
	}
	if r.effect.IsInsertion() {
		transition.before = nil
	} else if r.effect.Written.IsDeleted() {
		transition.after = nil
	}
	return transition, nil
}
