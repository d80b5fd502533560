package store

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// ParseConflictID parses the output of ConflictID.String.
func ParseConflictID(text string) (ConflictID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ConflictID{}) {
		return ConflictID{}, fmt.Errorf("%q is not a conflict ID: expected %d hexadecimal digits", text, 2*len(ConflictID{}))
	}
	return ConflictID(decoded), nil
}

// ScanConflicts calls visit for each open conflict of table, until visit returns an error. The order, by
// kind, subject, constraint value and row key, is equal on every node.
func (v *View) ScanConflicts(table *schema.Table, visit func(Conflict) error) error {
	if v.state.Counts[table.ID].Conflicts == 0 || table.IsLocal {
		return nil
	}
	return v.state.ScanPrefix(kv.GetConflictSpace(table.ID), nil, func(key, value []byte) error {
		return v.visitConflict(table, key, value, visit)
	})
}

// visitConflict decodes a stored conflict for visit.
func (v *View) visitConflict(table *schema.Table, key, value []byte, visit func(Conflict) error) error {
	conflict := derive.DecodeConflict(table, key, value)
	if err := v.state.IdentifyRow(&conflict); err != nil {
		return err
	}
	return visit(conflict)
}

// GetConflict returns the conflict with the given ID, if it is open.
func (v *View) GetConflict(id ConflictID) (conflict Conflict, found bool, err error) {
	err = v.state.ScanPrefix(kv.ConflictIDSpace, id[:], func(key, value []byte) error {
		tableID := commit.TableID(binary.BigEndian.Uint64(key[len(id):]))
		conflict, found = derive.DecodeConflict(v.state.Catalog.Tables[tableID], key[len(id)+8:], value), true
		return v.state.IdentifyRow(&conflict)
	})
	return conflict, found, err
}

// FindOpenConflicts reports which of candidates some row of table has open. It takes one seek for each,
// however many conflicts there are.
func (v *View) FindOpenConflicts(table *schema.Table, candidates []merge.Conflict) (open []merge.Conflict, err error) {
	conflicts := v.state.NewCursor(kv.GetConflictSpace(table.ID))
	defer kv.CloseCursor(conflicts, &err)
	for _, candidate := range candidates {
		if head := derive.EncodeConflictKey(candidate, nil, nil); conflicts.Seek(head) && bytes.HasPrefix(conflicts.GetKey(), head) {
			open = append(open, candidate)
		}
	}
	return open, nil
}
