package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/wire"
)

const (
	// An entry is small below smallEntryWeight. The sealer combines small entries.
	smallEntryWeight = commit.SegmentOperationCount / 2
	// Bodies above maxInlineBodyBytes have a key of their own, so that reading headers does not load them.
	maxInlineBodyBytes = 4 << 10
)

// logEntry is one segment of the log. Entries are stored by position, in an order in which their commits
// can be applied.
type logEntry struct {
	segment commit.Segment // Bodies is nil if bodyID is set
	weight  int
	bodyID  uint64 // key in bodySpace, or zero
	summary []byte // to be written; see encodeLogSummary
}

// getWeight measures commits in operations, for deciding where a segment ends.
func getWeight(commits []commit.Commit) (weight int) {
	for index := range commits {
		weight += commits[index].GetWeight()
	}
	return weight
}

func newLogEntry(batch commit.Batch) logEntry {
	if batch.Segment == nil {
		batch.Segment = commit.EncodeSegment(batch.Commits)
	}
	weight := getWeight(batch.Commits)
	return logEntry{segment: *batch.Segment, weight: weight, summary: encodeLogSummary(batch.Commits, weight)}
}

func (e *logEntry) isSmall() bool { return e.weight < smallEntryWeight }

// moveBodies moves an entry's bodies to writes if they are large.
func (s *Store) moveBodies(moved *logEntry, writes layer) {
	if len(moved.segment.Bodies) <= maxInlineBodyBytes {
		return
	}
	moved.bodyID = s.lastBodyID.Add(1)
	bodies := new(run)
	bodies.add(encodeNumbers(moved.bodyID), moved.segment.Bodies)
	writes.addRun(bodySpace, bodies)
	moved.segment.Bodies = nil
}

// decodeLogEntry returns an entry that aliases encoded.
func decodeLogEntry(encoded []byte) (logEntry, error) {
	decoder := wire.NewReader(encoded)
	decoded := logEntry{weight: int(decoder.ReadUvarint()), bodyID: decoder.ReadUvarint()}
	decoded.segment = commit.Segment{Headers: decoder.ReadBytes(), Bodies: decoder.Remaining()}
	return decoded, markCorrupt(decoder.Err())
}

// loadSegment returns a copy of the entry's whole segment.
func (e *logEntry) loadSegment(source state) (segment *commit.Segment, err error) {
	segment = &commit.Segment{Headers: bytes.Clone(e.segment.Headers), Bodies: bytes.Clone(e.segment.Bodies)}
	if e.bodyID != 0 {
		segment.Bodies, err = source.get(bodySpace, encodeNumbers(e.bodyID))
	}
	return segment, err
}

// loadCommits returns the entry's commits, verified against their hashes.
func (e *logEntry) loadCommits(source state) ([]commit.Commit, error) {
	segment, err := e.loadSegment(source)
	if err != nil {
		return nil, err
	}
	commits, err := segment.Decode()
	return commits, markCorrupt(err)
}

func (e *logEntry) getRanges() ([]causal.Range, error) {
	ranges, err := commit.DecodeRanges(e.segment.Headers)
	return ranges, markCorrupt(err)
}

// write stores the entry at position, with its index keys and summary.
func (e *logEntry) write(batch *pebble.Batch, position uint64) error {
	encoded := make([]byte, 0, 16+len(e.segment.Headers)+len(e.segment.Bodies))
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(e.weight)), e.bodyID)
	encoded = append(wire.AppendBytes(encoded, e.segment.Headers), e.segment.Bodies...)
	return e.writeKeys(batch, position, encoded, encodeNumbers(position), e.summary)
}

// delete removes the entry at position, with its index keys, summary and bodies.
func (e *logEntry) delete(batch *pebble.Batch, position uint64) error {
	if e.bodyID != 0 {
		if err := batch.Delete(bodySpace.getKey(encodeNumbers(e.bodyID)), nil); err != nil {
			return err
		}
	}
	return e.writeKeys(batch, position, nil, nil, nil)
}

func (e *logEntry) writeKeys(batch *pebble.Batch, position uint64, entryValue, indexValue, summaryValue []byte) error {
	ranges, err := e.getRanges()
	if err != nil {
		return err
	}
	for _, held := range ranges {
		if err := writeOrDelete(batch, logIndexSpace.getKey(encodeNumbers(uint64(held.Epoch), held.Last)), indexValue); err != nil {
			return err
		}
	}
	if e.weight >= minSummarizedWeight {
		if err := writeOrDelete(batch, logSummarySpace.getKey(encodeNumbers(position)), summaryValue); err != nil {
			return err
		}
	}
	return writeOrDelete(batch, logSpace.getKey(encodeNumbers(position)), entryValue)
}

// scanLog calls visit for each entry from position first on, until visit returns an error. The entry
// aliases the cursor.
func scanLog(source state, first uint64, visit func(position uint64, stored *logEntry) error) (err error) {
	entries := source.newCursor(logSpace)
	defer closeCursor(entries, &err)
	for valid := entries.seek(encodeNumbers(first)); valid; valid = entries.next() {
		stored, err := decodeLogEntry(entries.getValue())
		if err != nil {
			return err
		}
		if err := visit(binary.BigEndian.Uint64(entries.getKey()), &stored); err != nil {
			return err
		}
	}
	return nil
}

func loadLastBodyID(reader pebble.Reader) (id uint64, err error) {
	bodies := newPebbleCursor(reader, bodySpace)
	defer closeCursor(bodies, &err)
	if bodies.seekBelow(nil) {
		id = binary.BigEndian.Uint64(bodies.getKey())
	}
	return id, nil
}

// splitBatch splits a batch that has no segment into parts of one segment each.
func splitBatch(batch commit.Batch) (parts []commit.Batch) {
	if batch.Segment != nil && len(batch.Commits) > 0 {
		return []commit.Batch{batch}
	}
	start, weight := 0, 0
	for index := range batch.Commits {
		weight += getWeight(batch.Commits[index : index+1])
		if weight >= commit.SegmentOperationCount || index == len(batch.Commits)-1 {
			parts = append(parts, commit.Batch{Commits: batch.Commits[start : index+1]})
			start, weight = index+1, 0
		}
	}
	return parts
}
