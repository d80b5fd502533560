package derive

import (
	"bytes"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/kv"
)

// ScanHistory calls visit for each archived part of the history of row, which is at key, and last for its inline part,
// whose archiveKey is nil. The arguments are valid during the call.
func ScanHistory(source State, table commit.TableID, key []byte, row *merge.Record, visit func(archiveKey, encoded []byte) error) error {
	if row.History.HasArchive {
		if err := source.ScanPrefix(kv.GetArchiveSpace(table), key, visit); err != nil {
			return err
		}
	}
	return visit(nil, row.History.Append(nil))
}

// ScanRecords is ScanHistory with each part decoded.
func ScanRecords(source State, table commit.TableID, key []byte, row *merge.Record, visit func(archiveKey []byte, records []merge.Supersession) error) error {
	var records []merge.Supersession
	return ScanHistory(source, table, key, row, func(archiveKey, encoded []byte) (err error) {
		if records, err = merge.DecodeHistory(records[:0], encoded); err != nil {
			return kv.MarkCorrupt(err)
		}
		return visit(archiveKey, records)
	})
}

// maxLoadedArchiveBytes is the size of a row's archive beyond which LoadHistory defers long values.
const maxLoadedArchiveBytes = 1 << 20

// LoadHistory returns the whole history of row, which is at key. Only a merge.Timeline can read the values of its
// columns, while source is open.
func LoadHistory(source State, table commit.TableID, key []byte, row *merge.Record) (records []merge.Supersession, err error) {
	archiveBytes := 0
	err = ScanHistory(source, table, key, row, func(archiveKey, encoded []byte) (err error) {
		if archiveKey == nil {
			records, err = merge.DecodeHistory(records, encoded)
		} else if archiveBytes += len(encoded); archiveBytes <= maxLoadedArchiveBytes {
			records, err = merge.DecodeHistory(records, bytes.Clone(encoded))
		} else {
			partKey := bytes.Clone(archiveKey)
			records, err = merge.DecodeDeferring(records, encoded, func() ([]byte, error) { return source.Get(kv.GetArchiveSpace(table), partKey) })
		}
		return kv.MarkCorrupt(err)
	})
	return records, err
}
