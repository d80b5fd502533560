package kv

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// ErrStaleLookupCache reports a lookup cache that differs from Pebble.
var ErrStaleLookupCache = errors.New("they differed from the stored rows, and have been discarded")

// VerifyLookupCaches compares the filter and the working set with snapshot, a result of NewCheckedSnapshot. After a difference, they are built again.
func VerifyLookupCaches(ctx context.Context, snapshot pebble.Reader) error {
	checked := snapshot.(*checkedSnapshot)
	c := checked.database.lookups
	if c == nil {
		return nil
	}
	err := errors.Join(c.verifyFilter(ctx, checked, KindRow), c.verifyFilter(ctx, checked, KindIndex), c.verifyRows(ctx, checked))
	if errors.Is(err, ErrStaleLookupCache) {
		return errors.Join(ErrStaleLookupCache, c.discardCaches())
	}
	return err
}

func (c *lookupCaches) verifyFilter(ctx context.Context, snapshot *checkedSnapshot, kind byte) error {
	filter := c.completeFilter.Load()
	if filter == nil {
		return nil
	}
	stored, err := snapshot.NewIterWithContext(ctx, &pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
	if err != nil {
		return err
	}
	var hashes []uint64
	for isValid := stored.First(); isValid && err == nil; isValid = stored.Next() {
		target, key, _ := splitFullKey(stored.Key())
		hashes, err = appendFilterHashes(hashes[:0], target, key), ctx.Err()
		for _, hash := range hashes {
			if !filter.mayContain(hash) {
				err = ErrStaleLookupCache
			}
		}
	}
	return errors.Join(err, stored.Close())
}

func (c *lookupCaches) verifyRows(ctx context.Context, snapshot *checkedSnapshot) error {
	var shardRecords []byte
	for index := range c.rows.shards {
		shardRecords = c.rows.appendRecords(shardRecords[:0], &c.rows.shards[index], snapshot.version)
		for records := shardRecords; len(records) > 0; records = records[measureRecord(records):] {
			target, key, _ := decodeRecord(records)
			cached, isKnown := c.rows.lookupRow(snapshot.version, hashKey(target, key), target, key)
			if stored, err := readValue(snapshot, target.GetKey(key)); err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			} else if isKnown && !bytes.Equal(cached, stored) {
				return ErrStaleLookupCache
			}
		}
	}
	return nil
}

func (c *lookupCaches) discardCaches() error {
	defer c.requestMaintenance()
	c.maintenanceMutex.Lock()
	defer c.maintenanceMutex.Unlock()
	c.installFilter(nil, nil)
	return errors.Join(c.database.removeLookupFile(keyFilterFileName), c.database.removeRowFile(), c.runWrite(func(version uint64) error {
		c.rows.discardRows(version)
		return nil
	}))
}
