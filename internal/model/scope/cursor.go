package scope

import (
	"encoding/binary"

	"meshdb/internal/base/wire"
)

// Cursor is a position in the changes that one server has recorded for one scope. The zero Cursor is no position.
type Cursor struct {
	// Run is random for each process and index, so a restored or cloned server cannot give a Sequence a second meaning.
	Run      uint64
	Sequence uint64
	// CommitCount is the size of the server's commit set. It can grow while Sequence does not.
	CommitCount uint64
}

// Includes reports whether the base of c is known to have every commit of the base of other.
func (c Cursor) Includes(other Cursor) bool {
	return c.Run != 0 && c.Run == other.Run && c.Sequence >= other.Sequence && c.CommitCount >= other.CommitCount
}

// Append appends the cursor's encoding.
func (c Cursor) Append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, c.Run), c.Sequence), c.CommitCount)
}

// ReadCursor is the inverse of Cursor.Append.
func ReadCursor(reader *wire.Reader) Cursor {
	return Cursor{reader.ReadUint64(), reader.ReadUvarint(), reader.ReadUvarint()}
}
