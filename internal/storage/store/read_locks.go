package store

import (
	"bytes"
	"encoding/binary"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// readLockMarker is the value of a lock of LockForRead. Other locks have nil or a fingerprint.
var readLockMarker = []byte{1}

// LockForRead is Lock for a locking read. It also logs the lock for RestoreLocks.
func (t *Transaction) LockForRead(table commit.TableID, key []byte) error {
	target := kv.Space{Kind: kindLock, ID: uint64(table)}
	if previous, _ := t.pending.writes.Get(target, key); bytes.Equal(previous, readLockMarker) {
		return nil
	}
	entry := append(binary.AppendUvarint(nil, uint64(table)), key...)
	t.pending.writes.Set(kv.Space{Kind: kindReadLock}, kv.EncodeNumbers(t.pending.readLockCount), entry)
	t.pending.readLockCount++
	return t.write(target, key, readLockMarker)
}

// RestoreLocks repeats each LockForRead that the last RollbackTo or DiscardChanges undid. discarded is the state before that.
func (t *Transaction) RestoreLocks(discarded Savepoint) error {
	for sequence := t.pending.readLockCount; sequence < discarded.readLockCount; sequence++ {
		entry, found := discarded.writes.Get(kv.Space{Kind: kindReadLock}, kv.EncodeNumbers(sequence))
		if !found {
			return t.file.Err()
		}
		table, byteCount := binary.Uvarint(entry)
		if err := t.LockForRead(commit.TableID(table), entry[byteCount:]); err != nil {
			return err
		}
	}
	return nil
}
