package evidence

import (
	"bytes"
	"context"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// RowVisitor receives a stored state of a row, with its versions and inline history, or else a large value or archived history.
// The large values of a state are nil.
type RowVisitor func(row derive.RowID, state *merge.Record, versions []merge.Version, records []merge.Supersession)

// ScanRows reads all that the damaged files hold of replicated rows and, unless visitSchemaRecord is nil, of the schema.
func ScanRows(ctx context.Context, directory damage.Directory, visitReplicated RowVisitor, visitSchemaRecord func(key, value []byte)) error {
	visit := func(row derive.RowID, state *merge.Record, versions []merge.Version, records []merge.Supersession) {
		if len(versions) == 0 || versions[0].Dot.Epoch != derive.LocalTableEpoch {
			visitReplicated(row, state, versions, records)
		}
	}
	var decoded merge.Record
	omitValue := func(version *merge.Version) error {
		version.Value = nil
		return nil
	}
	decodeHistory := func(encoded []byte) []merge.Supersession {
		if records, err := merge.DecodeHistory(nil, encoded); err == nil {
			return records
		}
		return nil
	}
	return kv.ScanDamaged(ctx, directory, func(target kv.Space, key, value []byte) {
		row := derive.RowID{Table: commit.TableID(target.ID), Key: string(key)}
		switch {
		case value == nil, target.Kind == kv.KindRow && !merge.HasVersionsEncoding(value):
		case target.Kind == kv.KindRow && decoded.DecodeSeparated(value, omitValue) == nil:
			visit(row, &decoded, decoded.Versions, decodeHistory(decoded.History.Append(nil)))
		case target.Kind == kv.KindLargeValue && decoded.Decode(value) == nil:
			row.Key = string(derive.GetLargeValueRowKey(key))
			visit(row, nil, decoded.Versions, nil)
		case target.Kind == kv.KindArchive:
			row.Key = string(derive.GetArchivedRowKey(key))
			visit(row, nil, nil, decodeHistory(value))
		case target == kv.SchemaSpace && visitSchemaRecord != nil:
			visitSchemaRecord(key, value)
		}
	})
}

// LoadLocalValues returns the latest readable version of each value that does not replicate, by key.
func LoadLocalValues(ctx context.Context, directory damage.Directory) (map[string]damage.Entry, error) {
	latest := map[string]damage.Entry{}
	err := kv.ScanCorrected(ctx, directory, func(target kv.Space, key []byte, entry damage.Entry) {
		if target == kv.LocalSpace && !entry.IsUnconfirmed && entry.SequenceNumber >= latest[string(key)].SequenceNumber {
			latest[string(key)] = damage.Entry{Value: bytes.Clone(entry.Value), SequenceNumber: entry.SequenceNumber}
		}
	})
	return latest, err
}
