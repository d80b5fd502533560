package derive

import (
	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
)

func LoadHistory(source State, table commit.TableID, key []byte, row *merge.Row) (_ []merge.Supersession, err error) {
	var encoded []byte
	if row.History.HasArchive {
		if encoded, err = AppendArchive(nil, source, table, key); err != nil {
			return nil, err
		}
	}
	records, err := merge.DecodeHistory(nil, row.History.Append(encoded))
	return records, kv.MarkCorrupt(err)
}

// AppendArchive appends the archived history records of the row at key.
func AppendArchive(encoded []byte, source State, table commit.TableID, key []byte) ([]byte, error) {
	err := source.ScanPrefix(kv.GetArchiveSpace(table), key, func(_, records []byte) error {
		encoded = append(encoded, records...)
		return nil
	})
	return encoded, err
}

// GetArchivedRowKey returns the key of the row that a key of kv.KindArchive belongs to.
func GetArchivedRowKey(key []byte) []byte {
	const contentHashBytes = 8
	return key[:len(key)-contentHashBytes]
}
