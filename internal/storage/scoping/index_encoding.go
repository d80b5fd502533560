package scoping

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// indexState is a value of indexStateSpace.
type indexState struct {
	name string
	// The index has the changes after firstSequence, through lastSequence. changeCount is their number.
	firstSequence, lastSequence uint64
	changeCount, entryCount     uint64
	// The entries are those of the commits of vector. ruleSignature and definitionSignature are their hashRules and hashDefinition.
	ruleSignature, definitionSignature uint64
	vector                             causal.Vector
	lastUsedAge                        time.Duration
	// runs has the last cursor of each recent process that used the index.
	runs []scope.Cursor
}

func (s *indexState) encode() []byte {
	encoded := wire.AppendBytes(nil, s.name)
	for _, number := range []uint64{s.firstSequence, s.lastSequence, s.changeCount, s.entryCount, s.ruleSignature, s.definitionSignature, uint64(s.lastUsedAge)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	encoded = causal.AppendDots(encoded, s.vector)
	for _, run := range s.runs {
		encoded = run.Append(encoded)
	}
	return encoded
}

func decodeIndexState(encoded []byte) (s indexState, _ error) {
	reader := wire.NewReader(encoded)
	s.name = reader.ReadString()
	for _, number := range []*uint64{&s.firstSequence, &s.lastSequence, &s.changeCount, &s.entryCount, &s.ruleSignature, &s.definitionSignature} {
		*number = reader.ReadUvarint()
	}
	for s.lastUsedAge, s.vector = time.Duration(reader.ReadUvarint()), causal.ReadDots(&reader); len(reader.Remaining()) > 0; {
		s.runs = append(s.runs, scope.ReadCursor(&reader))
	}
	return s, kv.MarkCorrupt(reader.Finish())
}

// canContinue reports whether the index has every change after cursor.
func (s *indexState) canContinue(cursor scope.Cursor) bool {
	return cursor.Sequence >= s.firstSequence &&
		slices.ContainsFunc(s.runs, func(run scope.Cursor) bool { return run.Run == cursor.Run && run.Sequence >= cursor.Sequence })
}

// entry is what an index remembers of the Selection of a held record. The zero entry is that of any other.
type entry struct {
	// isAltered is true if the record has verdicts, or lacks versions.
	isHeld, isAltered bool
	hasMovedRow       bool
	fingerprint       uint64
	parents           []parentKey
}

func newEntry(table commit.TableID, selection Selection) entry {
	if selection.Record == nil {
		return entry{}
	}
	return entry{true, selection.Record.Verdicts != nil || selection.isAbridged, selection.hasMovedRow, GetFingerprint(table, selection.Record), selection.parents}
}

func (e entry) isUnaltered() bool { return e.isHeld && !e.isAltered }

func encodeEntryKey(id derive.RowID) []byte {
	return append(kv.EncodeNumbers(uint64(id.Table)), id.Key...)
}

func decodeEntryKey(key []byte) derive.RowID {
	return derive.RowID{Table: commit.TableID(binary.BigEndian.Uint64(key)), Key: string(key[8:])}
}

// encode returns nil for the zero entry. A present key that equals birthKey is empty.
func (e entry) encode(birthKey string) []byte {
	if !e.isHeld {
		return nil
	}
	encoded := wire.AppendFlag(wire.AppendFlag(kv.EncodeNumbers(e.fingerprint), e.isAltered), e.hasMovedRow)
	for _, parent := range e.parents {
		if parent.key == birthKey {
			parent.key = ""
		}
		encoded = binary.AppendUvarint(wire.AppendBytes(encoded, parent.key), parent.fingerprint)
	}
	return encoded
}

func decodeEntry(birthKey string, encoded []byte) (entry, error) {
	if encoded == nil {
		return entry{}, nil
	}
	reader := wire.NewReader(encoded)
	e := entry{isHeld: true, fingerprint: reader.ReadUint64(), isAltered: reader.ReadUint8() != 0, hasMovedRow: reader.ReadUint8() != 0}
	for len(reader.Remaining()) > 0 {
		e.parents = append(e.parents, parentKey{cmp.Or(reader.ReadString(), birthKey), reader.ReadUvarint()})
	}
	return e, kv.MarkCorrupt(reader.Finish())
}

// Change is a record that a scoped node must replace or evict.
type Change struct {
	derive.RowID
	// IsUnaltered is true if the scope holds exactly the stored versions, without a verdict.
	IsUnaltered bool
	// Writers is not empty if a node that had the record's previous Selection, and has applied these commits, has computed the new one by itself.
	// Fingerprint is then its GetFingerprint.
	Writers     []causal.Dot
	Fingerprint uint64
	// LastSequence is that of the first cursor which includes the change. It is zero in a whole copy.
	LastSequence uint64
	// Stored, unless nil, is the value that the view stores at the key.
	Stored []byte
}

func (c *Change) appendTo(buffer []byte) []byte {
	if buffer = causal.AppendDots(wire.AppendFlag(wire.AppendBytes(buffer, encodeEntryKey(c.RowID)), c.IsUnaltered), c.Writers); len(c.Writers) > 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, c.Fingerprint)
	}
	return buffer
}

func decodeChanges(encoded []byte, visit func(Change)) error {
	reader := wire.NewReader(encoded)
	for len(reader.Remaining()) > 0 {
		key := wire.NewReader(reader.ReadBytes())
		change := Change{RowID: derive.RowID{Table: commit.TableID(key.ReadUint64()), Key: string(key.Remaining())}}
		if change.IsUnaltered, change.Writers = reader.ReadUint8() != 0, causal.ReadDots(&reader); len(change.Writers) > 0 {
			change.Fingerprint = reader.ReadUint64()
		}
		visit(change)
	}
	return kv.MarkCorrupt(reader.Finish())
}
