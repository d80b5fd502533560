package mesh

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

const (
	// A merge takes mergeCostPerCommit, mergeCostPerOperation, and a pass over the blocks that its operations touch. That is
	// mergeCostPerSeek each, until they are dense enough to share blocks, and at most mergeCostPerPass.
	mergeCostPerCommit    = 5 * time.Microsecond
	mergeCostPerOperation = 7 * time.Microsecond
	mergeCostPerSeek      = 40 * time.Microsecond
	mergeCostPerPass      = 1500 * time.Millisecond
	syncDuration          = 2 * time.Millisecond
)

// replica is a log without operations, which passes on stored segments and charges for merges as the store does.
type replica struct {
	replicationtest.LogOnlyReplica
	*replicationtest.Node
	network   *replicationtest.Network
	history   *history
	index     int
	coreCount int

	graph  *causal.MemoryGraph
	epochs []heldEpoch // by node
	log    []*logEntry
	// onShow is called after each merge.
	onShow func()

	shownCount, mergedCount, mergeCount int64
	mergeCost                           time.Duration
}

// heldEpoch is what a replica holds of one epoch.
type heldEpoch struct {
	last   uint64
	isHead bool
	// positions has, for each log entry with commits of the epoch, the last of them.
	positions []logPosition
}

type logPosition struct{ last, entryIndex uint32 }

func (r *replica) GetGraph() *causal.Graph  { return r.graph.Graph }
func (r *replica) Confirm(causal.Set) error { return nil }

func (r *replica) shows(dot causal.Dot) bool {
	return r.epochs[getNodeIndex(dot.Epoch)].last >= dot.Sequence
}

// writeCommits adds a log entry of commitCount local commits with operationCount operations each, and returns the last.
func (r *replica) writeCommits(commitCount, operationCount int) causal.Dot {
	own := r.history.writers[r.index]
	var parents []causal.Dot
	for index, held := range r.epochs {
		if held.isHead {
			parents = append(parents, causal.Dot{Epoch: r.history.writers[index].epoch, Sequence: held.last})
		}
	}
	slices.SortFunc(parents, causal.Dot.Compare)
	run, millis := causal.Range{Epoch: own.epoch, First: uint64(len(own.commits) + 1)}, r.network.Now.Milliseconds()
	for range commitCount {
		run.Last = uint64(len(own.commits) + 1)
		written := commit.Commit{Header: commit.Header{
			Dot: causal.Dot{Epoch: own.epoch, Sequence: run.Last}, Parents: parents,
			Clock: causal.Clock(millis) << causal.ClockCounterBits, UnixMillis: millis, Author: "clinic",
		}}
		var previousHash causal.Hash
		if run.Last == 1 {
			written.Node = r.Name
		} else {
			previousHash = own.commits[run.Last-2].Hash
		}
		written.Seal(previousHash, r.history.fillBody(&written, operationCount, r.network.Random))
		own.totalWeights = append(own.totalWeights, own.totalWeights[run.Last-1]+operationCount)
		own.commits, own.writtenAt, parents = append(own.commits, written), append(own.writtenAt, r.network.Now), []causal.Dot{written.Dot}
	}
	r.addEntries([]*logEntry{{runs: []causal.Range{run}, weight: commitCount * operationCount}})
	return parents[0]
}

func (r *replica) addEntries(entries []*logEntry) {
	records := map[causal.Epoch]causal.EpochRecord{}
	for _, entry := range entries {
		for _, run := range entry.runs {
			held := &r.epochs[getNodeIndex(run.Epoch)]
			if run.First = max(run.First, held.last+1); run.First > run.Last {
				continue
			}
			commits := r.history.getCommits(run)
			r.shownCount += int64(r.history.countOperations(run))
			for index := range commits {
				r.addCommit(&commits[index])
			}
			held.positions = append(held.positions, logPosition{uint32(run.Last), uint32(len(r.log))})
			records[run.Epoch] = causal.EpochRecord{Epoch: run.Epoch, Last: run.Last, Hash: commits[len(commits)-1].Hash}
		}
		r.log = append(r.log, entry)
	}
	r.graph.Update(maps.Values(records))
}

func (r *replica) addCommit(added *commit.Commit) {
	own := &r.epochs[getNodeIndex(added.Dot.Epoch)]
	for _, parent := range added.Parents {
		held := &r.epochs[getNodeIndex(parent.Epoch)]
		if parent.Sequence > held.last || added.Dot.Sequence != own.last+1 {
			panic(fmt.Sprintf("%s merges commit %s before its predecessor or its parent %s", r.Name, added.Dot, parent))
		}
		held.isHead = held.isHead && held.last > parent.Sequence
	}
	own.last, own.isHead = added.Dot.Sequence, true
}

func (r *replica) ApplyArriving(_ context.Context, batches []commit.Batch, _ func() []commit.Batch) (commit.ApplyResult, error) {
	var entries []*logEntry
	var weight, commitCount time.Duration
	for _, batch := range batches {
		entry, err := r.history.findEntry(batch.Segment)
		if err != nil {
			return commit.ApplyResult{}, err
		}
		entries, weight, commitCount = append(entries, entry), weight+time.Duration(entry.weight), commitCount+time.Duration(causal.CountCommits(entry.runs))
	}
	touchedFraction := 1 - math.Exp(-float64(weight*mergeCostPerSeek)/float64(mergeCostPerPass))
	cost := commitCount*mergeCostPerCommit + weight*mergeCostPerOperation + time.Duration(touchedFraction*float64(mergeCostPerPass))
	r.mergeCost, r.mergeCount, r.TaskDuration = r.mergeCost+cost, r.mergeCount+1, syncDuration+cost/time.Duration(r.coreCount)
	r.network.Schedule(r.TaskDuration, func() {
		r.mergedCount += int64(commitCount)
		r.addEntries(entries)
		r.onShow()
	})
	return commit.ApplyResult{}, nil
}

func (r *replica) findEntryIndexes(ranges []causal.Range) (indexes []uint32) {
	for _, selected := range ranges {
		positions := r.epochs[getNodeIndex(selected.Epoch)].positions
		start, _ := slices.BinarySearchFunc(positions, uint32(selected.First), func(position logPosition, first uint32) int { return cmp.Compare(position.last, first) })
		for _, position := range positions[start:] {
			if indexes = append(indexes, position.entryIndex); uint64(position.last) >= selected.Last {
				break
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (r *replica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) (err error) {
	selection := make(map[causal.Epoch]causal.Range, len(ranges))
	for _, selected := range ranges {
		selection[selected.Epoch] = selected
	}
	combined := new(logEntry)
	flush := func() {
		if len(combined.runs) > 0 && err == nil {
			err = visit(r.history.encodeEntry(combined))
		}
		combined = new(logEntry)
	}
	for _, entryIndex := range r.findEntryIndexes(ranges) {
		entry := r.log[entryIndex]
		isWhole := !entry.isSmall() && !slices.ContainsFunc(entry.runs, func(run causal.Range) bool {
			return run.First < selection[run.Epoch].First || run.Last > selection[run.Epoch].Last
		})
		if isWhole {
			flush()
			combined = entry
		}
		for _, run := range entry.runs {
			selected := selection[run.Epoch]
			if run.First, run.Last = max(run.First, selected.First), min(run.Last, selected.Last); !selected.Overlaps(run) || run.First > run.Last {
				continue
			}
			// An entry can repeat commits that the log already has.
			if selected.First = run.Last + 1; !isWhole {
				combined.addRun(run, r.history.countOperations(run))
			}
			selection[run.Epoch] = selected
		}
		if isWhole || combined.weight >= commit.SegmentOperationCount {
			flush()
		}
		if err != nil {
			return err
		}
	}
	flush()
	return err
}
