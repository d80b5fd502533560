package scoping

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// indexStateSpace has the indexState of each index, by the scope's name.
var indexStateSpace = kv.Space{Kind: kv.KindScopeChange}

// indexState is a value of indexStateSpace.
type indexState struct {
	name       string
	list       listState
	entryCount uint64
	// vector has the tips of the scope's nodes at the last pass. Other nodes' commits since the checkpoint count as new after a restart, which only empties Change.Writers.
	vector causal.Vector
	// The entries were decided under the tableRevisions.Revision revision, values, and the pins with pinSignature.
	revision, pinSignature uint64
	values                 map[string]bool
	// sharedSequence is the last sequence of the shared tables' list that this list refers to.
	sharedSequence uint64
	lastUsedAge    time.Duration
	isOfFormat5    bool
}

func (s *indexState) encode() []byte {
	encoded := wire.AppendBytes([]byte{0}, s.name) // a state of format 5 starts with the name's length
	for _, number := range []uint64{s.entryCount, s.revision, s.pinSignature, s.sharedSequence, uint64(s.lastUsedAge), uint64(len(s.values))} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	for _, component := range slices.Sorted(maps.Keys(s.values)) {
		encoded = wire.AppendBytes(encoded, component)
	}
	return s.list.appendTo(causal.AppendDots(encoded, s.vector))
}

func decodeIndexState(encoded []byte) (s indexState, _ error) {
	if len(encoded) > 0 && encoded[0] != 0 {
		return decodeStateOfFormat5(encoded)
	}
	reader := wire.NewReader(encoded)
	reader.ReadUint8()
	s.name, s.values = reader.ReadString(), map[string]bool{}
	for _, number := range []*uint64{&s.entryCount, &s.revision, &s.pinSignature, &s.sharedSequence} {
		*number = reader.ReadUvarint()
	}
	s.lastUsedAge = time.Duration(reader.ReadUvarint())
	for range reader.ReadCount() {
		s.values[reader.ReadString()] = true
	}
	s.vector, s.list = causal.ReadDots(&reader), readListState(&reader)
	return s, kv.MarkCorrupt(reader.Finish())
}

// entry is what an index remembers of the Selection of a record that the scope holds, or whose former rows lead their children to the scope. The zero
// entry is that of any other.
type entry struct {
	// isAltered is true if the record has verdicts, or lacks versions.
	isHeld, isAltered bool
	hasMovedRow       bool
	fingerprint       uint64
	parents           []parentKey
}

func newEntry(table commit.TableID, selection Selection) entry {
	if selection.Record == nil {
		return entry{hasMovedRow: selection.hasMovedRow && selection.parents != nil, parents: selection.parents}
	}
	return entry{true, selection.Record.Verdicts != nil || selection.isAbridged, selection.hasMovedRow, GetFingerprint(table, selection.Record), selection.parents}
}

func (e entry) isUnaltered() bool { return e.isHeld && !e.isAltered }

// getParentFingerprint returns the first fingerprint of the parents under birthKey, or one for which scope.DecodeParent returns nil.
func (e entry) getParentFingerprint(birthKey string) uint64 {
	for _, parent := range e.parents {
		if parent.key == birthKey {
			return parent.fingerprint
		}
	}
	return math.MaxUint64
}

// appendElements appends the keys that the filter needs for the entry, which is not zero. It omits birthKey unless includesBirthKey is true.
func (e entry) appendElements(elements []filterElement, table commit.TableID, birthKey []byte, includesBirthKey bool, slot int) []filterElement {
	if includesBirthKey {
		elements = append(elements, newFilterElement(table, birthKey, slot))
	}
	for _, parent := range e.parents {
		if parent.key != string(birthKey) {
			elements = append(elements, newFilterElement(table, []byte(parent.key), slot))
		}
	}
	return elements
}

func decodeEntryKey(key []byte) derive.RowID {
	return derive.RowID{Table: commit.TableID(binary.BigEndian.Uint64(key)), Key: string(key[8:])}
}

// appendTo returns nil for the zero entry. A present key that equals birthKey is empty.
func (e entry) appendTo(buffer, birthKey []byte) []byte {
	if !e.isHeld && e.parents == nil {
		return nil
	}
	buffer = wire.AppendFlag(wire.AppendFlag(binary.BigEndian.AppendUint64(buffer, e.fingerprint), e.isAltered), e.hasMovedRow)
	if !e.isHeld {
		buffer[len(buffer)-2] = notHeld
	}
	for _, parent := range e.parents {
		if parent.key == string(birthKey) {
			parent.key = ""
		}
		buffer = binary.AppendUvarint(wire.AppendBytes(buffer, parent.key), parent.fingerprint)
	}
	return buffer
}

// notHeld replaces the flag isAltered in the encoding of an entry.
const notHeld = 2

func decodeEntry(birthKey string, encoded []byte) (entry, error) {
	if encoded == nil {
		return entry{}, nil
	}
	reader := wire.NewReader(encoded)
	fingerprint, form := reader.ReadUint64(), reader.ReadUint8()
	e := entry{isHeld: form != notHeld, isAltered: form == 1, fingerprint: fingerprint, hasMovedRow: reader.ReadUint8() != 0}
	for len(reader.Remaining()) > 0 {
		e.parents = append(e.parents, parentKey{cmp.Or(reader.ReadString(), birthKey), reader.ReadUvarint()})
	}
	return e, kv.MarkCorrupt(reader.Finish())
}
