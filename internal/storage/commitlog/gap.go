package commitlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// ErrHistoryPending reports a request that needs a commit in a Gap.
var ErrHistoryPending = errors.New("this node shows the rows, but their history has not arrived yet; sync with a peer and try again")

// Gap is the commits whose effect one state sync has brought, and that the log has yet to receive. It is immutable.
type Gap struct {
	// Ranges is ordered by epoch.
	Ranges []GapRange
	// The positions from NextPosition up to EndPosition are reserved for the commits, so the log stays in causal order.
	NextPosition, EndPosition uint64
	// LacksRowHistory means that the rows lack the commits' history records too.
	LacksRowHistory bool
}

// GapRange is the commits of one epoch in a Gap.
type GapRange struct {
	causal.Range
	// PreviousHash is the chain hash before First. It is zero if that commit was pruned before it arrived.
	PreviousHash, LastHash causal.Hash
}

// findRange returns the range of epoch, which is zero if there is none.
func (g *Gap) findRange(epoch causal.Epoch) *GapRange {
	index, found := slices.BinarySearchFunc(g.Ranges, epoch, func(pending GapRange, epoch causal.Epoch) int { return cmp.Compare(pending.Epoch, epoch) })
	if !found {
		return &GapRange{}
	}
	return &g.Ranges[index]
}

// Contains reports whether dot is one of the gap's commits.
func (g *Gap) Contains(dot causal.Dot) bool {
	return !dot.IsZero() && g.findRange(dot.Epoch).Contains(dot)
}

// ListRanges returns the gap's commits, ordered by epoch.
func (g *Gap) ListRanges() []causal.Range {
	ranges := make([]causal.Range, len(g.Ranges))
	for index := range ranges {
		ranges[index] = g.Ranges[index].Range
	}
	return ranges
}

// Remove returns the gap without commits, and those of them that it contained. They must continue its hash chains, in
// causal order.
func (g *Gap) Remove(commits []commit.Commit) (_ *Gap, removed []commit.Commit, _ error) {
	rest := *g
	rest.Ranges, removed = slices.Clone(g.Ranges), make([]commit.Commit, 0, len(commits))
	for index := range commits {
		arrived := &commits[index]
		pending := rest.findRange(arrived.Dot.Epoch)
		switch {
		case !pending.Contains(arrived.Dot):
			continue
		case rest.Contains(arrived.GetPredecessor()) || slices.ContainsFunc(arrived.Parents, rest.Contains):
			return nil, nil, fmt.Errorf("%w: commit %s precedes one of its dependencies", commit.ErrInvalidSegment, arrived.Dot)
		case pending.PreviousHash != causal.Hash{} && !pending.PreviousHash.Matches(arrived.PreviousHash),
			arrived.Dot.Sequence == pending.Last && arrived.Hash != pending.LastHash:
			return nil, nil, fmt.Errorf("%w: commit %s is not the one whose rows a state sync brought", commit.ErrHashMismatch, arrived.Dot)
		}
		pending.First, pending.PreviousHash, removed = pending.First+1, arrived.Hash, append(removed, *arrived)
	}
	rest.Ranges = slices.DeleteFunc(rest.Ranges, GapRange.isEmpty)
	return &rest, removed, nil
}

func (r GapRange) isEmpty() bool { return r.First > r.Last }

// Gaps lists the gaps of a log by position, which is the order in which they are filled. It is immutable.
type Gaps []*Gap

// CountCommits returns the number of commits in the gaps.
func (gaps Gaps) CountCommits() (commitCount int64) {
	return causal.CountCommits(gaps.ListRanges())
}

// ListRanges returns the ranges of all gaps. An epoch can have several.
func (gaps Gaps) ListRanges() (ranges []causal.Range) {
	for _, gap := range gaps {
		ranges = append(ranges, gap.ListRanges()...)
	}
	return ranges
}

// Overlaps reports whether a commit of selected is in a gap.
func (gaps Gaps) Overlaps(selected causal.Range) bool {
	return slices.ContainsFunc(gaps, func(gap *Gap) bool { return gap.findRange(selected.Epoch).Overlaps(selected) })
}

// Contains reports whether dot is in a gap.
func (gaps Gaps) Contains(dot causal.Dot) bool {
	return slices.ContainsFunc(gaps, func(gap *Gap) bool { return gap.Contains(dot) })
}

// SelectLackingRowHistory returns the gaps with LacksRowHistory.
func (gaps Gaps) SelectLackingRowHistory() Gaps {
	return slices.DeleteFunc(slices.Clone(gaps), func(gap *Gap) bool { return !gap.LacksRowHistory })
}

// RemovePruned returns the gaps without the commits through getPruned of each epoch, and without empty gaps.
func (gaps Gaps) RemovePruned(getPruned func(causal.Epoch) uint64) (remaining Gaps) {
	for _, gap := range gaps {
		if slices.ContainsFunc(gap.Ranges, func(pending GapRange) bool { return pending.First <= getPruned(pending.Epoch) }) {
			gap = &Gap{slices.Clone(gap.Ranges), gap.NextPosition, gap.EndPosition, gap.LacksRowHistory}
			for index, pending := range gap.Ranges {
				if pruned := getPruned(pending.Epoch); pending.First <= pruned {
					gap.Ranges[index].First, gap.Ranges[index].PreviousHash = pruned+1, causal.Hash{}
				}
			}
			gap.Ranges = slices.DeleteFunc(gap.Ranges, GapRange.isEmpty)
		}
		if len(gap.Ranges) > 0 {
			remaining = append(remaining, gap)
		}
	}
	return remaining
}

// PositionRange is the positions of the log from First up to End.
type PositionRange struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// ListPositions returns the positions that are reserved for the commits of the gaps.
func (gaps Gaps) ListPositions() (reserved []PositionRange) {
	for _, gap := range gaps {
		reserved = append(reserved, PositionRange{gap.NextPosition, gap.EndPosition})
	}
	return reserved
}

// MayHaveFilled reports whether b can hold a commit for which reserved, an earlier result of ListPositions, had a position. Once a gap is
// filled, Seal can move its last commits to the next entry.
func (b *Block) MayHaveFilled(reserved []PositionRange) (_ bool, err error) {
	if len(reserved) == 0 {
		return false, nil
	}
	entries := kv.NewPebbleCursor(b.reader.source.Snapshot, kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	firstPosition := uint64(0)
	if entries.SeekBelow(kv.EncodeNumbers(b.position)) {
		firstPosition = binary.BigEndian.Uint64(entries.GetKey()) + 1
	}
	if b.reader.gaps.hasGapBetween(firstPosition, b.position) {
		firstPosition = b.position
	}
	return slices.ContainsFunc(reserved, func(pending PositionRange) bool { return pending.First <= b.position && firstPosition < pending.End }), nil
}

// hasGapBetween reports whether a gap lies between two positions, each of an entry or an end of the log.
func (gaps Gaps) hasGapBetween(left, right uint64) bool {
	return slices.ContainsFunc(gaps, func(gap *Gap) bool {
		return min(left, right) < gap.EndPosition && gap.EndPosition <= max(left, right)
	})
}

// Write replaces the stored gaps:
//
//	gap   = next position, end position, lacks row history (1 byte), range count, range...
//	range = first dot, last sequence, previous hash, last hash
func (gaps Gaps) Write(batch *pebble.Batch) error {
	var encoded []byte
	for _, gap := range gaps {
		encoded = append(binary.AppendUvarint(binary.AppendUvarint(encoded, gap.NextPosition), gap.EndPosition), 0)
		if gap.LacksRowHistory {
			encoded[len(encoded)-1] = 1
		}
		encoded = binary.AppendUvarint(encoded, uint64(len(gap.Ranges)))
		for _, pending := range gap.Ranges {
			encoded = binary.AppendUvarint(causal.AppendDot(encoded, causal.Dot{Epoch: pending.Epoch, Sequence: pending.First}), pending.Last)
			encoded = append(append(encoded, pending.PreviousHash[:]...), pending.LastHash[:]...)
		}
	}
	return kv.WriteOrDelete(batch, kv.GapsKey, encoded)
}

// LoadGaps returns the stored gaps.
func LoadGaps(source pebble.Reader) (gaps Gaps, _ error) {
	encoded, err := kv.GetValue(source, kv.GapsKey)
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		gap := &Gap{NextPosition: reader.ReadUvarint(), EndPosition: reader.ReadUvarint(), LacksRowHistory: reader.ReadUint8() != 0}
		for range reader.ReadCount() {
			first := causal.ReadDot(&reader)
			pending := GapRange{Range: causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: reader.ReadUvarint()}}
			copy(pending.PreviousHash[:], reader.ReadFixed(len(pending.PreviousHash)))
			copy(pending.LastHash[:], reader.ReadFixed(len(pending.LastHash)))
			gap.Ranges = append(gap.Ranges, pending)
		}
		gaps = append(gaps, gap)
	}
	return gaps, cmp.Or(err, kv.MarkCorrupt(reader.Err()))
}
