package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// ConflictID is a hash of a conflict's kind, table, subject and row key. It is equal on every node.
type ConflictID [12]byte

// String returns the ID that users see.
func (id ConflictID) String() string { return hex.EncodeToString(id[:]) }

// ParseConflictID parses the output of ConflictID.String.
func ParseConflictID(text string) (ConflictID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ConflictID{}) {
		return ConflictID{}, fmt.Errorf("%q is not a conflict ID: expected %d hexadecimal digits", text, 2*len(ConflictID{}))
	}
	return ConflictID(decoded), nil
}

// Conflict is an open conflict of a row. Conflicts between schema changes are in schema.Catalog.Conflicts.
type Conflict struct {
	merge.Conflict
	ID     ConflictID
	Table  *schema.Table
	RowKey []byte
	// ConstraintValue holds the key components that a foreign_key or unique conflict is about.
	ConstraintValue []byte
}

func decodeConflict(table *schema.Table, key, value []byte) Conflict {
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

// ScanConflicts calls visit for each open conflict of table, until visit returns an error. The order, by
// kind, subject, constraint value and row key, is equal on every node.
func (v *View) ScanConflicts(table *schema.Table, visit func(Conflict) error) error {
	if v.state.counts[table.ID].Conflicts == 0 {
		return nil
	}
	return v.state.scanPrefix(getConflictSpace(table.ID), nil, func(key, value []byte) error {
		return visit(decodeConflict(table, key, value))
	})
}

// GetConflict returns the conflict with the given ID, if it is open.
func (v *View) GetConflict(id ConflictID) (conflict Conflict, found bool, err error) {
	err = v.state.scanPrefix(conflictIDSpace, id[:], func(key, value []byte) error {
		tableID := commit.TableID(binary.BigEndian.Uint64(key[len(id):]))
		conflict, found = decodeConflict(v.state.catalog.Tables[tableID], key[len(id)+8:], value), true
		return nil
	})
	return conflict, found, err
}

// FindOpenConflicts reports which of candidates some row of table has open. It takes one seek for each,
// however many conflicts there are.
func (v *View) FindOpenConflicts(table *schema.Table, candidates []merge.Conflict) (open []merge.Conflict, err error) {
	conflicts := v.state.newCursor(getConflictSpace(table.ID))
	defer closeCursor(conflicts, &err)
	for _, candidate := range candidates {
		if head := encodeConflictKey(candidate, nil, nil); conflicts.seek(head) && bytes.HasPrefix(conflicts.getKey(), head) {
			open = append(open, candidate)
		}
	}
	return open, nil
}
