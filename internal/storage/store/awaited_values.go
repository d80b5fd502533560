package store

import (
	"encoding/binary"
	"errors"
	"strings"

	"meshdb/internal/storage/valuestore"
)

// A write that waits for replicas can fail after its commit. Its retry can then find the row, and skip the lazy value, so the value is
// recorded as awaited until some write has seen it on enough servers.

// awaitedValueKeyPrefix, with a valuestore.Key, is the local key of the number of servers that a write awaits.
const awaitedValueKeyPrefix = "values/awaited/"

// RecordAwaitedValues precedes the commit that assigns keys, whose lease protects them.
func (s *Store) RecordAwaitedValues(keys []valuestore.Key, serverCount int) error {
	for _, key := range keys {
		awaitedCount, err := s.getAwaitedServerCount(key)
		if err == nil && awaitedCount < serverCount {
			err = s.SetLocalBeforeCommit(awaitedValueKeyPrefix+key.String(), binary.AppendUvarint(nil, uint64(serverCount)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) getAwaitedServerCount(key valuestore.Key) (int, error) {
	encoded, err := s.GetLocal(awaitedValueKeyPrefix + key.String())
	count, _ := binary.Uvarint(encoded)
	return int(count), err
}

// RemoveAwaitedValues follows a wait that has found keys on serverCount servers.
func (s *Store) RemoveAwaitedValues(keys []valuestore.Key, serverCount int) error {
	for _, key := range keys {
		awaitedCount, err := s.getAwaitedServerCount(key)
		if err == nil && awaitedCount > 0 && awaitedCount <= serverCount {
			err = s.SetLocal(awaitedValueKeyPrefix+key.String(), nil, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListAwaitedValues omits the values that no commit has written yet, and those that the servers no longer need.
func (s *Store) ListAwaitedValues() (keys []valuestore.Key, _ error) {
	records, err := s.ListLocal(awaitedValueKeyPrefix)
	for name := range records {
		var key valuestore.Key
		if key.UnmarshalText([]byte(strings.TrimPrefix(name, awaitedValueKeyPrefix))) != nil {
			continue
		} else if pin, isPinned := s.GetValues().FindPin(key); isPinned && (pin.State == valuestore.PinUnconfirmed || pin.State == valuestore.PinConfirmed) {
			keys = append(keys, key)
		} else if !isPinned && !s.GetValues().Has(key) {
			err = errors.Join(err, s.SetLocal(name, nil, false))
		}
	}
	return keys, err
}
