package commitlog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

func (l *Log) isPruned(dot causal.Dot) bool {
	record, _ := l.graph.GetRecord(dot.Epoch)
	return dot.Sequence <= record.GetLastExpired()
}

// dropPrunedCommits removes the pruned commits from a list.
func (l *Log) dropPrunedCommits(commits []commit.Commit) []commit.Commit {
	return slices.DeleteFunc(commits, func(held commit.Commit) bool { return l.isPruned(held.Dot) })
}

// Trim deletes the entries whose commits are all pruned, and rewrites those with some pruned commits.
func (l *Log) Trim(ctx context.Context) (isTrimmed bool, err error) {
	l.sealer.mutex.Lock()
	defer l.sealer.mutex.Unlock()
	snapshot := l.database.NewSnapshot()
	defer snapshot.Close()
	source, checkReads := kv.State{Snapshot: snapshot}, l.graph.WatchReads()
	// The scan reads the record of every retained epoch.
	if mark, err := kv.GetValue(snapshot, kv.UntrimmedKey); mark == nil {
		return false, err
	}

	var partlyPruned []uint64
	err = ScanEntries(source, 0, func(position uint64, stored *Entry) error {
		ranges, err := stored.getRanges()
		if err != nil || !slices.ContainsFunc(ranges, func(held causal.Range) bool {
			return l.isPruned(causal.Dot{Epoch: held.Epoch, Sequence: held.First})
		}) {
			return err
		}
		isTrimmed = true
		if slices.ContainsFunc(ranges, func(held causal.Range) bool { return !l.isPruned(causal.Dot{Epoch: held.Epoch, Sequence: held.Last}) }) {
			partlyPruned = append(partlyPruned, position)
			return nil
		}
		return l.editLog(ctx, disk.WriterMaintenance, func(batch *pebble.Batch) error { return stored.delete(batch, position) })
	})
	if err != nil {
		return isTrimmed, err
	}
	err = concurrent.Pool{Context: ctx, Size: l.workerCount}.Run(len(partlyPruned), func(index int) error {
		return l.editLog(ctx, disk.WriterCommit, func(batch *pebble.Batch) error {
			return l.rewriteEntries(batch, source, partlyPruned[index:index+1])
		})
	})
	// A rewrite needs room before it frees any, so on a full disk it is left to a later collection.
	if errors.Is(err, disk.ErrFull) {
		return isTrimmed, nil
	} else if err = cmp.Or(err, checkReads()); err != nil {
		return isTrimmed, err
	}
	return isTrimmed, l.editLog(ctx, disk.WriterMaintenance, func(batch *pebble.Batch) error { return batch.Delete(kv.UntrimmedKey, nil) })
}

// editLog commits the batch that edit fills. A crash can undo it.
func (l *Log) editLog(ctx context.Context, writer disk.Writer, edit func(*pebble.Batch) error) error {
	batch := l.database.NewBatch()
	defer batch.Close()
	if err := edit(batch); err != nil {
		return err
	}
	if err := l.database.Disk.CheckBatch(writer, batch); err != nil {
		return err
	}
	if err := l.database.CommitBatch(batch); err != nil {
		return err
	}
	return ctx.Err()
}

// checkRetained fails with ErrPruned if a commit of selected is pruned. The graph is at least as new as the view, so this errs
// only toward "pruned".
func (r *Reader) checkRetained(selected causal.Range) error {
	record, _ := r.log.graph.GetRecord(selected.Epoch)
	if selected.First == 0 || selected.First > record.Pruned {
		return nil
	}
	selected.Last = min(selected.Last, record.Pruned)
	keptCount, err := r.CountRetained(selected)
	for _, gap := range r.gaps {
		if pending := gap.findRange(selected.Epoch); pending.Overlaps(selected) {
			keptCount += min(pending.Last, selected.Last) - max(pending.First, selected.First) + 1
		}
	}
	if err == nil && keptCount <= selected.Last-selected.First {
		return fmt.Errorf("%w: %s", ErrPruned, causal.Dot{Epoch: selected.Epoch, Sequence: selected.First})
	}
	return err
}

// CountRetained returns how many commits of selected the log holds.
func (r *Reader) CountRetained(selected causal.Range) (commitCount uint64, err error) {
	record, _ := r.log.graph.GetRecord(selected.Epoch)
	if selected.First = max(selected.First, record.GetLastExpired()+1); selected.First > selected.Last {
		return 0, nil
	}
	index, epochKey := r.source.NewCursor(kv.LogIndexSpace), kv.EncodeNumbers(uint64(selected.Epoch))
	defer kv.CloseCursor(index, &err)
	for valid := index.Seek(kv.EncodeNumbers(uint64(selected.Epoch), selected.First)); valid && bytes.HasPrefix(index.GetKey(), epochKey); valid = index.Next() {
		block, err := r.getLogBlock(binary.BigEndian.Uint64(index.GetValue()))
		if err != nil {
			return 0, err
		}
		ranges, err := block.GetRanges()
		held := newRangeSet(ranges)[selected.Epoch]
		if held.Overlaps(selected) {
			commitCount += min(held.Last, selected.Last) - max(held.First, selected.First) + 1
		}
		if err != nil || held.Last >= selected.Last {
			return commitCount, err
		}
	}
	return commitCount, nil
}
