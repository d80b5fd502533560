package store

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
)

// unsealedTailWeight is how much of the log's end stays in small entries: over half a second at 12,000 edits
// a second. Connected peers are about to request those commits, and each would make this node decode a whole
// segment for a few of them.
const unsealedTailWeight = commit.SegmentOperationCount / 2

// logSealer combines consecutive small log entries into full segments in the background. A returning
// peer then gets stored bytes, and its server encodes nothing on the critical path.
type logSealer struct {
	// mutex excludes concurrent rewrites of existing log entries. Appends need no lock.
	mutex         sync.Mutex
	pendingWeight atomic.Int64
	wakeup        chan struct{}
}

// notify accounts for appended entries.
func (l *logSealer) notify(entries []logEntry) {
	for _, appended := range entries {
		if l.pendingWeight.Add(int64(appended.weight)) >= commit.SegmentOperationCount {
			concurrent.Signal(l.wakeup)
		}
	}
}

func (s *Store) runSealer(ctx context.Context) {
	for {
		if err := s.SealLog(ctx, unsealedTailWeight); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("combining log entries failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.sealer.wakeup:
		}
	}
}

// SealLog combines the small log entries that fill a segment or precede a large entry, except the newest
// tailWeight operations. It changes no commit. The store calls it unless Options.DisableBackgroundWork is set.
func (s *Store) SealLog(ctx context.Context, tailWeight int) error {
	s.sealer.mutex.Lock()
	defer s.sealer.mutex.Unlock()
	s.sealer.pendingWeight.Store(0)
	// A view bounds the work to durable entries. Pebble itself has the sealer's earlier results.
	view := s.AcquireView()
	end := view.summary.nextPosition
	view.Release()
	snapshot := s.database.NewSnapshot()
	defer snapshot.Close()
	source := state{snapshot: snapshot}

	first, err := getValue(snapshot, sealedKey)
	if err != nil {
		return err
	}
	if first == nil {
		first = encodeNumbers(0)
	}
	if end, err = findTailStart(snapshot, end, tailWeight); err != nil {
		return err
	}
	var positions []uint64
	weight, hasCombined := 0, false
	err = scanLog(source, binary.BigEndian.Uint64(first), func(position uint64, stored *logEntry) error {
		if position >= end {
			return nil
		}
		if stored.isSmall() {
			positions, weight = append(positions, position), weight+stored.weight
			if weight < commit.SegmentOperationCount {
				return nil
			}
		}
		hasCombined = hasCombined || len(positions) > 1
		err := s.combineEntries(source, positions, position+1)
		positions, weight = positions[:0], 0
		if err != nil {
			return err
		}
		return ctx.Err()
	})
	s.sealer.pendingWeight.Add(int64(weight))
	if err != nil || !hasCombined {
		return err
	}
	return s.refreshView(ctx)
}

// findTailStart returns the position of the first of the small entries before end that reach tailWeight.
func findTailStart(reader pebble.Reader, end uint64, tailWeight int) (start uint64, err error) {
	entries := newPebbleCursor(reader, logSpace)
	defer closeCursor(entries, &err)
	start, weight := end, 0
	for valid := entries.seekBelow(encodeNumbers(end)); valid && weight < tailWeight; valid = entries.previous() {
		stored, err := decodeLogEntry(entries.getValue())
		if err != nil || !stored.isSmall() {
			return start, err
		}
		start, weight = binary.BigEndian.Uint64(entries.getKey()), weight+stored.weight
	}
	return start, nil
}

// combineEntries replaces the entries at positions with one at the last of them, so that no commit
// appears to have arrived earlier than it did. Entries below sealedEnd need no further visit.
func (s *Store) combineEntries(source state, positions []uint64, sealedEnd uint64) (err error) {
	batch := s.database.NewBatch()
	defer batch.Close()
	if len(positions) > 1 {
		if err := s.rewriteEntries(batch, source, positions); err != nil {
			return err
		}
	}
	if err := batch.Set(sealedKey, encodeNumbers(sealedEnd), nil); err != nil {
		return err
	}
	if err := s.disk.checkBatch(writerCommit, batch); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// rewriteEntries replaces the entries at the sorted positions with one at the last of them.
func (s *Store) rewriteEntries(batch *pebble.Batch, source state, positions []uint64) error {
	defer concurrent.AcquireCore()()
	commits, err := takeCommits(batch, source, positions)
	if err != nil {
		return err
	}
	return s.writeLogEntry(batch, commits, positions[len(positions)-1])
}

// takeCommits deletes the entries at the sorted positions and returns their commits.
func takeCommits(batch *pebble.Batch, source state, positions []uint64) (commits []commit.Commit, err error) {
	entries := source.newCursor(logSpace)
	defer closeCursor(entries, &err)
	for _, position := range positions {
		stored, err := decodeLogEntry(entries.lookup(encodeNumbers(position)))
		if err != nil {
			return nil, err
		}
		held, err := stored.loadCommits(source)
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
func (s *Store) writeLogEntry(batch *pebble.Batch, commits []commit.Commit, position uint64) error {
	if commits = s.dropPrunedCommits(commits); len(commits) == 0 {
		return nil
	}
	written, bodies := newLogEntry(commit.Batch{Commits: commits}), layer{}
	s.moveBodies(&written, bodies)
	if err := bodies.writeTo(batch); err != nil {
		return err
	}
	return written.write(batch, position)
}
