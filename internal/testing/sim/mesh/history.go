package mesh

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// The sizes of real operations (journal/mesh-flow-control.md).
const (
	// An offline operation takes bytesPerOperation. A live one takes bytesPerEdit in columns, which also need
	// columnOverheadBytes, or bytesPerRow in a segment of under minColumnOperationCount.
	bytesPerOperation, decodedBytesPerOperation                             = 20, 100
	bytesPerEdit, columnOverheadBytes, bytesPerRow, minColumnOperationCount = 32, 200, 64, 64
)

// history has every commit and segment of a run, so that replicas share them and decode nothing.
type history struct {
	writers []*writer            // by node
	entries map[uint64]*logEntry // by the hash of the headers
	// encodesEdits gives segments of live commits valid bodies, which a machine needs to split them.
	encodesEdits bool
	padding      []byte
	scratch      []commit.Commit
}

// writer is the one epoch of a node.
type writer struct {
	epoch   causal.Epoch
	commits []commit.Commit
	// writtenAt has the time of each commit, and totalWeights the operations that precede it or the end.
	writtenAt    []time.Duration
	totalWeights []int
	isOffline    bool
}

// The low bits of an epoch are the index of its node.
const nodeIndexMask = 1<<16 - 1

func getNodeIndex(epoch causal.Epoch) int { return int(epoch & nodeIndexMask) }

func (h *history) getCommits(run causal.Range) []commit.Commit {
	return h.writers[getNodeIndex(run.Epoch)].commits[run.First-1 : run.Last]
}

func (h *history) countOperations(run causal.Range) int {
	totals := h.writers[getNodeIndex(run.Epoch)].totalWeights
	return totals[run.Last] - totals[run.First-1]
}

// logEntry is a sequence of commits in causal order.
type logEntry struct {
	runs    []causal.Range
	weight  int
	segment *commit.Segment // nil until it is read, and for a small entry
}

func (e *logEntry) addRun(run causal.Range, weight int) {
	if last := len(e.runs) - 1; last >= 0 && e.runs[last].Epoch == run.Epoch {
		e.runs[last].Last = run.Last
	} else {
		e.runs = append(e.runs, run)
	}
	e.weight += weight
}

func (e *logEntry) isSmall() bool { return e.weight < commit.SegmentOperationCount/2 }

func (h *history) getPadding(byteCount int) []byte {
	if len(h.padding) < byteCount {
		h.padding = make([]byte, 2*byteCount)
		h.padding[0] = 1 // 0 would mark a segment as abbreviated
	}
	return h.padding[:byteCount]
}

// encodeEntry returns a segment with real headers, and bodies of the right size.
func (h *history) encodeEntry(entry *logEntry) *commit.Segment {
	if entry.segment != nil {
		return entry.segment
	}
	offlineWeight := 0
	h.scratch = h.scratch[:0]
	for _, run := range entry.runs {
		if h.scratch = append(h.scratch, h.getCommits(run)...); h.writers[getNodeIndex(run.Epoch)].isOffline {
			offlineWeight += h.countOperations(run)
		}
	}
	segment := &commit.Segment{Headers: commit.EncodeHeaders(h.scratch)}
	switch {
	case h.encodesEdits && offlineWeight == 0:
		segment.Bodies = commit.EncodeBodies(h.scratch)
	case entry.weight < minColumnOperationCount:
		segment.Bodies = h.getPadding(entry.weight * bytesPerRow)
	default:
		segment.Bodies = h.getPadding(columnOverheadBytes + offlineWeight*bytesPerOperation + (entry.weight-offlineWeight)*bytesPerEdit)
	}
	if h.entries[xxhash.Sum64(segment.Headers)] = entry; !entry.isSmall() {
		entry.segment = segment
	}
	return segment
}

// findEntry returns the commits of a segment. It decodes only those that a machine has encoded itself.
func (h *history) findEntry(segment *commit.Segment) (*logEntry, error) {
	if entry := h.entries[xxhash.Sum64(segment.Headers)]; entry != nil {
		return entry, nil
	}
	entry := new(logEntry)
	headers, err := commit.DecodeHeaders(segment.Headers)
	for _, header := range headers {
		run := causal.Range{Epoch: header.Dot.Epoch, First: header.Dot.Sequence, Last: header.Dot.Sequence}
		entry.addRun(run, h.countOperations(run))
	}
	return entry, err
}

// fillBody gives written a body that stands for operationCount operations.
func (h *history) fillBody(written *commit.Commit, operationCount int, random *rand.Rand) (bodyDigest [sha256.Size]byte) {
	if !h.encodesEdits || h.writers[getNodeIndex(written.Dot.Epoch)].isOffline {
		written.Body, written.OperationCount = h.getPadding(operationCount*decodedBytesPerOperation), operationCount
		return bodyDigest
	}
	content := make([]byte, operationCount*bytesPerEdit)
	for index := range content {
		content[index] = byte(random.Uint32())
	}
	operation := commit.Operation{Table: 1, Key: []byte{1}, Writes: []commit.Write{{Column: 1, Priority: commit.Direct, Value: value.FromBytes(content)}}}
	written.Body, written.OperationCount = commit.AppendOperation(nil, &operation), 1
	return commit.HashBody(written.Body)
}
