// Package past computes the earlier states of a store, for AS OF and the change feed. Writes store nothing for it beyond the
// arrival log: that gives each commit the ordinal of its write, and a row's history gives each version the commits that wrote and
// superseded it. So each version has a range of ordinals, and a state is the versions whose range includes its ordinal.
package past

import (
	"cmp"
	"math"
	"sort"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/arrivallog"
)

// presentOrdinal stands for every write after a window. Its state is that of the view.
const presentOrdinal = math.MaxUint64 - 1

// window is the consecutive states from first through last. It is immutable.
type window struct {
	first, last uint64
	// commits is the set of state last.
	commits *causal.CommitSet
	// arrivals has the commits of the writes after first and through last, in their order.
	arrivals map[causal.Epoch][]arrival
}

type arrival struct {
	causal.Range
	ordinal uint64
}

// newWindow returns the window of state first and the following records.
func newWindow(log *arrivallog.Reader, first uint64, records []arrivallog.Record) (_ *window, err error) {
	w := &window{first: first, last: first + uint64(len(records)), arrivals: map[causal.Epoch][]arrival{}}
	for _, record := range records {
		for _, commits := range record.Commits {
			w.arrivals[commits.Epoch] = append(w.arrivals[commits.Epoch], arrival{commits, record.Ordinal})
		}
	}
	checkReads := log.Graph.WatchReads()
	w.commits, err = log.SelectCommits(w.last)
	return w, cmp.Or(err, checkReads())
}

// listRanges returns the commits of arrivals, with one range per epoch.
func (w *window) listRanges() (ranges []causal.Range) {
	for epoch, arrivals := range w.arrivals {
		ranges = append(ranges, causal.Range{Epoch: epoch, First: arrivals[0].First, Last: arrivals[len(arrivals)-1].Last})
	}
	causal.SortRanges(ranges)
	return ranges
}

// ordinalIndex maps commits to the ordinals of a window. It is not safe for concurrent use.
type ordinalIndex struct {
	*window
	// present is the commits of the view. A stored version of any other is in the base of a scope, which precedes the horizon.
	present *causal.CommitSet
	// recent is a direct-mapped cache of bounds. Epochs are random numbers.
	recent [64]epochBounds
	bounds map[causal.Epoch]epochBounds
}

// epochBounds has the last sequence numbers of an epoch in the first and the last state of a window, and in the view.
type epochBounds struct {
	epoch                      causal.Epoch
	atFirst, atLast, atPresent uint64
}

// getOrdinal returns first for a commit of that state, and presentOrdinal for one after the window.
func (x *ordinalIndex) getOrdinal(dot causal.Dot) uint64 {
	bounds := &x.recent[uint64(dot.Epoch)%uint64(len(x.recent))]
	if bounds.epoch != dot.Epoch {
		*bounds = x.findBounds(dot.Epoch)
	}
	if dot.Sequence <= bounds.atFirst || dot.Sequence > bounds.atPresent {
		return x.first
	} else if dot.Sequence > bounds.atLast {
		return presentOrdinal
	}
	arrivals := x.arrivals[dot.Epoch]
	return arrivals[sort.Search(len(arrivals)-1, func(index int) bool { return arrivals[index].Last >= dot.Sequence })].ordinal
}

func (x *ordinalIndex) isInFirst(dot causal.Dot) bool { return x.getOrdinal(dot) == x.first }
func (x *ordinalIndex) isInLast(dot causal.Dot) bool  { return x.getOrdinal(dot) <= x.last }

func (x *ordinalIndex) findBounds(epoch causal.Epoch) epochBounds {
	bounds, isKnown := x.bounds[epoch]
	if !isKnown {
		last := x.commits.GetLast(epoch)
		if bounds = (epochBounds{epoch, last, last, x.present.GetLast(epoch)}); len(x.arrivals[epoch]) > 0 {
			bounds.atFirst = x.arrivals[epoch][0].First - 1
		}
		if x.bounds == nil {
			x.bounds = map[causal.Epoch]epochBounds{}
		}
		x.bounds[epoch] = bounds
	}
	return bounds
}
