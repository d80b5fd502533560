package snapshot

import (
	"cmp"
	"math/bits"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/merge"
)

// stampGroup is the stamps of one epoch that have a clock, or that have none.
type stampGroup struct {
	epoch      causal.Epoch
	clockCount int // 0 or 1
}

// stampUse is an element of RowEncoder.rowStamps, with the field that decides most comparisons in its group.
type stampUse struct {
	sequence uint64
	index    int
}

// sortStamps returns the distinct stamps in order, as indexes into e.rowStamps, and sets e.stampRanks. The few without a clock
// come first: they are the most frequent, and low ranks are the cheapest.
func (e *RowEncoder) sortStamps() (distinct []int32) {
	// A counting sort by group leaves short ranges to the comparison sort.
	var groups []stampGroup
	var ends []int
	groupIndexes := [2]map[causal.Epoch]int32{{}, {}}
	e.stampRanks = slices.Grow(e.stampRanks, len(e.rowStamps))[:len(e.rowStamps)]
	for index, stamp := range e.rowStamps {
		clockCount := int(min(stamp.Clock/(merge.MaxMarkerChecksum+1), 1))
		group, found := groupIndexes[clockCount][stamp.Dot.Epoch]
		if !found {
			group, groups, ends = int32(len(groups)), append(groups, stampGroup{stamp.Dot.Epoch, clockCount}), append(ends, 0)
			groupIndexes[clockCount][stamp.Dot.Epoch] = group
		}
		e.stampRanks[index] = group
		ends[group]++
	}
	slices.SortFunc(groups, func(left, right stampGroup) int {
		return cmp.Or(left.clockCount-right.clockCount, cmp.Compare(left.epoch, right.epoch))
	})
	uses, sortedGroups := make([]stampUse, len(e.rowStamps)), make([][]stampUse, len(groups))
	start := 0
	for rank, group := range groups {
		end := &ends[groupIndexes[group.clockCount][group.epoch]]
		sortedGroups[rank] = uses[start:][:*end]
		*end, start = start, start+*end
	}
	for index, group := range e.stampRanks {
		uses[ends[group]] = stampUse{e.rowStamps[index].Dot.Sequence, index}
		ends[group]++
	}
	for _, group := range sortedGroups {
		slices.SortFunc(group, e.compareUses)
		for position, use := range group {
			if position == 0 || e.compareUses(group[position-1], use) != 0 {
				distinct = append(distinct, int32(use.index))
			}
			e.stampRanks[use.index] = int32(len(distinct) - 1)
		}
	}
	return distinct
}

func (e *RowEncoder) compareUses(left, right stampUse) int {
	if left.sequence != right.sequence {
		return cmp.Compare(left.sequence, right.sequence)
	}
	leftStamp, rightStamp := &e.rowStamps[left.index], &e.rowStamps[right.index]
	return cmp.Or(cmp.Compare(leftStamp.Clock, rightStamp.Clock), cmp.Compare(leftStamp.Kind, rightStamp.Kind))
}

// writeStamps writes the stamps in sorted order, in which sequence numbers and clocks differ little from
// their predecessors.
func (e *RowEncoder) writeStamps(writer *entropy.Writer, model *metadataModel) {
	distinct := e.sortStamps()
	writer.WriteCount(&model.counts, len(distinct))
	var previous merge.Stamp
	for _, index := range distinct {
		stamp := &e.rowStamps[index]
		if stamp.Dot.Epoch == previous.Dot.Epoch && stamp.Dot.Sequence >= previous.Dot.Sequence {
			writer.WriteCount(&model.epochStarts, 0)
		} else {
			writer.WriteCount(&model.epochStarts, 1)
			writer.WriteInteger(&model.epochs, int64(stamp.Dot.Epoch-previous.Dot.Epoch))
			previous.Dot.Sequence = 0
		}
		sequenceStep := stamp.Dot.Sequence - previous.Dot.Sequence
		writer.WriteInteger(&model.sequences, int64(sequenceStep))
		previous.Dot = stamp.Dot
		// Versions that the base covers, and deletion markers without a checksum, have a zero clock.
		if stamp.Clock == 0 {
			writer.WriteCount(&model.kinds, int(stamp.Kind)<<1)
			continue
		}
		writer.WriteCount(&model.kinds, int(stamp.Kind)<<1|1)
		writer.WriteSigned(&model.milliseconds[bits.Len64(sequenceStep)],
			int64(stamp.Clock>>causal.ClockCounterBits)-int64(previous.Clock>>causal.ClockCounterBits))
		writer.WriteCount(&model.counters, int(stamp.Clock&maxClockCounter))
		previous.Clock = stamp.Clock
	}
}

const maxClockCounter = 1<<causal.ClockCounterBits - 1

// readStamps appends to stamps.
func readStamps(stamps []merge.Stamp, reader *entropy.Reader, model *metadataModel, countLimit int, isVersion1 bool) []merge.Stamp {
	var previous merge.Stamp
	for count := reader.ReadCount(&model.counts, countLimit); count > 0 && !reader.HasFailed(); count-- {
		if isVersion1 || reader.ReadCount(&model.epochStarts, 1) == 1 {
			if step := reader.ReadInteger(&model.epochs); step != 0 || !isVersion1 {
				previous.Dot = causal.Dot{Epoch: previous.Dot.Epoch + causal.Epoch(step)}
			}
		}
		sequenceStep, millisecondSeries := uint64(reader.ReadInteger(&model.sequences)), &model.milliseconds[0]
		if previous.Dot.Sequence += sequenceStep; !isVersion1 {
			millisecondSeries = &model.milliseconds[bits.Len64(sequenceStep)]
		}
		code := reader.ReadCount(&model.kinds, int(commit.KindCount)<<1-1)
		stamp := merge.Stamp{Dot: previous.Dot, Kind: commit.Kind(code >> 1)}
		if code&1 != 0 {
			milliseconds := previous.Clock>>causal.ClockCounterBits + causal.Clock(reader.ReadSigned(millisecondSeries))
			previous.Clock = milliseconds<<causal.ClockCounterBits | causal.Clock(reader.ReadCount(&model.counters, maxClockCounter))
			stamp.Clock = previous.Clock
		}
		if stamp.Dot.Sequence > causal.MaxSequence {
			reader.Fail()
		}
		stamps = append(stamps, stamp)
	}
	return stamps
}
