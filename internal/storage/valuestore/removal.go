package valuestore

import (
	"context"
	"errors"
	"strings"
)

// SuspendRemovals keeps every value until resume is called. Meanwhile evictions remove nothing, and nor does a sweep that overlaps
// that time: it can have missed a copy of a store.
func (s *Store) SuspendRemovals() (resume func()) {
	s.removalMutex.RLock()
	return func() {
		defer s.removalMutex.RUnlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for sweep := range s.sweeps {
			clear(sweep.unmarked)
		}
	}
}

// runRemoval calls remove unless removals are suspended or another is running.
func (s *Store) runRemoval(remove func() error) error {
	if s.pinsErr != nil || !s.removalMutex.TryLock() {
		return s.pinsErr
	}
	defer s.removalMutex.Unlock()
	return remove()
}

func (s *Store) isRemovableLocked(key Key) bool {
	return s.leaseCounts[key] == 0 && s.unsyncedCounts[key] == 0 && !s.openPartials[key] && !s.isUnconfirmedLocked(key)
}

// removeValueLocked removes the pin, the file and the suppliers of key.
func (s *Store) removeValueLocked(key Key) error {
	if pin, isPinned := s.pins[key]; isPinned {
		if err := ignoreMissing(s.fileSystem.Remove(s.getPinPath(key, pin.storedSuffix))); err != nil {
			return err
		}
		s.forgetPinLocked(key)
		// A pin that a power loss returned would report the value as lost.
		if pin.State != PinConfirmed {
			if err := s.syncPins(); err != nil {
				return err
			}
		}
	}
	s.cache.remove(key)
	return errors.Join(ignoreMissing(s.fileSystem.Remove(s.getPath(key, ""))), ignoreMissing(s.fileSystem.Remove(s.getPath(key, suppliersSuffix))))
}

// Sweep is one pass of marking and sweeping. It is safe for concurrent use.
type Sweep struct {
	store *Store
	// names lists the directory at the start of the pass.
	names    []string
	unmarked map[Key]bool // guarded by Store.mutex
}

// BeginSweep must precede the views that are marked. Values that are unconfirmed or leased now, or leased or stored later, count as
// marked. It returns nil if the store has no files; otherwise the caller must call Close.
func (s *Store) BeginSweep() (*Sweep, error) {
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sweep := &Sweep{store: s, names: names, unmarked: map[Key]bool{}}
	for _, name := range names {
		if key, _, isValid := parseFileName(name); isValid && s.isRemovableLocked(key) {
			sweep.unmarked[key] = true
		}
	}
	s.sweeps[sweep] = true
	return sweep, nil
}

func (s *Store) markInSweepsLocked(key Key) {
	for sweep := range s.sweeps {
		delete(sweep.unmarked, key)
	}
}

// Mark keeps the value of key.
func (w *Sweep) Mark(key Key) {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	delete(w.unmarked, key)
}

// MarkAllExcept keeps every value but those of keys.
func (w *Sweep) MarkAllExcept(keys []Key) {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	unmarked := map[Key]bool{}
	for _, key := range keys {
		if w.unmarked[key] {
			unmarked[key] = true
		}
	}
	w.unmarked = unmarked
}

// HasUnmarked reports whether RemoveUnmarked could remove a value.
func (w *Sweep) HasUnmarked() bool {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	return len(w.unmarked) > 0
}

// Close ends the pass.
func (w *Sweep) Close() {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	delete(w.store.sweeps, w)
}

// RemoveUnmarked removes all files of the values that are neither marked nor unconfirmed, and the temporary files of
// crashes. It returns the totals of the complete values among them.
func (w *Sweep) RemoveUnmarked(ctx context.Context) (removed Totals, _ error) {
	err := w.store.runRemoval(func() error {
		for _, name := range w.names {
			if err := errors.Join(ctx.Err(), w.sweepFile(name, &removed)); err != nil {
				return err
			}
		}
		return nil
	})
	return removed, err
}

func (w *Sweep) sweepFile(name string, removed *Totals) error {
	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key, suffix, isValid := parseFileName(name)
	isGarbage := isValid && w.unmarked[key] && s.isRemovableLocked(key)
	switch {
	case isGarbage && suffix == "":
		removed.Add(key)
		return s.removeValueLocked(key)
	case isGarbage, isValid && strings.HasPrefix(suffix, temporarySuffix) && s.leaseCounts[key] == 0:
		return ignoreMissing(s.fileSystem.Remove(s.getPath(key, suffix)))
	}
	return nil
}
