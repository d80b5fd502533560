package commitlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

// logSealer combines consecutive small log entries into full segments in the background. A returning
// peer then gets stored bytes, and its server encodes nothing on the critical path.
type logSealer struct {
	// mutex excludes concurrent rewrites of existing log entries. Appends need no lock.
	mutex         sync.Mutex
	pendingWeight atomic.Int64
	wakeup        chan struct{}
}

// NotifyAppend accounts for appended entries.
func (l *Log) NotifyAppend(entries []Entry) {
	for _, appended := range entries {
		if l.sealer.pendingWeight.Add(int64(appended.Weight)) >= commit.SegmentOperationCount {
			concurrent.Signal(l.sealer.wakeup)
		}
	}
}

// Seal combines the small entries below position end that fill a segment or precede a large entry, except the
// newest tailWeight operations. gaps is of the same view as end.
func (l *Log) Seal(ctx context.Context, end uint64, gaps Gaps, tailWeight int) (hasCombined bool, err error) {
	l.sealer.mutex.Lock()
	defer l.sealer.mutex.Unlock()
	l.sealer.pendingWeight.Store(0)
	snapshot := l.database.NewSnapshot()
	defer snapshot.Close()
	source := kv.State{Snapshot: snapshot}

	first, err := kv.GetValue(snapshot, kv.SealedKey)
	if err != nil {
		return false, err
	}
	if first == nil {
		first = kv.EncodeNumbers(0)
	}
	if end, err = findTailStart(snapshot, end, tailWeight); err != nil {
		return false, err
	}
	l.locateDepartures(source)
	var positions []uint64
	var weights []int
	weight, scanned := 0, RangeSet{}
	combineLeading := func(entryCount int, sealedEnd uint64) error {
		hasCombined = hasCombined || entryCount > 1
		err := l.combineEntries(source, positions[:entryCount], sealedEnd)
		positions, weights, weight = positions[entryCount:], weights[entryCount:], sumWeights(weights[entryCount:])
		return cmp.Or(err, ctx.Err())
	}
	err = ScanEntries(source, binary.BigEndian.Uint64(first), func(position uint64, stored *Entry) error {
		if position >= end {
			return nil
		}
		skipsCommits, err := scanned.addEntry(stored)
		if err != nil {
			return err
		}
		if len(positions) > 0 && (skipsCommits || gaps.hasGapBetween(positions[0], position)) {
			if err := combineLeading(len(positions), position); err != nil {
				return err
			}
		}
		if !stored.isSmall() {
			return combineLeading(len(positions), position+1)
		}
		positions, weights, weight = append(positions, position), append(weights, stored.Weight), weight+stored.Weight
		if weight < commit.SegmentOperationCount {
			return nil
		}
		entryCount := l.departures.countSegmentEntries(positions, weights)
		return combineLeading(entryCount, positions[entryCount-1]+1)
	})
	l.sealer.pendingWeight.Add(int64(weight))
	return hasCombined, err
}

// addEntry extends s by the commits of stored, and reports whether they skip any, which a segment cannot.
func (s RangeSet) addEntry(stored *Entry) (skipsCommits bool, _ error) {
	ranges, err := stored.getRanges()
	for _, held := range ranges {
		if earlier, hasEarlier := s[held.Epoch]; hasEarlier && held.First != earlier.Last+1 {
			skipsCommits = true
		}
		s.extendRange(held)
	}
	return skipsCommits, err
}

func sumWeights(weights []int) (total int) {
	for _, weight := range weights {
		total += weight
	}
	return total
}

// findTailStart returns the position of the first of the small entries before end that reach tailWeight.
func findTailStart(reader pebble.Reader, end uint64, tailWeight int) (start uint64, err error) {
	entries := kv.NewPebbleCursor(reader, kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	start, weight := end, 0
	for valid := entries.SeekBelow(kv.EncodeNumbers(end)); valid && weight < tailWeight; valid = entries.Previous() {
		stored, err := decodeLogEntry(entries.GetValue())
		if err != nil || !stored.isSmall() {
			return start, err
		}
		start, weight = binary.BigEndian.Uint64(entries.GetKey()), weight+stored.Weight
	}
	return start, nil
}

// combineEntries replaces the entries at positions with one at the last of them, so that no commit
// appears to have arrived earlier than it did. Entries below sealedEnd need no further visit.
func (l *Log) combineEntries(source kv.State, positions []uint64, sealedEnd uint64) (err error) {
	batch := l.database.NewBatch()
	defer batch.Close()
	if len(positions) > 1 {
		if err := l.rewriteEntries(batch, source, positions); err != nil {
			return err
		}
	}
	if err := batch.Set(kv.SealedKey, kv.EncodeNumbers(sealedEnd), nil); err != nil {
		return err
	}
	if err := l.database.Disk.CheckBatch(disk.WriterCommit, batch); err != nil {
		return err
	}
	return l.database.CommitBatch(batch)
}

// rewriteEntries replaces the entries at the sorted positions with one at the last of them.
func (l *Log) rewriteEntries(batch *pebble.Batch, source kv.State, positions []uint64) error {
	defer concurrent.AcquireCore()()
	commits, err := l.takeCommits(batch, source, positions)
	if err != nil {
		return err
	}
	return l.writeLogEntry(batch, commits, positions[len(positions)-1])
}

// takeCommits deletes the entries at the sorted positions and returns their commits.
func (l *Log) takeCommits(batch *pebble.Batch, source kv.State, positions []uint64) (commits []commit.Commit, err error) {
	entries := source.NewCursor(kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	for _, position := range positions {
		stored, err := decodeLogEntry(entries.Lookup(kv.EncodeNumbers(position)))
		if err != nil {
			return nil, err
		}
		held, err := l.recentCommits.loadCommits(source, &stored)
		if err != nil {
			return nil, err
		}
		commits = append(commits, held...)
		if err := stored.delete(batch, position); err != nil {
			return nil, err
		}
	}
	return commits, nil
}

// writeLogEntry encodes the commits that are not pruned as the entry at position. A pruned commit can
// precede a gap in its epoch, which a segment cannot hold.
func (l *Log) writeLogEntry(batch *pebble.Batch, commits []commit.Commit, position uint64) error {
	if commits = l.dropPrunedCommits(commits); len(commits) == 0 {
		return nil
	}
	written, bodies := NewEntry(commit.Batch{Commits: commits}), kv.Layer{}
	l.MoveBodies(&written, bodies)
	if err := bodies.WriteTo(batch); err != nil {
		return err
	}
	return written.Write(batch, position)
}
