package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

const maxRelatedRowCount = 500

// The values of RelatedRow.Relation.
const (
	relationParent     = "parent"
	relationDescendant = "descendant"
	relationDeleted    = "deleted"
	relationMoved      = "moved" // the row, or one of its ancestors, has another parent now
)

// RelatedRows lists the parents and the descendants of a row by foreign key.
type RelatedRows struct {
	Rows        []RelatedRow `json:"rows"`
	IsTruncated bool         `json:"truncated"`
}

// RelatedRow is an element of RelatedRows.
type RelatedRow struct {
	RowName
	Relation string `json:"relation"`
}

type tableRowID struct {
	table *schema.Table
	merge.RowID
}

type relatedRowSearch struct {
	RelatedRows
	view      *store.View
	rows      *store.RowReaders
	relations map[tableRowID]string
	// queue holds the rows whose children have not been searched.
	queue []tableRowID
}

// ListRelatedRows returns the rows related to the one that readRowIndex selects. The present ones take only index lookups.
// includesFormer adds deleted and moved descendants, for which it scans each child table that has history.
func ListRelatedRows(ctx context.Context, view *store.View, selector RowSelector, includesFormer bool) (RelatedRows, error) {
	s := relatedRowSearch{RelatedRows: RelatedRows{Rows: []RelatedRow{}}, view: view, rows: view.NewRowReaders()}
	defer s.rows.Close()
	err := readRowIndex(ctx, view, selector, func(index *rowIndex) error {
		root := tableRowID{index.table, index.getRowID()}
		s.relations, s.queue = map[tableRowID]string{root: relationDescendant}, []tableRowID{root}
		return s.addParents(root)
	})
	for err == nil && len(s.queue) > 0 {
		table := s.queue[0].table
		parents := slices.DeleteFunc(slices.Clone(s.queue), func(id tableRowID) bool { return id.table != table })
		s.queue = slices.DeleteFunc(s.queue, func(id tableRowID) bool { return id.table == table })
		for index := 0; index < len(table.ReferencedBy) && err == nil; index++ {
			err = s.addChildren(ctx, table.ReferencedBy[index], parents, includesFormer)
		}
	}
	if s.IsTruncated = errors.Is(err, errStopScan); s.IsTruncated {
		err = nil
	}
	return s.RelatedRows, err
}

func (s *relatedRowSearch) addRow(id tableRowID, relation string) error {
	if s.relations[id] != "" {
		return nil
	} else if len(s.Rows) == maxRelatedRowCount {
		return errStopScan
	}
	if s.relations[id] = relation; relation != relationParent {
		s.queue = append(s.queue, id)
	}
	name, err := readRowName(s.rows, id.table, id.RowID)
	s.Rows = append(s.Rows, RelatedRow{name, relation})
	return err
}

func (s *relatedRowSearch) addIndexedRows(table *schema.Table, index *schema.Index, reference, relation string) error {
	if reference == "" || table == nil || table.IsLocal {
		return nil
	}
	return s.view.FindRowIDs(table, index, []byte(reference), func(id merge.RowID) error { return s.addRow(tableRowID{table, id}, relation) })
}

// readLastRow returns a row as it is, or as it was before its deletion. The result is valid until the next read of its table.
func (s *relatedRowSearch) readLastRow(id tableRowID) (*merge.Row, *merge.Timeline, error) {
	timeline, err := changeset.ReadTimeline(s.rows.GetReader(id.table.ID), []byte(id.Key))
	if err != nil {
		return nil, nil, err
	}
	row := timeline.GetRow().SelectRow(id.Generation)
	if row.IsDeleted() {
		tombstone := timeline.GetRowTombstone(id.table, id.Generation)
		row = tombstone.GetLastRow(row)
	}
	return row, &timeline, nil
}

func (s *relatedRowSearch) readLastValues(id tableRowID) (_ []value.Value, isDeleted bool, _ error) {
	row, timeline, err := s.readLastRow(id)
	if err != nil {
		return nil, false, err
	}
	values, err := new(merge.Projection).GetHiddenValues(id.table, []byte(id.Key), row)
	return values, timeline.GetRow().SelectRow(id.Generation).IsDeleted(), err
}

func (s *relatedRowSearch) addParents(child tableRowID) error {
	for _, key := range child.table.ForeignKeys {
		values, _, err := s.readLastValues(child)
		if err == nil {
			err = s.addIndexedRows(key.Parent, key.ParentIndex, cascade.EncodeReference(key, values), relationParent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readReferenced returns the value by which key refers to parent. It is empty if parent is deleted and another row has that value now.
func (s *relatedRowSearch) readReferenced(key *schema.ForeignKey, parent tableRowID) (string, error) {
	values, isDeleted, err := s.readLastValues(parent)
	reference := cascade.EncodeReferenced(key, values)
	if err == nil && isDeleted && reference != "" {
		err = s.view.FindRows(key.Parent, key.ParentIndex, []byte(reference), func([]byte) error {
			reference = ""
			return nil
		})
	}
	return reference, err
}

func (s *relatedRowSearch) addChildren(ctx context.Context, key *schema.ForeignKey, parents []tableRowID, includesFormer bool) error {
	references := map[string]string{}
	for _, parent := range parents {
		if reference, err := s.readReferenced(key, parent); err != nil {
			return err
		} else if reference != "" {
			references[reference] = s.relations[parent]
		}
	}
	for _, reference := range slices.Sorted(maps.Keys(references)) {
		relation := relationDescendant
		if references[reference] == relationMoved {
			relation = relationMoved
		}
		if err := s.addIndexedRows(key.Child, key.ChildIndex, reference, relation); err != nil {
			return err
		}
	}
	if counts := s.view.GetTableCounts(key.Child.ID); !includesFormer || counts.Histories+counts.Tombstones == 0 {
		return nil
	}
	identities := map[string][]uint32{}
	for _, parent := range parents {
		if err := s.addIdentities(identities, key, parent); err != nil {
			return err
		}
	}
	return s.view.ScanEditedRows(key.Child.ID, func(birthKey []byte, record *merge.Record) (err error) {
		for _, generation := range record.ListGenerations() {
			err = cmp.Or(err, s.addFormerChild(key, tableRowID{key.Child, merge.RowID{Key: string(birthKey), Generation: generation}}, identities))
		}
		return cmp.Or(err, ctx.Err())
	})
}

// addIdentities adds, by the value by which key refers to it, the identity of parent. It includes the parent's former primary keys.
func (s *relatedRowSearch) addIdentities(identities map[string][]uint32, key *schema.ForeignKey, parent tableRowID) error {
	row, timeline, err := s.readLastRow(parent)
	if err != nil {
		return err
	}
	for state := range changeset.IterateRowStates(row, timeline) {
		values, err := new(merge.Projection).GetHiddenValues(parent.table, []byte(parent.Key), state)
		if err != nil {
			return err
		}
		if reference, identity := cascade.EncodeReferenced(key, values), state.GetIdentity([]byte(parent.Key)); reference != "" && !slices.Contains(identities[reference], identity) {
			identities[reference] = append(identities[reference], identity)
		}
		if key.ParentIndex != key.Parent.Primary {
			break
		}
	}
	return nil
}

// addFormerChild adds child if key referred to one of identities in any of its retained states.
func (s *relatedRowSearch) addFormerChild(key *schema.ForeignKey, child tableRowID, identities map[string][]uint32) error {
	row, timeline, err := s.readLastRow(child)
	if err != nil {
		return err
	}
	relation := relationMoved
	if isShown, err := s.view.GetState().IsRowShown(key.Child.ID, timeline.GetRow().SelectRow(child.Generation)); err != nil {
		return err
	} else if !isShown {
		relation = relationDeleted
	}
	var projection merge.Projection
	for state := range changeset.IterateRowStates(row, timeline) {
		values, err := projection.GetHiddenValues(key.Child, []byte(child.Key), state)
		if err != nil {
			return err
		}
		reference := cascade.EncodeReference(key, values)
		if parents := identities[reference]; len(parents) > 0 &&
			state.GetReferenceMarks(key.Child, key.ChildIndex, []byte(child.Key)).AcceptsParent(key, []byte(reference), parents) {
			return s.addRow(child, relation)
		}
	}
	return nil
}
