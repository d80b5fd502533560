package cascade

import (
	"bytes"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// search is a scan of one side of a foreign key, for rows that its index does not list under their value.
type search struct {
	key  *schema.ForeignKey
	kind searchKind
}

type searchKind uint8

const (
	searchDeletedParents searchKind = iota
	searchDeletedChildren
	searchDetachedChildren // shown rows whose reference was set to NULL
)

// candidate is a row that a search found.
type candidate struct {
	key []byte
	// writers lists the commits that deleted or detached the row. clock is that of a deletion.
	writers []causal.Dot
	clock   causal.Clock
	// prior has the reference that a detached row showed before.
	prior []value.Value
	// previousKeys lists the keys that the row has left since it was detached.
	previousKeys [][]byte
	// previousIndex is zero for the latest row with the key, or else the index in merge.Timeline.ListPreviousRows plus one.
	previousIndex int
	// isSuppressed is true for a parent that a deletion under its previous key hides.
	isSuppressed bool
	// identity is that of a parent; see merge.ReferenceMarks.
	identity uint32
	// marks are those of a deleted child that is the latest row with its key.
	marks merge.ReferenceMarks
	// hasOtherParent is true for a deleted child whose surviving edit wrote its last reference again, for another row.
	hasOtherParent bool
	// isMoved is true for a parent that a primary key update took from key.
	isMoved bool
	// hasPendingNull is true for a result of addPendingDetachments.
	hasPendingNull bool
}

func (c *candidate) hasWriterAmong(commits []causal.Dot) bool {
	return slices.ContainsFunc(c.writers, func(writer causal.Dot) bool { return slices.Contains(commits, writer) })
}

type searchResult struct {
	byReference map[string][]candidate
	// byWriter holds the key of each candidate under its first writer.
	byWriter map[causal.Dot][][]byte
	// repointed holds, by their first writer, the children whose last reference is known only to the branch that deleted them.
	repointed map[causal.Dot][]candidate
	// unknownWriters holds the commits that deleted or detached a row whose reference is collected.
	unknownWriters map[causal.Dot]bool
	// byClearedSubject holds the detached rows whose reference is collected, under each result of merge.Version.ListClearedSubjects.
	// Their prior has the shown values.
	byClearedSubject map[uint32][]candidate
	// incompleteRows holds, by writer, the keys of those rows that have its record, but not the reference in it.
	incompleteRows map[causal.Dot][][]byte
	// keyReuses holds the last pruned commit of each epoch that wrote the presence of a reused key, and whose record is collected.
	// They are listed by the reference if that is part of the key, and so the same for all of its rows, or else under the empty one.
	keyReuses map[string]map[causal.Epoch]merge.Stamp
}

// getKeyReuses returns the keyReuses whose earlier rows can have had reference.
func (s *searchResult) getKeyReuses(reference string) map[causal.Epoch]merge.Stamp {
	if reuses := s.keyReuses[""]; reuses != nil {
		return reuses
	}
	return s.keyReuses[reference]
}

func (s *searchResult) addKeyReuse(key *schema.ForeignKey, childKey []byte, row *merge.Row, reuse merge.Stamp) error {
	var reference string
	if !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !slices.Contains(key.Child.Primary.Positions, position) }) {
		values, err := new(merge.Projection).GetHiddenValues(key.Child, childKey, row)
		if err != nil {
			return err
		}
		reference = EncodeReference(key, values)
	}
	if s.keyReuses[reference] == nil {
		s.keyReuses[reference] = map[causal.Epoch]merge.Stamp{}
	}
	if reuse.Dot.Sequence > s.keyReuses[reference][reuse.Dot.Epoch].Dot.Sequence {
		s.keyReuses[reference][reuse.Dot.Epoch] = reuse
	}
	return nil
}

// addIncompleteRow adds the row of timeline at key to incompleteRows if the record of writer lacks the value at one
// of positions, or any from which that can be generated.
func (s *searchResult) addIncompleteRow(timeline *merge.Timeline, key []byte, writer causal.Dot, table *schema.Table, positions []int) {
	isGenerated := slices.ContainsFunc(positions, func(position int) bool { return table.Columns[position].Generated.IsSet() })
	if slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		return (isGenerated || slices.Contains(positions, table.GetPosition(column.ID))) && timeline.LacksSupersededValue(writer, column.ID)
	}) {
		s.incompleteRows[writer] = append(s.incompleteRows[writer], bytes.Clone(key))
	}
}

func (s *searchResult) addCandidate(reference string, row candidate) {
	s.byReference[reference] = append(s.byReference[reference], row)
	s.byWriter[row.writers[0]] = append(s.byWriter[row.writers[0]], row.key)
}

func (r *Restoration) searchRows(scan search) (*searchResult, error) {
	if found := r.searches[scan]; found != nil {
		return found, nil
	}
	found := &searchResult{
		byReference: map[string][]candidate{}, byWriter: map[causal.Dot][][]byte{}, repointed: map[causal.Dot][]candidate{}, unknownWriters: map[causal.Dot]bool{},
		incompleteRows: map[causal.Dot][][]byte{}, keyReuses: map[string]map[causal.Epoch]merge.Stamp{}, byClearedSubject: map[uint32][]candidate{},
	}
	if r.searches[scan] = found; scan.kind == searchDetachedChildren {
		return found, r.scanDetachedChildren(scan.key, found)
	}
	return found, r.scanDeletedRows(scan, found)
}

// tombstoneReader reads the values of deleted rows. It reuses its buffers.
type tombstoneReader struct {
	draft      merge.Draft
	projection merge.Projection
}

// getLastValues returns what row would show if it were restored without its edits, or nil if that is collected.
func (t *tombstoneReader) getLastValues(table *schema.Table, key []byte, row *merge.Row, tombstone *merge.Tombstone) ([]value.Value, error) {
	t.draft.Reset(table, row, commit.KindResolution)
	_ = t.draft.RestoreWithoutEdits(tombstone) // merge.ErrContentCollected leaves the draft deleted
	return t.projection.GetValues(table, key, t.draft.GetRow())
}

// ReadLastValues returns what the deleted row of timeline showed last, or nil if that is collected.
func ReadLastValues(table *schema.Table, key []byte, timeline *merge.Timeline) ([]value.Value, error) {
	return new(tombstoneReader).getLastValues(table, key, timeline.GetRow(), new(timeline.GetTombstone(table)))
}

// getPartialValues returns the last values of row that are retained, or nil unless those include the columns at positions.
func (t *tombstoneReader) getPartialValues(
	table *schema.Table, key []byte, row *merge.Row, tombstone *merge.Tombstone, positions []int,
) ([]value.Value, error) {
	if slices.ContainsFunc(positions, func(position int) bool {
		return !slices.Contains(table.Primary.Positions, position) && len(tombstone.Last.GetRegister(table.Columns[position].ID)) == 0
	}) {
		return nil, nil
	}
	partial := merge.Row{Versions: slices.Concat(row.Versions[:1], tombstone.Last.Versions)}
	partial.Versions[0].Generation = tombstone.Last.GetGeneration()
	return t.projection.GetHiddenValues(table, key, &partial)
}

// scanDeletedRows adds each deleted row under its last value. It skips a child that a primary key update moved.
func (r *Restoration) scanDeletedRows(scan search, found *searchResult) error {
	table, index, encode := scan.key.Child, scan.key.ChildIndex, EncodeReference
	if scan.kind == searchDeletedParents {
		table, index, encode = scan.key.Parent, scan.key.ParentIndex, EncodeReferenced
	}
	var reader tombstoneReader
	return r.source.ScanKeysWithRemovals(table.ID, func(key []byte, row *merge.Row) error {
		if scan.kind == searchDeletedChildren && row.GetGeneration() > 0 {
			if err := r.addPreviousRows(scan.key, bytes.Clone(key), row, found); err != nil {
				return err
			}
		}
		if scan.kind == searchDeletedParents && row.IsSuppressed {
			values, err := reader.projection.GetHiddenValues(table, key, row)
			reference := encode(scan.key, values)
			// It takes precedence over the tombstone under its previous key.
			found.byReference[reference] = append(found.byReference[reference], candidate{
				key: bytes.Clone(key), clock: causal.MaxClock, isSuppressed: true, identity: row.GetIdentity(key),
			})
			return err
		}
		deleters := listDeleters(row)
		if !row.IsDeleted() || scan.kind == searchDeletedChildren && row.HasMoved() {
			return nil
		}
		timeline, err := r.readTimeline(table, key, row)
		if err != nil {
			return err
		}
		tombstone := timeline.GetTombstone(table)
		values, err := reader.getLastValues(table, key, row, &tombstone)
		if err == nil && values == nil {
			values, err = reader.getPartialValues(table, key, row, &tombstone, index.Positions[:scan.key.ColumnCount])
		}
		found.addIncompleteRow(timeline, key, deleters[0], table, index.Positions[:scan.key.ColumnCount])
		if values == nil {
			found.unknownWriters[deleters[0]] = true
			return err
		}
		deleted := candidate{key: bytes.Clone(key), writers: deleters, clock: row.Versions[0].Clock}
		if scan.kind == searchDeletedParents {
			deleted.identity, deleted.isMoved = row.GetIdentity(key), slices.ContainsFunc(row.GetPresence(), isMove)
		}
		reference := encode(scan.key, values)
		if scan.kind == searchDeletedChildren && row.HasReferenceMarks() {
			subject := merge.GetSubject(scan.key, []byte(reference))
			edited := listMarks(row.Versions[len(row.GetPresence()):]).SelectSubject(subject)
			deleted.hasOtherParent = len(edited) > 0 && !slices.ContainsFunc(listMarks(tombstone.Last.Versions), func(mark commit.Mark) bool { return slices.Contains(edited, mark) })
		}
		if scan.kind == searchDeletedChildren {
			deleted.marks = append(listMarks(tombstone.Last.Versions), row.GetPresenceMarks()...)
		}
		found.addCandidate(reference, deleted)
		if slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return version.IsDeletion() && version.IsComputed }) {
			found.repointed[deleters[0]] = append(found.repointed[deleters[0]], deleted)
		}
		return err
	})
}

// addPreviousRows adds the rows that held childKey before row, under their last references.
func (r *Restoration) addPreviousRows(key *schema.ForeignKey, childKey []byte, row *merge.Row, found *searchResult) error {
	timeline, err := r.readTimeline(key.Child, childKey, row)
	if err != nil {
		return err
	}
	rows, isRecorded := timeline.ListPreviousRows(key.Child, childKey)
	for writer, hasRecord := range isRecorded {
		if hasRecord {
			found.byWriter[writer] = append(found.byWriter[writer], childKey)
		} else {
			found.unknownWriters[writer] = true
		}
	}
	for _, version := range row.GetPresence() {
		if version.Generation > 0 && version.Priority != commit.Pending && !timeline.HasRecord(version.Dot) && r.source.IsPruned(version.Dot) {
			if err := found.addKeyReuse(key, childKey, row, version.Stamp); err != nil {
				return err
			}
		}
	}
	var projection merge.Projection
	for index, previous := range rows {
		values, err := projection.GetValues(key.Child, childKey, &previous.Row)
		if err != nil {
			return err
		}
		child := candidate{key: childKey, previousIndex: index + 1}
		for pair := range slices.Chunk(previous.Deletions, 2) {
			child.writers = append(child.writers, pair[1])
		}
		found.addCandidate(EncodeReference(key, values), child)
	}
	return nil
}

func listMarks(versions []merge.Version) (marks merge.ReferenceMarks) {
	for index := range versions {
		marks = append(marks, versions[index].Marks.GetList()...)
	}
	return marks
}

func isMove(presence merge.Version) bool {
	return presence.Priority != commit.Pending && presence.GetMove() != nil
}

func listDeleters(row *merge.Row) (deleters []causal.Dot) {
	for _, version := range row.GetPresence() {
		if version.IsDeletion() && version.Priority != commit.Pending {
			deleters = append(deleters, version.GetOrigin())
		}
	}
	return deleters
}

// moveDestination is the key that a commit gave a row by a primary key update.
type moveDestination struct {
	commit causal.Dot
	key    string
}

// scanDetachedChildren adds each row without a reference under the one that it had last.
func (r *Restoration) scanDetachedChildren(key *schema.ForeignKey, found *searchResult) error {
	if !slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return !key.Child.Columns[position].NotNull }) {
		return nil
	}
	sources := map[moveDestination][]byte{}
	err := r.source.ScanDeletedRows(key.Child.ID, func(source []byte, row *merge.Row) error {
		for _, presence := range row.GetPresence() {
			if isMove(presence) {
				sources[moveDestination{presence.GetOrigin(), string(presence.GetMove())}] = bytes.Clone(source)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.findNullReferences(key, func(childKey []byte, position int) error {
		childKey = bytes.Clone(childKey)
		trace := detachmentTrace{key: key, position: position, sources: sources, found: found}
		if err := r.traceDetachment(&trace, childKey, causal.Dot{}); err != nil || len(trace.Writers) == 0 {
			return err
		}
		prior, err := r.readPriorReference(key, childKey, &trace.Prior)
		child := candidate{key: childKey, writers: trace.Writers, prior: prior, previousKeys: trace.previousKeys}
		if reference := EncodeReference(key, prior); reference != "" {
			found.addCandidate(reference, child)
		} else if prior != nil {
			for _, subject := range trace.clearedSubjects {
				found.byClearedSubject[subject] = append(found.byClearedSubject[subject], child)
			}
		}
		return err
	})
}

// findNullReferences visits the shown children that have a NULL in key, with the result of findNullPosition. A former foreign key has no index.
func (r *Restoration) findNullReferences(key *schema.ForeignKey, visit func(childKey []byte, position int) error) error {
	if position := key.ChildIndex.Positions[0]; key.ColumnCount == 1 && slices.Contains(key.Parent.ReferencedBy, key) {
		prefix := key.Child.Columns[position].Type.AppendKey(nil, value.Null)
		return r.source.FindRows(key.Child, key.ChildIndex, prefix, func(childKey []byte) error { return visit(childKey, position) })
	}
	var projection merge.Projection
	return r.source.ScanRows(key.Child.ID, func(childKey []byte, row *merge.Row) error {
		values, err := projection.GetValues(key.Child, childKey, row)
		if position := findNullPosition(key, values); position >= 0 {
			return visit(childKey, position)
		}
		return err
	})
}

// findNullPosition returns the position of the first column of key that is NULL in child, or -1.
func findNullPosition(key *schema.ForeignKey, child []value.Value) int {
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if child != nil && child[position].IsNull() {
			return position
		}
	}
	return -1
}

// detachmentTrace is the merge.Detachment of one child, across its primary key updates.
type detachmentTrace struct {
	merge.Detachment
	key *schema.ForeignKey
	// position is that of the NULL column.
	position int
	// sources holds the previous key of each moved row of the table.
	sources      map[moveDestination][]byte
	previousKeys [][]byte
	// clearedSubjects has the merge.Version.ListClearedSubjects of the NULL versions whose records are collected.
	clearedSubjects []uint32
	found           *searchResult
}

// traceDetachment traces the NULL reference of the row at childKey or, unless move is zero, of the row that move took
// away from it.
func (r *Restoration) traceDetachment(trace *detachmentTrace, childKey []byte, move causal.Dot) error {
	table := trace.key.Child
	stored, err := r.source.GetRow(table.ID, childKey)
	if err != nil {
		return err
	}
	row := new(merge.Row) // the trace reads other rows of the table
	if err := row.Decode(stored.Append(nil)); err != nil {
		return err
	}
	timeline, err := r.readTimeline(table, childKey, row)
	if err != nil {
		return err
	} else if !move.IsZero() {
		row = timeline.ReadRemovedRow(move)
	}
	column := table.Columns[trace.position]
	register := row.GetRegister(column.ID)
	for _, writer := range timeline.TraceDetachment(&trace.Detachment, register) {
		if source := trace.sources[moveDestination{writer, string(childKey)}]; source != nil && writer != move {
			trace.previousKeys = append(trace.previousKeys, source)
			if err := r.traceDetachment(trace, source, writer); err != nil {
				return err
			}
		} else if subjects := listClearedSubjects(trace.key, register, writer); subjects != nil {
			trace.Writers, trace.clearedSubjects = append(trace.Writers, writer), append(trace.clearedSubjects, subjects...)
		} else if !row.HasPresenceFrom(writer) || isMergedDetachment(trace.key, register, writer) {
			trace.addUnknownWriter(register, writer)
			// A transaction writes an unchanged NULL only with its group, so this one has cleared the reference.
			if column.Group == "" && slices.ContainsFunc(register, func(version merge.Version) bool { return version.Dot == writer && version.Kind == commit.KindWrite }) {
				trace.Writers = append(trace.Writers, writer)
			}
			trace.found.addIncompleteRow(timeline, childKey, writer, table, []int{trace.position})
		}
	}
	trace.addFirstWriters(register)
	if !move.IsZero() {
		return nil
	}
	return trace.addPendingDetachments(childKey, timeline, register)
}

// addPendingDetachments adds the child at childKey under each reference that a branch cleared, and whose merged NULL in register is pending.
func (t *detachmentTrace) addPendingDetachments(childKey []byte, timeline *merge.Timeline, register []merge.Version) error {
	for _, version := range register {
		if version.Kind != commit.KindMerge || version.Priority != commit.Pending || !version.Value.IsNull() || version.Generation != register[0].Generation {
			continue
		}
		values, err := new(merge.Projection).GetValues(t.key.Child, childKey, timeline.GetRow())
		if err != nil {
			return err
		}
		prior := replaceReference(t.key, values, timeline.ReadClearedReferences(version.Dot))
		if reference := EncodeReference(t.key, prior); reference != "" {
			t.found.addCandidate(reference, candidate{key: childKey, writers: []causal.Dot{version.Dot}, prior: prior, hasPendingNull: true})
		} else if !timeline.HasRecord(version.Dot) && !version.Origin.IsZero() && version.HasDetachmentMark(t.key) {
			t.found.unknownWriters[version.Dot] = true
		}
	}
	return nil
}

// isMergedDetachment reports whether writer is a merge whose NULL in register a deletion on the branch has written.
func isMergedDetachment(key *schema.ForeignKey, register []merge.Version, writer causal.Dot) bool {
	return slices.ContainsFunc(register, func(version merge.Version) bool {
		return version.Dot == writer && version.Kind == commit.KindMerge && version.HasDetachmentMark(key)
	})
}

// addUnknownWriter adds writer to searchResult.unknownWriters, with the reverts that have written its NULL in register again.
func (t *detachmentTrace) addUnknownWriter(register []merge.Version, writer causal.Dot) {
	t.found.unknownWriters[writer] = true
	for _, version := range register {
		if version.Kind == commit.KindRevert && version.Origin == writer && version.Priority != commit.Pending {
			t.found.unknownWriters[version.Dot] = true
		}
	}
}

// addFirstWriters adds the commits whose NULL the versions of register repeat, unless the retained records have led to them.
func (t *detachmentTrace) addFirstWriters(register []merge.Version) {
	for _, version := range register {
		writer := version.GetFirstNullWriter()
		if writer.IsZero() || version.Priority == commit.Pending || version.Generation != register[0].Generation || slices.Contains(t.Writers, writer) {
			continue
		}
		if subjects := version.ListClearedSubjects(t.key); subjects != nil {
			t.Writers, t.clearedSubjects = append(t.Writers, writer), append(t.clearedSubjects, subjects...)
		} else {
			t.found.unknownWriters[writer] = true
		}
	}
}

func listClearedSubjects(key *schema.ForeignKey, register []merge.Version, writer causal.Dot) []uint32 {
	if index := slices.IndexFunc(register, func(version merge.Version) bool { return version.Dot == writer }); index >= 0 &&
		register[index].GetFirstNullWriter().IsZero() {
		return register[index].ListClearedSubjects(key)
	}
	return nil
}

// addMarkedChildren makes candidates of the rows in byClearedSubject that had reference.
func (s *searchResult) addMarkedChildren(key *schema.ForeignKey, reference string) {
	subject := merge.GetSubject(key, []byte(reference))
	if len(s.byClearedSubject[subject]) == 0 {
		return
	}
	var superseded merge.Row
	remaining := []byte(reference)
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		length := value.GetKeyLength(remaining)
		decoded, isReversible := value.DecodeKey(nil, remaining[:length])
		if remaining = remaining[length:]; !isReversible {
			return // no writer marks such a reference
		}
		superseded.AddVersion(merge.Version{Column: key.Child.Columns[position].ID, Value: decoded})
	}
	for _, child := range s.byClearedSubject[subject] {
		if child.prior = replaceReference(key, child.prior, &superseded); child.prior != nil {
			s.addCandidate(reference, child)
		}
	}
	delete(s.byClearedSubject, subject)
}

// readPriorReference returns a copy of the values of the child at childKey, with the versions of superseded in the columns of key.
func (r *Restoration) readPriorReference(key *schema.ForeignKey, childKey []byte, superseded *merge.Row) ([]value.Value, error) {
	row, err := r.source.GetRow(key.Child.ID, childKey)
	if err != nil {
		return nil, err
	}
	values, err := new(merge.Projection).GetValues(key.Child, childKey, row)
	return replaceReference(key, values, superseded), err
}

// replaceReference returns a copy of child with the versions of superseded in the columns of key. It returns nil if one of those
// has got another value than NULL since.
func replaceReference(key *schema.ForeignKey, child []value.Value, superseded *merge.Row) []value.Value {
	values := slices.Clone(child)
	for position := range values {
		column := key.Child.Columns[position]
		if register := superseded.GetRegister(column.ID); len(register) > 0 && slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], position) {
			if values[position] = merge.GetShownValue(column, register); !child[position].IsNull() && !bytes.Equal(values[position], child[position]) {
				return nil
			}
		}
		values[position] = bytes.Clone(values[position])
	}
	return values
}
