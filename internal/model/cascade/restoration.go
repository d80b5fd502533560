package cascade

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Source is a snapshot of the stored records. A key or record that a scan visits is valid during the call.
type Source interface {
	GetCatalog() *schema.Catalog
	ScanRows(table commit.TableID, visit func(birthKey []byte, record *merge.Record) error) error
	ScanKeysWithRemovals(table commit.TableID, visit func(birthKey []byte, record *merge.Record) error) error
	// SelectWrittenRecords returns a scan of a superset of the records of table that the commit dot wrote, and of the rows that were separated from
	// those. It returns nil if that is unknown, if the table has copied rows, or if it would cost as much as ScanRows.
	SelectWrittenRecords(dot causal.Dot, table commit.TableID) RecordScan
	FindRowIDs(table *schema.Table, index *schema.Index, prefix []byte, visit func(merge.RowID) error) error
	CopyRecord(table commit.TableID, birthKey []byte) (*merge.Record, error)
	GetHistory(table commit.TableID, birthKey []byte, record *merge.Record) ([]merge.Supersession, error)
	IsPruned(dot causal.Dot) bool
	IsOnPath(earlier, later causal.Dot) bool
}

// RecordScan visits records of one table by ascending birth key.
type RecordScan func(visit func(birthKey []byte, record *merge.Record) error) error

// Visitor receives the rows that a Restoration reaches.
type Visitor interface {
	// RestoreRow is called once for a deleted row. It returns each state that the row can have afterwards.
	RestoreRow(row *DeletedRow) ([]*merge.Row, error)
	// UndoDeletions is called for a child that was removed with its parent and cannot return. causes lists the deletions to undo.
	UndoDeletions(row *DeletedRow, causes []causal.Dot) error
	// AttachChild is called for a row with a NULL that one of origins wrote because it deleted parent.
	AttachChild(key *schema.ForeignKey, child merge.RowID, origins []causal.Dot, parent *Parent) error
	// RepointChild is called for a row whose parent no longer has the value reference. A row that shows another
	// reference, by a surviving edit of its own, keeps it. It returns the row's new values, or nil.
	RepointChild(key *schema.ForeignKey, child merge.RowID, reference string, parent *Parent) ([]value.Value, error)
	// RestoreSuppressedRow is called for a parent that another record hides; see merge.Row.IsSuppressed.
	RestoreSuppressedRow(table *schema.Table, id merge.RowID) error
	// ReportMissingParent is called for a reference whose row is unknown, or has lost its key to another.
	ReportMissingParent(key *schema.ForeignKey) error
	// ReportUnknownChildren is called if the deletion of parent also removed rows or references of key.Child whose values are
	// collected, and which can have been that parent's.
	ReportUnknownChildren(key *schema.ForeignKey, parent merge.RowID) error
	// VisitCandidate is called, if ReturnsAllChildren is true, for a record whose history decides which children return, although none of its
	// rows need return.
	VisitCandidate(table *schema.Table, birthKey []byte)
	// HasSeenDrop reports whether the author of deletion had seen drop, the drop of a foreign key. isKnown is false if the log cannot tell.
	HasSeenDrop(deletion, drop causal.Dot) (hasSeen, isKnown bool, err error)
	// IsKnownAncestor reports whether the log shows that later depends on earlier.
	IsKnownAncestor(earlier, later causal.Dot) (bool, error)
	// HasArrivedBefore reports whether this node is known to have held earlier without later, on which it thus does not depend.
	HasArrivedBefore(earlier, later causal.Dot) (bool, error)
}

// Restoration visits deleted rows, their deleted ancestors, and the children that were removed with any of these. A child was removed
// with its parent if its deletion or NULL has the origin of the parent's deletion, and its last reference names that parent.
// The log lists the rows that a recent deletion removed. Otherwise a restoration scans each side of a foreign key, at most once.
type Restoration struct {
	// ReturnsAllChildren also restores each child that would stay in a delete conflict, as resolving that could.
	ReturnsAllChildren bool

	source  Source
	visitor Visitor
	// steps is a queue, because a chain of rows can be longer than a stack should be. lastSteps run once it is empty.
	steps, lastSteps []func() error
	// restored has an entry for each row that was added. It is nil until the row has returned.
	restored map[rowID]*Parent
	// restoredKeys holds the primary key of each row that has returned.
	restoredKeys map[tableKey]bool
	// repointings holds the steps of followParents.
	repointings map[rowID][]func() error
	// undoneCauses holds, for each child, the deletions of its parents that were undone.
	undoneCauses map[rowID][]causal.Dot
	// displaced holds the results of isDisplaced.
	displaced  map[rowID]bool
	references map[*schema.Table][]*schema.ForeignKey
	children   map[*schema.ForeignKey]*childIndex
	parents    map[*schema.ForeignKey]*parentIndex
	// childrenByCause holds the results of indexLoggedChildren.
	childrenByCause map[*schema.ForeignKey]map[causal.Dot]*childIndex
	// deletedCopies holds the results of indexDeletedCopies.
	deletedCopies map[*schema.Table]map[uint32][]merge.RowID
}

type rowID struct {
	table commit.TableID
	merge.RowID
}

type tableKey struct {
	table      commit.TableID
	primaryKey string
}

// DeletedRow is a row with its record and its content, which alias nothing of the Source.
type DeletedRow struct {
	Table     *schema.Table
	ID        merge.RowID
	Record    *merge.Record
	Tombstone merge.Tombstone
	// IsMissingParent is true if the row returns because another refers to it.
	IsMissingParent bool
}

// Parent is a row that is shown after the restoration, with the values that it shows.
type Parent struct {
	Row    *merge.Row
	Values []value.Value
}

// removedParent is a returning row, and what its children knew of it.
type removedParent struct {
	*Parent
	identities []uint32
	// contents holds Values, and the other sets of values that a child without marks can refer to.
	contents  [][]value.Value
	tombstone *merge.Tombstone
	// edits holds the versions that survived the deletion.
	edits []merge.Version
	// isCopy is true if the fields other than Parent describe a deleted copy of the returning row; see visitChildrenOfCopies.
	isCopy bool
}

// NewRestoration returns a restoration without rows.
func NewRestoration(source Source, visitor Visitor) *Restoration {
	return &Restoration{
		source: source, visitor: visitor, restored: map[rowID]*Parent{}, undoneCauses: map[rowID][]causal.Dot{}, displaced: map[rowID]bool{},
		repointings: map[rowID][]func() error{}, restoredKeys: map[tableKey]bool{}, deletedCopies: map[*schema.Table]map[uint32][]merge.RowID{},
		references: map[*schema.Table][]*schema.ForeignKey{}, children: map[*schema.ForeignKey]*childIndex{}, parents: map[*schema.ForeignKey]*parentIndex{},
		childrenByCause: map[*schema.ForeignKey]map[causal.Dot]*childIndex{},
	}
}

// AddRow adds a row. It is skipped unless it is deleted.
func (r *Restoration) AddRow(table *schema.Table, id merge.RowID) { r.addRow(table, id, false) }

func (r *Restoration) addRow(table *schema.Table, id merge.RowID, isMissingParent bool) {
	if _, isAdded := r.restored[rowID{table.ID, id}]; !isAdded {
		r.restored[rowID{table.ID, id}], r.steps = nil, append(r.steps, func() error { return r.restoreRow(table, id, isMissingParent) })
	}
}

// Run visits the rows that were added, and all that follow from them.
func (r *Restoration) Run() (err error) {
	for len(r.steps)+len(r.lastSteps) > 0 && err == nil {
		if len(r.steps) == 0 {
			r.steps, r.lastSteps = r.lastSteps, nil
		}
		step := r.steps[0]
		r.steps = r.steps[1:]
		err = step()
	}
	return err
}

func (r *Restoration) readTimeline(table *schema.Table, birthKey []byte) (*merge.Timeline, error) {
	record, err := r.source.CopyRecord(table.ID, birthKey)
	if err != nil {
		return nil, err
	}
	history, err := r.source.GetHistory(table.ID, birthKey, record)
	return new(merge.NewTimeline(record, history)), err
}

// loadRow returns nil unless the row is deleted.
func (r *Restoration) loadRow(table *schema.Table, id merge.RowID) (*DeletedRow, error) {
	timeline, err := r.readTimeline(table, []byte(id.Key))
	if err != nil || !timeline.GetRow().SelectRow(id.Generation).IsDeleted() {
		return nil, err
	}
	return &DeletedRow{Table: table, ID: id, Record: timeline.GetRow(), Tombstone: timeline.GetRowTombstone(table, id.Generation)}, nil
}

// Preview returns the row after merge.Draft.Restore, which is still deleted if its values are collected.
func (d *DeletedRow) Preview(showsEdits bool) *merge.Row {
	var draft merge.Draft
	draft.Reset(d.Table, d.Record, commit.KindResolution)
	draft.SelectRow(d.ID.Generation)
	_ = draft.Restore(&d.Tombstone, showsEdits)
	return draft.GetRow()
}

func (r *Restoration) restoreRow(table *schema.Table, id merge.RowID, isMissingParent bool) error {
	row, err := r.loadRow(table, id)
	if row == nil {
		return err
	}
	row.IsMissingParent = isMissingParent
	outcomes, err := r.visitor.RestoreRow(row)
	outcomes = slices.DeleteFunc(outcomes, (*merge.Row).IsDeleted)
	var contents [][]value.Value
	for _, outcome := range outcomes {
		if values, err := new(merge.Projection).GetValues(table, outcome.BirthKey, outcome); err != nil {
			return err
		} else if values != nil {
			contents = append(contents, values)
			r.addParents(table, outcome, values)
		}
	}
	if err != nil || len(contents) == 0 {
		return err
	}
	stored := row.Record.SelectRow(id.Generation)
	last := row.Tombstone.GetLastRow(stored)
	restored := &Parent{outcomes[0], contents[0]}
	r.restored[rowID{table.ID, id}] = restored
	r.restoredKeys[tableKey{table.ID, string(restored.Row.GetKey(stored.BirthKey))}] = true
	if len(r.listReferences(table)) == 0 {
		return nil
	}
	lastValues, err := new(merge.Projection).GetHiddenValues(table, last.BirthKey, last)
	if err != nil {
		return err
	}
	parent := &removedParent{Parent: restored, identities: last.ListIdentities(), contents: append(contents, lastValues), tombstone: &row.Tombstone, edits: stored.Versions}
	return cmp.Or(r.visitChildren(table, parent), r.visitChildrenOfCopies(row, restored))
}

// listReferences returns the foreign keys by which a deletion from table can have reached other rows.
func (r *Restoration) listReferences(table *schema.Table) []*schema.ForeignKey {
	if _, isListed := r.references[table]; !isListed {
		r.references[table] = slices.Concat(table.ReferencedBy, r.source.GetCatalog().ListFormerReferences(table))
	}
	return r.references[table]
}

// getChildTable returns key.Child, without the dropped columns of a former foreign key.
func (r *Restoration) getChildTable(key *schema.ForeignKey) *schema.Table {
	return r.source.GetCatalog().Tables[key.Child.ID]
}

// visitChildren returns the children that were removed with parent, a row of table.
func (r *Restoration) visitChildren(table *schema.Table, parent *removedParent) error {
	for _, key := range r.listReferences(table) {
		order, err := r.orderDeletion(key, parent.tombstone)
		if err != nil {
			return err
		} else if order == deletedAfterDrop || len(parent.tombstone.Causes) == 0 {
			continue
		}
		found, err := r.indexChildrenOf(key, parent.tombstone, parent.tombstone.Causes[0])
		for _, cause := range parent.tombstone.Causes {
			for _, child := range found.findChildren(key, cause, parent) {
				r.visitChild(key, child, cause, parent, order == deletedWithKey && !parent.isCopy)
			}
		}
		if err := cmp.Or(err, r.checkChildrenKnown(key, parent, found)); err != nil {
			return err
		}
	}
	return nil
}

// visitChild returns child, which cause removed with parent. Unless isCertain is true, a conflict holds a deleted child instead.
func (r *Restoration) visitChild(key *schema.ForeignKey, child removedChild, cause causal.Dot, parent *removedParent, isCertain bool) {
	table := r.getChildTable(key)
	id := rowID{table.ID, child.id}
	if child.origins == nil {
		r.lastSteps = append(r.lastSteps, func() error { return r.followParents(rowID{key.Parent.ID, parent.Row.GetID()}) },
			func() error { return r.visitor.AttachChild(key, child.id, parent.tombstone.Causes, parent.Parent) })
		return
	}
	if _, isVisited := r.undoneCauses[id]; !isVisited {
		r.undoneCauses[id], r.lastSteps = nil, append(r.lastSteps, func() error { return r.undoDeletions(table, child.id) })
	}
	r.steps = append(r.steps, func() error {
		isDisplaced, err := r.isDisplaced(table, child.id)
		if err == nil && !isDisplaced && table == key.Child {
			isDisplaced, err = r.hasEditForOtherParent(key, child.id, parent)
		}
		if isCertain && !isDisplaced {
			r.undoneCauses[id] = append(r.undoneCauses[id], cause)
		}
		if r.ReturnsAllChildren || !slices.ContainsFunc(child.origins, func(origin causal.Dot) bool { return !slices.Contains(r.undoneCauses[id], origin) }) {
			r.AddRow(table, child.id)
		}
		return err
	})
}

// hasEditForOtherParent reports whether a surviving edit of child refers to the value of parent, and means another row. No update conflict
// could hold that edit, so the child stays in its delete conflict.
func (r *Restoration) hasEditForOtherParent(key *schema.ForeignKey, child merge.RowID, parent *removedParent) (bool, error) {
	row, err := r.loadRow(key.Child, child)
	if row == nil || len(row.Record.Versions) == len(row.Record.GetPresence()) {
		return false, err
	}
	edited, reference := row.Preview(true), EncodeReferenced(key, parent.Values)
	values, err := new(merge.Projection).GetValues(key.Child, edited.BirthKey, edited)
	return reference != "" && EncodeReference(key, values) == reference &&
		!edited.GetReferenceMarks(key.Child, key.ChildIndex, edited.BirthKey).AcceptsParent(key, []byte(reference), parent.identities), err
}

func (r *Restoration) undoDeletions(table *schema.Table, id merge.RowID) error {
	if _, isAdded := r.restored[rowID{table.ID, id}]; isAdded {
		return nil
	}
	row, err := r.loadRow(table, id)
	if row == nil {
		return err
	}
	// The row's own children stay deleted. Their deletion goes on hiding it too, so that undoing another does not return it without them.
	var causes []causal.Dot
	for _, cause := range r.undoneCauses[rowID{table.ID, id}] {
		if hasChildren, err := r.hasRemovedChildren(row, cause); err != nil {
			return err
		} else if !hasChildren {
			causes = append(causes, cause)
		}
	}
	return r.visitor.UndoDeletions(row, causes)
}

// describeAsParent returns what the children of the row knew of it when it was deleted.
func (d *DeletedRow) describeAsParent() (*removedParent, error) {
	last := d.Tombstone.GetLastRow(d.Record.SelectRow(d.ID.Generation))
	values, err := new(merge.Projection).GetHiddenValues(d.Table, last.BirthKey, last)
	return &removedParent{identities: last.ListIdentities(), contents: [][]value.Value{values}, tombstone: &d.Tombstone}, err
}

// hasRemovedChildren reports whether cause can have removed a child with row.
func (r *Restoration) hasRemovedChildren(row *DeletedRow, cause causal.Dot) (bool, error) {
	parent, err := row.describeAsParent()
	if err != nil {
		return false, err
	}
	for _, key := range r.listReferences(row.Table) {
		found, err := r.indexChildrenOf(key, parent.tombstone, cause)
		if err != nil || found.mayHaveCollectedChild(cause, parent) || len(found.findChildren(key, cause, parent)) > 0 {
			return true, err
		}
	}
	return false, nil
}
