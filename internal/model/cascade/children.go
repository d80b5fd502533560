package cascade

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// This file finds the children that were removed with a parent.

// removal is a commit that removed children, and what those know of their parent: its identity or else, without marks, its value.
type removal struct {
	cause     causal.Dot
	identity  uint32
	reference string
}

// collectedRemoval is a commit that removed a child whose values are collected, and the digest of that child's parent.
type collectedRemoval struct {
	cause  causal.Dot
	parent merge.ParentDigest
}

// removedChild is a deleted or detached row.
type removedChild struct {
	id merge.RowID
	// origins lists those of the deletions that hide the row. It is nil for a detached row.
	origins []causal.Dot
}

// childIndex is the result of a scan of a foreign key's child table, or of the records there that one commit wrote.
type childIndex struct {
	byRemoval map[removal][]removedChild
	// birthKeys holds, by cause, the records whose history the scan has used.
	birthKeys map[causal.Dot][]string
	// unknownCauses holds the commits that deleted or detached a row whose reference is collected. An entry is true if that row
	// still has the commit's record.
	unknownCauses map[causal.Dot]bool
	// collectedRemovals holds, in place of such an entry, each parent that the row's deletion markers name.
	collectedRemovals map[collectedRemoval]bool
	// keyReuses holds the last pruned commit of each epoch that folded deletions, and whose record is collected. They are listed
	// by the reference if that is part of the key, and so the same for all of its rows, or else under the empty one.
	keyReuses map[string]map[causal.Epoch]merge.Stamp
	// parentsByDigest is nil unless the foreign key closes a cycle. It holds the identity of the parent of the retained children, or zero if
	// several parents have that digest.
	parentsByDigest map[collectedRemoval]uint32
	// hasLegacyMove is true if a key update of format 2 or 3 has copied one of the rows to another record.
	hasLegacyMove bool
}

func (c *childIndex) addChild(key *schema.ForeignKey, cause causal.Dot, reference string, marks merge.ReferenceMarks, child removedChild) {
	c.birthKeys[cause] = append(c.birthKeys[cause], child.id.Key)
	identities := marks.ListMeantIdentities(key, []byte(reference))
	if identities == nil {
		c.addRemoval(removal{cause: cause, reference: reference}, child)
	}
	for _, identity := range identities {
		if c.addRemoval(removal{cause: cause, identity: identity}, child); c.parentsByDigest != nil {
			entry := collectedRemoval{cause, merge.GetParentDigest(identity)}
			if other, isListed := c.parentsByDigest[entry]; isListed && other != identity {
				identity = 0
			}
			c.parentsByDigest[entry] = identity
		}
	}
}

func (c *childIndex) addRemoval(removed removal, child removedChild) {
	c.byRemoval[removed] = append(c.byRemoval[removed], child)
}

func (c *childIndex) findChildren(key *schema.ForeignKey, cause causal.Dot, parent *removedParent) (children []removedChild) {
	for _, identity := range parent.identities {
		children = append(children, c.byRemoval[removal{cause: cause, identity: identity}]...)
	}
	for _, values := range parent.contents {
		if reference := EncodeReferenced(key, values); reference != "" {
			children = append(children, c.byRemoval[removal{cause: cause, reference: reference}]...)
			children = append(children, c.byRemoval[removal{cause: cause, identity: merge.GetSubject(key, []byte(reference))}]...) // see addLegacyDetachment
		}
	}
	return children
}

// sharesDigest reports whether, in a cycle, cause removed a child of another row with the digest of parent.
func (c *childIndex) sharesDigest(cause causal.Dot, parent *removedParent) bool {
	return slices.ContainsFunc(parent.identities, func(identity uint32) bool {
		other, isListed := c.parentsByDigest[collectedRemoval{cause, merge.GetParentDigest(identity)}]
		return isListed && other != identity
	})
}

// mayHaveCollectedChild reports whether cause removed a row whose reference is collected, and can have meant parent.
func (c *childIndex) mayHaveCollectedChild(cause causal.Dot, parent *removedParent) bool {
	_, isUnknown := c.unknownCauses[cause]
	return isUnknown || c.isNamedByMarker(cause, parent)
}

// isNamedByMarker reports whether the deletion marker of a row that cause removed has the digest of parent.
func (c *childIndex) isNamedByMarker(cause causal.Dot, parent *removedParent) bool {
	return slices.ContainsFunc(parent.identities, func(identity uint32) bool {
		return c.collectedRemovals[collectedRemoval{cause, merge.GetParentDigest(identity)}]
	})
}

func (c *childIndex) addCollectedChild(key *schema.ForeignKey, cause causal.Dot, tombstone *merge.Tombstone) {
	var parents []merge.ParentDigest
	if !tombstone.HasIncompleteRecord && needsLastParents(key) {
		parents = tombstone.ListLastParents(key)
	}
	if parents == nil {
		c.unknownCauses[cause] = c.unknownCauses[cause] || tombstone.HasIncompleteRecord
	}
	for _, parent := range parents {
		c.collectedRemovals[collectedRemoval{cause, parent}] = true
	}
}

// maxLoggedCauseCount is the number of deletions after which one scan of a table replaces the reads of the log.
const maxLoggedCauseCount = 32

// indexChildrenOf returns an index that has all that cause removed from key.Child with the row of tombstone.
func (r *Restoration) indexChildrenOf(key *schema.ForeignKey, tombstone *merge.Tombstone, cause causal.Dot) (*childIndex, error) {
	// Another deletion of the row can repeat cause in other records, and without the row's record, so can any reuse of a key.
	isOnlyDeletion := tombstone.HasRetainedChildren && len(tombstone.Causes) == 1 && len(tombstone.Deletions) == 1 &&
		tombstone.Causes[0] == cause && tombstone.Deletions[0].Dot == cause
	if isOnlyDeletion && !r.ReturnsAllChildren && r.children[key] == nil {
		if found, err := r.indexLoggedChildren(key, cause); found != nil && !found.hasLegacyMove || err != nil {
			return found, err
		}
	}
	return r.indexChildren(key)
}

// indexLoggedChildren returns the index of the records that cause wrote, or nil if a scan of the table is needed or cheaper.
func (r *Restoration) indexLoggedChildren(key *schema.ForeignKey, cause causal.Dot) (found *childIndex, err error) {
	if found = r.childrenByCause[key][cause]; found != nil || len(r.childrenByCause[key]) == maxLoggedCauseCount {
		return found, nil
	}
	scan := r.source.SelectWrittenRecords(cause, key.Child.ID)
	if scan == nil {
		return nil, nil
	} else if r.childrenByCause[key] == nil {
		r.childrenByCause[key] = map[causal.Dot]*childIndex{}
	}
	r.childrenByCause[key][cause], err = r.buildChildIndex(key, scan, scan)
	return r.childrenByCause[key][cause], err
}

func (r *Restoration) indexChildren(key *schema.ForeignKey) (_ *childIndex, err error) {
	if r.children[key] == nil {
		scanRows := func(visit func([]byte, *merge.Record) error) error { return r.source.ScanRows(key.Child.ID, visit) }
		r.children[key], err = r.buildChildIndex(key, r.selectKeysWithRemovals(key.Child), scanRows)
	}
	return r.children[key], err
}

// buildChildIndex finds the deleted children in scanDeleted, and the detached ones in scanAll.
func (r *Restoration) buildChildIndex(key *schema.ForeignKey, scanDeleted, scanAll RecordScan) (*childIndex, error) {
	found := &childIndex{
		byRemoval: map[removal][]removedChild{}, birthKeys: map[causal.Dot][]string{}, unknownCauses: map[causal.Dot]bool{},
		collectedRemovals: map[collectedRemoval]bool{}, keyReuses: map[string]map[causal.Epoch]merge.Stamp{},
	}
	if r.source.GetCatalog().ClosesCycle(key, r.listReferences) {
		found.parentsByDigest = map[collectedRemoval]uint32{}
	}
	err := r.scanDeletedRows(key.Child, scanDeleted,
		func(last *merge.Row, tombstone *merge.Tombstone) (err error) {
			for _, row := range listLastRows(last) {
				err = cmp.Or(err, found.addDeletedChild(key, row, tombstone))
			}
			return err
		},
		func(timeline *merge.Timeline) error { return r.addKeyReuses(key, timeline, found) })
	if err != nil || !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !key.Child.Columns[position].NotNull }) {
		return found, err
	}
	return found, scanAll(func(birthKey []byte, record *merge.Record) (err error) {
		for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
			for _, version := range record.GetRegister(key.Child.Columns[position].ID) {
				if !version.Value.IsNull() {
					continue
				}
				child := removedChild{id: merge.RowID{Key: string(birthKey), Generation: version.Generation}}
				if identity, isDetached := version.GetDetachedParent(key); isDetached {
					found.addRemoval(removal{cause: version.GetOrigin(), identity: identity}, child)
				} else if !record.HasPresenceFrom(version.GetNullOrigin()) || version.HasDetachmentMark(key) {
					err = cmp.Or(err, r.addLegacyDetachment(key, record, &version, child, found))
				}
			}
		}
		return err
	})
}

func (c *childIndex) addDeletedChild(key *schema.ForeignKey, last *merge.Row, tombstone *merge.Tombstone) error {
	child := removedChild{id: last.GetID()}
	for _, deletion := range tombstone.Deletions {
		if deletion.HasMovedRow(child.id.Generation) {
			c.hasLegacyMove = true
			return nil
		}
		child.origins = append(child.origins, deletion.GetOrigin())
	}
	values, err := new(merge.Projection).GetHiddenValues(key.Child, last.BirthKey, last)
	isUnknown := !tombstone.IsComplete && slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		return !slices.Contains(key.Child.Primary.Positions, position) && len(tombstone.Last.GetRegister(key.Child.Columns[position].ID)) == 0
	})
	for _, cause := range tombstone.Causes {
		if reference := EncodeReference(key, values); isUnknown {
			c.addCollectedChild(key, cause, tombstone)
			c.birthKeys[cause] = append(c.birthKeys[cause], child.id.Key)
		} else if reference != "" {
			c.addChild(key, cause, reference, last.GetReferenceMarks(key.Child, key.ChildIndex, last.BirthKey), child)
		} else {
			c.birthKeys[cause] = append(c.birthKeys[cause], child.id.Key)
		}
	}
	return err
}

func (r *Restoration) addKeyReuses(key *schema.ForeignKey, timeline *merge.Timeline, found *childIndex) error {
	record := timeline.GetRow()
	for _, reuse := range record.GetPresence() {
		if !reuse.HasFlag(merge.FlagFolded) && (reuse.Generation == 0 || !reuse.Covers(0)) || timeline.HasRecord(reuse.Dot) || !r.source.IsPruned(reuse.Dot) {
			continue
		}
		var reference string
		if !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !slices.Contains(key.Child.Primary.Positions, position) }) {
			values, err := new(merge.Projection).GetHiddenValues(key.Child, record.BirthKey, &merge.Row{Versions: []merge.Version{reuse}})
			if err != nil {
				return err
			}
			reference = EncodeReference(key, values)
		}
		if found.keyReuses[reference] == nil {
			found.keyReuses[reference] = map[causal.Epoch]merge.Stamp{}
		}
		if reuse.Dot.Sequence > found.keyReuses[reference][reuse.Dot.Epoch].Dot.Sequence {
			found.keyReuses[reference][reuse.Dot.Epoch] = reuse.Stamp
		}
	}
	return nil
}

// checkChildrenKnown reports parent if garbage collection can have hidden one of its children from found.
func (r *Restoration) checkChildrenKnown(key *schema.ForeignKey, parent *removedParent, found *childIndex) error {
	isUnknown := false
	for _, cause := range parent.tombstone.Causes {
		if r.ReturnsAllChildren && (!parent.tombstone.HasRetainedChildren || found.unknownCauses[cause] || found.sharesDigest(cause, parent)) {
			if err := r.visitCandidates(key, cause); err != nil {
				return err
			}
		}
		// While the parent keeps its record, gc removes only the records of other parents' children. In a cycle, a child's step can precede the parent's.
		isUnknown = isUnknown || found.unknownCauses[cause] || found.mayHaveCollectedChild(cause, parent) && !parent.tombstone.HasRetainedChildren ||
			found.parentsByDigest != nil && found.isNamedByMarker(cause, parent)
	}
	reuses := slices.Collect(maps.Values(found.keyReuses[""]))
	reuses = slices.AppendSeq(reuses, maps.Values(found.keyReuses[EncodeReferenced(key, parent.Values)]))
	for _, deletion := range parent.tombstone.Deletions {
		for index := 0; index < len(reuses) && !isUnknown && !parent.tombstone.HasRetainedChildren && deletion.Clock <= merge.MaxMarkerChecksum; index++ {
			isEarlier, err := r.isBeforeDeletion(reuses[index], deletion.Dot, parent)
			if err != nil {
				return err
			}
			isUnknown = !isEarlier
		}
	}
	if isUnknown {
		return r.visitor.ReportUnknownChildren(key, parent.Row.GetID())
	}
	return nil
}

// visitCandidates visits each record of key.Child that cause has changed. A tombstone stays only with those of its own children, so it
// does the same for the foreign keys to that table.
func (r *Restoration) visitCandidates(key *schema.ForeignKey, cause causal.Dot) error {
	found, err := r.indexChildren(key)
	if err != nil || len(found.birthKeys[cause]) == 0 {
		return err
	}
	for _, birthKey := range found.birthKeys[cause] {
		r.visitor.VisitCandidate(key.Child, []byte(birthKey))
	}
	delete(found.birthKeys, cause)
	for _, next := range r.listReferences(r.getChildTable(key)) {
		err = cmp.Or(err, r.visitCandidates(next, cause))
	}
	return err
}

// isBeforeDeletion reports whether reuse is known not to follow deletion, of parent. Otherwise it can have superseded the only trace of a child.
func (r *Restoration) isBeforeDeletion(reuse merge.Stamp, deletion causal.Dot, parent *removedParent) (bool, error) {
	// The deletion has a later clock than the values that it removed.
	if r.source.IsOnPath(reuse.Dot, deletion) || reuse.Clock > merge.MaxMarkerChecksum &&
		slices.ContainsFunc(parent.tombstone.Last.Versions, func(version merge.Version) bool { return reuse.Clock <= version.Clock }) {
		return true, nil
	}
	isEarlier, err := r.visitor.HasArrivedBefore(reuse.Dot, deletion)
	// A surviving edit is concurrent with the deletion, so a commit that it depends on does not follow that.
	for _, edit := range parent.edits {
		if err == nil && !isEarlier && edit.Kind == commit.KindWrite && edit.Priority != commit.Pending && edit.Column != commit.PresenceColumn {
			isEarlier, err = r.visitor.IsKnownAncestor(reuse.Dot, edit.Dot)
		}
	}
	return isEarlier, err
}
