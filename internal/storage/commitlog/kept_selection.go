package commitlog

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// SkippedError is ErrPruned for ranges of which the log still holds commits through an epoch's Pruned.
type SkippedError struct {
	// Dots has the last of the missing commits that directly follow those which SelectKept has selected, for each epoch with any.
	Dots []causal.Dot
}

func (*SkippedError) Error() string { return ErrPruned.Error() }

// Unwrap returns ErrPruned.
func (*SkippedError) Unwrap() error { return ErrPruned }

// SelectKept returns the commits of ranges that the log holds, and that depend on no missing commit of ranges. It returns ranges
// and no SkippedError if none of them can be a kept commit, or if none is missing.
func (r *Reader) SelectKept(ranges []causal.Range) (selected []causal.Range, skipped *SkippedError, err error) {
	if !slices.ContainsFunc(ranges, func(requested causal.Range) bool {
		record, _ := r.log.graph.GetRecord(requested.Epoch)
		return max(requested.First, record.GetLastExpired()+1) <= min(requested.Last, record.Pruned)
	}) {
		return ranges, nil, nil
	}
	// firstBlocked has the first commit of each epoch that the log holds and that is not selected.
	remaining, firstBlocked := newRangeSet(ranges), map[causal.Epoch]uint64{}
	err = ScanEntries(r.source, 0, func(_ uint64, stored *Entry) error {
		held, err := stored.getRanges()
		if err != nil || !slices.ContainsFunc(held, remaining.overlaps) {
			return err
		}
		headers, err := commit.DecodeHeaders(stored.Segment.Headers)
		for index := range headers {
			switch header := &headers[index]; {
			case !remaining.contains(header.Dot) || r.log.isPruned(header.Dot) || firstBlocked[header.Dot.Epoch] != 0:
			case remaining.contains(header.GetPredecessor()) || slices.ContainsFunc(header.Parents, remaining.contains):
				firstBlocked[header.Dot.Epoch] = header.Dot.Sequence
			default:
				remaining[header.Dot.Epoch] = causal.Range{Epoch: header.Dot.Epoch, First: header.Dot.Sequence + 1, Last: remaining[header.Dot.Epoch].Last}
			}
		}
		return kv.MarkCorrupt(err)
	})
	var dots []causal.Dot
	for _, requested := range ranges {
		record, _ := r.log.graph.GetRecord(requested.Epoch)
		next, lastMissing := remaining[requested.Epoch].First, min(requested.Last, record.Pruned)
		if blocked := firstBlocked[requested.Epoch]; blocked != 0 {
			lastMissing = min(lastMissing, blocked-1)
		}
		if next <= lastMissing {
			dots = append(dots, causal.Dot{Epoch: requested.Epoch, Sequence: lastMissing})
		}
		if requested.Last = next - 1; requested.First <= requested.Last {
			selected = append(selected, requested)
		}
	}
	if err != nil || len(dots) == 0 {
		return ranges, nil, err
	}
	return selected, &SkippedError{dots}, nil
}
