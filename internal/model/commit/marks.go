package commit

import (
	"encoding/binary"
	"fmt"

	"meshdb/internal/base/wire"
)

// Mark gives the identity of a row; see merge.ReferenceMarks.
type Mark struct {
	// Subject is zero for the row that has the mark, or else the hash of a reference to the row.
	Subject  uint32
	Identity uint32
}

func (m Mark) encode() uint64 { return uint64(m.Subject)<<32 | uint64(m.Identity) }

func decodeMark(encoded uint64) Mark { return Mark{uint32(encoded >> 32), uint32(encoded)} }

// maxMarkCount bounds what a decoder allocates for one write, which has about one mark for each foreign key.
const maxMarkCount = 1024

// Marks is an immutable list. It takes one word, because every version has one and nearly all are empty.
type Marks struct{ list *[]Mark }

// NewMarks takes over list.
func NewMarks(list []Mark) Marks {
	if len(list) == 0 {
		return Marks{}
	}
	return Marks{new(list[:len(list):len(list)])}
}

// IsEmpty reports whether the list has no mark.
func (m Marks) IsEmpty() bool { return m.list == nil }

// GetList returns the marks, which the caller can append to but must not modify.
func (m Marks) GetList() []Mark {
	if m.list == nil {
		return nil
	}
	return *m.list
}

func (m Marks) String() string { return fmt.Sprintf("%x", m.GetList()) }

// AppendMarks appends the count of marks, and 8 bytes for each.
func AppendMarks(buffer []byte, marks []Mark) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(marks)))
	for _, mark := range marks {
		buffer = binary.BigEndian.AppendUint64(buffer, mark.encode())
	}
	return buffer
}

// ReadMarks is the inverse of AppendMarks.
func ReadMarks(reader *wire.Reader) []Mark { return decodeMarks(reader.ReadCount(), reader.ReadUint64) }

// decodeMarks returns nil, which matches no write code with marks, if markCount exceeds maxMarkCount.
func decodeMarks(markCount int, readMark func() uint64) []Mark {
	if markCount > maxMarkCount {
		return nil
	}
	marks := make([]Mark, markCount)
	for index := range marks {
		marks[index] = decodeMark(readMark())
	}
	return marks
}
