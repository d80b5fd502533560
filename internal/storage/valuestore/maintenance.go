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
		case errors.Is(err, ErrHashMismatch):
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
	if s.cache.remove(key); s.isUnconfirmedLocked(key) {
		s.lost[key] = true
	}
}

// ListLost returns the unconfirmed values that Read or Verify has found missing or damaged.
func (s *Store) ListLost() []Key {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.lost, func(key Key, _ bool) bool { return !s.isUnconfirmedLocked(key) || s.hasFile(key) })
	return slices.SortedFunc(maps.Keys(s.lost), func(left, right Key) int { return slices.Compare(left.Hash[:], right.Hash[:]) })
}

// RemoveLostPins durably removes the pins of ListLost.
func (s *Store) RemoveLostPins() (err error) {
	lost := s.ListLost()
	if len(lost) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range lost {
		err = errors.Join(err, s.removeValueLocked(key))
	}
	return errors.Join(err, s.syncPins())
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
