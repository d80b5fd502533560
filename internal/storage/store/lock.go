package store

import (
	"context"
)

// lock is a mutex whose waiters give up when their context ends or the store closes.
type lock struct {
	slot   chan struct{}
	closed <-chan struct{}
}

func newLock(lifetime context.Context) lock { return lock{make(chan struct{}, 1), lifetime.Done()} }

func (l lock) acquire(ctx context.Context) error {
	select {
	case l.slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.closed:
		return ErrClosed
	}
}

func (l lock) release() { <-l.slot }

// drain acquires the lock permanently.
func (l lock) drain() { l.slot <- struct{}{} }
