package snapshot

import (
	"cmp"
	"math/bits"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/commit/entropy"
	"meshdb/internal/merge"
)

// writeStamps writes the stamps in sorted order, in which sequence numbers and clocks differ little from
// their predecessors. It returns the rank of each.
func (e *RowEncoder) writeStamps(writer *entropy.Writer, model *metadataModel) (ranks []int) {
	order := make([]int32, len(e.stamps))
	for index := range order {
		order[index] = int32(index)
	}
	slices.SortFunc(order, func(left, right int32) int { return compareStamps(&e.stamps[left], &e.stamps[right]) })
	ranks = make([]int, len(e.stamps))
	writer.WriteCount(&model.counts, len(e.stamps))
	var previous merge.Stamp
	for rank, index := range order {
		stamp := &e.stamps[index]
		ranks[index] = rank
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
		// Deletion markers and versions that the base covers have no clock.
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
	return ranks
}

// compareStamps puts the few stamps without a clock first: they are the most frequent, and low ranks are the cheapest.
func compareStamps(left, right *merge.Stamp) int {
	switch {
	case (left.Clock == 0) != (right.Clock == 0):
		return cmp.Compare(left.Clock, right.Clock)
	case left.Dot.Epoch != right.Dot.Epoch:
		return cmp.Compare(left.Dot.Epoch, right.Dot.Epoch)
	case left.Dot.Sequence != right.Dot.Sequence:
		return cmp.Compare(left.Dot.Sequence, right.Dot.Sequence)
	default:
		return cmp.Or(cmp.Compare(left.Clock, right.Clock), cmp.Compare(left.Kind, right.Kind))
	}
}

const maxClockCounter = 1<<causal.ClockCounterBits - 1

func readStamps(reader *entropy.Reader, model *metadataModel, countLimit int, isVersion1 bool) []merge.Stamp {
	var stamps []merge.Stamp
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
