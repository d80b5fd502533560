package evidence

import (
	"bytes"
	"context"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// localRow is what the files hold of a row of a node-local table.
type localRow struct {
	// stored is the state with the highest clock. An ingested one has no sequence number.
	stored                                 []byte
	clock                                  causal.Clock
	sequenceNumber, deletionSequenceNumber uint64
	largeValues                            map[commit.Reference][]byte
}

// ScanLocalRows calls visit with the last readable state of each row of a node-local table, in no particular order.
func ScanLocalRows(ctx context.Context, directory damage.Directory, table *schema.Table, visit func(*merge.Record) error) error {
	var record merge.Record
	rows := map[string]*localRow{}
	getRow := func(key []byte) *localRow {
		if rows[string(key)] == nil {
			rows[string(key)] = &localRow{largeValues: map[commit.Reference][]byte{}}
		}
		return rows[string(key)]
	}
	err := kv.ScanCorrected(ctx, directory, func(target kv.Space, key []byte, entry damage.Entry) {
		switch {
		case entry.IsUnconfirmed || target.ID != uint64(table.ID):
		case target.Kind == kv.KindLargeValue && record.Decode(entry.Value) == nil && len(record.Versions) == 1:
			getRow(derive.GetLargeValueRowKey(key)).largeValues[record.Versions[0].GetReference()] = bytes.Clone(record.Versions[0].Value)
		case target.Kind != kv.KindRow:
		case entry.Value == nil:
			getRow(key).deletionSequenceNumber = max(getRow(key).deletionSequenceNumber, entry.SequenceNumber)
		case record.DecodeSeparated(entry.Value, func(*merge.Version) error { return nil }) == nil && len(record.Versions) > 0:
			if row := getRow(key); record.Versions[0].Clock >= row.clock {
				row.stored, row.clock, row.sequenceNumber = bytes.Clone(entry.Value), record.Versions[0].Clock, max(row.sequenceNumber, entry.SequenceNumber)
			}
		}
	})
	for key, row := range rows {
		isReadable := row.stored != nil && row.sequenceNumber >= row.deletionSequenceNumber
		_ = record.DecodeSeparated(row.stored, func(version *merge.Version) error { // it has been decoded before
			version.Value = row.largeValues[version.GetReference()]
			isReadable = isReadable && version.Value != nil
			return nil
		})
		if record.BirthKey = []byte(key); isReadable && err == nil {
			err = visit(&record)
		}
	}
	return err
}
