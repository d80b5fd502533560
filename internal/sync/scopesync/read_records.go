package scopesync

import (
	"cmp"
	"io"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/scoping"
)

// This file lets a sealed copy use the records of a download.

// HasWholeRecord reports whether the download has all versions of the record at key.
func (d *Download) HasWholeRecord(table commit.TableID, key []byte) bool {
	index, isFound := slices.BinarySearchFunc(d.keys, string(key), func(change scoping.Change, key string) int {
		return cmp.Or(cmp.Compare(change.Table, table), cmp.Compare(change.Key, key))
	})
	return isFound && d.keys[index].IsUnaltered
}

// ReadRecords calls visit for each record of the download in source, in order, until visit returns an error. The delta is reused.
func ReadRecords(source io.Reader, visit func(table commit.TableID, key []byte, delta *merge.RowDelta) error) error {
	frames := frameReader{source: source}
	if _, err := frames.readFrame(); err != nil { // the header
		return err
	}
	for {
		encoded, err := frames.readFrame()
		if err != nil || len(encoded) == 0 {
			return err
		}
		frame, err := decodeRecordFrame(encoded)
		for index := 0; err == nil && index < len(frame.blocks); index++ {
			err = frame.blocks[index].Decode(func(key []byte, delta *merge.RowDelta) error { return visit(frame.table, key, delta) })
		}
		if err != nil {
			return err
		}
	}
}
