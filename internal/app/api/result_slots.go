package api

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// A response of POST /query above smallResultBytes needs one of resultSlotCount slots until it is written.
	smallResultBytes = 1 << 20
	resultSlotCount  = 4
)

// resultSlot is one request's use of the Server's resultSlots.
type resultSlot struct {
	slots  *semaphore.Weighted
	isHeld bool
}

// acquireIfLarge waits for a slot if the response has grown to byteCount, for as long as a holder can take to send its own.
func (s *resultSlot) acquireIfLarge(ctx context.Context, byteCount int) error {
	if s.isHeld || byteCount <= smallResultBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return classUnavailable.newError("the node is sending its limit of %d query results above %d MiB; try again later, or use /export",
			resultSlotCount, smallResultBytes>>20)
	}
	s.isHeld = true
	return nil
}

func (s *resultSlot) release() {
	if s.isHeld {
		s.slots.Release(1)
	}
}
