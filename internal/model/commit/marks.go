package commit

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
)

// Mark gives the identity of a row; see merge.ReferenceMarks.
type Mark struct {
	// Subject is zero for the row that has the mark, or else the hash of a reference to the row.
	Subject  uint32
	Identity uint32
}

// GetDefaultIdentity returns the identity of a row that has no mark of its own. It is never zero.
func GetDefaultIdentity(birthKey []byte, generation uint32) uint32 {
	return max(1, uint32(xxhash.Sum64(append(binary.BigEndian.AppendUint32(make([]byte, 0, 64), generation), birthKey...))))
}

func (m Mark) encode() uint64 { return uint64(m.Subject)<<32 | uint64(m.Identity) }

func decodeMark(encoded uint64) Mark { return Mark{uint32(encoded >> 32), uint32(encoded)} }

// maxMarkCount bounds what a decoder allocates for one write, which has a mark for each concurrent insert of its row and of each parent.
// It holds those of 4,000 nodes for 32 foreign keys.
const maxMarkCount = 1 << 17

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

// recentMarks holds short lists by their hash. Many rows have the same tags, and reading those then allocates nothing.
var recentMarks [1 << recentMarksBits]atomic.Pointer[[]Mark]

const recentMarksBits = 12

// readSharedMarks is ReadMarks for a list that can be shared with other results.
func readSharedMarks(reader *wire.Reader) Marks {
	var storage [maxIndexedMarkCount]Mark
	markCount, hash := reader.ReadCount(), uint64(0)
	if markCount == 0 || markCount > len(storage) {
		return NewMarks(decodeMarks(markCount, reader.ReadUint64))
	}
	list := storage[:markCount]
	for index := range list {
		encoded := reader.ReadUint64()
		list[index], hash = decodeMark(encoded), (hash^encoded)*0x9e3779b97f4a7c15
	}
	slot := &recentMarks[hash>>(64-recentMarksBits)]
	if recent := slot.Load(); recent != nil && slices.Equal(*recent, list) {
		return Marks{recent}
	}
	marks := NewMarks(append(make([]Mark, 0, markCount), list...))
	slot.Store(marks.list)
	return marks
}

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
