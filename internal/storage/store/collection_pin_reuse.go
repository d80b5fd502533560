package store

import (
	"cmp"
	"context"
	"hash/maphash"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

var pinHashSeed = maphash.MakeSeed()

// pinFingerprint identifies the input and the result of a collection's pins. If the next collection has the same rules, and the
// same pinnable rows to collect, all of those are pinned again, and it computes no pins. A wrong match would only keep rows.
type pinFingerprint struct {
	catalog           *schema.Catalog
	ruleHash, rowHash uint64
}

func (r pinRules) sumHashes() (sum uint64) {
	for _, rule := range r {
		sum += maphash.Comparable(pinHashSeed, rule)
	}
	return sum
}

func hashStoredRow(table commit.TableID, key, stored []byte) uint64 {
	var hash maphash.Hash
	hash.SetSeed(pinHashSeed)
	maphash.WriteComparable(&hash, table)
	_, _ = hash.Write(key)
	_, _ = hash.Write(stored)
	return hash.Sum64()
}

// matchesLastPins reports whether the pinnable rows of tables that can be collected are those that the last collection has
// pinned, by the same rules.
func (c *rowCollector) matchesLastPins(ctx context.Context, view *View, tables []*schema.Table) (bool, error) {
	last := c.store.lastPins
	if last.catalog != view.GetCatalog() {
		return false, nil
	}
	rules, err := c.pins.listAllRules(view)
	if err != nil || rules.sumHashes() != last.ruleHash {
		return false, err
	}
	var rowHash uint64
	for _, table := range tables {
		err = cmp.Or(err, c.scanTable(ctx, view, table.ID, func(key, stored []byte, row *merge.Record, collector *merge.Collector) {
			if collector.CanCollect(row) && c.isPinnable(view.GetCatalog(), table.ID, row) {
				rowHash += hashStoredRow(table.ID, key, stored)
			}
		}))
	}
	return err == nil && rowHash == last.rowHash, err
}
