package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// splitLongArchiveParts commits each part's replacement by itself, which is idempotent.
func splitLongArchiveParts(s *Store, _ *pebble.Batch) (err error) {
	parts := &kv.PebbleCursor{Reader: s.database, Target: kv.GetArchiveSpace(0), Lower: []byte{kv.KindArchive}, Upper: []byte{kv.KindArchive + 1}}
	defer kv.CloseCursor(parts, &err)
	for valid := parts.Seek(nil); valid && err == nil; valid = parts.Next() {
		if len(parts.GetValue()) <= derive.ArchivePartBytes {
			continue
		}
		if split := derive.SplitArchivePart(parts.GetKey(), parts.GetValue()); len(split.Entries) > 1 {
			target := kv.Space{Kind: kv.KindArchive, ID: binary.BigEndian.Uint64(parts.Iterator.Key()[1:])}
			err = s.commitDurably(kv.Layer{target: {split}}.WriteTo)
		}
	}
	return err
}
