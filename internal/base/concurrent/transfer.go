package concurrent

import (
	"sync"
	"time"
)

// One core reads and encrypts about 500 MB a second.
const coresPerTransferSlot = 4

// AcquireTransferCore is AcquireCore for the short steps of a transfer. It does not wait for other bulk work, which instead gets
// fewer cores: a peer can start its merge only when its transfer has ended. The core is released after timeout at the latest,
// so the caller may wait for a peer.
func AcquireTransferCore(timeout time.Duration) (release func()) {
	if !IsCoreReserved() {
		return func() {}
	}
	cores.updateCounts(func() { cores.transferCount++ })
	cores.transferSlots <- struct{}{}
	releaseOnce := sync.OnceFunc(func() {
		<-cores.transferSlots
		cores.updateCounts(func() { cores.transferCount-- })
	})
	timer := time.AfterFunc(timeout, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}
