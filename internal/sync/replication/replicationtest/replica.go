package replicationtest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/replication"
)

// segmentBodyBytes closes a segment at about the encoded size of a store's.
const segmentBodyBytes = 512 << 10

// MemoryReplica is a commit log without rows, cheap enough for hundreds of nodes. It starts with a commit
// that all such replicas share and never prunes, so it needs none of the snapshot methods.
type MemoryReplica struct {
	LogOnlyReplica
	// OnApply, if set, is called with the new commits of each Apply. An error refuses them all.
	OnApply func(added []*commit.Commit) error
	// OnDecode, if set, is called before each Apply takes the batches that have arrived since its start.
	OnDecode func()
	// Confirmed is all that Confirm was called with.
	Confirmed causal.Coverage
	// ReadCount counts the calls of ReadSegments.
	ReadCount int

	name      string
	random    *rand.Rand
	graph     *causal.MemoryGraph
	log       []*commit.Commit
	positions map[causal.Epoch][]int
	heads     []causal.Dot
	epoch     causal.Epoch
	lastLocal causal.Dot
}

// NewMemoryReplica returns a replica that draws its epochs and values from random.
func NewMemoryReplica(name string, random *rand.Rand) *MemoryReplica {
	replica := &MemoryReplica{
		Confirmed: causal.Coverage{}, name: name, random: random, graph: causal.NewMemoryGraph(), positions: map[causal.Epoch][]int{},
	}
	first := &commit.Commit{Header: commit.Header{Dot: causal.Dot{Epoch: 1, Sequence: 1}, Node: "founder"}}
	first.Seal(causal.Hash{}, commit.HashBody(nil))
	replica.Add(first)
	replica.OpenEpoch()
	return replica
}

// GetGraph implements replication.Replica.
func (r *MemoryReplica) GetGraph() *causal.Graph { return r.graph.Graph }

// GetLog returns the commits in the order of their arrival.
func (r *MemoryReplica) GetLog() []*commit.Commit { return r.log }

// OpenEpoch has the effect of a restart.
func (r *MemoryReplica) OpenEpoch() { r.epoch = causal.Epoch(r.random.Uint64() | 2) }

// Write adds a local commit with one value of valueBytes that do not compress.
func (r *MemoryReplica) Write(valueBytes int) *commit.Commit {
	content := make([]byte, 0, valueBytes+7)
	for len(content) < valueBytes {
		content = binary.LittleEndian.AppendUint64(content, r.random.Uint64())
	}
	record, _ := r.graph.GetRecord(r.epoch)
	written := &commit.Commit{
		Header: commit.Header{
			Dot: causal.Dot{Epoch: r.epoch, Sequence: record.Last + 1}, Parents: slices.Clone(r.heads),
			Clock: causal.Clock(len(r.log)), Author: "root", OperationCount: 1,
		},
		Body: commit.AppendOperation(nil, &commit.Operation{
			Table: 1, Key: binary.BigEndian.AppendUint32(nil, r.random.Uint32()),
			Writes: []commit.Write{{Column: 1, Priority: commit.Direct, Value: value.FromBytes(content[:valueBytes])}},
		}),
	}
	if record.Last == 0 {
		written.Node, written.Continues = r.name, r.lastLocal
	}
	written.Seal(record.Hash, commit.HashBody(written.Body))
	r.Add(written)
	r.lastLocal = written.Dot
	return written
}

// Add appends a commit whose dependencies are held, without checking it.
func (r *MemoryReplica) Add(added *commit.Commit) {
	dot := added.Dot
	record, isKnown := r.graph.GetRecord(dot.Epoch)
	if !isKnown {
		record = causal.EpochRecord{Epoch: dot.Epoch, Node: added.Node, Continues: added.Continues}
	}
	record.Last, record.Hash = dot.Sequence, added.Hash
	r.graph.Update(slices.Values([]causal.EpochRecord{record}))
	r.positions[dot.Epoch], r.log = append(r.positions[dot.Epoch], len(r.log)), append(r.log, added)
	r.heads = slices.DeleteFunc(r.heads, func(head causal.Dot) bool {
		return head == added.GetPredecessor() || slices.Contains(added.Parents, head)
	})
	r.heads = append(r.heads, dot)
	slices.SortFunc(r.heads, causal.Dot.Compare)
}

// ApplyArriving implements replication.Replica.
func (r *MemoryReplica) ApplyArriving(_ context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (result commit.ApplyResult, err error) {
	if r.OnDecode != nil {
		r.OnDecode()
	}
	batches = append(batches, takeMore()...)
	var added []*commit.Commit
	coverage := causal.Coverage{}
	isHeld := func(dot causal.Dot) bool { return coverage.Covers(dot) || r.graph.Covers(dot) }
	for _, batch := range batches {
		batch, err := batch.Decode(1)
		if err != nil {
			return commit.ApplyResult{}, &commit.SegmentError{Segment: batch.Segment, Err: err}
		}
		for index := range batch.Commits {
			offered := &batch.Commits[index]
			if isHeld(offered.Dot) {
				result.DuplicateCount++
				continue
			}
			for _, dependency := range append([]causal.Dot{offered.GetPredecessor()}, offered.Parents...) {
				if !isHeld(dependency) {
					return commit.ApplyResult{}, fmt.Errorf("commit %s precedes its dependency %s", offered.Dot, dependency)
				}
			}
			coverage.Add(offered.Dot)
			added = append(added, offered)
		}
	}
	if r.OnApply != nil {
		if err := r.OnApply(added); err != nil {
			return commit.ApplyResult{}, err
		}
	}
	for _, offered := range added {
		r.Add(offered)
	}
	result.AppliedCount = len(added)
	return result, nil
}

// ReadSegments implements replication.Replica.
func (r *MemoryReplica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	r.ReadCount++
	var positions []int
	for _, selected := range ranges {
		if selected.Last > uint64(len(r.positions[selected.Epoch])) {
			return fmt.Errorf("%w: %v", commitlog.ErrCommitNotFound, selected)
		}
		positions = append(positions, r.positions[selected.Epoch][selected.First-1:selected.Last]...)
	}
	slices.Sort(positions)
	var commits []commit.Commit
	bodyBytes := 0
	for index, position := range positions {
		commits, bodyBytes = append(commits, *r.log[position]), bodyBytes+len(r.log[position].Body)
		if bodyBytes >= segmentBodyBytes || index == len(positions)-1 {
			if err := visit(commit.EncodeSegment(commits)); err != nil {
				return err
			}
			commits, bodyBytes = nil, 0
		}
	}
	return nil
}

// Confirm implements replication.Replica.
func (r *MemoryReplica) Confirm(commits causal.Set) error {
	for _, confirmed := range r.graph.NewSet(commits).ListMissing(nil) {
		r.Confirmed.Add(causal.Dot{Epoch: confirmed.Epoch, Sequence: confirmed.Last})
	}
	return nil
}

// LogOnlyReplica is the part of replication.Replica that a replica without snapshots embeds.
type LogOnlyReplica struct{ replication.Replica }

// ExpectMerge implements replication.Replica.
func (LogOnlyReplica) ExpectMerge() {}

// GetGaps implements replication.Replica.
func (LogOnlyReplica) GetGaps() commitlog.Gaps { return nil }

// PrefersSnapshot implements replication.Replica.
func (LogOnlyReplica) PrefersSnapshot(context.Context, []causal.Range) bool { return false }
