package commitlog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

const (
	// An entry is small below smallEntryWeight. The sealer combines small entries.
	smallEntryWeight = commit.SegmentOperationCount / 2
	// minLargeValueWeight is the least mean weight of the operations in an entry of large values. It equals 64 KiB.
	minLargeValueWeight = 128
	// Bodies above maxInlineBodyBytes have a key of their own, so that reading headers does not load them.
	maxInlineBodyBytes = 4 << 10
	// maxBodyPartBytes bounds a value, of which Pebble holds several copies while it writes or compacts a table.
	maxBodyPartBytes = 4 << 20
)

// Entry is one segment of the log. Entries are stored by position, in an order in which their commits
// can be applied.
type Entry struct {
	Segment commit.Segment // Bodies is nil if bodyID is set
	Weight  int
	bodyID  uint64 // key in kv.BodySpace, or zero
	// laterPartCount counts the keys of kv.BodySpace that continue the bodies: bodyID, and an ordinal from 1.
	laterPartCount uint64
	Summary        []byte // to be written; see EncodeSummary
}

// GetWeight measures commits in operations, for deciding where a segment ends.
func GetWeight(commits []commit.Commit) (weight int) {
	for index := range commits {
		weight += commits[index].GetWeight()
	}
	return weight
}

func NewEntry(batch commit.Batch) Entry {
	if batch.Segment == nil {
		batch.Segment = commit.EncodeSegment(batch.Commits)
	}
	weight := GetWeight(batch.Commits)
	return Entry{Segment: *batch.Segment, Weight: weight, Summary: EncodeSummary(batch.Commits, weight)}
}

func (e *Entry) isSmall() bool { return e.Weight < smallEntryWeight && !e.consistsOfLargeValues() }

// consistsOfLargeValues reports whether combining e would rewrite much, and compress it no better (journal/large-values.md).
func (e *Entry) consistsOfLargeValues() bool {
	if e.Weight < minLargeValueWeight {
		return false
	}
	size, err := e.Segment.DecodeSize()
	return err == nil && size.OperationCount > 0 && e.Weight >= minLargeValueWeight*max(size.OperationCount, size.CommitCount)
}

// MoveBodies moves an entry's bodies to writes if they are large.
func (l *Log) MoveBodies(moved *Entry, writes kv.Layer) {
	for part := range moved.splitLargeBodies() {
		l.appendBodyPart(moved, part, writes)
	}
}

func (e *Entry) splitLargeBodies() iter.Seq[[]byte] {
	bodies := e.Segment.Bodies
	if len(bodies) <= maxInlineBodyBytes {
		bodies = nil
	}
	return slices.Chunk(bodies, maxBodyPartBytes)
}

// AppendBodies adds a result of commit.EncodeBodies to writes, as the next operations of an entry without inline bodies.
func (l *Log) AppendBodies(entry *Entry, bodies []byte, writes kv.Layer) {
	if entry.bodyID != 0 {
		bodies = bodies[1:] // only the first has a version
	}
	for part := range slices.Chunk(bodies, maxBodyPartBytes) {
		l.appendBodyPart(entry, part, writes)
	}
}

func (l *Log) appendBodyPart(entry *Entry, part []byte, writes kv.Layer) {
	if entry.bodyID == 0 {
		entry.bodyID, entry.Segment.Bodies = l.lastBodyID.Add(1), nil
	} else {
		entry.laterPartCount++
	}
	written := new(kv.Run)
	written.Add(entry.getBodyKey(entry.laterPartCount), part)
	writes.AddRun(kv.BodySpace, written)
}

func (e *Entry) getBodyKey(ordinal uint64) []byte {
	if ordinal == 0 {
		return kv.EncodeNumbers(e.bodyID)
	}
	return kv.EncodeNumbers(e.bodyID, ordinal)
}

func (e *Entry) listBodyKeys() (keys [][]byte) {
	for ordinal := uint64(0); e.bodyID != 0 && ordinal <= e.laterPartCount; ordinal++ {
		keys = append(keys, e.getBodyKey(ordinal))
	}
	return keys
}

// decodeLogEntry returns an entry that aliases encoded.
func decodeLogEntry(encoded []byte) (Entry, error) {
	decoder := wire.NewReader(encoded)
	decoded := Entry{Weight: int(decoder.ReadUvarint()), bodyID: decoder.ReadUvarint()}
	if decoded.Segment.Headers = decoder.ReadBytes(); decoded.bodyID != 0 && len(decoder.Remaining()) > 0 {
		decoded.laterPartCount = uint64(decoder.ReadNumber(decoded.Weight))
	}
	decoded.Segment.Bodies = decoder.Remaining()
	return decoded, kv.MarkCorrupt(decoder.Err())
}

// loadSegment returns a copy of the entry's whole segment.
func (e *Entry) loadSegment(source kv.State) (segment *commit.Segment, err error) {
	segment = &commit.Segment{Headers: bytes.Clone(e.Segment.Headers), Bodies: bytes.Clone(e.Segment.Bodies)}
	if e.laterPartCount == 0 {
		err = e.scanBodyParts(source, func(part []byte) error { segment.Bodies = part; return nil })
	} else if bodyBytes, measureErr := e.MeasureBodies(source); measureErr != nil {
		err = measureErr
	} else {
		segment.Bodies = make([]byte, 0, bodyBytes)
		err = e.scanBodyParts(source, func(part []byte) error { segment.Bodies = append(segment.Bodies, part...); return nil })
	}
	if err != nil {
		return nil, err
	}
	return segment, nil
}

// IsSplitWithin reports whether the entry's bodies are stored in several parts, and selection has all of its commits.
func (e *Entry) IsSplitWithin(selection RangeSet) bool {
	if e.laterPartCount == 0 {
		return false
	}
	held, err := e.getRanges()
	return err == nil && selection.containsAll(held)
}

// CountBodyParts returns the number of parts in which the bodies are stored. It is zero if they are inline.
func (e *Entry) CountBodyParts() int { return len(e.listBodyKeys()) }

// ReadBodyPart returns a copy of the part at index.
func (e *Entry) ReadBodyPart(source kv.State, index int) ([]byte, error) {
	return source.Get(kv.BodySpace, e.getBodyKey(uint64(index)))
}

// MeasureBodies returns the total length of the parts, each of which it reads.
func (e *Entry) MeasureBodies(source kv.State) (byteCount int, err error) {
	err = e.scanBodyParts(source, func(part []byte) error { byteCount += len(part); return nil })
	return byteCount, err
}

// BodyParts passes a copy of each part of a segment's bodies to visit, until that returns an error. It can be called repeatedly.
type BodyParts func(visit func(part []byte) error) error

func (e *Entry) scanBodyParts(source kv.State, visit func(part []byte) error) error {
	for _, key := range e.listBodyKeys() {
		part, err := source.Get(kv.BodySpace, key)
		if err == nil {
			err = visit(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// LoadCommits returns the entry's commits, verified against their hashes.
func (e *Entry) LoadCommits(source kv.State) ([]commit.Commit, error) {
	segment, err := e.loadSegment(source)
	if err != nil {
		return nil, err
	}
	commits, err := segment.Decode()
	return commits, kv.MarkCorrupt(err)
}

// VerifyCommits is LoadCommits, except that it omits the body of a large commit.
func (e *Entry) VerifyCommits(source kv.State) ([]commit.Commit, error) {
	segment, err := e.loadSegment(source)
	if err != nil {
		return nil, err
	}
	commits, err := segment.VerifyCommits()
	return commits, kv.MarkCorrupt(err)
}

func (e *Entry) getRanges() ([]causal.Range, error) {
	ranges, err := commit.DecodeRanges(e.Segment.Headers)
	return ranges, kv.MarkCorrupt(err)
}

// Write stores the entry at position, with its index keys and summary.
func (e *Entry) Write(batch *pebble.Batch, position uint64) error {
	encoded := make([]byte, 0, 16+len(e.Segment.Headers)+len(e.Segment.Bodies))
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(e.Weight)), e.bodyID)
	encoded = append(wire.AppendBytes(encoded, e.Segment.Headers), e.Segment.Bodies...)
	if e.laterPartCount > 0 {
		encoded = binary.AppendUvarint(encoded, e.laterPartCount)
	}
	return e.writeKeys(batch, position, encoded, kv.EncodeNumbers(position), e.Summary)
}

// delete removes the entry at position, with its index keys, summary and bodies.
func (e *Entry) delete(batch *pebble.Batch, position uint64) error {
	for _, key := range e.listBodyKeys() {
		if err := batch.Delete(kv.BodySpace.GetKey(key), nil); err != nil {
			return err
		}
	}
	return e.writeKeys(batch, position, nil, nil, nil)
}

func (e *Entry) writeKeys(batch *pebble.Batch, position uint64, entryValue, indexValue, summaryValue []byte) error {
	ranges, err := e.getRanges()
	if err != nil {
		return err
	}
	for _, held := range ranges {
		if err := kv.WriteOrDelete(batch, kv.LogIndexSpace.GetKey(kv.EncodeNumbers(uint64(held.Epoch), held.Last)), indexValue); err != nil {
			return err
		}
	}
	if e.Weight >= minSummarizedWeight {
		if err := kv.WriteOrDelete(batch, kv.LogSummarySpace.GetKey(kv.EncodeNumbers(position)), summaryValue); err != nil {
			return err
		}
	}
	return kv.WriteOrDelete(batch, kv.LogSpace.GetKey(kv.EncodeNumbers(position)), entryValue)
}

// ScanEntries calls visit for each entry from position first on, until visit returns an error. The entry
// aliases the cursor.
func ScanEntries(source kv.State, first uint64, visit func(position uint64, stored *Entry) error) (err error) {
	entries := source.NewCursor(kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	for valid := entries.Seek(kv.EncodeNumbers(first)); valid; valid = entries.Next() {
		stored, err := decodeLogEntry(entries.GetValue())
		if err != nil {
			return err
		}
		if err := visit(binary.BigEndian.Uint64(entries.GetKey()), &stored); err != nil {
			return err
		}
	}
	return nil
}

func loadLastBodyID(reader pebble.Reader) (id uint64, err error) {
	bodies := kv.NewPebbleCursor(reader, kv.BodySpace)
	defer kv.CloseCursor(bodies, &err)
	if bodies.SeekBelow(nil) {
		id = binary.BigEndian.Uint64(bodies.GetKey())
	}
	return id, nil
}

// SplitBatch splits a batch that has no segment into parts of one segment each.
func SplitBatch(batch commit.Batch) (parts []commit.Batch) {
	if batch.Segment != nil && len(batch.Commits) > 0 {
		return []commit.Batch{batch}
	}
	start, weight := 0, 0
	for index := range batch.Commits {
		weight += GetWeight(batch.Commits[index : index+1])
		if weight >= commit.SegmentOperationCount || index == len(batch.Commits)-1 {
			parts = append(parts, commit.Batch{Commits: batch.Commits[start : index+1]})
			start, weight = index+1, 0
		}
	}
	return parts
}

// SpillBodies moves the large bodies of entries to new tables.
func (l *Log) SpillBodies(pool concurrent.Pool, spilled *kv.Spill, entries []Entry) error {
	bodies := kv.Layer{}
	for index := range entries {
		for part := range entries[index].splitLargeBodies() {
			l.appendBodyPart(&entries[index], part, bodies)
			if _, byteCount := bodies.Measure(); byteCount >= spilled.TableBytes*3/4 {
				if err := spilled.AddLayer(pool, bodies); err != nil {
					return err
				}
				clear(bodies)
			}
		}
	}
	return spilled.AddLayer(pool, bodies)
}
