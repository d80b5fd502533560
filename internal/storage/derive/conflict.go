package derive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// ConflictID is a hash of a conflict's kind, table, subject and row. It is equal on every node.
type ConflictID [12]byte

// String returns the ID that users see.
func (id ConflictID) String() string { return hex.EncodeToString(id[:]) }

// Conflict is an open conflict of a row. Conflicts between schema changes are in schema.Catalog.Conflicts.
type Conflict struct {
	merge.Conflict
	ID    ConflictID
	Table *schema.Table
	// RowKey and Generation are the row's merge.RowID. If IsOfIndexEntry is true, that needs State.IdentifyRow, before which RowKey is the present key.
	RowKey     []byte
	Generation uint32
	// ConstraintValue holds the key components that a foreign_key or unique conflict is about.
	ConstraintValue []byte
	// StorageKey is the key in the table's space of kv.KindConflict.
	StorageKey []byte
	// HasUncertainParent is true for a foreign_key conflict whose parent is shown; see merge.Row.HasUncertainParent.
	HasUncertainParent bool
}

// GetRowID returns the ID of the conflict's row.
func (c Conflict) GetRowID() merge.RowID {
	return merge.RowID{Key: string(c.RowKey), Generation: c.Generation}
}

// IsHiddenDuplicate reports whether the row is live, and another row is shown under its primary key, which is ConstraintValue.
func (c Conflict) IsHiddenDuplicate() bool {
	return c.Kind == merge.ConflictUnique && c.Subject == uint64(c.Table.Primary.ID)
}

// IsOfIndexEntry reports whether the conflict derives from the index entries of a shown row. Its ID then depends on the row's present key.
func (c Conflict) IsOfIndexEntry() bool {
	return c.Kind == merge.ConflictForeignKey || c.Kind == merge.ConflictUnique && !c.IsHiddenDuplicate()
}

// IdentifyRow completes a result of DecodeConflict that is open in s.
func (s State) IdentifyRow(conflict *Conflict) error {
	if !conflict.IsOfIndexEntry() || s.Counts[conflict.Table.ID].Marked == 0 {
		return nil
	}
	id, err := s.FindShownRow(conflict.Table.ID, conflict.RowKey)
	conflict.RowKey, conflict.Generation = []byte(id.Key), id.Generation
	return err
}

// A conflict's value is the length of its constraint value. One of these bytes follows if its key ends with a generation.
const (
	suffixGeneration = iota + 1
	// suffixLegacyGeneration is no part of the ID, which is thus the one that formats 1 to 3 gave the conflict.
	suffixLegacyGeneration
	// suffixUncertainParent stands for Conflict.HasUncertainParent, and the key has no generation.
	suffixUncertainParent

	generationBytes = 4
)

// encodeRowConflict returns the stored form of a conflict of a row in the record at birthKey.
func encodeRowConflict(conflict rowConflict, constraintValue, birthKey []byte) (key, value []byte) {
	key, value = EncodeConflictKey(conflict.Conflict, constraintValue, birthKey), binary.AppendUvarint(nil, uint64(len(constraintValue)))
	if conflict.generation == 0 {
		return key, value
	} else if key = binary.BigEndian.AppendUint32(key, conflict.generation); conflict.isLegacy {
		return key, append(value, suffixLegacyGeneration)
	}
	return key, append(value, suffixGeneration)
}

// DecodeConflict returns the conflict that table stores under key.
func DecodeConflict(table *schema.Table, key, value []byte) Conflict {
	valueLength, byteCount := binary.Uvarint(value)
	key = bytes.Clone(key)
	head, rest := key[:conflictHeadLength], key[conflictHeadLength:]
	conflict := Conflict{
		Conflict:        merge.Conflict{Kind: merge.ConflictKind(head[0]), Subject: binary.BigEndian.Uint64(head[1:])},
		Table:           table,
		StorageKey:      key,
		RowKey:          rest[valueLength:],
		ConstraintValue: rest[:valueLength:valueLength],
	}
	hashed := conflict.RowKey
	if conflict.HasUncertainParent = byteCount < len(value) && value[byteCount] == suffixUncertainParent; byteCount < len(value) && !conflict.HasUncertainParent {
		end := len(hashed) - generationBytes
		conflict.RowKey, conflict.Generation = hashed[:end:end], binary.BigEndian.Uint32(hashed[end:])
		if value[byteCount] == suffixLegacyGeneration {
			hashed = conflict.RowKey
		}
	}
	var storage [96]byte
	digest := sha256.Sum256(append(append(binary.BigEndian.AppendUint64(storage[:0], uint64(table.ID)), head...), hashed...))
	conflict.ID = ConflictID(digest[:len(ConflictID{})])
	return conflict
}

// GetConflictID returns the ID of a conflict that depends on row alone.
func GetConflictID(table *schema.Table, conflict merge.Conflict, row *merge.Row) ConflictID {
	key, value := encodeRowConflict(rowConflict{Conflict: conflict, generation: row.GetGeneration(), isLegacy: row.HasLegacyGeneration()}, nil, row.BirthKey)
	return DecodeConflict(table, key, value).ID
}
