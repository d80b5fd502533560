package commit

import (
	"encoding/binary"
	"iter"
	"math"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

// TableID is a table's stable ID, equal on every node and across renames.
type TableID uint64

// ColumnID is a column's stable ID within its table.
type ColumnID uint32

// PresenceColumn is the register that says whether a row is live or deleted.
const PresenceColumn ColumnID = 0

// These registers have IDs above those of CREATE TABLE, and below those of added columns.
const (
	// KeyColumn holds the primary key of a row whose key was updated.
	KeyColumn ColumnID = 1<<14 - 2
	// SeparationColumn holds the tag of each insert that has become a row of its own.
	SeparationColumn ColumnID = 1<<14 - 1
)

// Priority ranks the versions of a register before their clocks do.
type Priority uint8

// The priorities, lowest first.
const (
	Pending Priority = iota // opens a conflict without displacing another version
	Derived                 // reverts and branch merges
	Direct                  // SQL writes and resolutions
)

// String returns the name shown in conflict details.
func (p Priority) String() string { return [...]string{"pending", "derived", "direct"}[p] }

// VersionID names a version within one register. Ordinal distinguishes several writes of one operation
// to one column, which reverts and resolutions make.
type VersionID struct {
	Dot     causal.Dot
	Ordinal uint32
}

// Reference names a version that an operation supersedes.
type Reference struct {
	Column ColumnID
	ID     VersionID
}

// Write is a version that an operation adds.
type Write struct {
	Column   ColumnID
	Priority Priority
	Value    value.Value
	Annotation
}

// IsLastValue reports whether w is a value that a row had, in a transaction or on a branch, before the deletion or the NULL that the operation writes.
// It is no version of the row.
func (w *Write) IsLastValue() bool { return w.ReplacesDeleted && w.Priority == Derived }

// Operation is one commit's change to one row. It has at least one write, and Writes is sorted by column.
type Operation struct {
	Table      TableID
	Key        []byte // the row's primary key, as order-preserving components
	Supersedes []Reference
	Writes     []Write
}

// Flags beside the column ID of an encoded Reference.
const (
	referenceRepeatsID  = 1 << 0
	referenceHasOrdinal = 1 << 1
	flagBits            = 2
)

// AppendOperation appends the canonical encoding of operation:
//
//	table (8 bytes), key length, key, payload length (4 bytes), payload
//	payload   = reference count, reference..., write...
//	reference = varint(column<<2 | flags), [dot], [ordinal]
//	write     = varint(column<<2 | priority), value | varint(column<<2 | PriorityEscape), annotation, value
func AppendOperation(body []byte, operation *Operation) []byte {
	body = appendEnvelope(body, operation.Table, operation.Key)
	payloadOffset := len(body)
	body = binary.AppendUvarint(body, uint64(len(operation.Supersedes)))
	var previous VersionID
	for _, reference := range operation.Supersedes {
		body, previous = appendReference(body, reference.Column, reference.ID, reference.ID == previous), reference.ID
	}
	for index := range operation.Writes {
		write := &operation.Writes[index]
		if word := uint64(write.Column) << flagBits; write.IsAnnotated() {
			body = AppendAnnotation(binary.AppendUvarint(body, word|PriorityEscape), write.Priority, &write.Annotation)
		} else {
			body = binary.AppendUvarint(body, word|uint64(write.Priority))
		}
		body = append(body, write.Value...)
	}
	setPayloadLength(body, payloadOffset)
	return body
}

// appendEnvelope appends what precedes an operation's payload. setPayloadLength completes it.
func appendEnvelope(body []byte, table TableID, key []byte) []byte {
	return append(wire.AppendBytes(binary.BigEndian.AppendUint64(body, uint64(table)), key), 0, 0, 0, 0)
}

func setPayloadLength(body []byte, payloadOffset int) {
	binary.BigEndian.PutUint32(body[payloadOffset-4:], uint32(len(body)-payloadOffset))
}

func appendReference(body []byte, column ColumnID, id VersionID, repeatsID bool) []byte {
	switch word := uint64(column) << flagBits; {
	case repeatsID:
		return binary.AppendUvarint(body, word|referenceRepeatsID)
	case id.Ordinal == 0:
		return causal.AppendDot(binary.AppendUvarint(body, word), id.Dot)
	default:
		return binary.AppendUvarint(causal.AppendDot(binary.AppendUvarint(body, word|referenceHasOrdinal), id.Dot), uint64(id.Ordinal))
	}
}

// ReadEnvelope reads the next operation of a body without decoding its payload.
func ReadEnvelope(reader *wire.Reader) (table TableID, key, payload []byte) {
	table, key = TableID(reader.ReadUint64()), reader.ReadBytes()
	if length := reader.ReadFixed(4); length != nil {
		payload = reader.ReadFixed(int(binary.BigEndian.Uint32(length)))
	}
	return table, key, payload
}

// MeasureOperation returns the table, key and length of the first operation of a body. If that is malformed, length is
// the body's, and Operation.Read fails.
func MeasureOperation(body []byte) (table TableID, key []byte, length int) {
	reader := wire.NewReader(body)
	table, key, _ = ReadEnvelope(&reader)
	return table, key, len(body) - len(reader.Remaining())
}

// Read decodes the next operation of a body into o, reusing o's slices. Keys and values alias the body.
func (o *Operation) Read(bodyReader *wire.Reader) error {
	var payload []byte
	o.Table, o.Key, payload = ReadEnvelope(bodyReader)
	o.Supersedes, o.Writes = o.Supersedes[:0], o.Writes[:0]
	reader := wire.NewReader(payload)
	var id VersionID
	for range reader.ReadCount() {
		column, flags := readColumn(&reader)
		if flags&referenceRepeatsID == 0 {
			id = VersionID{Dot: causal.ReadDot(&reader)}
		}
		if flags&referenceHasOrdinal != 0 {
			id.Ordinal = uint32(reader.ReadUvarint())
		}
		o.Supersedes = append(o.Supersedes, Reference{column, id})
	}
	for previous := PresenceColumn; len(reader.Remaining()) > 0; {
		column, priority := readColumn(&reader)
		if column < previous {
			reader.Fail()
		}
		o.Writes = append(o.Writes, Write{})
		write := &o.Writes[len(o.Writes)-1]
		if write.Column, write.Priority = column, Priority(priority); priority == PriorityEscape {
			write.Priority, write.Annotation = ReadAnnotation(&reader)
		}
		write.Value, previous = value.Read(&reader), column
	}
	if len(o.Writes) == 0 {
		reader.Fail()
	}
	return reader.Err()
}

func readColumn(reader *wire.Reader) (ColumnID, uint8) {
	word := reader.ReadUvarint()
	if word>>flagBits > math.MaxUint32 {
		reader.Fail()
	}
	return ColumnID(word >> flagBits), uint8(word & (1<<flagBits - 1))
}

// ReadOperations iterates over the operations of body. The yielded Operation is reused.
func ReadOperations(body []byte) iter.Seq2[*Operation, error] {
	return func(yield func(*Operation, error) bool) {
		var operation Operation
		for reader := wire.NewReader(body); len(reader.Remaining()) > 0; {
			err := operation.Read(&reader)
			if !yield(&operation, err) || err != nil {
				return
			}
		}
	}
}
