package derive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// ConflictID is a hash of a conflict's kind, table, subject and row key. It is equal on every node.
type ConflictID [12]byte

// String returns the ID that users see.
func (id ConflictID) String() string { return hex.EncodeToString(id[:]) }

// Conflict is an open conflict of a row. Conflicts between schema changes are in schema.Catalog.Conflicts.
type Conflict struct {
	merge.Conflict
	ID     ConflictID
	Table  *schema.Table
	RowKey []byte
	// ConstraintValue holds the key components that a foreign_key or unique conflict is about.
	ConstraintValue []byte
}

func DecodeConflict(table *schema.Table, key, value []byte) Conflict {
	valueLength, _ := binary.Uvarint(value)
	key = bytes.Clone(key)
	head, rest := key[:conflictHeadLength], key[conflictHeadLength:]
	var storage [96]byte
	digest := sha256.Sum256(append(append(binary.BigEndian.AppendUint64(storage[:0], uint64(table.ID)), head...), rest[valueLength:]...))
	return Conflict{
		Conflict:        merge.Conflict{Kind: merge.ConflictKind(head[0]), Subject: binary.BigEndian.Uint64(head[1:])},
		ID:              ConflictID(digest[:len(ConflictID{})]),
		Table:           table,
		RowKey:          rest[valueLength:],
		ConstraintValue: rest[:valueLength:valueLength],
	}
}
