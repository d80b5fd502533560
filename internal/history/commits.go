package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

func describeHeader(view *store.View, arrivals *arrivallog.Reader, header *commit.Header) (Commit, error) {
	account, user := commit.SplitAuthor(header.Author)
	described := Commit{
		ID: header.Dot, Node: view.GetNodeName(header.Dot), Author: account, User: user, Time: time.UnixMilli(header.UnixMillis).UTC(),
		Kind: header.Kind.String(), Message: header.Message, Parents: append([]causal.Dot{}, header.Parents...), RowCount: header.OperationCount,
	}
	arrival, err := arrivals.FindCommit(header.Dot)
	if arrival != nil {
		described.ArrivalTime = arrival.GetTime()
	}
	return described, err
}

// classifyLogError gives an unknown commit the class ErrNotFound, and a pruned one the class prunedClass.
func classifyLogError(err, prunedClass error) error {
	switch {
	case errors.Is(err, commitlog.ErrCommitNotFound):
		return NewError(ErrNotFound, "%w", err)
	case errors.Is(err, commitlog.ErrPruned):
		return NewError(prunedClass, "%w", err)
	}
	return err
}

// checkRetainedInScope refuses, on a scoped node, a request for a commit that its log lacks.
func checkRetainedInScope(view *store.View, dot causal.Dot) error {
	if view.GetScope() == nil || view.Store.GetGraph().Covers(dot) && !view.IsPruned(dot) {
		return nil
	}
	return view.CheckFullNode("the history of commit " + dot.String())
}

// GetCommit describes a retained commit. It returns ErrNotFound for an unknown or pruned one.
func GetCommit(view *store.View, id string) (Commit, error) {
	dot, err := ParseCommitID(id)
	if err != nil {
		return Commit{}, err
	}
	if err := checkRetainedInScope(view, dot); err != nil {
		return Commit{}, err
	} else if view.GetGaps().Contains(dot) {
		return Commit{}, NewError(ErrRefused, "commit %s: %w", dot, commitlog.ErrHistoryPending)
	}
	described, err := DescribeCommits(context.Background(), view, []causal.Dot{dot})
	if err == nil && described[dot].IsPruned {
		err = NewError(ErrNotFound, "%w: %s", commitlog.ErrPruned, dot)
	}
	return described[dot], err
}

// DescribeCommits describes applied commits, pruned or not. It decodes each block of the log at most once.
func DescribeCommits(ctx context.Context, view *store.View, dots []causal.Dot) (map[causal.Dot]Commit, error) {
	described := make(map[causal.Dot]Commit, len(dots))
	for _, dot := range dots {
		described[dot] = Commit{ID: dot, Node: view.GetNodeName(dot), Parents: []causal.Dot{}, IsPruned: true}
	}
	blocks, err := findBlocks(view, slices.SortedFunc(slices.Values(dots), causal.Dot.Compare))
	if err != nil {
		return nil, classifyLogError(err, ErrNotFound)
	}
	var mutex sync.Mutex
	arrivals := view.NewArrivalReader()
	return described, concurrent.RunOnAllCores(ctx, len(blocks), func(index int) error {
		headers, err := blocks[index].GetHeaders()
		mutex.Lock()
		defer mutex.Unlock()
		for position := range headers {
			if _, isRequested := described[headers[position].Dot]; isRequested && err == nil {
				described[headers[position].Dot], err = describeHeader(view, arrivals, &headers[position])
			}
		}
		return err
	})
}

// findBlocks returns the distinct blocks that hold the retained commits among dots, which are sorted.
func findBlocks(view *store.View, dots []causal.Dot) (blocks []*commitlog.Block, err error) {
	isFound := map[causal.Range]bool{} // by a block's first range
	var current []causal.Range
	for _, dot := range dots {
		if containsDot(current, dot) || view.IsOutsideCommit(dot) {
			continue
		}
		block, err := view.FindLogBlock(dot)
		if errors.Is(err, commitlog.ErrPruned) || errors.Is(err, commitlog.ErrHistoryPending) {
			continue
		} else if err != nil {
			return nil, err
		}
		if current, err = block.GetRanges(); err != nil {
			return nil, err
		}
		if !isFound[current[0]] {
			isFound[current[0]], blocks = true, append(blocks, block)
		}
	}
	return blocks, nil
}

func containsDot(ranges []causal.Range, dot causal.Dot) bool {
	return slices.ContainsFunc(ranges, func(held causal.Range) bool { return held.Contains(dot) })
}

// errStopScan ends a scan of the store early.
var errStopScan = errors.New("scan stopped")

func ignoreStop(err error) error {
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// logSuffix is the commits that this node applied after a given one.
type logSuffix struct {
	ranges map[causal.Epoch]causal.Range
	// weight is an upper bound of the operations that reading the commits decodes.
	weight int
	// skipsCommits means that ranges include pruned commits, whose rows a state sync brought.
	skipsCommits bool
}

func (s *logSuffix) contains(dot causal.Dot) bool {
	held, found := s.ranges[dot.Epoch]
	return found && dot.Sequence >= held.First
}

// prepend adds commits that precede all others of their epoch in the suffix.
func (s *logSuffix) prepend(earlier causal.Range) {
	s.skipsCommits = s.skipsCommits || earlier.Last+1 < s.ranges[earlier.Epoch].First
	earlier.Last = max(earlier.Last, s.ranges[earlier.Epoch].Last)
	s.ranges[earlier.Epoch] = earlier
}

// findLogSuffix returns the commits after dot, a retained commit. It stops early, with an incomplete result,
// once the weight exceeds maxWeight.
func findLogSuffix(view *store.View, dot causal.Dot, maxWeight int) (logSuffix, error) {
	suffix := logSuffix{ranges: map[causal.Epoch]causal.Range{}}
	if _, err := view.FindLogBlock(dot); err != nil {
		return suffix, classifyLogError(err, ErrNotFound)
	}
	return suffix, ignoreStop(view.ScanLog(true, func(block *commitlog.Block) error {
		ranges, err := block.GetRanges()
		if err != nil {
			return err
		}
		if containsDot(ranges, dot) {
			headers, err := block.GetHeaders()
			for index := len(headers) - 1; index >= 0 && headers[index].Dot != dot; index-- {
				later := headers[index].Dot
				suffix.prepend(causal.Range{Epoch: later.Epoch, First: later.Sequence, Last: later.Sequence})
				suffix.weight += max(1, headers[index].OperationCount)
			}
			return cmp.Or(err, errStopScan)
		}
		for _, held := range ranges {
			suffix.prepend(held)
		}
		if suffix.weight += block.GetWeight(); suffix.weight > maxWeight {
			return errStopScan
		}
		return nil
	}))
}
