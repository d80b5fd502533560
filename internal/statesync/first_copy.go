package statesync

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"meshdb/internal/concurrent"
	"meshdb/internal/snapshot"
	"meshdb/internal/store"
)

// firstCopy prepares the join of a snapshot while its chunks arrive, so that a state sync
// takes as long as the slower of the two instead of their sum. It is only an optimization: it holds no
// lock, and JoinSnapshot starts over if it fails or if the store changes meanwhile.
type firstCopy struct {
	id     snapshot.ID
	cancel context.CancelFunc
	// prepared passes on the join, with the duty to call closeFirstCopy. It is closed when the goroutine ends.
	prepared chan *snapshotJoin

	stagedBytes atomic.Int64
	wakeup      chan struct{}
}

// advanceFirstCopyLocked is called after each staged chunk, with the staging mutex held.
func (r *Replica) advanceFirstCopyLocked(staged stagedSnapshot) {
	preparing := r.staging.firstCopy
	if preparing == nil || preparing.id != staged.ID && staged.ChunkCount == 1 {
		r.stopFirstCopyLocked()
		preparing = r.startFirstCopy(staged.ID)
		r.staging.firstCopy = preparing
	}
	if preparing != nil && preparing.id == staged.ID {
		preparing.stagedBytes.Store(staged.byteCount)
		concurrent.Signal(preparing.wakeup)
	}
}

// startFirstCopy returns nil if the store does no background work.
func (r *Replica) startFirstCopy(id snapshot.ID) *firstCopy {
	if r.GetOptions().DisableBackgroundWork {
		return nil
	}
	base := r.AcquireView()
	ctx, cancel := context.WithCancel(r.GetLifetime())
	c := &firstCopy{id: id, cancel: cancel, prepared: make(chan *snapshotJoin), wakeup: make(chan struct{}, 1)}
	join := newSnapshotJoin(r.NewMergeJob(ctx, base))
	go func() {
		defer close(c.prepared)
		defer cancel()
		if c.prepare(ctx, r, join) == nil {
			select {
			case c.prepared <- join:
				return
			case <-base.GetSuperseded():
			case <-ctx.Done():
			}
		}
		join.closeFirstCopy()
	}()
	return c
}

func (c *firstCopy) prepare(ctx context.Context, r *Replica, join *snapshotJoin) error {
	file, err := r.GetOptions().FileSystem.Open(r.getSnapshotPath(c.id.String()))
	if err != nil {
		return err
	}
	defer file.Close()
	return join.prepare(r, c.id, &growingFile{ctx: ctx, copy: c, base: join.job.Base, file: file})
}

func (j *snapshotJoin) closeFirstCopy() {
	j.removeFiles()
	j.job.Base.Release()
}

// stopFirstCopyLocked returns when the staged file is closed, which Windows requires before its removal.
func (r *Replica) stopFirstCopyLocked() {
	if preparing := r.staging.firstCopy; preparing != nil {
		preparing.cancel()
		if join := <-preparing.prepared; join != nil {
			join.closeFirstCopy()
		}
		r.staging.firstCopy = nil
	}
}

// takeFirstCopy waits for the prepared join of a completely staged snapshot. It returns nil if there is none.
func (r *Replica) takeFirstCopy(ctx context.Context, id snapshot.ID) *snapshotJoin {
	r.staging.mutex.Lock()
	preparing := r.staging.firstCopy
	if preparing != nil && preparing.id != id {
		r.stopFirstCopyLocked()
		preparing = nil
	}
	r.staging.mutex.Unlock()
	if preparing == nil {
		return nil
	}
	select {
	case join := <-preparing.prepared:
		return join
	case <-ctx.Done():
		return nil
	}
}

// growingFile reads a staged snapshot, and waits at its end for the next chunk.
type growingFile struct {
	ctx    context.Context
	copy   *firstCopy
	base   *store.View
	file   io.ReaderAt
	offset int64
}

func (f *growingFile) Read(buffer []byte) (int, error) {
	for f.offset+int64(len(buffer)) > f.copy.stagedBytes.Load() {
		select {
		case <-f.copy.wakeup:
		case <-f.base.GetSuperseded():
			return 0, errors.New("the store has changed")
		case <-f.ctx.Done():
			return 0, f.ctx.Err()
		}
	}
	count, err := f.file.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}
