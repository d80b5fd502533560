// Package arrivallog records the order and the times in which one store applied its commits. Each atomic write that adds commits
// has one Record, whose ordinal names the state after it. Package past computes that state from the rows' history.
//
// Invariants:
//   - The stored ordinals are consecutive.
//   - The first record, each barrier and each multiple of checkpointInterval have a checkpoint: the whole commit set.
//   - From the horizon on, the rows' history and the notes determine every state.
package arrivallog

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// checkpointInterval bounds the records that a lookup reads.
const checkpointInterval = 512

// The keys of these spaces are ordinals.
var (
	recordSpace     = kv.Space{Kind: kv.KindArrivalLog, ID: 0}
	checkpointSpace = kv.Space{Kind: kv.KindArrivalLog, ID: 1}
	// clockStepSpace has an empty value for each record whose time is before that of its predecessor. Ordinal 0 has getRemovedTime.
	clockStepSpace = kv.Space{Kind: kv.KindArrivalLog, ID: 2}
	// indirectKeySpace has the keys that a write can have changed although none of its operations names them.
	indirectKeySpace = kv.Space{Kind: kv.KindArrivalLog, ID: 3}
)

// Kind says how a state relates to the previous one.
type Kind byte

const (
	// KindCommits applied Record.Commits.
	KindCommits Kind = iota
	// KindStart is a barrier before which nothing was recorded.
	KindStart
	// KindRows is a barrier that received rows instead of their commits.
	KindRows
	// KindRestore changed nothing. What the node showed since the previous record is unknown. Only format 4 wrote it.
	KindRestore
)

// Record describes one write.
type Record struct {
	Ordinal    uint64
	Kind       Kind
	UnixMicros int64
	// Digest is the start of the digest of the commit set after the write.
	Digest  uint64
	Commits []causal.Range
	// isUnsaved is true for the start of a store that has no record yet. Its first write stores it.
	isUnsaved bool
}

// GetTime returns the time of the write, by the store's wall clock.
func (r *Record) GetTime() time.Time { return time.UnixMicro(r.UnixMicros).UTC() }

func (r *Record) isBarrier() bool { return r.Kind == KindStart || r.Kind == KindRows }

// NewRecord returns a record without an ordinal.
func NewRecord(kind Kind, now time.Time, commitSet causal.Hash) Record {
	return Record{Kind: kind, UnixMicros: now.UnixMicro(), Digest: binary.BigEndian.Uint64(commitSet[:])}
}

func (r *Record) encode() []byte {
	encoded := append(make([]byte, 0, 32), byte(r.Kind))
	encoded = binary.BigEndian.AppendUint64(binary.AppendVarint(encoded, r.UnixMicros), r.Digest)
	for _, commits := range r.Commits {
		encoded = binary.AppendUvarint(causal.AppendDot(encoded, causal.Dot{Epoch: commits.Epoch, Sequence: commits.First}), commits.Last-commits.First)
	}
	return encoded
}

func decodeRecord(key, encoded []byte) (Record, error) {
	reader := wire.NewReader(encoded)
	record := Record{Ordinal: binary.BigEndian.Uint64(key), Kind: Kind(reader.ReadUint8()), UnixMicros: reader.ReadVarint(), Digest: reader.ReadUint64()}
	for len(reader.Remaining()) > 0 {
		first := causal.ReadDot(&reader)
		record.Commits = append(record.Commits, causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: first.Sequence + reader.ReadUvarint()})
	}
	return record, kv.MarkCorrupt(reader.Err())
}

func getKey(target kv.Space, ordinal uint64) []byte {
	return binary.BigEndian.AppendUint64(target.AppendKey(make([]byte, 0, kv.SpacePrefixLength+8), nil), ordinal)
}

// LoadLast returns the record of the present state of a store with the given commit set.
func LoadLast(database pebble.Reader, commitSet causal.Hash, getTime func() time.Time) (_ Record, err error) {
	records := kv.NewPebbleCursor(database, recordSpace)
	defer kv.CloseCursor(records, &err)
	if records.SeekBelow(nil) {
		return decodeRecord(records.GetKey(), records.GetValue())
	}
	start := NewRecord(KindStart, getTime(), commitSet)
	start.isUnsaved = true
	return start, nil
}

// Append adds to batch the record that follows r.Last, and sets its ordinal. paths are those after the write.
func (r *Reader) Append(batch *pebble.Batch, added *Record, paths *causal.Paths) (err error) {
	if added.Ordinal = r.Last.Ordinal + 1; r.Last.isUnsaved {
		err = r.writeRecord(batch, &r.Last, r.Paths)
	}
	if added.UnixMicros < r.Last.UnixMicros {
		err = errors.Join(err, batch.Set(getKey(clockStepSpace, added.Ordinal), nil, nil))
	}
	return errors.Join(err, r.writeRecord(batch, added, paths))
}

// Restart adds to batch the replacement of the whole log by start. Its ordinal is one that no copy of the store has used.
func (r *Reader) Restart(batch *pebble.Batch, start *Record) (err error) {
	for _, kind := range []byte{kv.KindArrivalLog, kv.KindRowNote} {
		err = errors.Join(err, batch.DeleteRange([]byte{kind}, []byte{kind + 1}, nil))
	}
	var lastTime int64
	if start.UnixMicros < r.Last.UnixMicros {
		lastTime = r.Last.UnixMicros
	}
	err = errors.Join(err, r.keepRemovedTime(batch, r.Last.Ordinal, lastTime))
	start.Ordinal = max(r.Last.Ordinal+1, uint64(max(0, start.UnixMicros)))
	return errors.Join(err, r.writeRecord(batch, start, r.Paths))
}

func (r *Reader) writeRecord(batch *pebble.Batch, record *Record, paths *causal.Paths) (err error) {
	if record.isBarrier() {
		err = batch.Set(kv.HorizonKey, kv.EncodeNumbers(record.Ordinal), nil)
	}
	if record.isBarrier() || record.Ordinal%checkpointInterval == 0 {
		err = errors.Join(err, batch.Set(getKey(checkpointSpace, record.Ordinal), r.Graph.SelectPaths(paths).Append(nil), nil))
	}
	return errors.Join(err, batch.Set(getKey(recordSpace, record.Ordinal), record.encode(), nil))
}
