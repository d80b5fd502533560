package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/wire"
)

// summary describes the commit set. It is rewritten with every change of the set.
type summary struct {
	commitCount  uint64
	commitSet    causal.Hash // XOR of each epoch's last chain hash
	clock        causal.Clock
	heads        []causal.Dot
	lastLocal    causal.Dot // the last commit written on this disk
	nextPosition uint64     // of the next log entry
	// settingsGeneration is not stored.
	settingsGeneration uint64
}

func (s *summary) encode() []byte {
	encoded := append(encodeNumbers(s.commitCount, uint64(s.clock), s.nextPosition), s.commitSet[:]...)
	return causal.AppendDots(causal.AppendDot(encoded, s.lastLocal), s.heads)
}

func loadSummary(reader pebble.Reader) (result summary, err error) {
	encoded, err := getValue(reader, summaryKey)
	if encoded == nil {
		return result, err
	}
	decoder := wire.NewReader(encoded)
	result.commitCount, result.clock, result.nextPosition = decoder.ReadUint64(), causal.Clock(decoder.ReadUint64()), decoder.ReadUint64()
	copy(result.commitSet[:], decoder.ReadFixed(len(result.commitSet)))
	result.lastLocal, result.heads = causal.ReadDot(&decoder), causal.ReadDots(&decoder)
	return result, markCorrupt(decoder.Finish())
}

func writeEpochRecord(batch *pebble.Batch, record causal.EpochRecord) error {
	encoded := causal.AppendDot(wire.AppendBytes(make([]byte, 0, 80), record.Node), record.Continues)
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, record.Last), record.Pruned)
	return batch.Set(epochSpace.getKey(encodeNumbers(uint64(record.Epoch))), append(encoded, record.Hash[:]...), nil)
}

func loadEpochRecords(source state) (map[causal.Epoch]causal.EpochRecord, error) {
	records := map[causal.Epoch]causal.EpochRecord{}
	return records, source.scanPrefix(epochSpace, nil, func(key, encoded []byte) error {
		decoder := wire.NewReader(encoded)
		record := causal.EpochRecord{
			Epoch: causal.Epoch(binary.BigEndian.Uint64(key)), Node: decoder.ReadString(), Continues: causal.ReadDot(&decoder),
			Last: decoder.ReadUvarint(), Pruned: decoder.ReadUvarint(),
		}
		copy(record.Hash[:], decoder.ReadFixed(len(record.Hash)))
		records[record.Epoch] = record
		return markCorrupt(decoder.Finish())
	})
}

func writeTableCounts(batch *pebble.Batch, table commit.TableID, counts TableCounts) error {
	encoded := encodeNumbers(uint64(counts.Rows), uint64(counts.Tombstones), uint64(counts.Conflicts), uint64(counts.Histories))
	return batch.Set(countSpace.getKey(encodeNumbers(uint64(table))), encoded, nil)
}

func loadTableCounts(source state) (map[commit.TableID]TableCounts, error) {
	counts := map[commit.TableID]TableCounts{}
	return counts, source.scanPrefix(countSpace, nil, func(key, encoded []byte) error {
		decoder := wire.NewReader(encoded)
		counts[commit.TableID(binary.BigEndian.Uint64(key))] = TableCounts{
			int64(decoder.ReadUint64()), int64(decoder.ReadUint64()), int64(decoder.ReadUint64()), int64(decoder.ReadUint64()),
		}
		return markCorrupt(decoder.Finish())
	})
}

func writeSchemaRecord(batch *pebble.Batch, record schema.Record) error {
	encoded := append(encodeNumbers(uint64(record.Clock)), schema.EncodeChanges(record.Changes)...)
	return batch.Set(schemaSpace.getKey(causal.AppendDot(nil, record.Dot)), encoded, nil)
}

func loadSchemaRecords(source state) (records []schema.Record, err error) {
	err = source.scanPrefix(schemaSpace, nil, func(key, encoded []byte) error {
		keyDecoder, decoder := wire.NewReader(key), wire.NewReader(bytes.Clone(encoded))
		record := schema.Record{Dot: causal.ReadDot(&keyDecoder), Clock: causal.Clock(decoder.ReadUint64())}
		record.Changes, err = schema.DecodeChanges(decoder.Remaining())
		records = append(records, record)
		return markCorrupt(err)
	})
	return records, err
}
