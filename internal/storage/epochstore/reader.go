package epochstore

import (
	"encoding/binary"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// Reader is the causal.EpochSource of one state.
type Reader struct{ State kv.State }

// FindRecord implements causal.EpochSource.
func (r Reader) FindRecord(epoch causal.Epoch) (*causal.LocatedRecord, error) {
	key := kv.EncodeNumbers(uint64(epoch))
	encoded, err := r.State.Get(kv.EpochSpace, key)
	if encoded == nil {
		return nil, err
	}
	record, err := DecodeRecord(key, encoded)
	if err != nil {
		return nil, err
	}
	return &record, nil
}

// LoadRecords returns the records of epochs, which are stored and in ascending order. It reads each block of a table once.
func (r Reader) LoadRecords(epochs []causal.Epoch) (records []causal.EpochRecord, err error) {
	stored := r.State.NewCursor(kv.EpochSpace)
	defer kv.CloseCursor(stored, &err)
	for _, epoch := range epochs {
		key := kv.EncodeNumbers(uint64(epoch))
		record, err := DecodeRecord(key, stored.Lookup(key))
		if err != nil {
			return nil, err
		}
		records = append(records, record.EpochRecord)
	}
	return records, nil
}

// ScanPath implements causal.EpochSource.
func (r Reader) ScanPath(path causal.PathID, position uint64, visit func(causal.PathBlock) bool) (err error) {
	prefix := kv.EncodeNumbers(uint64(path))
	blocks := r.State.NewPrefixCursor(kv.PathBlockSpace, prefix)
	defer kv.CloseCursor(blocks, &err)
	for valid := blocks.Seek(kv.EncodeNumbers(uint64(path), position+1)); valid; {
		valid = visit(causal.PathBlock{End: binary.BigEndian.Uint64(blocks.GetKey()[len(prefix):]), Epochs: blocks.GetValue()}) && blocks.Next()
	}
	return nil
}

// ScanRecords implements causal.EpochSource.
func (r Reader) ScanRecords(visit func(causal.LocatedRecord)) error {
	return r.State.ScanPrefix(kv.EpochSpace, nil, func(key, encoded []byte) error {
		record, err := DecodeRecord(key, encoded)
		if err == nil {
			visit(record)
		}
		return err
	})
}
