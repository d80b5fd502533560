// Package epochstore keeps the epochs and paths of a causal.Graph in Pebble, so that a node holds only the paths in memory.
//
// An epoch's location, and a block of a path, never change once they are written. Records, blocks and paths change in the
// same atomic write as the commit set.
package epochstore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// appendRecord appends a value of kv.EpochSpace:
//
//	record = node, continued dot, last, pruned, hash, kept count, path, offset
func appendRecord(buffer []byte, record *causal.LocatedRecord) []byte {
	buffer = causal.AppendDot(wire.AppendBytes(buffer, record.Node), record.Continues)
	buffer = append(appendNumbers(buffer, record.Last, record.Pruned), record.Hash[:]...)
	return appendNumbers(buffer, record.KeptCount, uint64(record.Path), record.Offset)
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// DecodeRecord decodes an entry of kv.EpochSpace. Before format 4 it has no location, nor a kept count of zero.
func DecodeRecord(key, encoded []byte) (record causal.LocatedRecord, _ error) {
	decoder := wire.NewReader(encoded)
	record.EpochRecord = causal.EpochRecord{
		Epoch: causal.Epoch(binary.BigEndian.Uint64(key)), Node: decoder.ReadString(), Continues: causal.ReadDot(&decoder),
		Last: decoder.ReadUvarint(), Pruned: decoder.ReadUvarint(),
	}
	if copy(record.Hash[:], decoder.ReadFixed(len(record.Hash))); len(decoder.Remaining()) > 0 {
		record.KeptCount = min(decoder.ReadUvarint(), record.Pruned)
	}
	if len(decoder.Remaining()) > 0 {
		record.Path, record.Offset = causal.PathID(decoder.ReadUvarint()), decoder.ReadUvarint()
	}
	return record, kv.MarkCorrupt(decoder.Finish())
}

// encodePath returns a value of kv.PathSpace:
//
//	path = first dot, continued dot, length, expired through, last expired, is continued (1 byte), last epoch (8 bytes), its record
func encodePath(path *causal.Path) []byte {
	encoded := causal.AppendDot(causal.AppendDot(make([]byte, 0, 128), path.First), path.Continues)
	if encoded = appendNumbers(encoded, path.Length, path.ExpiredThrough, path.LastExpired, 0); path.IsContinued {
		encoded[len(encoded)-1] = 1
	}
	return appendRecord(binary.BigEndian.AppendUint64(encoded, uint64(path.Last.Epoch)), &path.Last)
}

// LoadPaths returns the stored paths.
func LoadPaths(source kv.State) (*causal.Paths, error) {
	const epochBytes = 8
	var paths []*causal.Path
	err := source.ScanPrefix(kv.PathSpace, nil, func(key, encoded []byte) (err error) {
		decoder := wire.NewReader(encoded)
		path := &causal.Path{
			First: causal.ReadDot(&decoder), Continues: causal.ReadDot(&decoder), Length: decoder.ReadUvarint(),
			ExpiredThrough: decoder.ReadUvarint(), LastExpired: decoder.ReadUvarint(), IsContinued: decoder.ReadUint8() != 0,
		}
		epochKey := decoder.ReadFixed(epochBytes)
		if decoder.Err() != nil || binary.BigEndian.Uint64(key) != uint64(len(paths)) {
			return kv.MarkCorrupt(fmt.Errorf("path %d is missing or malformed", len(paths)))
		}
		path.Last, err = DecodeRecord(epochKey, decoder.Remaining())
		paths = append(paths, path)
		return err
	})
	return causal.NewPaths(paths), err
}

// Setter stores one key. It does not keep its arguments.
type Setter func(target kv.Space, key, value []byte) error

// WriteRecords stores an extension's Records and changed paths.
func WriteRecords(extension *causal.Extension, set Setter) error {
	if err := writeRecords(slices.Values(extension.Records), set); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(extension.Changed)) {
		if err := set(kv.PathSpace, kv.EncodeNumbers(uint64(id)), encodePath(extension.Changed[id])); err != nil {
			return err
		}
	}
	return nil
}

// WriteBlocks stores the rest of an extension, in key order: the records of its runs, and its blocks.
func WriteBlocks(extension *causal.Extension, set Setter) error {
	if err := writeRecords(extension.IterateRunRecords(), set); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(extension.Blocks)) {
		for _, block := range extension.Blocks[id] {
			if err := set(kv.PathBlockSpace, kv.EncodeNumbers(uint64(id), block.End), block.Epochs); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeRecords(records iter.Seq[causal.LocatedRecord], set Setter) error {
	encoded := make([]byte, 0, 128)
	for record := range records {
		encoded = appendRecord(encoded[:0], &record)
		if err := set(kv.EpochSpace, kv.EncodeNumbers(uint64(record.Epoch)), encoded); err != nil {
			return err
		}
	}
	return nil
}
