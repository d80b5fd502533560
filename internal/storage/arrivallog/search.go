package arrivallog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// TimeLayout formats the time of a record as a SQL literal.
const TimeLayout = "2006-01-02 15:04:05.000000"

// ErrUnknownTime reports a time that names no state, or several.
var ErrUnknownTime = errors.New("the state of this node at that time is unknown")

// block is the records after one checkpoint and through the next.
type block struct {
	records []Record
	// commits is the set after the last record.
	commits *causal.CommitSet
	// byEpoch has the ranges of the records in their order. FindCommit builds it.
	byEpoch map[causal.Epoch][]recordedRange
	// previous is the set before the first record. It is nil unless FindCommit has needed it.
	previous *causal.CommitSet
	// isFirst is true if the block starts the log, so that commits has others whose records are gone.
	isFirst bool
}

type recordedRange struct {
	causal.Range
	record *Record
}

// findBlock returns the first block whose commits satisfy isComplete, or the last block.
func (r *Reader) findBlock(isComplete func(*causal.CommitSet) bool) (*block, error) {
	low, err := r.findFirstOrdinal()
	if err != nil {
		return nil, err
	}
	for high := r.Last.Ordinal; low < high; {
		middle := low + (high-low)/2
		if commits, ordinal, err := r.findCheckpoint(middle); err != nil {
			return nil, err
		} else if ordinal == r.Last.Ordinal || isComplete(commits) {
			high = middle
		} else {
			low = ordinal + 1
		}
	}
	commits, last, checkpointErr := r.findCheckpoint(low)
	records, err := r.ListRecords(low, last)
	return &block{records: records, commits: commits}, cmp.Or(checkpointErr, err)
}

func (b *block) findCommit(dot causal.Dot) *Record {
	ranges := b.byEpoch[dot.Epoch]
	if index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= dot.Sequence }); index < len(ranges) && ranges[index].Contains(dot) {
		return ranges[index].record
	} else if b.previous != nil && b.commits.Covers(dot) && !b.previous.Covers(dot) {
		return &b.records[len(b.records)-1]
	}
	return nil
}

// FindCommit returns the record of the write that applied a commit of the view, or nil if that is not retained. Lookups of commits
// that arrived at about the same time are the fastest.
func (r *Reader) FindCommit(dot causal.Dot) (*Record, error) {
	if r.Last.isUnsaved {
		return nil, nil
	} else if r.block != nil {
		if record := r.block.findCommit(dot); record != nil || r.block.isFirst && r.block.commits.Covers(dot) {
			return record, nil
		}
	}
	first, firstErr := r.findFirstOrdinal()
	found, err := r.findBlock(func(commits *causal.CommitSet) bool { return commits.Covers(dot) })
	if err = cmp.Or(firstErr, err); err != nil {
		return nil, err
	}
	found.byEpoch, found.isFirst = map[causal.Epoch][]recordedRange{}, found.records[0].Ordinal == first
	for index := range found.records {
		for _, commits := range found.records[index].Commits {
			found.byEpoch[commits.Epoch] = append(found.byEpoch[commits.Epoch], recordedRange{commits, &found.records[index]})
		}
	}
	if !found.isFirst && found.records[len(found.records)-1].Kind == KindRows { // it lists no commits
		if found.previous, _, err = r.findCheckpoint(found.records[0].Ordinal - 1); err != nil {
			return nil, err
		}
	}
	r.block = found
	return found.findCommit(dot), nil
}

// FindStateOfCommit returns the ordinal of the first state that had a commit of the view.
func (r *Reader) FindStateOfCommit(dot causal.Dot) (uint64, error) {
	record, err := r.FindCommit(dot)
	if err != nil {
		return 0, err
	} else if record == nil {
		return 0, r.explainHorizon()
	}
	return record.Ordinal, r.CheckRetained(record.Ordinal)
}

// FindStateAtTime returns the ordinal of the state that the store had when its wall clock read instant.
func (r *Reader) FindStateAtTime(instant time.Time) (uint64, error) {
	now := r.Timeline.ReadClock()
	first, err := r.findFirstOrdinal()
	if err != nil {
		return 0, err
	}
	// Within a period, the times of the records ascend.
	periodStarts := []uint64{first}
	err = r.scanOrdinals(clockStepSpace, first+1, r.Last.Ordinal, func(key, _ []byte) error {
		periodStarts = append(periodStarts, binary.BigEndian.Uint64(key))
		return nil
	})
	getRecord := func(ordinal uint64) Record {
		record, recordErr := r.GetRecord(ordinal)
		err = cmp.Or(err, recordErr)
		return record
	}
	var matches []uint64
	for index, end := range append(slices.Clone(periodStarts[1:]), r.Last.Ordinal+1) {
		start := periodStarts[index]
		next := start + uint64(sort.Search(int(end-start), func(offset int) bool { return getRecord(start+uint64(offset)).UnixMicros > instant.UnixMicro() }))
		// After the last record of a period, the clock stepped back at an unknown reading.
		if next > start && (next < end || end > r.Last.Ordinal && !instant.After(now)) {
			matches = append(matches, next-1)
		}
	}
	// A clock that jumps forwards and is corrected returns to the interval between the two records around its jump. So an instant of
	// that interval, up to the first known reading after a step back, can be of a later state.
	mayFollowStepBack := func(ordinal uint64) bool {
		if ordinal == r.Last.Ordinal || instant.UnixMicro() == getRecord(ordinal).UnixMicros {
			return false
		}
		end := getRecord(ordinal + 1).UnixMicros
		isInInterval := func(reading int64) bool { return instant.UnixMicro() <= reading && reading < end }
		return isInInterval(now.UnixMicro()) || slices.ContainsFunc(periodStarts, func(start uint64) bool {
			return start > ordinal && isInInterval(getRecord(start).UnixMicros)
		})
	}
	switch {
	case err != nil:
		return 0, err
	case instant.UnixMicro() < getRecord(first).UnixMicros && (len(matches) == 0 || getRecord(first).UnixMicros <= now.UnixMicro()):
		return 0, r.explainHorizon()
	case len(matches) == 0 && instant.After(now):
		return 0, fmt.Errorf("%w: its clock reads %s UTC, which is earlier", ErrUnknownTime, now.UTC().Format(TimeLayout))
	case len(matches) != 1 || mayFollowStepBack(matches[0]):
		return 0, errClockSetBack
	}
	previous, next := getRecord(matches[0]), Record{UnixMicros: math.MaxInt64}
	if matches[0] < r.Last.Ordinal {
		next = getRecord(matches[0] + 1)
	}
	// The clock has jumped over the times of removed records, as when a slow one is corrected.
	if removed, err := r.getRemovedTime(); err != nil {
		return 0, err
	} else if instant.UnixMicro() <= removed && previous.UnixMicros < instant.UnixMicro() && removed < min(next.UnixMicros, now.UnixMicro()) {
		return 0, errClockSetBack
	}
	if next.Kind == KindRestore && instant.UnixMicro() > previous.UnixMicros {
		return 0, errLostWrites
	}
	return matches[0], cmp.Or(err, r.CheckRetained(matches[0]), r.Timeline.checkTime(instant.UnixMicro(), previous.UnixMicros, next.UnixMicros))
}

// getRemovedTime returns the highest time of a removed record after which the clock stepped back, or zero.
func (r *Reader) getRemovedTime() (int64, error) {
	encoded, err := r.State.Get(clockStepSpace, kv.EncodeNumbers(0))
	removed, _ := binary.Varint(encoded) // zero without the key
	return removed, err
}

// keepRemovedTime adds to batch, after the deletion of the records before horizon, the result of getRemovedTime. It is at least minTime.
func (r *Reader) keepRemovedTime(batch *pebble.Batch, horizon uint64, minTime int64) error {
	first, firstErr := r.findFirstOrdinal()
	removed, removedErr := r.getRemovedTime()
	err := r.scanOrdinals(clockStepSpace, first+1, horizon, func(key, _ []byte) error {
		record, err := r.GetRecord(binary.BigEndian.Uint64(key) - 1)
		removed = max(removed, record.UnixMicros)
		return err
	})
	if err = cmp.Or(firstErr, removedErr, err); err != nil || max(removed, minTime) == 0 {
		return err
	}
	return batch.Set(getKey(clockStepSpace, 0), binary.AppendVarint(nil, max(removed, minTime)), nil)
}
