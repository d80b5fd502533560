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

type referencedValue struct {
	key       *schema.ForeignKey
	reference string
}

// affectedParents holds the rows that a revert changes or moves references away from.
type affectedParents struct {
	mutex sync.Mutex
	// rowIDs maps a reference to the parent's ID, which is nil unless the revert changes the parent.
	rowIDs map[parentColumns]map[string]*merge.RowID
	// identities has the same parents, and tables their tables.
	identities map[parentName]bool
	tables     map[commit.TableID]bool
	// leftParents has the identities that the references meant which leave a value.
	leftParents map[referencedValue][]uint32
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
	// current is the row as it is now, and superseded has the versions that the revert replaces.
	current, superseded *merge.Row
}

func (s DependentSearch) findAffectedParents(ctx context.Context) (*affectedParents, error) {
	affected := &affectedParents{
		rowIDs: map[parentColumns]map[string]*merge.RowID{}, plannedRemovals: map[childReference]bool{},
		identities: map[parentName]bool{}, tables: map[commit.TableID]bool{}, leftParents: map[referencedValue][]uint32{},
	}
	restoresRows := map[commit.TableID]bool{}
	err := VisitWrites(s.chunks, func(table commit.TableID, _ []byte, _ causal.Dot, written *merge.Record) {
		restoresRows[table] = restoresRows[table] || written.HasLiveRow()
	})
	if err != nil {
		return affected, err
	}
	chunks, catalog := slices.Concat(s.chunks, s.targetChunks), s.view.GetCatalog()
	return affected, concurrent.RunOnAllCores(ctx, len(chunks), func(index int) error {
		table, isTarget := catalog.Tables[chunks[index].Table], index >= len(s.chunks)
		keys := catalog.ListLastForeignKeys(table)
		if len(keys) == 0 && (isTarget || !catalog.WasReferenced(table.ID)) {
			return nil
		}
		reader := transitionReader{table: table, rows: s.view.NewRowReader(table.ID)}
		defer reader.rows.Close()
		filter := referenceFilter{table: table, keys: keys}
		for _, row := range chunks[index].Rows {
			for _, operation := range row.Operations {
				if isTarget && !filter.mayMoveRow(&operation) {
					continue
				}
				err := reader.visitTransitions(row.Key, &operation, func(transition rowTransition) error {
					if isTarget {
						affected.addChosenParents(keys, transition)
						return nil
					}
					isPlanned := operation.Header.Dot.IsZero()
					if affected.addLeftParents(keys, transition, restoresRows[table.ID], isPlanned); isPlanned {
						affected.addPlannedReferences(table, transition)
					}
					current, err := reader.projections[2].GetValues(table, row.Key, transition.current)
					affected.addRow(table, transition, current)
					return err
				})
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// addRow adds a changed row, which now has the values current.
func (a *affectedParents) addRow(table *schema.Table, transition rowTransition, current []value.Value) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.identities[parentName{table: table.ID, identity: transition.current.GetIdentity([]byte(transition.id.Key))}], a.tables[table.ID] = true, true
	for _, values := range [][]value.Value{transition.before, transition.after, current} {
		for index, key := range table.ReferencedBy {
			if values != nil && (index == 0 || !haveSameTarget(key, table.ReferencedBy[index-1])) {
				a.addParent(key, cascade.EncodeReferenced(key, values), &transition.id)
			}
		}
	}
}

// addLeftParents adds the parents that a changed row leaves. An application can move a row by a deletion and
// an insertion, so a deleted row leaves its parents if the revert restores rows of the same table.
func (a *affectedParents) addLeftParents(keys []*schema.ForeignKey, transition rowTransition, restoresRows, isPlanned bool) {
	if transition.before == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range keys {
		reference := cascade.EncodeReference(key, transition.before)
		if transition.after != nil && reference == cascade.EncodeReference(key, transition.after) {
			continue
		}
		if transition.after != nil || restoresRows {
			a.addLeftParent(key, reference, transition.superseded)
		}
		if isPlanned {
			a.plannedRemovals[childReference{key, transition.id}] = true
		}
	}
}

// addChosenParents adds the parents to which a target, whose effect on a row is transition, has moved it. The revert does not move a row
// back that has been deleted or moved again since.
func (a *affectedParents) addChosenParents(keys []*schema.ForeignKey, transition rowTransition) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range keys {
		if reference := cascade.EncodeReference(key, transition.after); transition.before != nil && reference != cascade.EncodeReference(key, transition.before) {
			a.addLeftParent(key, reference, transition.written)
		}
	}
}

// addLeftParent adds the parent that has reference, which one of the versions of holder has written.
func (a *affectedParents) addLeftParent(key *schema.ForeignKey, reference string, holder *merge.Row) {
	if reference == "" {
		return
	}
	var marks merge.ReferenceMarks
	for _, version := range holder.Versions {
		if merge.HoldsReference(key, version.Column) {
			marks = append(marks, version.Marks.GetList()...)
		}
	}
	identities := marks.ListMeantIdentities(key, []byte(reference))
	for _, identity := range identities {
		a.identities[parentName{table: key.Parent.ID, identity: identity}] = true
	}
	a.leftParents[referencedValue{key, reference}], a.tables[key.Parent.ID] = identities, true
	a.addParent(key, reference, nil)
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
	projections [3]merge.Projection
}

// visitTransitions calls visit with each row at key that operation changes. Columns that it does not write have their current values.
func (r *transitionReader) visitTransitions(key []byte, operation *EncodedOperation, visit func(rowTransition) error) error {
	timeline, err := ReadTimeline(r.rows, key)
	if err == nil {
		err = operation.Decode(&r.operation)
	}
	if err != nil {
		return err
	}
	if header := operation.Header; header.Dot.IsZero() {
		r.effect.LoadPlanned(timeline.GetRow(), &r.operation)
	} else {
		// The only error is a prior value that this node never held.
		_ = timeline.LoadEffect(&r.effect, &r.operation, merge.GetStamp(header))
	}
	for _, generation := range r.effect.Written.ListGenerations() {
		transition, err := r.readTransition(&timeline, merge.RowID{Key: string(key), Generation: generation})
		if err == nil {
			err = visit(transition)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readTransition returns a result that is valid until the next call.
func (r *transitionReader) readTransition(timeline *merge.Timeline, id merge.RowID) (transition rowTransition, err error) {
	row, written, superseded := timeline.GetRow().SelectRow(id.Generation), r.effect.Written.SelectRow(id.Generation), r.effect.Superseded.SelectRow(id.Generation)
	showsRow := writesShownRow(written)
	transition = rowTransition{id: id, written: written, current: row, superseded: superseded}
	// The revert has all values of a row that it returns or deletes.
	if row.IsDeleted() && showsRow == superseded.IsShown() {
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
