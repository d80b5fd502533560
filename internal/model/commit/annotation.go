package commit

import (
	"encoding/binary"
	"math"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// Annotation is what a write says of its value besides the priority. Most writes have the zero Annotation, which
// takes no space in any encoding.
type Annotation struct {
	// Marks identifies the row, and the parents that the value refers to; see merge.ReferenceMarks.
	Marks Marks
	// Origin is the commit that first wrote the value, if a revert, a merge or a resolution wrote it again.
	Origin causal.Dot
	// Generation identifies the row that the value belongs to, among those that were inserted under its key.
	Generation uint32
	// IsComputed is true if the value was computed from the cell's previous value. See merge/legacy_flags.go for formats 2 and 3.
	IsComputed bool
	// IsPriorValue is true if a revert put the value back, or a retype converted it. It ranks below the other versions of its priority,
	// such as that of a concurrent branch merge. The reverts of formats 1 and 2 do not set it.
	IsPriorValue bool
	// ReplacesDeleted is true if a revert or merge wrote the value in place of one that a deletion had removed. Such a write
	// is pending, unless that deletion is of the same operation; see Write.IsLastValue.
	ReplacesDeleted bool
}

// PriorityEscape replaces the two-bit priority of a write that has an annotation. AppendAnnotation's bytes follow.
const PriorityEscape = 3

// writeCode is a write's priority in two bits, and which fields of its annotation are set.
type writeCode uint8

const (
	codeIsComputed writeCode = 1 << (flagBits + iota)
	codeHasGeneration
	codeHasOrigin
	codeHasMarks
	codeIsPriorValue
	codeReplacesDeleted
	maxWriteCode = math.MaxUint8
)

func (c writeCode) getPriority() Priority { return Priority(c & (1<<flagBits - 1)) }

// IsAnnotated reports whether any field is set.
func (a *Annotation) IsAnnotated() bool {
	return a.IsComputed || a.IsPriorValue || a.ReplacesDeleted || a.Generation != 0 || !a.Marks.IsEmpty() || a.Origin.Epoch != 0
}

func (a *Annotation) getCode(priority Priority) writeCode {
	code := writeCode(priority)
	if a.IsComputed {
		code |= codeIsComputed
	}
	if a.IsPriorValue {
		code |= codeIsPriorValue
	}
	if a.ReplacesDeleted {
		code |= codeReplacesDeleted
	}
	if a.Generation != 0 {
		code |= codeHasGeneration
	}
	if a.Origin.Epoch != 0 {
		code |= codeHasOrigin
	}
	if !a.Marks.IsEmpty() {
		code |= codeHasMarks
	}
	return code
}

// setFlags sets the fields that code holds whole.
func (a *Annotation) setFlags(code writeCode) {
	a.IsComputed, a.IsPriorValue, a.ReplacesDeleted = code&codeIsComputed != 0, code&codeIsPriorValue != 0, code&codeReplacesDeleted != 0
}

// AppendAnnotation appends priority and annotation, which is not zero: a writeCode, [generation], [origin], [marks].
func AppendAnnotation(buffer []byte, priority Priority, annotation *Annotation) []byte {
	buffer = append(buffer, byte(annotation.getCode(priority)))
	if annotation.Generation != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(annotation.Generation))
	}
	if annotation.Origin.Epoch != 0 {
		buffer = causal.AppendDot(buffer, annotation.Origin)
	}
	if !annotation.Marks.IsEmpty() {
		buffer = AppendMarks(buffer, annotation.Marks.GetList())
	}
	return buffer
}

// ReadAnnotation is the inverse of AppendAnnotation.
func ReadAnnotation(reader *wire.Reader) (Priority, Annotation) {
	code := writeCode(reader.ReadUint8())
	var annotation Annotation
	annotation.setFlags(code)
	if code&codeHasGeneration != 0 {
		generation := reader.ReadUvarint()
		if annotation.Generation = uint32(generation); generation > math.MaxUint32 {
			reader.Fail()
		}
	}
	if code&codeHasOrigin != 0 {
		annotation.Origin = causal.ReadDot(reader)
	}
	if code&codeHasMarks != 0 {
		annotation.Marks = readSharedMarks(reader)
	}
	if !annotation.IsAnnotated() || !annotation.matchesCode(code) {
		reader.Fail()
	}
	return code.getPriority(), annotation
}

// matchesCode reports whether a decoded annotation is valid, and has exactly the fields that code announced.
func (a *Annotation) matchesCode(code writeCode) bool {
	return code.getPriority() <= Direct && a.getCode(code.getPriority()) == code && (code&codeHasOrigin == 0 || isValidDot(a.Origin))
}
