package rowlock

import (
	"encoding/binary"
	"math/rand/v2"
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
