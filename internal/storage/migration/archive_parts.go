package migration

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// splitLongArchiveParts commits each part's replacement by itself, which is idempotent.
func splitLongArchiveParts(t *Target, _ *pebble.Batch) (err error) {
	parts := &kv.PebbleCursor{Reader: t.Database, Target: kv.GetArchiveSpace(0), Lower: []byte{kv.KindArchive}, Upper: []byte{kv.KindArchive + 1}}
	defer kv.CloseCursor(parts, &err)
	for valid := parts.Seek(nil); valid && err == nil; valid = parts.Next() {
		if len(parts.GetValue()) <= derive.ArchivePartBytes {
			continue
		}
		if split := splitArchivePart(parts.GetKey(), parts.GetValue()); len(split.Entries) > 1 {
			target := kv.Space{Kind: kv.KindArchive, ID: binary.BigEndian.Uint64(parts.Iterator.Key()[1:])}
			err = t.CommitDurably(kv.Layer{target: {split}}.WriteTo)
		}
	}
	return err
}

// splitArchivePart returns the keys and values that replace a part of format 1, which has no bound on its size.
func splitArchivePart(key, encoded []byte) *kv.Run {
	var split kv.Run
	rowKey := slices.Clip(derive.GetArchivedRowKey(key))
	for index, part := range merge.SplitHistory(encoded, derive.ArchivePartBytes) {
		split.Add(binary.BigEndian.AppendUint64(rowKey, binary.BigEndian.Uint64(key[len(rowKey):])+uint64(index)), part)
	}
	return &split
}
