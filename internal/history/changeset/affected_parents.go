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
	child      merge.RowID
}

// affectedParents holds the rows that a revert changes or moves references away from.
type affectedParents struct {
	mutex sync.Mutex
	// rowIDs maps a reference to the parent's ID, which is nil unless the revert changes the parent.
	rowIDs map[parentColumns]map[string]*merge.RowID
	// plannedRemovals holds the references that a revert which is not applied yet would remove.
	plannedRemovals map[childReference]bool
	// plannedAdditions holds those that it would write again.
	plannedAdditions []Dependent
}

// rowTransition is a row's values before and after a revert. They are nil if the revert restores or deletes the row.
type rowTransition struct {
	id            merge.RowID
	before, after []value.Value
	// written holds the versions of the revert.
	written *merge.Row
}

func findAffectedParents(ctx context.Context, view *store.View, chunks []Chunk) (*affectedParents, error) {
	affected := &affectedParents{rowIDs: map[parentColumns]map[string]*merge.RowID{}, plannedRemovals: map[childReference]bool{}}
	restoresRows := map[commit.TableID]bool{}
	err := VisitWrites(chunks, func(table commit.TableID, _ []byte, _ causal.Dot, written *merge.Record) {
		restoresRows[table] = restoresRows[table] || written.HasLiveRow()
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
			err := reader.visitTransitions(&row, func(transition rowTransition) {
				if affected.addRow(table, &row, transition, restoresRows[table.ID]); row.Operations[0].Header.Dot.IsZero() {
					affected.addPlannedReferences(table, transition)
				}
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// addRow adds a changed row and the parents that it leaves. An application can move a row by a deletion and
// an insertion, so a deleted row leaves its parents if the revert restores rows of the same table.
func (a *affectedParents) addRow(table *schema.Table, row *Row, transition rowTransition, restoresRows bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, values := range [][]value.Value{transition.before, transition.after} {
		for index, key := range table.ReferencedBy {
			if values != nil && (index == 0 || !haveSameTarget(key, table.ReferencedBy[index-1])) {
				a.addParent(key, cascade.EncodeReferenced(key, values), &transition.id)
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
			a.plannedRemovals[childReference{key, transition.id}] = true
		}
	}
}

// addPlannedReferences adds the references that a planned revert gives to a row.
func (a *affectedParents) addPlannedReferences(table *schema.Table, transition rowTransition) {
	written := transition.written
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range table.ForeignKeys {
		reference := cascade.EncodeReference(key, transition.after)
		register := written.GetRegister(key.Columns[0].ID)
		for index := 1; index < len(key.Columns) && len(register) == 0; index++ {
			register = written.GetRegister(key.Columns[index].ID)
		}
		if len(register) == 0 && merge.IsInPrimaryKey(key) {
			register = written.GetRegister(commit.KeyColumn)
		}
		if len(register) == 0 {
			register = written.GetPresence()
		}
		if reference != "" && reference != cascade.EncodeReference(key, transition.before) && len(register) > 0 && !register[0].Origin.IsZero() {
			a.plannedAdditions = append(a.plannedAdditions, Dependent{ForeignKey: key, Child: transition.id, Reference: reference, Author: register[0].Origin})
		}
	}
}

func (a *affectedParents) addParent(key *schema.ForeignKey, reference string, id *merge.RowID) {
	columns := getParentColumns(key)
	if a.rowIDs[columns] == nil {
		a.rowIDs[columns] = map[string]*merge.RowID{}
	}
	if reference != "" && key.Parent != nil && a.rowIDs[columns][reference] == nil {
		a.rowIDs[columns][reference] = id
	}
}

// listReferences returns the sorted values by which key can refer to an affected parent.
func (a *affectedParents) listReferences(key *schema.ForeignKey) []string {
	return slices.Sorted(maps.Keys(a.rowIDs[getParentColumns(key)]))
}

// transitionReader reads what a revert does to rows of one table.
type transitionReader struct {
	table       *schema.Table
	rows        *store.RowReader
	operation   commit.Operation
	effect      merge.Effect
	projections [2]merge.Projection
}

// visitTransitions calls visit with each row of record that the revert changes. Columns that it does not write have their current values.
func (r *transitionReader) visitTransitions(record *Row, visit func(rowTransition)) error {
	timeline, err := ReadTimeline(r.rows, record.Key)
	if err == nil {
		err = record.Operations[0].Decode(&r.operation)
	}
	if err != nil {
		return err
	}
	if header := record.Operations[0].Header; header.Dot.IsZero() {
		r.effect.LoadPlanned(timeline.GetRow(), &r.operation)
	} else {
		// The only error is a prior value that this node never held.
		_ = timeline.LoadEffect(&r.effect, &r.operation, merge.GetStamp(header))
	}
	for _, generation := range r.effect.Written.ListGenerations() {
		transition, err := r.readTransition(&timeline, merge.RowID{Key: string(record.Key), Generation: generation})
		if err != nil {
			return err
		}
		visit(transition)
	}
	return nil
}

// readTransition returns a result that is valid until the next call.
func (r *transitionReader) readTransition(timeline *merge.Timeline, id merge.RowID) (transition rowTransition, err error) {
	row, written, superseded := timeline.GetRow().SelectRow(id.Generation), r.effect.Written.SelectRow(id.Generation), r.effect.Superseded.SelectRow(id.Generation)
	showsRow := written.IsShown() && !written.Versions[0].IsDeletion() && !written.Versions[0].IsAffirmation()
	// The revert has all values of a row that it returns or deletes.
	if transition.id, transition.written = id, written; row.IsDeleted() && showsRow == superseded.IsShown() {
		tombstone := timeline.GetRowTombstone(r.table, id.Generation)
		row = tombstone.GetLastRow(row)
	}
	if !showsRow || superseded.IsShown() {
		transition.before, err = r.projections[0].GetHiddenValues(r.table, []byte(id.Key), rewindCells(row, written.Versions, superseded.Versions))
	} else if written.HasKeyVersion() && superseded.IsDeleted() { // the row returns under another key than its deletion has
		transition.before, err = r.projections[0].GetHiddenValues(r.table, []byte(id.Key), superseded)
	}
	if err == nil && !written.IsDeleted() {
		effective := slices.DeleteFunc(slices.Clone(written.Versions), func(version merge.Version) bool {
			return version.Priority == commit.Pending && !version.ReplacesDeleted
		})
		transition.after, err = r.projections[1].GetHiddenValues(r.table, []byte(id.Key), rewindCells(row, nil, effective))
	}
	return transition, err
}

// rewindCells returns row with the values in prior, which are sorted, in place of their cells. A key version among written replaced the
// birth key otherwise.
func rewindCells(row *merge.Row, written, prior []merge.Version) *merge.Row {
	keys := (&merge.Row{Versions: written}).GetRegister(commit.KeyColumn)
	hadBirthKey := len(keys) > 0 && !keys[0].Dot.IsZero() && !value.IsNullKey(row.BirthKey)
	rewound := &merge.Row{BirthKey: row.BirthKey, Versions: make([]merge.Version, 0, max(len(row.Versions), len(prior)))}
	for _, version := range prior {
		if version.Column != commit.PresenceColumn && version.Generation == row.GetGeneration() {
			rewound.Versions = append(rewound.Versions, version)
		}
	}
	isReplaced := false
	for index, version := range row.Versions {
		if index == 0 || version.Column != row.Versions[index-1].Column {
			isReplaced = len(rewound.GetRegister(version.Column)) > 0 || version.Column == commit.KeyColumn && hadBirthKey
		}
		if !isReplaced {
			rewound.AddVersion(version)
		}
	}
	return rewound
}
