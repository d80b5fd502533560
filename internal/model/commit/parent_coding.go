package commit

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

// This file codes the parents in a segment of interleaved epochs. A commit that follows a merge has a parent in many of
// them, each of which is among its epoch's latest commits.

// interleavedMarker precedes a header stream that uses this coding. No stream starts with it.
const interleavedMarker = 2

// minInterleavedCommitCount spares the marker in the small segments of live traffic.
const minInterleavedCommitCount = 8

// The low bits of a commit's parent pattern. The others count the remaining parents.
const (
	patternHasPredecessor = 1 << iota
	patternHasPrevious
	patternCountUnit
)

// parentModel codes each remaining parent as the step from the rank of the one before it and its distance from its
// epoch's next commit; or, if the segment has no commit of its epoch, as step 0 and a pair.
type parentModel struct {
	// ranked has the epochs in ascending order. It is nil unless the segment is interleaved.
	ranked []*epochModel
	// patterns is indexed by whether the previous commit has the same epoch.
	patterns                   [2]entropy.Series
	rankSteps, parentDistances entropy.Series
}

func (m *headerModel) rankEpochs() {
	for index := range m.epochs {
		m.ranked = append(m.ranked, &m.epochs[index])
	}
	slices.SortFunc(m.ranked, func(left, right *epochModel) int { return cmp.Compare(left.next.Epoch, right.next.Epoch) })
}

func (m *headerModel) getPatternSeries(header *Header) *entropy.Series {
	return &m.patterns[countIf(header.Dot.Epoch == m.previousDot.Epoch)]
}

func (e *headerEncoder) writeRankedParents(header *Header) {
	pattern, remaining := 0, make([]causal.Dot, 0, 16)
	for _, parent := range header.Parents {
		switch parent {
		case header.GetPredecessor():
			pattern |= patternHasPredecessor
		case e.previousDot:
			pattern |= patternHasPrevious
		default:
			pattern, remaining = pattern+patternCountUnit, append(remaining, parent)
		}
	}
	e.writer.WriteCount(e.getPatternSeries(header), pattern)
	unused := e.ranked
	for _, parent := range remaining {
		index, found := slices.BinarySearchFunc(unused, parent.Epoch, func(model *epochModel, epoch causal.Epoch) int { return cmp.Compare(model.next.Epoch, epoch) })
		if e.writer.WriteCount(&e.rankSteps, (index+1)*countIf(found)); found {
			e.writer.WriteInteger(&e.parentDistances, int64(unused[index].next.Sequence-parent.Sequence))
			unused = unused[index+1:]
		} else {
			writeDot(e.writer, &e.dots, parent)
		}
	}
}

// readRankedParents leaves checking the parents to Header.Validate.
func (d *headerDecoder) readRankedParents(header *Header) {
	pattern := d.reader.ReadCount(d.getPatternSeries(header), (len(d.parents)+1)*patternCountUnit-1)
	parents, unused := d.parents[:0], d.ranked
	if pattern&patternHasPredecessor != 0 {
		parents = append(parents, header.GetPredecessor())
	}
	if pattern&patternHasPrevious != 0 {
		parents = append(parents, d.previousDot)
	}
	for range pattern / patternCountUnit {
		if step := d.reader.ReadCount(&d.rankSteps, len(unused)); step == 0 {
			parents = append(parents, readDot(d.reader, &d.dots))
		} else {
			parent := unused[step-1].next
			parent.Sequence -= uint64(d.reader.ReadInteger(&d.parentDistances))
			parents, unused = append(parents, parent), unused[step:]
		}
	}
	if len(parents) > len(d.parents) {
		d.reader.Fail()
	} else if len(parents) > 0 {
		slices.SortFunc(parents, causal.Dot.Compare)
		header.Parents, d.parents = slices.Clip(parents), d.parents[len(parents):]
	}
}
