package valuestore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/concurrent"
)

// scanWorkerCount overlaps the hashing of some files with the fsyncs of others.
const scanWorkerCount = 4

// ScanResult counts the files that were read.
type ScanResult struct{ Intact, Damaged Totals }

// scanValues reads every value, and calls visit concurrently for the intact ones.
func (s *Store) scanValues(ctx context.Context, visit func(Key, []byte) error) (result ScanResult, _ error) {
	if err := s.recoverDamagedFiles(); err != nil {
		return result, err
	}
	keys, err := s.List()
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex
	err = concurrent.Pool{Context: ctx, Size: scanWorkerCount}.Run(len(keys), func(index int) error {
		content, err := s.Read(keys[index])
		totals := &result.Intact
		switch {
		case err == nil:
			err = visit(keys[index], content)
		case errors.Is(err, ErrHashMismatch), errors.Is(err, ErrUnreadable):
			s.recordMissing(keys[index])
			totals, err = &result.Damaged, nil
		case errors.Is(err, ErrMissing):
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		totals.Add(keys[index])
		return err
	})
	return result, err
}

// recoverDamagedFiles returns to its name each renamed file whose hash is right after all. It pins such a value, since it can be the only copy.
func (s *Store) recoverDamagedFiles() error {
	keys, err := s.listKeys(damagedSuffix)
	lease := s.NewLease()
	defer lease.Release()
	for _, key := range keys {
		lease.Add(key)
		content, readErr := s.readFile(s.getPath(key, damagedSuffix))
		if readErr != nil || ComputeKey(content) != key || s.hasFile(key) {
			continue
		} else if err := s.installFile(s.getPath(key, damagedSuffix), key); err != nil {
			return ignoreMissing(err) // a concurrent call has renamed it
		}
		s.mutex.Lock()
		_, isPinned := s.pins[key]
		if s.mutex.Unlock(); !isPinned {
			err = errors.Join(err, lease.Pin(key))
		}
	}
	return err
}

// Verify hashes every file, and looks for that of every pin. ListLost has the values that no peer can replace.
func (s *Store) Verify(ctx context.Context) (ScanResult, error) {
	result, err := s.scanValues(ctx, func(Key, []byte) error { return nil })
	for _, pin := range s.listAllPins() {
		if !s.hasFile(pin.Key) {
			s.recordMissing(pin.Key)
		}
	}
	return result, errors.Join(err, s.pinsErr)
}

func (s *Store) listAllPins() []Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.pins))
}

// isMissing reports whether key is pinned and has no intact file, and no writer is about to create one.
func (s *Store) isMissing(key Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isPinned := s.pins[key]
	return isPinned && s.writerCounts[key] == 0 && !s.hasFile(key)
}

func (s *Store) recordMissing(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache.remove(key); s.isOnlyCopyLocked(key) {
		s.lost[key] = true
	}
}

// ListLost returns the pinned values that no server is known to hold, and that Read or Verify has found missing or damaged.
func (s *Store) ListLost() []Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.lost, func(key Key, _ bool) bool { return !s.isOnlyCopyLocked(key) || s.hasFile(key) })
	return slices.SortedFunc(maps.Keys(s.lost), func(left, right Key) int { return slices.Compare(left.Hash[:], right.Hash[:]) })
}

// RemoveLostPins durably removes the pins of ListLost. An unreadable file is renamed, so that a later Verify can recover it.
func (s *Store) RemoveLostPins() (err error) {
	lost := s.ListLost()
	if len(lost) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range lost {
		if renameErr := ignoreMissing(s.fileSystem.Rename(s.getPath(key, ""), s.getPath(key, damagedSuffix))); renameErr != nil {
			return errors.Join(err, renameErr)
		}
		err = errors.Join(err, s.removeValueLocked(key))
	}
	return err
}

func (s *Store) syncPins() error { return atomicfile.SyncDirectory(s.fileSystem, s.getPinDirectory()) }

// CopyTo durably copies the intact values, with their suppliers and pins, to a new store.
func (s *Store) CopyTo(ctx context.Context, options Options) (ScanResult, error) {
	target := Open(options)
	result, err := s.scanValues(ctx, func(key Key, content []byte) error {
		if err := target.writeValue(key, content); err != nil {
			return err
		}
		return target.AddSuppliers(key, s.ListSuppliers(key))
	})
	// The pin of a value that was written during the scan would report it as lost in the copy.
	pins := slices.DeleteFunc(s.listAllPins(), func(pin Pin) bool { return !target.hasFile(pin.Key) && !s.isMissing(pin.Key) })
	if err != nil || result.Intact.Count == 0 && len(pins) == 0 {
		return result, err
	}
	if err = target.prepareWrite(0); s.isMarkedAsServer() {
		err = errors.Join(err, target.MarkAsServer())
	}
	for _, pin := range pins {
		err = errors.Join(err, target.writePinLocked(pin))
	}
	return result, errors.Join(err, target.syncPins())
}
