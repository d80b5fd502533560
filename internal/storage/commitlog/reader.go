package commitlog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// ReadSegments calls visit with segments that hold exactly the commits in ranges, in causal order, until
// visit returns an error. ranges has at most one range per epoch. Stored segments are passed on without
// decoding where possible. It fails before the first call if a commit is unknown, pruned or in a gap.
// Commits with large values come as late as their descendants allow. visit must not modify a segment.
func (r *Reader) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	return r.StreamSegments(ranges, visit, nil)
}

// StreamSegments is ReadSegments, except that a segment of several megabytes goes to visitParts, if that is not nil,
// and is never in memory as a whole. The arguments of visitParts are valid during the call.
func (r *Reader) StreamSegments(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func(headers []byte, bodies BodyParts) error) (err error) {
	positions, err := r.findPositions(ranges)
	if err != nil {
		return err
	}
	return r.CombineSegments(newRangeSet(ranges), visit, func(combiner *SegmentCombiner) error {
		combiner.emitParts = visitParts
		return combiner.addSmallCommitsFirst(positions)
	})
}

type RangeSet map[causal.Epoch]causal.Range

func newRangeSet(ranges []causal.Range) RangeSet {
	set := make(RangeSet, len(ranges))
	for _, selected := range ranges {
		set[selected.Epoch] = selected
	}
	return set
}

// extendRange adds commits that directly follow those of their epoch in s.
func (s RangeSet) extendRange(added causal.Range) {
	if earlier, hasEarlier := s[added.Epoch]; hasEarlier {
		added.First = earlier.First
	}
	s[added.Epoch] = added
}

func (s RangeSet) contains(dot causal.Dot) bool { return !dot.IsZero() && s[dot.Epoch].Contains(dot) }

func (s RangeSet) containsAll(ranges []causal.Range) bool {
	return !slices.ContainsFunc(ranges, func(held causal.Range) bool {
		return held.First < s[held.Epoch].First || held.Last > s[held.Epoch].Last
	})
}

func (s RangeSet) overlaps(held causal.Range) bool { return s[held.Epoch].Overlaps(held) }

// findPositions returns the sorted positions of the entries that hold the commits in ranges.
func (r *Reader) findPositions(ranges []causal.Range) (positions []uint64, err error) {
	for _, selected := range ranges {
		if err := r.checkRetained(selected); err != nil {
			return nil, err
		}
	}
	return r.findRetainedPositions(ranges)
}

// findRetainedPositions is findPositions for ranges that can have pruned commits before their last.
func (r *Reader) findRetainedPositions(ranges []causal.Range) (positions []uint64, err error) {
	index := r.source.NewCursor(kv.LogIndexSpace)
	defer kv.CloseCursor(index, &err)
	for _, selected := range ranges {
		first := causal.Dot{Epoch: selected.Epoch, Sequence: selected.First}
		if r.gaps.Overlaps(selected) {
			return nil, fmt.Errorf("commit %s: %w", first, ErrHistoryPending)
		}
		epochKey, last := kv.EncodeNumbers(uint64(selected.Epoch)), uint64(0)
		for valid := index.Seek(kv.EncodeNumbers(uint64(first.Epoch), first.Sequence)); valid && bytes.HasPrefix(index.GetKey(), epochKey); valid = index.Next() {
			positions = append(positions, binary.BigEndian.Uint64(index.GetValue()))
			if last = binary.BigEndian.Uint64(index.GetKey()[len(epochKey):]); last >= selected.Last {
				break
			}
		}
		if last < selected.Last || selected.First == 0 || selected.First > selected.Last {
			return nil, fmt.Errorf("%w: %s", ErrCommitNotFound, causal.Dot{Epoch: selected.Epoch, Sequence: selected.Last})
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}

// Block is the commits of one log entry, in the order in which this node applied them.
type Block struct {
	reader   *Reader
	position uint64
	entry    Entry
}

// GetRanges returns the block's commits by epoch. It is much cheaper than GetHeaders.
func (b *Block) GetRanges() ([]causal.Range, error) { return b.entry.getRanges() }

// GetHeaders returns the block's headers. It is much cheaper than GetCommits.
func (b *Block) GetHeaders() ([]commit.Header, error) {
	headers, err := commit.DecodeHeaders(b.entry.Segment.Headers)
	return headers, kv.MarkCorrupt(err)
}

// GetCommits returns the block's commits.
func (b *Block) GetCommits() ([]commit.Commit, error) { return b.entry.LoadCommits(b.reader.source) }

// ScanBodies calls visit with each of the block's commits, or with each part of a large one.
func (b *Block) ScanBodies(visit func(part *commit.Commit) error) error {
	segment, err := b.entry.loadSegment(b.reader.source)
	if err != nil {
		return err
	} else if segment.IsLargeCommit() {
		_, err := segment.DecodeInParts(commit.PartCoderCount, visit)
		return err
	}
	commits, err := segment.Decode()
	err = kv.MarkCorrupt(err)
	for index := 0; index < len(commits) && err == nil; index++ {
		err = visit(&commits[index])
	}
	return err
}

// GetWeight returns the cost of GetCommits, in operations.
func (b *Block) GetWeight() int { return b.entry.Weight }

// FindLogBlock returns the block that holds a commit, or ErrCommitNotFound or ErrPruned.
func (r *Reader) FindLogBlock(dot causal.Dot) (*Block, error) {
	positions, err := r.findPositions([]causal.Range{{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence}})
	if err != nil {
		return nil, err
	}
	return r.getLogBlock(positions[0])
}

func (r *Reader) getLogBlock(position uint64) (*Block, error) {
	encoded, err := r.source.Get(kv.LogSpace, kv.EncodeNumbers(position))
	if err != nil {
		return nil, err
	}
	stored, err := decodeLogEntry(encoded)
	return &Block{r, position, stored}, err
}

// GetCommit returns a retained commit, or ErrCommitNotFound or ErrPruned.
func (r *Reader) GetCommit(dot causal.Dot) (*commit.Commit, error) {
	block, err := r.FindLogBlock(dot)
	if err != nil {
		return nil, err
	}
	commits, err := block.GetCommits()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(commits, func(held commit.Commit) bool { return held.Dot == dot })
	if index < 0 {
		return nil, kv.MarkCorrupt(fmt.Errorf("the log index names the wrong entry for commit %s", dot))
	}
	return &commits[index], nil
}

// ReadCommits returns the commits in ranges, in causal order. ranges has at most one range per epoch.
func (r *Reader) ReadCommits(ctx context.Context, ranges []causal.Range) ([]commit.Commit, error) {
	positions, err := r.findPositions(ranges)
	if err != nil {
		return nil, err
	}
	selection, parts := newRangeSet(ranges), make([][]commit.Commit, len(positions))
	err = concurrent.Pool{Context: ctx, Size: r.log.workerCount}.Run(len(positions), func(index int) (err error) {
		parts[index], err = r.readSelectedCommits(positions[index], selection)
		return err
	})
	return slices.Concat(parts...), err
}

// ScanCommits is ReadCommits with one entry of the log in memory at a time.
func (r *Reader) ScanCommits(ctx context.Context, ranges []causal.Range, visit func(*commit.Commit) error) error {
	positions, err := r.findPositions(ranges)
	if err != nil {
		return err
	}
	selection := newRangeSet(ranges)
	for _, position := range positions {
		commits, err := r.readSelectedCommits(position, selection)
		for index := 0; index < len(commits) && err == nil; index++ {
			err = visit(&commits[index])
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) readSelectedCommits(position uint64, selection RangeSet) ([]commit.Commit, error) {
	block, err := r.getLogBlock(position)
	if err != nil {
		return nil, err
	}
	held, err := block.GetCommits()
	return slices.DeleteFunc(held, func(candidate commit.Commit) bool { return !selection.contains(candidate.Dot) }), err
}

// ScanHeaders calls visit for each retained commit in ranges, in causal order. The last commit of each range is retained.
func (r *Reader) ScanHeaders(ctx context.Context, ranges []causal.Range, visit func(*commit.Header)) error {
	positions, err := r.findRetainedPositions(ranges)
	if err != nil {
		return err
	}
	selection := newRangeSet(ranges)
	for _, position := range positions {
		block, err := r.getLogBlock(position)
		if err != nil {
			return err
		}
		headers, err := block.GetHeaders()
		for index := range headers {
			if selection.contains(headers[index].Dot) {
				visit(&headers[index])
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// ScanLog calls visit for each block of the log, oldest or newest first, until visit returns an error.
// It fails with ErrHistoryPending when it reaches a gap. A block stays valid while the view is held.
func (r *Reader) ScanLog(newestFirst bool, visit func(*Block) error) (err error) {
	entries := kv.NewPebbleCursor(r.source.Snapshot, kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	start, advance, previous := entries.Seek, entries.Next, uint64(0)
	if newestFirst {
		start, advance, previous = entries.SeekBelow, entries.Previous, math.MaxUint64
	}
	for valid := start(nil); valid; valid = advance() {
		position := binary.BigEndian.Uint64(entries.GetKey())
		if r.gaps.hasGapBetween(previous, position) {
			return ErrHistoryPending
		}
		previous = position
		stored, err := decodeLogEntry(bytes.Clone(entries.GetValue()))
		if err != nil {
			return err
		}
		if err := visit(&Block{r, position, stored}); err != nil {
			return err
		}
	}
	if len(r.gaps) > 0 {
		return ErrHistoryPending
	}
	return nil
}
