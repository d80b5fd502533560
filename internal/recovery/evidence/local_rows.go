package evidence

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// localRow is what the files hold of a row of a node-local table.
type localRow struct {
	// stored is the state with the highest clock. An ingested one has no sequence number.
	stored                 []byte
	clock, deletionClock   causal.Clock
	position               damage.EntryPosition
	deletionSequenceNumber uint64
	largeValues            map[commit.Reference][]byte
	// isInLaterLog and isInLaterTable are true for a row with an entry that the rollback can have discarded.
	isInLaterLog, isInLaterTable, hasDeletion bool
}

// isDeleted prefers the marker to sequence numbers, which an ingestion lacks and a rollback assigns again.
func (r *localRow) isDeleted() bool {
	if r.deletionClock != 0 {
		return r.deletionClock > r.clock
	}
	return r.position.SequenceNumber < r.deletionSequenceNumber
}

// LocalRowState is the last readable state of a row of a node-local table.
type LocalRowState struct {
	Key []byte
	// Record is nil if the row is deleted.
	Record *merge.Record
	// Clock is that of the last write, or of the deletion if its marker is readable.
	Clock causal.Clock
}

// LocalRowScan configures ScanLocalRows.
type LocalRowScan struct {
	Directory damage.Directory
	// Rollback, if not nil, omits the rows of which it has discarded no change.
	Rollback   *damage.Finding
	Unreadable UnreadableWrites
}

// LocalRowLoss describes what the result of ScanLocalRows can lack.
type LocalRowLoss struct {
	// UncertainRowCount counts the rows, visited or not, that an unreadable write can have changed or deleted, or that have an unreadable large value.
	UncertainRowCount int
	// HasDestroyedRows is true if there is evidence of rows that only a damaged table file held.
	HasDestroyedRows bool
}

// storedRowCounts has the row counts of a table's readable store.TableCounts: the last one with a sequence number, and the greatest without.
type storedRowCounts struct{ sequenceNumber, numbered, unnumbered uint64 }

func (c *storedRowCounts) addEntry(entry damage.Entry) {
	reader := wire.NewReader(entry.Value)
	if rowCount := reader.ReadUint64(); entry.SequenceNumber == 0 {
		c.unnumbered = max(c.unnumbered, rowCount)
	} else if entry.SequenceNumber > c.sequenceNumber {
		c.sequenceNumber, c.numbered = entry.SequenceNumber, rowCount
	}
}

// ScanLocalRows calls visit with the last readable state of each row of a node-local table, in no particular order.
func ScanLocalRows(ctx context.Context, scan LocalRowScan, table *schema.Table, visit func(LocalRowState) error) (loss LocalRowLoss, _ error) {
	var counts storedRowCounts
	var rowCount uint64
	countKey := kv.EncodeNumbers(uint64(table.ID))
	var record merge.Record
	rollback := scan.Rollback
	rows := map[string]*localRow{}
	getRow := func(key []byte) *localRow {
		if rows[string(key)] == nil {
			rows[string(key)] = &localRow{largeValues: map[commit.Reference][]byte{}}
		}
		return rows[string(key)]
	}
	err := kv.ScanCorrected(ctx, scan.Directory, func(target kv.Space, key []byte, entry damage.Entry) {
		if target == kv.CountSpace && !entry.IsUnconfirmed && bytes.Equal(key, countKey) {
			counts.addEntry(entry)
		}
		if entry.IsUnconfirmed || target.ID != uint64(table.ID) {
			return
		} else if target.Kind == kv.KindRow && rollback != nil && rollback.MayHaveDiscarded(entry.FileName) {
			row, isLog := getRow(key), damage.IsLog(entry.FileName)
			row.isInLaterLog, row.isInLaterTable = row.isInLaterLog || isLog, row.isInLaterTable || !isLog
		}
		switch {
		case target.Kind == kv.KindLargeValue && record.Decode(entry.Value) == nil && len(record.Versions) == 1:
			getRow(derive.GetLargeValueRowKey(key)).largeValues[record.Versions[0].GetReference()] = bytes.Clone(record.Versions[0].Value)
		case target.Kind == kv.KindLocalDeletion:
			row := getRow(key)
			row.deletionClock = max(row.deletionClock, derive.DecodeDeletionClock(entry.Value))
		case target.Kind != kv.KindRow:
		case entry.Value == nil:
			row := getRow(key)
			row.hasDeletion, row.deletionSequenceNumber = true, max(row.deletionSequenceNumber, entry.SequenceNumber)
		case record.DecodeSeparated(entry.Value, func(*merge.Version) error { return nil }) == nil && len(record.Versions) > 0:
			if row := getRow(key); record.Versions[0].Clock >= row.clock {
				row.stored, row.clock = bytes.Clone(entry.Value), record.Versions[0].Clock
				row.position.Add(entry)
			}
		}
	})
	for key, row := range rows {
		isUncertain := false
		if row.stored != nil && !row.isDeleted() {
			rowCount++
			isUncertain = scan.Unreadable.mayReplaceLocalRow(kv.GetRowSpace(table.ID).GetKey([]byte(key)), row.position)
		}
		if isUncertain {
			loss.UncertainRowCount++
		}
		// A table can be the compaction of old rows, and only its marker orders an ingested deletion after them.
		if err != nil || rollback != nil && !row.isInLaterLog && (!row.isInLaterTable || row.hasDeletion && row.deletionClock == 0) {
			continue
		} else if row.isDeleted() {
			err = visit(LocalRowState{Key: []byte(key), Clock: max(row.clock, row.deletionClock)})
			continue
		}
		isReadable := row.stored != nil
		_ = record.DecodeSeparated(row.stored, func(version *merge.Version) error { // it has been decoded before
			version.Value = row.largeValues[version.GetReference()]
			isReadable = isReadable && version.Value != nil
			return nil
		})
		if isReadable {
			err = visit(LocalRowState{[]byte(key), &record, row.clock})
		} else if row.stored != nil && !isUncertain {
			loss.UncertainRowCount++
		}
	}
	loss.HasDestroyedRows = scan.Unreadable.hasRowsOf(table.ID, max(counts.numbered, counts.unnumbered) > rowCount, rows)
	return loss, err
}

// ListLocalTables returns the IDs of the tables of which the files hold a node-local row, with the catalog of the readable schema records.
func ListLocalTables(ctx context.Context, directory damage.Directory) ([]commit.TableID, *schema.Catalog, error) {
	var record merge.Record
	isListed, schemaRecords := map[commit.TableID]bool{}, map[causal.Dot]schema.Record{}
	err := kv.ScanDamaged(ctx, directory, func(target kv.Space, key, value []byte) {
		switch table := commit.TableID(target.ID); {
		case value == nil:
		case target == kv.SchemaSpace:
			if decoded, err := store.DecodeSchemaRecord(key, value); err == nil {
				schemaRecords[decoded.Dot] = decoded
			}
		case target.Kind == kv.KindRow && !isListed[table] && merge.HasVersionsEncoding(value):
			if record.DecodeSeparated(value, func(*merge.Version) error { return nil }) == nil && len(record.Versions) > 0 && record.Versions[0].Dot.Epoch == derive.LocalTableEpoch {
				isListed[table] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(isListed)), schema.NewCatalog().Replay(slices.Collect(maps.Values(schemaRecords))), err
}
