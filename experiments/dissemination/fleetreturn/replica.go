package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

// The costs of the real store, from docs/reference/performance.md.
const (
	bodyBytesPerOperation = 26
	// A merge of n operations takes n × mergeCostPerOperation, and a pass over the blocks that they touch. That is
	// mergeCostPerSeek each, until they are dense enough to share blocks, and at most mergeCostPerPass.
	mergeCostPerOperation = 7 * time.Microsecond
	mergeCostPerSeek      = 40 * time.Microsecond
	mergeCostPerPass      = 1500 * time.Millisecond
)

// segmentTable has the commits of every segment of a run, so that replicas share them and decode nothing.
type segmentTable struct {
	entries map[uint64]*logEntry // by the hash of the headers
	padding []byte
}

type logEntry struct {
	segment *commit.Segment
	commits []*commit.Commit
	weight  int
}

// encode returns an entry with real headers, and bodies of the right size.
func (t *segmentTable) encode(commits []*commit.Commit) *logEntry {
	entry, values := &logEntry{commits: commits}, make([]commit.Commit, len(commits))
	for index, added := range commits {
		values[index], entry.weight = *added, entry.weight+int(added.Clock)
	}
	bodyBytes := entry.weight * bodyBytesPerOperation
	t.padding = slices.Grow(append(t.padding[:0], 1), bodyBytes) // a first byte of 0 would mark the segment as abbreviated
	entry.segment = &commit.Segment{Headers: commit.EncodeHeaders(values), Bodies: t.padding[:bodyBytes]}
	t.entries[xxhash.Sum64(entry.segment.Headers)] = entry
	return entry
}

// modelReplica is a log without operations, which passes on stored segments and charges for merges as the store does.
// A commit's Clock holds its number of operations.
type modelReplica struct {
	replicationtest.LogOnlyReplica
	*replicationtest.Node
	network   *replicationtest.Network
	table     *segmentTable
	coreCount int

	graph     *causal.MemoryGraph
	epoch     causal.Epoch
	heads     causal.Coverage
	log       []*logEntry
	positions map[causal.Epoch][]int32

	// onShow is called with each commit that a merge adds.
	onShow                func(*commit.Commit)
	mergeCost             time.Duration
	encodedOperationCount int
}

func (r *modelReplica) GetGraph() *causal.Graph  { return r.graph.Graph }
func (r *modelReplica) Confirm(causal.Set) error { return nil }

// write adds a log entry of commitCount local commits with operationCount operations each.
func (r *modelReplica) write(commitCount, operationCount int) causal.Dot {
	record, _ := r.graph.GetRecord(r.epoch)
	var parents []causal.Dot
	for _, epoch := range slices.Sorted(maps.Keys(r.heads)) {
		parents = append(parents, causal.Dot{Epoch: epoch, Sequence: r.heads[epoch]})
	}
	var commits []*commit.Commit
	for range commitCount {
		record.Last++
		written := &commit.Commit{Header: commit.Header{
			Dot: causal.Dot{Epoch: r.epoch, Sequence: record.Last}, Parents: parents, Clock: causal.Clock(operationCount),
		}}
		if record.Last == 1 {
			written.Node = r.Name
		}
		written.Seal(record.Hash, commit.HashBody(nil))
		record.Hash, parents, commits = written.Hash, []causal.Dot{written.Dot}, append(commits, written)
	}
	r.addEntry(r.table.encode(commits))
	return parents[0]
}

func (r *modelReplica) addEntry(entry *logEntry) {
	records := map[causal.Epoch]causal.EpochRecord{}
	for _, added := range entry.commits {
		epoch := added.Dot.Epoch
		if added.Dot.Sequence <= uint64(len(r.positions[epoch])) {
			continue
		}
		for _, parent := range append(slices.Clip(added.Parents), added.GetPredecessor()) {
			if parent.Sequence > uint64(len(r.positions[parent.Epoch])) {
				panic(fmt.Sprintf("%s merges commit %s before its parent %s", r.Name, added.Dot, parent))
			}
			if r.heads[parent.Epoch] <= parent.Sequence {
				delete(r.heads, parent.Epoch)
			}
		}
		r.heads[epoch], r.positions[epoch] = added.Dot.Sequence, append(r.positions[epoch], int32(len(r.log)))
		records[epoch] = causal.EpochRecord{Epoch: epoch, Last: added.Dot.Sequence, Hash: added.Hash}
		r.onShow(added)
	}
	r.log = append(r.log, entry)
	r.graph.Update(maps.Values(records))
}

func (r *modelReplica) ApplyArriving(_ context.Context, batches []commit.Batch, _ func() []commit.Batch) (commit.ApplyResult, error) {
	var entries []*logEntry
	var weight time.Duration
	for _, batch := range batches {
		entry := r.table.entries[xxhash.Sum64(batch.Segment.Headers)]
		entries, weight = append(entries, entry), weight+time.Duration(entry.weight)
	}
	touchedFraction := 1 - math.Exp(-float64(weight*mergeCostPerSeek)/float64(mergeCostPerPass))
	cost := weight*mergeCostPerOperation + time.Duration(touchedFraction*float64(mergeCostPerPass))
	r.mergeCost, r.TaskDuration = r.mergeCost+cost, cost/time.Duration(r.coreCount)
	r.network.Schedule(r.TaskDuration, func() {
		for _, entry := range entries {
			r.addEntry(entry)
		}
	})
	return commit.ApplyResult{}, nil
}

func (r *modelReplica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	selection := map[causal.Epoch]causal.Range{}
	var positions []int32
	for _, selected := range ranges {
		selection[selected.Epoch], positions = selected, append(positions, r.positions[selected.Epoch][selected.First-1:selected.Last]...)
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	var pending []*commit.Commit
	var err error
	pendingWeight := 0
	emit := func(entry *logEntry) {
		if err == nil {
			err = visit(entry.segment)
		}
	}
	flush := func() {
		if len(pending) > 0 {
			r.encodedOperationCount += pendingWeight
			emit(r.table.encode(pending))
		}
		pending, pendingWeight = nil, 0
	}
	for index := 0; index < len(positions) && err == nil; index++ {
		entry := r.log[positions[index]]
		selected := slices.DeleteFunc(slices.Clone(entry.commits), func(held *commit.Commit) bool { return !selection[held.Dot.Epoch].Contains(held.Dot) })
		if len(selected) == len(entry.commits) && (len(positions) == 1 || entry.weight >= commit.SegmentOperationCount/2) {
			flush()
			emit(entry)
			continue
		}
		for _, added := range selected {
			pending, pendingWeight = append(pending, added), pendingWeight+int(added.Clock)
		}
		if pendingWeight >= commit.SegmentOperationCount {
			flush()
		}
	}
	flush()
	return err
}
