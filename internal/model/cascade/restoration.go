package cascade

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Source is a snapshot of the stored rows, shown or not. A key or row is valid until the next call.
type Source interface {
	GetCatalog() *schema.Catalog
	ScanRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error
	ScanKeysWithRemovals(table commit.TableID, visit func(key []byte, row *merge.Row) error) error
	FindRows(table *schema.Table, index *schema.Index, prefix []byte, visit func(key []byte) error) error
	ScanDeletedRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error
	GetRow(table commit.TableID, key []byte) (*merge.Row, error)
	GetHistory(table commit.TableID, key []byte, row *merge.Row) ([]merge.Supersession, error)
	IsPruned(dot causal.Dot) bool
	IsOnPath(earlier, later causal.Dot) bool
}

// Visitor receives the rows that a Restoration reaches.
type Visitor interface {
	// RestoreRow is called once for a deleted row. It returns each set of values that the row can show afterwards.
	// It can keep values, but not row or tombstone.
	RestoreRow(table *schema.Table, key []byte, row *merge.Row, tombstone *merge.Tombstone) ([][]value.Value, error)
	// ShowsEdits reports whether RestoreRow shows the surviving edits of the row at key.
	ShowsEdits(table *schema.Table, key []byte) bool
	// ReattachChild is called for a shown row whose reference a restored row's deletion set to NULL, and for a restored
	// row whose parent's surviving edit changed the referenced value. prior has the reference to write. A row that shows
	// another reference than expected, by a surviving edit of its own, keeps it.
	ReattachChild(key *schema.ForeignKey, childKey []byte, expected string, prior []value.Value) error
	// ProposeValues is called for a child that cannot return, or get its reference back: another row has taken its key or that of
	// an ancestor, or its key holds a value that its parent no longer has. It can keep the values of versions.
	ProposeValues(table *schema.Table, key []byte, versions []merge.Version) error
	// RestoreSuppressedRow is called for a parent that a deletion under its previous key hides; see merge.Row.IsSuppressed.
	RestoreSuppressedRow(table *schema.Table, key []byte) error
	// ReportMissingParent is called for a reference that no row holds, and that no deleted row held last.
	ReportMissingParent(key *schema.ForeignKey) error
	// ReportUnknownChildren is called if the deletion of the parent at parentKey also removed rows or references of
	// key.Child whose values are collected, and which can have been that parent's.
	ReportUnknownChildren(key *schema.ForeignKey, parentKey []byte) error
	// VisitCandidate is called for a row whose history decides which children return, although it does not return itself.
	VisitCandidate(table *schema.Table, key []byte)
	// HasSeenDrop reports whether the author of deletion had seen drop, the drop of a foreign key. isKnown is false if the log cannot tell.
	HasSeenDrop(deletion, drop causal.Dot) (hasSeen, isKnown bool, err error)
	// IsKnownAncestor reports whether the log shows that later depends on earlier.
	IsKnownAncestor(earlier, later causal.Dot) (bool, error)
	// HasArrivedBefore reports whether this node is known to have held earlier without later, on which it thus does not depend.
	HasArrivedBefore(earlier, later causal.Dot) (bool, error)
}

// Restoration visits deleted rows, their deleted ancestors, and the children that the deletion of any of these removed
// or detached, by a referential action or by the same transaction. It needs only tombstones, not the deletions' commits.
// No index lists deleted rows, so it scans each side of a foreign key, at most once.
type Restoration struct {
	source  Source
	visitor Visitor
	// steps is a queue, because a chain of rows can be longer than a stack should be.
	steps []func() error
	// proposals run after the steps, so that they skip the rows which return.
	proposals []func() error
	proposed  map[proposalID]bool
	// references holds the results of listReferences.
	references map[*schema.Table][]*schema.ForeignKey
	visited    map[rowID]bool
	// parents holds the rows that return because a row refers to them.
	parents map[rowID]bool
	// restored is true for a UNIQUE value that a restored row holds, and false for a value that it had, whose children follow it.
	restored map[restoredValue]bool
	// departures holds the results of indexDepartures.
	departures map[*schema.Table]map[uint32][]byte
	searches   map[search]*searchResult
	// undisplaced holds the rows that hasDisplacedAncestor has searched in vain.
	undisplaced map[removalID]bool

	// These hold the row in progress.
	row       merge.Row
	tombstone merge.Tombstone
	encoded   []byte
	holder    merge.KeyHolder
	// deletionsByReference is the result of groupDeletionsByReference for the foreign key in progress.
	deletionsByReference map[string][]causal.Dot
}

type rowID struct {
	table commit.TableID
	key   string
}

// proposalID names a row by its key and candidate.previousIndex.
type proposalID struct {
	rowID
	previousIndex int
}

// restoredValue is a referenced value that a restored row holds.
type restoredValue struct {
	key       *schema.ForeignKey
	reference string
}

// NewRestoration returns a restoration without rows.
func NewRestoration(source Source, visitor Visitor) *Restoration {
	return &Restoration{
		source: source, visitor: visitor, proposed: map[proposalID]bool{}, references: map[*schema.Table][]*schema.ForeignKey{},
		departures: map[*schema.Table]map[uint32][]byte{}, visited: map[rowID]bool{}, restored: map[restoredValue]bool{}, searches: map[search]*searchResult{},
		undisplaced: map[removalID]bool{}, parents: map[rowID]bool{},
	}
}

// AddRow adds the row at key, which must stay valid. It is skipped unless it is deleted.
func (r *Restoration) AddRow(table *schema.Table, key []byte) {
	if id := (rowID{table.ID, string(key)}); !r.visited[id] {
		r.visited[id], r.steps = true, append(r.steps, func() error { return r.visitRow(table, key) })
	}
}

// AddMovedChildren adds the children that the deletion of the row at key removed or detached. They refer to moved, the values of
// that row under another primary key, whose merge.Row.ListSources is sources.
func (r *Restoration) AddMovedChildren(table *schema.Table, key []byte, sources []uint32, moved []value.Value) {
	r.steps = append(r.steps, func() error {
		defer r.clearHolder()
		last, isOwnTombstone, err := r.loadMovedRow(table, key, sources)
		if err != nil {
			return err
		}
		for _, foreignKey := range r.listReferences(table) {
			reference, lastReference := EncodeReferenced(foreignKey, moved), EncodeReferenced(foreignKey, last)
			if slices.Equal(foreignKey.ParentIndex.Positions[:foreignKey.ColumnCount], table.Primary.Positions) {
				lastReference = string(key)
			}
			if lastReference != string(key) || reference == lastReference {
				err = cmp.Or(err, r.visitChildren(foreignKey, key, reference, nil))
			}
			// A row that returns under its old key too takes its children there.
			if lastReference != reference && (!isOwnTombstone || !r.visited[rowID{table.ID, string(key)}]) {
				err = cmp.Or(err, r.visitChildren(foreignKey, key, lastReference, computeEditedReference(foreignKey, moved)))
			}
		}
		return err
	})
}

// addChildrenOfSources is AddMovedChildren for the previous keys of a restored row, whose merge.Row.ListSources is sources. Another
// row's deletion had hidden it, and its own can be under one of those keys.
func (r *Restoration) addChildrenOfSources(table *schema.Table, sources []uint32, moved []value.Value) {
	r.steps = append(r.steps, func() error {
		departures, err := r.indexDepartures(table)
		for _, source := range sources {
			if key := departures[source]; key != nil {
				r.AddMovedChildren(table, key, sources, moved)
			}
		}
		return err
	})
}

// indexDepartures returns the keys of table by the results of their merge.Row.ListDepartures.
func (r *Restoration) indexDepartures(table *schema.Table) (map[uint32][]byte, error) {
	if departures := r.departures[table]; departures != nil {
		return departures, nil
	}
	departures := map[uint32][]byte{}
	r.departures[table] = departures
	return departures, r.source.ScanKeysWithRemovals(table.ID, func(key []byte, row *merge.Row) error {
		for _, name := range row.ListDepartures(key) {
			departures[name] = bytes.Clone(key)
		}
		return nil
	})
}

// loadMovedRow sets tombstone to that of the row that left key and was removed there, and returns its last values if they are known. If
// another row has held the key since, isOwnTombstone is false and the tombstone has only Deletions, whose children gc does not keep.
func (r *Restoration) loadMovedRow(table *schema.Table, key []byte, sources []uint32) (last []value.Value, isOwnTombstone bool, _ error) {
	stored, err := r.source.GetRow(table.ID, key)
	if err != nil {
		return nil, false, err
	}
	timeline, err := r.copyRow(table, key, stored)
	if err != nil {
		return nil, false, err
	}
	r.holder = timeline.IdentifyMovedRow(key, sources)
	if slices.ContainsFunc(r.row.GetPresence(), func(version merge.Version) bool { return version.Generation != r.row.GetGeneration() }) || !r.row.IsDeleted() ||
		!slices.ContainsFunc(r.row.GetPresence(), isMove) {
		r.tombstone = merge.Tombstone{Deletions: timeline.ListRemovalsOfMovedRows()}
		return nil, false, nil
	}
	r.tombstone = timeline.GetTombstone(table)
	last, err = new(tombstoneReader).getLastValues(table, key, &r.row, &r.tombstone)
	return last, true, err
}

// computeEditedReference returns the values of a child that refers to parent. Without a value that fits them it returns nil: the
// children keep theirs, and break the foreign key.
func computeEditedReference(key *schema.ForeignKey, parent []value.Value) (edited []value.Value) {
	if EncodeReferenced(key, parent) != "" {
		edited, _ = computeChild(key, actionCascade, make([]value.Value, len(key.Child.Columns)), parent)
	}
	return edited
}

// AddParent adds the row that reference, of the shown child at childKey, refers to, unless one is shown. childKey must stay valid, and
// can be nil if key refers to a primary key.
func (r *Restoration) AddParent(key *schema.ForeignKey, reference string, childKey []byte) {
	r.steps = append(r.steps, func() error {
		var marks merge.ReferenceMarks
		if key.Parent != nil && !RefersToPrimaryKey(key) {
			child, err := r.source.GetRow(key.Child.ID, childKey)
			if err != nil {
				return err
			}
			marks = child.GetReferenceMarks(key.Child, key.ChildIndex, childKey)
		}
		return r.visitParent(key, reference, marks)
	})
}

// IsMissingParent reports whether the row at key returns because a row refers to it.
func (r *Restoration) IsMissingParent(table *schema.Table, key []byte) bool {
	return r.parents[rowID{table.ID, string(key)}]
}

// addParents adds the parents of the row in progress, which can show each of contents.
func (r *Restoration) addParents(table *schema.Table, contents [][]value.Value) {
	marks := append(listMarks(r.row.Versions), listMarks(r.tombstone.Last.Versions)...)
	for _, values := range contents {
		for _, key := range table.ForeignKeys {
			if reference := EncodeReference(key, values); reference != "" {
				r.steps = append(r.steps, func() error { return r.visitParent(key, reference, marks) })
			}
		}
	}
}

// Run visits the rows that were added, and all that follow from them.
func (r *Restoration) Run() (err error) {
	for ; len(r.steps) > 0 && err == nil; r.steps = r.steps[1:] {
		err = r.steps[0]()
	}
	for ; len(r.proposals) > 0 && err == nil; r.proposals = r.proposals[1:] {
		err = r.proposals[0]()
	}
	return err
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

func (r *Restoration) readTimeline(table *schema.Table, key []byte, row *merge.Row) (*merge.Timeline, error) {
	records, err := r.source.GetHistory(table.ID, key, row)
	return new(merge.NewTimeline(row, records)), err
}

func (r *Restoration) visitRow(table *schema.Table, key []byte) error {
	if err := r.loadRow(table, key); err != nil || !r.row.IsDeleted() {
		return err
	}
	return r.restoreRow(table, key)
}

// visitParentRow is visitRow for the row whose primary key is reference, if that can only mean one row.
func (r *Restoration) visitParentRow(key *schema.ForeignKey, reference string) error {
	id, rowKey := rowID{key.Parent.ID, reference}, []byte(reference)
	if r.visited[id] {
		return nil
	}
	switch err := r.loadRow(key.Parent, rowKey); {
	case err == nil && r.row.IsSuppressed:
		r.visited[id] = true
		return r.visitor.RestoreSuppressedRow(key.Parent, rowKey)
	case err != nil || r.row.IsShown():
		return err
	case len(r.row.Versions) == 0 || r.tombstone.IsAmbiguous:
		return r.visitor.ReportMissingParent(key)
	}
	r.visited[id], r.parents[id] = true, true
	return r.restoreRow(key.Parent, rowKey)
}

// loadRow sets row, and tombstone if that is deleted.
func (r *Restoration) loadRow(table *schema.Table, key []byte) error {
	stored, err := r.source.GetRow(table.ID, key)
	if err != nil {
		return err
	} else if !stored.IsDeleted() {
		r.row.Versions, r.row.IsSuppressed = append(r.row.Versions[:0], stored.GetPresence()...), stored.IsSuppressed
		return nil
	}
	timeline, err := r.copyRow(table, key, stored)
	if err == nil {
		r.tombstone = timeline.GetTombstone(table)
	}
	return err
}

// copyRow sets row to stored, and returns its timeline. The visitor can keep the values, so they must not alias the source.
func (r *Restoration) copyRow(table *schema.Table, key []byte, stored *merge.Row) (*merge.Timeline, error) {
	r.encoded = stored.Append(r.encoded[:0])
	if err := r.row.Decode(bytes.Clone(r.encoded)); err != nil {
		return nil, err
	}
	return r.readTimeline(table, key, &r.row)
}

func (r *Restoration) restoreRow(table *schema.Table, key []byte) error {
	contents, err := r.visitor.RestoreRow(table, key, &r.row, &r.tombstone)
	if err != nil {
		return err
	}
	r.addParents(table, contents)
	if len(contents) == 0 {
		return nil
	}
	foreignKeys := r.listReferences(table)
	if err := r.addReturnedReferences(table, key, contents[0]); err != nil || len(foreignKeys) == 0 {
		return err
	}
	r.holder = r.tombstone.IdentifyRow(key, &r.row)
	defer r.clearHolder()
	if sources := r.row.ListSources(); len(r.holder.OtherDeletions) > 0 && len(sources) > 0 {
		r.addChildrenOfSources(table, sources, contents[0])
	}
	last, err := new(tombstoneReader).getLastValues(table, key, &r.row, &r.tombstone)
	for index := 0; index < len(foreignKeys) && err == nil; index++ {
		foreignKey := foreignKeys[index]
		r.deletionsByReference, err = r.groupDeletionsByReference(foreignKey, key)
		var references []string
		for _, values := range contents {
			references = append(references, EncodeReferenced(foreignKey, values))
		}
		for _, reference := range references {
			if last != nil && reference != EncodeReferenced(foreignKey, last) {
				err = cmp.Or(err, r.excludeReferenceOfOtherParent(foreignKey, key, reference))
			}
			err = cmp.Or(err, r.visitChildren(foreignKey, key, reference, nil))
		}
		for _, reference := range append([]string{EncodeReferenced(foreignKey, last)}, slices.Sorted(maps.Keys(r.deletionsByReference))...) {
			if err == nil && !slices.Contains(references, reference) {
				err = r.visitChildren(foreignKey, key, reference, computeEditedReference(foreignKey, contents[0]))
				references = append(references, reference)
			}
		}
	}
	return err
}

func (r *Restoration) clearHolder() { r.holder, r.deletionsByReference = merge.KeyHolder{}, nil }

// visitParent adds the parent of a child with the given marks. Of several deleted rows that had reference, that is the one which
// the child was written for, or else the last.
func (r *Restoration) visitParent(key *schema.ForeignKey, reference string, marks merge.ReferenceMarks) error {
	if reference == "" {
		return nil
	} else if key.Parent == nil {
		return r.visitor.ReportMissingParent(key)
	}
	_, isRestored := r.restored[restoredValue{key, reference}]
	if RefersToPrimaryKey(key) {
		if isRestored {
			return nil
		}
		return r.visitParentRow(key, reference)
	}
	isShown, hasMarks := false, len(marks.SelectMeantParents(key, []byte(reference))) > 0
	err := r.source.FindRows(key.Parent, key.ParentIndex, []byte(reference), func([]byte) error { isShown = true; return nil })
	if err != nil || isShown || isRestored && !hasMarks {
		return err
	}
	found, err := r.searchRows(search{key, searchDeletedParents})
	if err != nil {
		return err
	}
	parents := slices.DeleteFunc(slices.Clone(found.byReference[reference]), func(parent candidate) bool {
		// The restored row that had the value can be another than the child's.
		return !marks.AcceptsParent(key, []byte(reference), []uint32{parent.identity}) || isRestored && parent.isMoved
	})
	if isRestored && (len(parents) == 0 || slices.ContainsFunc(parents, func(parent candidate) bool { return r.visited[rowID{key.Parent.ID, string(parent.key)}] })) {
		return nil
	} else if len(parents) == 0 {
		parents = found.byReference[reference]
	}
	if len(parents) == 0 {
		return r.visitor.ReportMissingParent(key)
	}
	parent := slices.MaxFunc(parents, func(left, right candidate) int { return cmp.Compare(left.clock, right.clock) })
	if parent.isSuppressed {
		return r.visitParentRow(key, string(parent.key))
	}
	r.parents[rowID{key.Parent.ID, string(parent.key)}] = true
	r.AddRow(key.Parent, parent.key)
	return nil
}

// visitChildren restores the results of scanChildren. Unless edited is nil, they get the reference that it has.
func (r *Restoration) visitChildren(key *schema.ForeignKey, parentKey []byte, reference string, edited []value.Value) error {
	if reference != "" && (!RefersToPrimaryKey(key) || edited != nil) {
		r.restored[restoredValue{key, reference}] = edited == nil || r.restored[restoredValue{key, reference}]
	}
	if key.Child != r.getChildTable(key) {
		edited = nil
	}
	changesKey := edited != nil && slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		return slices.Contains(key.Child.Primary.Positions, position)
	})
	var readErr error
	err := r.scanChildren(key, parentKey, reference, func(kind searchKind, child candidate) {
		var expected string
		var isDisplaced bool
		if kind == searchDeletedChildren && child.previousIndex == 0 && edited == nil && readErr == nil {
			isDisplaced, readErr = r.hasDisplacedAncestor(key, parentKey, child)
		}
		hasOtherDeletion := child.hasWriterAmong(r.holder.OtherDeletions)
		hasOtherMarks := kind == searchDeletedChildren && child.previousIndex == 0 && r.holder.Identities != nil && !key.MayHaveOtherMarks &&
			!child.marks.AcceptsParent(key, []byte(reference), r.holder.Identities)
		if hasOtherDeletion && hasOtherMarks {
			return
		}
		// A commit gives a reference that it writes to the present parent, so it would not show that the child had another.
		mayBeOfOtherRow := kind == searchDetachedChildren && hasOtherDeletion || edited != nil && hasOtherMarks ||
			child.hasWriterAmong(r.holder.AmbiguousDeletions)
		if child.previousIndex > 0 || changesKey || mayBeOfOtherRow || isDisplaced || child.hasPendingNull {
			r.addProposal(key, kind, child)
			return
		} else if kind == searchDeletedChildren {
			expected = reference
			r.AddRow(r.getChildTable(key), child.key)
		}
		if edited != nil && (!child.hasOtherParent || !r.visitor.ShowsEdits(key.Child, child.key)) {
			child.prior = edited
		}
		if child.prior != nil {
			r.steps = append(r.steps, func() error { return r.visitor.ReattachChild(key, child.key, expected, child.prior) })
			if child.hasOtherParent {
				r.proposals = append(r.proposals, func() error { return r.proposeSurvivingReference(key, child.key) })
			}
		}
	})
	return cmp.Or(err, readErr)
}

// scanChildren calls visit for the children of reference that the deletions of the row in progress, which is at parentKey,
// deleted or detached. It skips a child that another commit deleted or detached too.
func (r *Restoration) scanChildren(key *schema.ForeignKey, parentKey []byte, reference string, visit func(searchKind, candidate)) error {
	if reference == "" {
		return nil
	}
	order, err := r.orderDeletion(key)
	if err != nil || order == deletedAfterDrop {
		return err
	} else if order == deletedInUnknownOrder {
		visit = func(kind searchKind, child candidate) { r.addProposal(key, kind, child) }
	}
	isSeparate := func(dot causal.Dot) bool {
		return !slices.Contains(r.tombstone.Deletions, dot) && !slices.Contains(r.tombstone.OriginalDeletions, dot)
	}
	for _, kind := range []searchKind{searchDeletedChildren, searchDetachedChildren} {
		if kind == searchDetachedChildren && key.Child != r.getChildTable(key) {
			break // no reference returns to a dropped column
		}
		found, err := r.searchRows(search{key, kind})
		if err == nil {
			found.addMarkedChildren(key, reference)
			err = r.checkRecordsComplete(key, parentKey, found)
		}
		if err == nil && !r.tombstone.HasRetainedChildren {
			err = r.checkChildrenKnown(key, parentKey, reference, found)
		}
		if err != nil {
			return err
		}
		for _, deletion := range r.tombstone.Deletions {
			if children := found.repointed[deletion]; len(children) > 0 {
				found.repointed[deletion] = slices.DeleteFunc(children, func(child candidate) bool {
					isProposed := !slices.ContainsFunc(child.writers, isSeparate)
					if isProposed {
						r.addProposal(key, kind, child)
					}
					return isProposed
				})
			}
		}
		for _, child := range found.byReference[reference] {
			if slices.ContainsFunc(child.writers, isSeparate) || r.isRemovedUnderOtherValue(reference, &child) {
				continue
			}
			visit(kind, child)
			for _, previousKey := range child.previousKeys {
				r.visitor.VisitCandidate(key.Child, previousKey)
			}
		}
	}
	return nil
}

// checkRecordsComplete reports the incomplete rows of found that the deletions of the row in progress wrote.
func (r *Restoration) checkRecordsComplete(key *schema.ForeignKey, parentKey []byte, found *searchResult) error {
	for _, deletion := range r.tombstone.Deletions {
		childKeys := found.incompleteRows[deletion]
		if len(childKeys) == 0 {
			continue
		}
		delete(found.incompleteRows, deletion)
		for _, childKey := range childKeys {
			r.visitor.VisitCandidate(key.Child, childKey)
		}
		if err := r.visitor.ReportUnknownChildren(key, parentKey); err != nil {
			return err
		}
	}
	return nil
}

// checkChildrenKnown reports the rows of found that the deletions of the row in progress wrote.
func (r *Restoration) checkChildrenKnown(key *schema.ForeignKey, parentKey []byte, reference string, found *searchResult) error {
	for _, deletion := range r.tombstone.Deletions {
		for _, childKey := range found.byWriter[deletion] {
			r.visitor.VisitCandidate(key.Child, childKey)
		}
		delete(found.byWriter, deletion)
	}
	for pair := range slices.Chunk(r.tombstone.Deletions, 2) {
		// An origin on a branch is not in the log, so the commit that merged it decides.
		writer, origin := pair[0], pair[1]
		if mayPrecede, err := r.mayPrecedeKeyReuse(writer, found.getKeyReuses(reference)); err != nil {
			return err
		} else if mayPrecede || (found.unknownWriters[writer] || found.unknownWriters[origin]) && r.source.IsPruned(writer) ||
			found.unknownWriters[origin] && r.source.IsPruned(origin) {
			return r.visitor.ReportUnknownChildren(key, parentKey)
		}
	}
	return nil
}

// mayPrecedeKeyReuse reports whether deletion, of the row in progress, is a marker that one of reuses can have followed.
// That commit would have superseded the only trace of a child.
func (r *Restoration) mayPrecedeKeyReuse(deletion causal.Dot, reuses map[causal.Epoch]merge.Stamp) (bool, error) {
	if len(reuses) == 0 || !r.source.IsPruned(deletion) || !slices.ContainsFunc(r.row.GetPresence(), func(version merge.Version) bool {
		return version.Dot == deletion && version.Clock <= merge.MaxMarkerChecksum
	}) {
		return false, nil
	}
	for _, reuse := range reuses {
		// The deletion has a later clock than the values that it removed.
		isEarlier := reuse.Clock > merge.MaxMarkerChecksum &&
			slices.ContainsFunc(r.tombstone.Last.Versions, func(version merge.Version) bool { return reuse.Clock <= version.Clock })
		if isEarlier || r.source.IsOnPath(reuse.Dot, deletion) {
			continue
		}
		if hasArrived, err := r.visitor.HasArrivedBefore(reuse.Dot, deletion); err != nil {
			return false, err
		} else if hasArrived {
			continue
		}
		if isSeen, err := r.isSeenBySurvivingEdit(reuse.Dot); err != nil || !isSeen {
			return true, err
		}
	}
	return false, nil
}

// isSeenBySurvivingEdit reports whether an edit of the row in progress depends on dot. That edit is concurrent with the
// row's deletions, so dot follows none of them.
func (r *Restoration) isSeenBySurvivingEdit(dot causal.Dot) (bool, error) {
	for _, version := range r.row.Versions {
		if version.Kind != commit.KindWrite || version.Priority == commit.Pending || version.Column == commit.PresenceColumn ||
			slices.ContainsFunc(r.row.GetPresence(), func(presence merge.Version) bool { return presence.Generation != version.Generation }) {
			continue
		}
		if isAncestor, err := r.visitor.IsKnownAncestor(dot, version.Dot); err != nil || isAncestor {
			return isAncestor, err
		}
	}
	return false, nil
}
