package commitlog

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/disk"
	"meshdb/internal/kv"
)

func (l *Log) isPruned(dot causal.Dot) bool {
	record, _ := l.graph.GetRecord(dot.Epoch)
	return dot.Sequence <= record.Pruned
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
	source := kv.State{Snapshot: snapshot}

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
	if err != nil || !isTrimmed {
		return isTrimmed, err
	}
	err = concurrent.Pool{Context: ctx, Size: l.workerCount}.Run(len(partlyPruned), func(index int) error {
		return l.editLog(ctx, disk.WriterCommit, func(batch *pebble.Batch) error {
			return l.rewriteEntries(batch, source, partlyPruned[index:index+1])
		})
	})
	// A rewrite needs room before it frees any, so on a full disk it is left to a later collection.
	if err != nil && !errors.Is(err, disk.ErrFull) {
		return true, err
	}
	return true, nil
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
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return ctx.Err()
}
