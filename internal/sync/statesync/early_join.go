package statesync

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// earlyJoin prepares the join of a snapshot while its chunks arrive, so that a state sync
// takes as long as the slower of the two instead of their sum. It is only an optimization: it holds no
// lock, and ApplySnapshot starts over if it fails or if the store changes meanwhile.
type earlyJoin struct {
	id     snapshot.ID
	cancel context.CancelFunc
	// prepared passes on the join, with the duty to discard its change. It is closed when the goroutine ends.
	prepared chan *preparedJoin

	stagedBytes atomic.Int64
	wakeup      chan struct{}
}

// advanceEarlyJoinLocked is called after each staged chunk, with the staging mutex held.
func (r *Replica) advanceEarlyJoinLocked(staged stagedSnapshot) {
	preparing := r.staging.earlyJoin
	if preparing == nil || preparing.id != staged.ID && staged.ChunkCount == 1 {
		r.stopEarlyJoinLocked()
		preparing = r.startEarlyJoin(staged.ID)
		r.staging.earlyJoin = preparing
	}
	if preparing != nil && preparing.id == staged.ID {
		preparing.stagedBytes.Store(staged.byteCount)
		concurrent.Signal(preparing.wakeup)
	}
}

// startEarlyJoin returns nil if the store does no background work.
func (r *Replica) startEarlyJoin(id snapshot.ID) *earlyJoin {
	if r.Store.GetOptions().DisableBackgroundWork {
		return nil
	}
	base := r.Store.AcquireView()
	ctx, cancel := context.WithCancel(r.Store.GetLifetime())
	c := &earlyJoin{id: id, cancel: cancel, prepared: make(chan *preparedJoin), wakeup: make(chan struct{}, 1)}
	go func() {
		defer close(c.prepared)
		defer cancel()
		defer base.Release()
		join, err := c.prepare(ctx, r, base)
		if err != nil {
			return
		}
		select {
		case c.prepared <- join:
			return
		case <-base.GetSuperseded():
		case <-ctx.Done():
		}
		join.change.Discard()
	}()
	return c
}

type preparedJoin struct {
	change *store.PreparedChange
	result snapshot.JoinResult
}

func (c *earlyJoin) prepare(ctx context.Context, r *Replica, base *store.View) (*preparedJoin, error) {
	file, err := r.Store.GetOptions().FileSystem.Open(r.getSnapshotPath(c.id.String()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	join := &snapshotJoin{replica: r, id: c.id, file: &growingFile{ctx: ctx, join: c, base: base, file: file}}
	change, err := r.Store.PrepareChange(ctx, base.Retain(), join)
	return &preparedJoin{change, join.result}, err
}

// stopEarlyJoinLocked returns when the staged file is closed, which Windows requires before its removal.
func (r *Replica) stopEarlyJoinLocked() {
	if preparing := r.staging.earlyJoin; preparing != nil {
		preparing.cancel()
		if join := <-preparing.prepared; join != nil {
			join.change.Discard()
		}
		r.staging.earlyJoin = nil
	}
}

// takeEarlyJoin waits for the prepared join of a completely staged snapshot. It returns nil if there is none.
func (r *Replica) takeEarlyJoin(ctx context.Context, id snapshot.ID) *preparedJoin {
	r.staging.mutex.Lock()
	preparing := r.staging.earlyJoin
	if preparing != nil && preparing.id != id {
		r.stopEarlyJoinLocked()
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
	join   *earlyJoin
	base   *store.View
	file   io.ReaderAt
	offset int64
}

func (f *growingFile) Read(buffer []byte) (int, error) {
	for f.offset+int64(len(buffer)) > f.join.stagedBytes.Load() {
		select {
		case <-f.join.wakeup:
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
