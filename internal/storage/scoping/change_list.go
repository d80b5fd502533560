package scoping

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// maxRunCount is the number of a server's starts after which a cursor gives a whole copy.
	maxRunCount    = 256
	changesPerPart = 1024
	// earlierChangeDivisor bounds the earlier changes that a listing repeats, as a fraction of its size. They let nodes with slightly
	// older cursors share it.
	earlierChangeDivisor = 128
)

// Change is a record that a scoped node must replace or evict.
type Change struct {
	derive.RowID
	// IsUnaltered is true if the scope holds exactly the stored versions, without a verdict.
	IsUnaltered bool
	// Writers is not empty if a node that had the record's previous Selection, and has applied these commits, has computed the new one by itself.
	// Fingerprint is then its GetFingerprint.
	Writers     []causal.Dot
	Fingerprint uint64
	// LastSequence is that of the first cursor which includes the change. It is zero in a whole copy.
	LastSequence uint64
	// Stored, unless nil, is the value that the view stores at the key.
	Stored []byte
}

func (c *Change) appendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(8+len(c.Key))), uint64(c.Table)), c.Key...)
	if buffer = causal.AppendDots(wire.AppendFlag(buffer, c.IsUnaltered), c.Writers); len(c.Writers) > 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, c.Fingerprint)
	}
	return buffer
}

func decodeChanges(encoded []byte, visit func(Change)) error {
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		key := wire.NewReader(reader.ReadBytes())
		change := Change{RowID: derive.RowID{Table: commit.TableID(key.ReadUint64()), Key: string(key.Remaining())}}
		if change.IsUnaltered, change.Writers = reader.ReadUint8() != 0, causal.ReadDots(&reader); len(change.Writers) > 0 {
			change.Fingerprint = reader.ReadUint64()
		}
		visit(change)
	}
	return kv.MarkCorrupt(reader.Finish())
}

// appendChange appends later to changes, or combines it with their last if that has its key. A node has the changes through knownSequence.
func appendChange(changes []Change, later Change, knownSequence uint64) []Change {
	if len(changes) == 0 || changes[len(changes)-1].Key != later.Key {
		return append(changes, later)
	}
	earlier := &changes[len(changes)-1]
	if earlier.LastSequence > knownSequence && len(later.Writers) > 0 {
		if later.Writers = slices.Concat(earlier.Writers, later.Writers); len(earlier.Writers) == 0 {
			later.Writers = nil
		}
	}
	*earlier = later
	return changes
}

// mergeChanges combines two lists of one table by ascending key; see appendChange. The result can alias either.
func mergeChanges(earlier, later []Change, knownSequence uint64) []Change {
	if len(earlier) == 0 {
		return later
	} else if len(later) == 0 {
		return earlier
	}
	merged := make([]Change, 0, len(earlier)+len(later))
	for _, change := range later {
		for ; len(earlier) > 0 && earlier[0].Key <= change.Key; earlier = earlier[1:] {
			merged = append(merged, earlier[0])
		}
		merged = appendChange(merged, change, knownSequence)
	}
	return append(merged, earlier...)
}

// tableChanges is changes by table, in any order until combine is called.
type tableChanges map[commit.TableID][]Change

func (t tableChanges) addChange(change Change) { t[change.Table] = append(t[change.Table], change) }

// combine sorts each table's changes by key, and leaves one for each; see appendChange.
func (t tableChanges) combine(pool concurrent.Pool, knownSequence uint64) error {
	tables := slices.Collect(maps.Keys(t))
	combined := make([][]Change, len(tables))
	err := pool.Run(len(tables), func(index int) error {
		changes := t[tables[index]]
		compare := func(left, right Change) int {
			return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.LastSequence, right.LastSequence))
		}
		if !slices.IsSortedFunc(changes, compare) {
			slices.SortStableFunc(changes, compare)
		}
		combined[index] = changes[:0]
		for _, change := range changes {
			combined[index] = appendChange(combined[index], change, knownSequence)
		}
		return nil
	})
	for index, table := range tables {
		t[table] = combined[index]
	}
	return err
}

// listState describes a stored list of numbered sets of changes. The list does not depend on what decides them.
//
// A sequence can also refer to a range of another list. Its key without a part number then has the sequence of that list at which the range starts.
type listState struct {
	// The list has the changes after firstSequence, through lastSequence. changeCount is their number, with that of the references.
	firstSequence, lastSequence, changeCount uint64
	// runs has the last cursor of each recent process that used the list.
	runs []scope.Cursor
}

func (s *listState) appendTo(buffer []byte) []byte {
	for _, number := range []uint64{s.firstSequence, s.lastSequence, s.changeCount, uint64(len(s.runs))} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	for _, run := range s.runs {
		buffer = run.Append(buffer)
	}
	return buffer
}

func readListState(reader *wire.Reader) listState {
	s := listState{firstSequence: reader.ReadUvarint(), lastSequence: reader.ReadUvarint(), changeCount: reader.ReadUvarint()}
	for range reader.ReadCount() {
		s.runs = append(s.runs, scope.ReadCursor(reader))
	}
	return s
}

// canContinue reports whether the list has every change after cursor.
func (s *listState) canContinue(cursor scope.Cursor) bool {
	return cursor.Sequence >= s.firstSequence &&
		slices.ContainsFunc(s.runs, func(run scope.Cursor) bool { return run.Run == cursor.Run && run.Sequence >= cursor.Sequence })
}

// listEarlierCursors returns Delta.Earlier for a request with cursor to the process run.
func (s *listState) listEarlierCursors(cursor scope.Cursor, run uint64) []scope.Cursor {
	earlier := s.runs[max(0, slices.IndexFunc(s.runs, func(listed scope.Cursor) bool { return listed.Run == cursor.Run })):]
	return slices.DeleteFunc(slices.Clone(earlier), func(listed scope.Cursor) bool { return listed.Run == run })
}

// setCursor records the last cursor of its run. It changes no copy of s.
func (s *listState) setCursor(cursor scope.Cursor) {
	runs := s.runs
	if len(runs) > 0 && runs[len(runs)-1].Run == cursor.Run {
		runs = runs[:len(runs)-1]
	}
	s.runs = append(slices.Clone(runs[max(0, len(runs)+1-maxRunCount):]), cursor)
}

// addSequence returns the writes of the next sequence. Unless it is nil, referenceStart is the start of the range that it refers to.
func (s *listState) addSequence(pool concurrent.Pool, changes [][]Change, referenceStart *uint64) (kv.SortedRuns, error) {
	s.lastSequence++
	var runs kv.SortedRuns
	if referenceStart != nil {
		runs, s.changeCount = kv.SortedRuns{new(kv.Run)}, s.changeCount+1
		runs[0].Add(kv.EncodeNumbers(s.lastSequence), kv.EncodeNumbers(*referenceStart))
	}
	var parts [][]Change
	for _, ofTable := range changes {
		parts, s.changeCount = slices.AppendSeq(parts, slices.Chunk(ofTable, changesPerPart)), s.changeCount+uint64(len(ofTable))
	}
	first := len(runs)
	runs = append(runs, make(kv.SortedRuns, len(parts))...)
	return runs, pool.Run(len(parts), func(number int) error {
		encoded := make([]byte, 0, 64*len(parts[number]))
		for index := range parts[number] {
			encoded = parts[number][index].appendTo(encoded)
		}
		runs[first+number] = new(kv.Run)
		runs[first+number].Add(kv.EncodeNumbers(s.lastSequence, uint64(number)), encoded)
		return nil
	})
}

func isReferenceKey(key []byte) bool { return len(key) == 8 }

// trimSequences returns the deletions of the oldest of the stored sequences, while the list has more than maxChangeCount changes.
func (s *listState) trimSequences(stored kv.Cursor, maxChangeCount uint64) (deletions *kv.Run, err error) {
	deletions = new(kv.Run)
	for valid := s.changeCount > maxChangeCount && stored.Seek(kv.EncodeNumbers(s.firstSequence+1)); valid && err == nil; valid = stored.Next() {
		sequence := binary.BigEndian.Uint64(stored.GetKey())
		if sequence > s.firstSequence && s.changeCount <= maxChangeCount {
			break
		}
		if deletions.Add(stored.GetKey(), nil); isReferenceKey(stored.GetKey()) {
			s.changeCount--
		} else {
			err = decodeChanges(stored.GetValue(), func(Change) { s.changeCount-- })
		}
		s.firstSequence = sequence
	}
	return deletions, err
}

// listReader reads a stored list.
type listReader struct {
	*listState
	stored kv.Cursor
}

// listReference is a sequence that refers to the changes of another list after start.
type listReference struct{ sequence, start uint64 }

// scanSequences visits the changes after one sequence through another, oldest first, until visit has returned false. It returns the references among them.
func (r listReader) scanSequences(after, through uint64, visit func(Change) bool) (references []listReference, err error) {
	needsMore := after < through
	for valid := needsMore && r.stored.Seek(kv.EncodeNumbers(after+1)); valid && needsMore && err == nil; valid = r.stored.Next() {
		sequence := binary.BigEndian.Uint64(r.stored.GetKey())
		if sequence > through {
			break
		} else if isReferenceKey(r.stored.GetKey()) {
			references = append(references, listReference{sequence, binary.BigEndian.Uint64(r.stored.GetValue())})
			continue
		}
		err = decodeChanges(r.stored.GetValue(), func(change Change) {
			change.LastSequence = sequence
			needsMore = needsMore && visit(change)
		})
	}
	return references, err
}

// listEarlierChanges returns the changes after afterSequence through sequence, and at most maxCount. They have no Writers, because a node accounts
// only for the omitted records that its tail wrote. The last reference through sequence ends at referredEnd, a sequence of referred.
func (r listReader) listEarlierChanges(sequence uint64, maxCount int, referred listReader, referredEnd uint64) (changes []Change, afterSequence uint64, _ error) {
	addChange := func(change Change) bool {
		change.Writers, change.LastSequence = nil, sequence
		changes = append(changes, change)
		return len(changes) <= maxCount
	}
	for first := sequence; sequence > r.firstSequence && first-sequence < uint64(maxCount); sequence-- {
		laterCount := len(changes)
		references, err := r.scanSequences(sequence-1, sequence, addChange)
		if err == nil && references != nil {
			_, err = referred.scanSequences(references[0].start, referredEnd, addChange)
			referredEnd = references[0].start
		}
		if err != nil || len(changes) > maxCount || referredEnd < referred.firstSequence {
			return changes[:laterCount], sequence, err
		}
	}
	return changes, sequence, nil
}
