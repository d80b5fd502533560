package rowlock

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requestKey(mode Mode, number int) Request {
	return NewKeyRequest(Space{}, mode, binary.BigEndian.AppendUint32(nil, uint32(number)))
}

func TestInterleavedLargeOwnersDoNotConflict(t *testing.T) {
	var manager Manager
	owners, numbers := []*Owner{manager.NewOwner(), manager.NewOwner()}, rand.New(rand.NewPCG(1, 1)).Perm(20*maxIntervalCount)
	for _, number := range numbers {
		require.True(t, owners[number%2].TryAcquire(requestKey(Exclusive, number)))
	}
	for _, number := range numbers {
		require.False(t, owners[1-number%2].TryAcquire(requestKey(Shared, number)))
	}
}

func TestMillionLocksHaveBoundedMemory(t *testing.T) {
	const keyCount = 1_000_000
	var manager Manager
	owner, other := manager.NewOwner(), manager.NewOwner()
	for number := range keyCount {
		owner.TryAcquire(requestKey(Exclusive, number))
	}
	held := manager.holdings[Space{}][0].byMode[Exclusive]
	require.Less(t, len(held.keys)+len(held.hashes), maxIntervalCount)
	for number := 0; number < keyCount; number += 997 {
		require.False(t, other.TryAcquire(requestKey(Shared, number)))
	}
	require.True(t, other.TryAcquire(requestKey(Exclusive, keyCount)))
	owner.ReleaseAll()
	other.ReleaseAll()
	require.Empty(t, manager.holdings)
}

func TestSharedRequestQueuesBehindExclusiveOne(t *testing.T) {
	var manager Manager
	holder, granted := manager.NewOwner(), make(chan error)
	require.True(t, holder.TryAcquire(requestKey(Shared, 1)))
	go func() { granted <- manager.NewOwner().Acquire(t.Context(), requestKey(Exclusive, 1)) }()
	require.Eventually(t, func() bool { return manager.CountWaiters() == 1 }, time.Minute, time.Millisecond)
	require.False(t, manager.NewOwner().TryAcquire(requestKey(Shared, 1)))
	require.True(t, holder.TryAcquire(requestKey(Exclusive, 1)))
	holder.ReleaseAll()
	require.NoError(t, <-granted)
}

func startWaiting(t *testing.T, owner *Owner, request Request) <-chan error {
	waiterCount, result := owner.manager.CountWaiters(), make(chan error, 1)
	go func() { result <- owner.Acquire(t.Context(), request) }()
	require.Eventually(t, func() bool { return owner.manager.CountWaiters() > waiterCount }, time.Minute, time.Millisecond)
	return result
}

func TestOwnerWithLocksQueuesUntilThatClosesACycle(t *testing.T) {
	var manager Manager
	holder, writer, reader := manager.NewOwner(), manager.NewOwner(), manager.NewOwner()
	require.True(t, holder.TryAcquire(requestKey(Shared, 1)))
	require.True(t, reader.TryAcquire(requestKey(Exclusive, 2)))
	written := startWaiting(t, writer, requestKey(Exclusive, 1))
	read := startWaiting(t, reader, requestKey(Shared, 1))
	require.True(t, holder.TryAcquire(requestKey(Shared, 1)))
	held := make(chan error, 1)
	go func() { held <- holder.Acquire(t.Context(), requestKey(Exclusive, 2)) }()
	require.NoError(t, <-read)
	reader.ReleaseAll()
	require.NoError(t, <-held)
	holder.ReleaseAll()
	require.NoError(t, <-written)
}

func TestReleaseStatementKeepsEarlierLocks(t *testing.T) {
	for _, earlierCount := range []int{0, 1, maxIntervalCount - 1, 3 * maxIntervalCount} {
		var manager Manager
		owner, other := manager.NewOwner(), manager.NewOwner()
		for number := range earlierCount {
			owner.TryAcquire(requestKey(Exclusive, number))
		}
		owner.StartStatement()
		for range 2 {
			for number := range 5 {
				owner.TryAcquire(requestKey(Mode(number%2), earlierCount+number))
			}
			owner.ReleaseStatement()
		}
		for number := range earlierCount + 5 {
			require.Equal(t, number >= earlierCount, other.TryAcquire(requestKey(Exclusive, number)), number)
		}
		require.Equal(t, earlierCount > 0, owner.HasLocks())
	}
}

// Each wait ends with a grant or a deadlock's error. An undetected cycle would block the test.
func TestRandomOwnersNeverBlockForEver(t *testing.T) {
	var manager Manager
	var owners sync.WaitGroup
	for seed := range uint64(8) {
		owners.Go(func() {
			owner, random := manager.NewOwner(), rand.New(rand.NewPCG(seed, 0))
			for range 5000 {
				if err := owner.Acquire(t.Context(), requestKey(Mode(random.IntN(3)/2), random.IntN(6))); errors.Is(err, ErrStatementDeadlock) {
					owner.ReleaseStatement()
				} else if err != nil || random.IntN(4) == 0 {
					owner.ReleaseAll()
				} else if random.IntN(2) == 0 {
					owner.StartStatement()
				}
			}
			owner.ReleaseAll()
		})
	}
	owners.Wait()
	require.Empty(t, manager.holdings)
}

// Both owners share key 1 from an earlier statement, and each needs key 2 and then key 1 exclusively.
func TestStatementsDoNotYieldToEachOtherForEver(t *testing.T) {
	var manager Manager
	owners, results := []*Owner{manager.NewOwner(), manager.NewOwner()}, make(chan error)
	for _, owner := range owners {
		require.True(t, owner.TryAcquire(requestKey(Shared, 1)))
		owner.StartStatement()
	}
	for _, owner := range owners {
		go func() {
			err := ErrStatementDeadlock
			for errors.Is(err, ErrStatementDeadlock) {
				owner.ReleaseStatement()
				if err = owner.Acquire(t.Context(), requestKey(Exclusive, 2)); err == nil {
					err = owner.Acquire(t.Context(), requestKey(Exclusive, 1))
				}
			}
			owner.ReleaseAll()
			results <- err
		}()
	}
	require.ElementsMatch(t, []error{nil, ErrDeadlock}, []error{<-results, <-results})
}
