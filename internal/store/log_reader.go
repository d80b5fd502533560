package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// ReadSegments calls visit with segments that hold exactly the commits in ranges, in causal order, until
// visit returns an error. ranges has at most one range per epoch. Stored segments are passed on without
// decoding where possible. It fails before the first call if a commit is unknown or pruned.
func (v *View) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) (err error) {
	positions, err := v.findPositions(ranges)
	if err != nil {
		return err
	}
	entries := v.state.newCursor(logSpace)
	defer closeCursor(entries, &err)
	return v.combineSegments(newRangeSet(ranges), visit, func(combiner *segmentCombiner) error {
		for _, position := range positions {
			stored, err := decodeLogEntry(entries.lookup(encodeNumbers(position)))
			if err != nil {
				return err
			}
			if err := combiner.addEntry(&stored, len(positions) == 1); err != nil {
				return err
			}
		}
		return nil
	})
}

type rangeSet map[causal.Epoch]causal.Range

func newRangeSet(ranges []causal.Range) rangeSet {
	set := make(rangeSet, len(ranges))
	for _, selected := range ranges {
		set[selected.Epoch] = selected
	}
	return set
}

func (s rangeSet) contains(dot causal.Dot) bool { return s[dot.Epoch].Contains(dot) }

func (s rangeSet) containsAll(ranges []causal.Range) bool {
	return !slices.ContainsFunc(ranges, func(held causal.Range) bool {
		return held.First < s[held.Epoch].First || held.Last > s[held.Epoch].Last
	})
}

func (s rangeSet) overlaps(held causal.Range) bool {
	return held.First <= s[held.Epoch].Last && s[held.Epoch].First <= held.Last
}

// findPositions returns the sorted positions of the entries that hold the commits in ranges.
func (v *View) findPositions(ranges []causal.Range) (positions []uint64, err error) {
	index := v.state.newCursor(logIndexSpace)
	defer closeCursor(index, &err)
	for _, selected := range ranges {
		first := causal.Dot{Epoch: selected.Epoch, Sequence: selected.First}
		// The graph is at least as new as the view, so this errs only toward "pruned".
		if record, _ := v.store.graph.GetRecord(first.Epoch); first.Sequence > 0 && first.Sequence <= record.Pruned {
			return nil, fmt.Errorf("%w: %s", ErrPruned, first)
		}
		epochKey, last := encodeNumbers(uint64(selected.Epoch)), uint64(0)
		for valid := index.seek(encodeNumbers(uint64(first.Epoch), first.Sequence)); valid && bytes.HasPrefix(index.getKey(), epochKey); valid = index.next() {
			positions = append(positions, binary.BigEndian.Uint64(index.getValue()))
			if last = binary.BigEndian.Uint64(index.getKey()[len(epochKey):]); last >= selected.Last {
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

// LogBlock is the commits of one log entry, in the order in which this node applied them.
type LogBlock struct {
	view     *View
	position uint64
	entry    logEntry
}

// GetRanges returns the block's commits by epoch. It is much cheaper than GetHeaders.
func (b *LogBlock) GetRanges() ([]causal.Range, error) { return b.entry.getRanges() }

// GetHeaders returns the block's headers. It is much cheaper than GetCommits.
func (b *LogBlock) GetHeaders() ([]commit.Header, error) {
	headers, err := commit.DecodeHeaders(b.entry.segment.Headers)
	return headers, markCorrupt(err)
}

// GetCommits returns the block's commits.
func (b *LogBlock) GetCommits() ([]commit.Commit, error) { return b.entry.loadCommits(b.view.state) }

// GetWeight returns the cost of GetCommits, in operations.
func (b *LogBlock) GetWeight() int { return b.entry.weight }

// FindLogBlock returns the block that holds a commit, or ErrCommitNotFound or ErrPruned.
func (v *View) FindLogBlock(dot causal.Dot) (*LogBlock, error) {
	positions, err := v.findPositions([]causal.Range{{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence}})
	if err != nil {
		return nil, err
	}
	return v.getLogBlock(positions[0])
}

func (v *View) getLogBlock(position uint64) (*LogBlock, error) {
	encoded, err := v.state.get(logSpace, encodeNumbers(position))
	if err != nil {
		return nil, err
	}
	stored, err := decodeLogEntry(encoded)
	return &LogBlock{v, position, stored}, err
}

// GetCommit returns a retained commit, or ErrCommitNotFound or ErrPruned.
func (v *View) GetCommit(dot causal.Dot) (*commit.Commit, error) {
	block, err := v.FindLogBlock(dot)
	if err != nil {
		return nil, err
	}
	commits, err := block.GetCommits()
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(commits, func(held commit.Commit) bool { return held.Dot == dot })
	if index < 0 {
		return nil, markCorrupt(fmt.Errorf("the log index names the wrong entry for commit %s", dot))
	}
	return &commits[index], nil
}

// ReadCommits returns the commits in ranges, in causal order. ranges has at most one range per epoch.
func (v *View) ReadCommits(ctx context.Context, ranges []causal.Range) ([]commit.Commit, error) {
	positions, err := v.findPositions(ranges)
	if err != nil {
		return nil, err
	}
	selection, parts := newRangeSet(ranges), make([][]commit.Commit, len(positions))
	err = workerPool{ctx, v.store.options.WorkerCount}.run(len(positions), func(index int) error {
		block, err := v.getLogBlock(positions[index])
		if err != nil {
			return err
		}
		held, err := block.GetCommits()
		parts[index] = slices.DeleteFunc(held, func(candidate commit.Commit) bool { return !selection.contains(candidate.Dot) })
		return err
	})
	return slices.Concat(parts...), err
}

// ScanLog calls visit for each block of the log, oldest or newest first, until visit returns an error.
// A block stays valid while the view is held.
func (v *View) ScanLog(newestFirst bool, visit func(*LogBlock) error) (err error) {
	entries := newPebbleCursor(v.state.snapshot, logSpace)
	defer closeCursor(entries, &err)
	start, advance := entries.seek, entries.next
	if newestFirst {
		start, advance = entries.seekBelow, entries.previous
	}
	for valid := start(nil); valid; valid = advance() {
		stored, err := decodeLogEntry(bytes.Clone(entries.getValue()))
		if err != nil {
			return err
		}
		if err := visit(&LogBlock{v, binary.BigEndian.Uint64(entries.getKey()), stored}); err != nil {
			return err
		}
	}
	return nil
}
