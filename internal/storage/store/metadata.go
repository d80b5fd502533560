package store

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
)

// summary describes the commit set. It is rewritten with every change of the set.
type summary struct {
	commitCount  uint64
	commitSet    causal.Hash // see digestCommitSet
	clock        causal.Clock
	heads        []causal.Dot
	lastLocal    causal.Dot // the last commit written on this disk
	nextPosition uint64     // of the next log entry
	// localChangeTotal is the sum of CountChanges of the commits that format 5 has written on this disk.
	localChangeTotal uint64
	// These are stored under keys of their own.
	localWriteCount uint64 // of the batches that wrote to node-local tables
	lastArrival     arrivallog.Record
	scope           *ScopeState
	paths           *causal.Paths
	gaps            commitlog.Gaps
	// These are not stored.
	settingsGeneration, authorGeneration, revertCount uint64
}

func (s *summary) encode() []byte {
	encoded := append(kv.EncodeNumbers(s.commitCount, uint64(s.clock), s.nextPosition), s.commitSet[:]...)
	return binary.AppendUvarint(causal.AppendDots(causal.AppendDot(encoded, s.lastLocal), s.heads), s.localChangeTotal)
}

func (s *summary) decode(encoded []byte) (hasChangeTotal bool, _ error) {
	decoder := wire.NewReader(encoded)
	s.commitCount, s.clock, s.nextPosition = decoder.ReadUint64(), causal.Clock(decoder.ReadUint64()), decoder.ReadUint64()
	copy(s.commitSet[:], decoder.ReadFixed(len(s.commitSet)))
	s.lastLocal, s.heads = causal.ReadDot(&decoder), causal.ReadDots(&decoder)
	if hasChangeTotal = len(decoder.Remaining()) > 0; hasChangeTotal {
		s.localChangeTotal = decoder.ReadUvarint()
	}
	return hasChangeTotal, kv.MarkCorrupt(decoder.Finish())
}

// CountChanges returns what a commit adds to the total of DecodeLocalChangeTotal.
func CountChanges(operationCount int, encodedSchema []byte) uint64 {
	return uint64(operationCount + min(1, len(encodedSchema)))
}

// DecodeLocalChangeTotal takes a value of kv.SummaryKey. It returns the last commit written on that disk, and the total of the changes through it.
func DecodeLocalChangeTotal(encoded []byte) (last causal.Dot, total uint64, isKnown bool) {
	var decoded summary
	hasChangeTotal, err := decoded.decode(encoded)
	return decoded.lastLocal, decoded.localChangeTotal, hasChangeTotal && err == nil
}

func loadSummary(reader pebble.Reader) (result summary, err error) {
	if result.paths, err = epochstore.LoadPaths(kv.State{Snapshot: reader}); err != nil {
		return result, err
	}
	if result.scope, err = loadScopeState(reader); err != nil {
		return result, err
	}
	if result.localWriteCount, err = loadLocalWriteCount(reader); err != nil {
		return result, err
	}
	encoded, err := kv.GetValue(reader, kv.SummaryKey)
	if encoded == nil {
		return result, err
	}
	_, decodeErr := result.decode(encoded)
	result.commitSet = digestCommitSet(result.commitSet, result.paths)
	result.gaps, err = commitlog.LoadGaps(reader)
	return result, cmp.Or(err, decodeErr)
}

func writeTableCounts(batch *pebble.Batch, table commit.TableID, counts TableCounts) error {
	encoded := kv.EncodeNumbers(uint64(counts.Rows), uint64(counts.Tombstones), uint64(counts.Conflicts), uint64(counts.Histories))
	optional := []uint64{
		uint64(counts.Marked), uint64(counts.Suppressions), uint64(counts.Copies), uint64(counts.Forwarded), uint64(counts.Tagged), uint64(counts.Colliding),
	}
	for len(optional) > 0 && optional[len(optional)-1] == 0 {
		optional = optional[:len(optional)-1]
	}
	encoded = append(encoded, kv.EncodeNumbers(optional...)...)
	return batch.Set(kv.CountSpace.GetKey(kv.EncodeNumbers(uint64(table))), encoded, nil)
}

func loadTableCounts(source derive.State) (map[commit.TableID]TableCounts, error) {
	counts := map[commit.TableID]TableCounts{}
	return counts, source.ScanPrefix(kv.CountSpace, nil, func(key, encoded []byte) error {
		decoder := wire.NewReader(encoded)
		loaded := TableCounts{
			Rows: int64(decoder.ReadUint64()), Tombstones: int64(decoder.ReadUint64()), Conflicts: int64(decoder.ReadUint64()), Histories: int64(decoder.ReadUint64()),
		}
		for _, optional := range []*int64{&loaded.Marked, &loaded.Suppressions, &loaded.Copies, &loaded.Forwarded, &loaded.Tagged, &loaded.Colliding} {
			if len(decoder.Remaining()) > 0 {
				*optional = int64(decoder.ReadUint64())
			}
		}
		counts[commit.TableID(binary.BigEndian.Uint64(key))] = loaded
		return kv.MarkCorrupt(decoder.Finish())
	})
}

func writeSchemaRecord(batch *pebble.Batch, record schema.Record) error {
	encoded := append(kv.EncodeNumbers(uint64(record.Clock)), schema.EncodeChanges(record.Changes)...)
	return batch.Set(kv.SchemaSpace.GetKey(causal.AppendDot(nil, record.Dot)), encoded, nil)
}

func LoadSchemaRecords(source derive.State) (records []schema.Record, err error) {
	err = source.ScanPrefix(kv.SchemaSpace, nil, func(key, encoded []byte) error {
		record, err := DecodeSchemaRecord(key, encoded)
		records = append(records, record)
		return err
	})
	return records, err
}

// DecodeSchemaRecord decodes an entry of kv.SchemaSpace.
func DecodeSchemaRecord(key, encoded []byte) (record schema.Record, err error) {
	keyDecoder, decoder := wire.NewReader(key), wire.NewReader(bytes.Clone(encoded))
	record = schema.Record{Dot: causal.ReadDot(&keyDecoder), Clock: causal.Clock(decoder.ReadUint64())}
	record.Changes, err = schema.DecodeChanges(decoder.Remaining())
	return record, kv.MarkCorrupt(err)
}
