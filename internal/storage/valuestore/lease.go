package valuestore

import (
	"fmt"
	"sync"
)

// Lease protects values from removal until Release. A writer of references calls Put or Add for each, Pin before its
// commit, and Release once that commit is shown or has failed. It is safe for concurrent use.
type Lease struct {
	store *Store
	mutex sync.Mutex
	// isPinned has an entry for each value of the lease.
	isPinned map[Key]bool
}

// NewLease returns a lease without values.
func (s *Store) NewLease() *Lease { return &Lease{store: s, isPinned: map[Key]bool{}} }

// Add protects the value of key, which the store may get only later.
func (l *Lease) Add(key Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isAdded := l.isPinned[key]; isAdded {
		return
	}
	l.isPinned[key] = false
	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	l.store.leaseCounts[key]++
	l.store.markInSweepsLocked(key)
}

// Put stores content durably and adds it to the lease.
func (l *Lease) Put(content []byte) (Key, error) {
	key := ComputeKey(content)
	l.Add(key)
	return key, l.store.writeValue(key, content)
}

// Pin adds keys to the lease, and durably records them as written here and unconfirmed. It fails with ErrMissing, and pins
// nothing, unless the store has them all.
func (l *Lease) Pin(keys ...Key) error {
	return l.pinAll(keys, func(key Key) (err error) {
		if !l.isPinned[key] {
			err = l.store.addWriter(key)
			l.isPinned[key] = err == nil
		}
		return err
	})
}

// PinForBranch is Pin for a write to a branch, which no server needs to confirm.
func (l *Lease) PinForBranch(keys ...Key) error {
	return l.pinAll(keys, func(key Key) error { return l.store.addPin(key, PinOfBranch) })
}

// PinCopies is Pin for values that another node has written. They are offered to servers, and count as unconfirmed only once one needs them.
func (l *Lease) PinCopies(keys ...Key) error {
	return l.pinAll(keys, func(key Key) error { return l.store.addPin(key, PinUnneeded) })
}

func (l *Lease) pinAll(keys []Key, pin func(Key) error) error {
	if len(keys) == 0 {
		return nil
	}
	for _, key := range keys {
		if l.Add(key); !l.store.Has(key) {
			return fmt.Errorf("%w %s", ErrMissing, key)
		}
	}
	if err := l.store.prepareWrite(0); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range keys {
		if err := pin(key); err != nil {
			return err
		}
	}
	return l.store.syncPins()
}

// Release empties the lease. Its pins stay, and can be confirmed from now on.
func (l *Lease) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, isPinned := range l.isPinned {
		decrementCount(s.leaseCounts, key)
		if isPinned {
			s.removeWriterLocked(key)
		}
	}
	clear(l.isPinned)
}
