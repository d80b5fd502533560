package arrivallog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// A note keeps what earlier states need of a key and its record's history lacks. Ordinary writes have none.
//
//	key   = row key, ordinal (8 bytes), kind (1 byte), content
//	value = length of the row key
const (
	noteHolder      = iota // the birth key of a row that had the key before the write
	noteSuppression        // the suppressed generations of the record before the write
	noteSuperseded         // a version that a collected commit had superseded, and that a retained one names too
)

// RowNotes is the notes of one key.
type RowNotes struct {
	// HolderKeys has the birth keys of other records whose rows can have had the key.
	HolderKeys []string
	// Superseded has versions that no state from the horizon on has.
	Superseded   []commit.Reference
	suppressions []suppressionNote // by ascending ordinal
}

type suppressionNote struct {
	ordinal     uint64
	generations []uint32
}

// IsEmpty reports whether the key has no note.
func (n *RowNotes) IsEmpty() bool {
	return len(n.HolderKeys)+len(n.Superseded)+len(n.suppressions) == 0
}

// GetSuppressed returns the record's suppressed generations in the state at ordinal, given the present ones.
func (n *RowNotes) GetSuppressed(ordinal uint64, present []uint32) []uint32 {
	for _, note := range n.suppressions {
		if note.ordinal > ordinal {
			return note.generations
		}
	}
	return present
}

// GetNotedKey returns the row key of an entry of kv.KindRowNote.
func GetNotedKey(key, value []byte) []byte {
	length, _ := binary.Uvarint(value)
	return key[:min(length, uint64(len(key)))]
}

// AddEntry adds an entry of kv.KindRowNote.
func (n *RowNotes) AddEntry(key, value []byte) error {
	reader := wire.NewReader(key[len(GetNotedKey(key, value)):])
	switch ordinal := reader.ReadUint64(); reader.ReadUint8() {
	case noteHolder:
		n.HolderKeys = append(n.HolderKeys, string(reader.Remaining()))
	case noteSuppression:
		note := suppressionNote{ordinal: ordinal}
		for len(reader.Remaining()) > 0 {
			note.generations = append(note.generations, uint32(reader.ReadUvarint()))
		}
		n.suppressions = append(n.suppressions, note)
	case noteSuperseded:
		id := commit.VersionID{Dot: causal.ReadDot(&reader), Ordinal: uint32(reader.ReadUvarint())}
		n.Superseded = append(n.Superseded, commit.Reference{Column: commit.ColumnID(reader.ReadUvarint()), ID: id})
	default:
		reader.Fail()
	}
	return kv.MarkCorrupt(reader.Err())
}

// WriteNotes adds to batch the notes of the write with the given ordinal, which changes the state before.
func WriteNotes(batch *pebble.Batch, ordinal uint64, effects *derive.SideEffects, before derive.State) (err error) {
	writeNote := func(row derive.RowID, kind byte, content []byte) {
		key := slices.Concat([]byte(row.Key), kv.EncodeNumbers(ordinal), []byte{kind}, content)
		err = errors.Join(err, batch.Set(kv.GetRowNoteSpace(row.Table).GetKey(key), binary.AppendUvarint(nil, uint64(len(row.Key))), nil))
	}
	for _, lost := range effects.LostClaims {
		writeNote(lost.RowID, noteHolder, []byte(lost.BirthKey))
	}
	for _, row := range effects.Suppressions {
		var record merge.Record
		var content []byte
		err = errors.Join(err, before.ReadPresence(&record, row.Table, []byte(row.Key)))
		for _, generation := range record.ListSuppressed() {
			content = binary.AppendUvarint(content, uint64(generation))
		}
		writeNote(row, noteSuppression, content)
	}
	for _, version := range effects.Superseded {
		content := binary.AppendUvarint(causal.AppendDot(nil, version.ID.Dot), uint64(version.ID.Ordinal))
		writeNote(version.RowID, noteSuperseded, binary.AppendUvarint(content, uint64(version.Column)))
	}
	return err
}

// WriteIndirectKeys adds to batch the keys of effects, for ScanIndirectKeys. An empty value means that they are too many.
func WriteIndirectKeys(batch *pebble.Batch, ordinal uint64, effects *derive.SideEffects) error {
	rows := slices.Clone(effects.Suppressions)
	for _, claim := range effects.Claims {
		rows = append(rows, claim.RowID)
	}
	if len(rows) == 0 {
		return nil
	} else if len(rows) >= derive.MaxListedClaimCount {
		rows = nil
	}
	var encoded []byte
	for _, row := range slices.Compact(rows) {
		encoded = wire.AppendBytes(binary.BigEndian.AppendUint64(encoded, uint64(row.Table)), row.Key)
	}
	return batch.Set(getKey(indirectKeySpace, ordinal), encoded, nil)
}

// ScanIndirectKeys visits the keys whose row the writes from first through last can have changed, besides the keys of their operations.
func (r *Reader) ScanIndirectKeys(first, last uint64, visit func(ordinal uint64, table commit.TableID, key []byte)) (isComplete bool, err error) {
	isComplete = true
	err = r.scanOrdinals(indirectKeySpace, first, last, func(key, encoded []byte) error {
		reader := wire.NewReader(encoded)
		for isComplete = isComplete && len(encoded) > 0; isComplete && len(reader.Remaining()) > 0; {
			visit(binary.BigEndian.Uint64(key), commit.TableID(reader.ReadUint64()), reader.ReadBytes())
		}
		return kv.MarkCorrupt(reader.Err())
	})
	return isComplete, err
}

// deleteNotes adds to batch the deletion of the notes with ordinals through horizon.
func (r *Reader) deleteNotes(batch *pebble.Batch, horizon uint64) error {
	notes, err := r.State.Snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{kv.KindRowNote}, UpperBound: []byte{kv.KindRowNote + 1}})
	if err != nil {
		return err
	}
	for valid := notes.First(); valid && err == nil; valid = notes.Next() {
		key := notes.Key()[kv.SpacePrefixLength:]
		if reader := wire.NewReader(key[len(GetNotedKey(key, notes.Value())):]); reader.ReadUint64() <= horizon {
			err = batch.Delete(notes.Key(), nil)
		}
	}
	return errors.Join(err, notes.Close())
}
