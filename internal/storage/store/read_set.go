package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// maxReadCount bounds a ReadSet, and maxMatchedRowCount the hashes of one Read.
	maxReadCount       = 8192
	maxMatchedRowCount = 64
)

// Read describes a range of an index that a transaction has read.
type Read struct {
	Table *schema.Table
	Index *schema.Index
	Keys  KeyRange
	// IsRowKey is true if Keys holds only the primary key Keys.Lower.
	IsRowKey bool
	// IsHull is true if Keys spans several reads, and the keys between them.
	IsHull bool
	// Positions lists the columns that were read. It is not nil.
	Positions []int
	// TestedPositions, unless it is nil, replaces Positions for the rows that AddMatchedRow has not received.
	TestedPositions  []int
	matchedKeyHashes []uint64
}

// AddMatchedRow records that the row at key has passed the condition on TestedPositions.
func (r *Read) AddMatchedRow(key []byte) {
	if len(r.matchedKeyHashes) == maxMatchedRowCount {
		r.TestedPositions, r.matchedKeyHashes = nil, nil
	} else if r.TestedPositions != nil {
		r.matchedKeyHashes = append(r.matchedKeyHashes, xxhash.Sum64(key))
	}
}

func (r *Read) listReadPositions(key []byte) []int {
	if r.TestedPositions == nil || slices.Contains(r.matchedKeyHashes, xxhash.Sum64(key)) {
		return r.Positions
	}
	return r.TestedPositions
}

// ReadIdentity is equal for two reads of the same keys, rows and columns.
type ReadIdentity struct {
	index    *schema.Index
	encoding string
}

// GetIdentity returns the identity of r.
func (r *Read) GetIdentity() ReadIdentity {
	encoding := wire.AppendBytes(wire.AppendBytes(nil, r.Keys.Lower), r.Keys.Upper)
	for _, positions := range [][]int{r.Positions, r.TestedPositions} {
		for _, position := range positions {
			encoding = binary.AppendUvarint(encoding, uint64(position)+1)
		}
		encoding = append(encoding, 0)
	}
	for _, hash := range r.matchedKeyHashes {
		encoding = binary.BigEndian.AppendUint64(encoding, hash)
	}
	return ReadIdentity{r.Index, string(encoding)}
}

// ReadSet is a superset of what a transaction has read. It is exact up to maxReadCount reads.
type ReadSet []Read

// AddRead returns the set with added. It can reuse the memory of s.
func (s ReadSet) AddRead(added Read) ReadSet {
	if s = append(s, added); len(s) < maxReadCount {
		return s
	}
	var hulls ReadSet
	for _, read := range s {
		index := slices.IndexFunc(hulls, func(hull Read) bool { return hull.Index == read.Index })
		if index < 0 {
			index, hulls = len(hulls), append(hulls, Read{Table: read.Table, Index: read.Index, Keys: read.Keys, IsHull: true, Positions: []int{}})
		}
		hull := &hulls[index]
		if bytes.Compare(read.Keys.Lower, hull.Keys.Lower) < 0 {
			hull.Keys.Lower = read.Keys.Lower
		}
		if hull.Keys.Upper != nil && (read.Keys.Upper == nil || bytes.Compare(read.Keys.Upper, hull.Keys.Upper) > 0) {
			hull.Keys.Upper = read.Keys.Upper
		}
		for _, position := range read.Positions {
			if !slices.Contains(hull.Positions, position) {
				hull.Positions = append(hull.Positions, position)
			}
		}
	}
	return hulls
}

// hasSameLayout reports whether rows and index entries of before are those of after, which can be nil.
func hasSameLayout(before, after *schema.Table) bool {
	return before == after || after != nil && after.Drop == nil &&
		slices.EqualFunc(before.Columns, after.Columns, func(left, right *schema.Column) bool {
			return left.ID == right.ID && left.Type.Equals(right.Type) && left.Generated.Text == right.Generated.Text
		}) &&
		slices.EqualFunc(before.Indexes, after.Indexes, func(left, right *schema.Index) bool { return left.StorageID == right.StorageID })
}

// hasSameResult reports whether read returns in later what it does in the transaction's snapshot.
func (t *Transaction) hasSameResult(later *View, read *Read) (isSame bool, err error) {
	if !hasSameLayout(read.Table, later.GetCatalog().Tables[read.Table.ID]) {
		return false, nil
	} else if read.IsRowKey {
		if isSame, err := t.view.hasSameEncoding(later, read.Table, read.Keys.Lower); isSame || err != nil {
			return isSame, err
		}
	}
	before, after := t.newIterator(t.view, read.Table, read.Index, read.Positions), t.newIterator(later, read.Table, read.Index, read.Positions)
	defer func() { err = errors.Join(err, before.Close(), after.Close()) }()
	hasSameValues := func(key []byte, left, right []value.Value) bool {
		return !slices.ContainsFunc(read.listReadPositions(key), func(position int) bool { return !bytes.Equal(left[position], right[position]) })
	}
	if read.IsRowKey {
		left, leftErr := before.Get(read.Keys.Lower)
		right, rightErr := after.Get(read.Keys.Lower)
		return (left == nil) == (right == nil) && (left == nil || hasSameValues(read.Keys.Lower, left, right)), cmp.Or(leftErr, rightErr)
	}
	before.SetRange(read.Keys)
	after.SetRange(read.Keys)
	for before.Next() {
		if !after.Next() || !bytes.Equal(before.GetEntryKey(), after.GetEntryKey()) || !hasSameValues(before.key, before.values, after.values) {
			return false, nil
		}
	}
	return !after.Next(), nil
}

// hasSameEncoding reports whether the record at key is equal in later, and holds every row that has that key.
func (v *View) hasSameEncoding(later *View, table *schema.Table, key []byte) (bool, error) {
	fullKey := kv.GetRowSpace(table.ID).GetKey(key)
	before, beforeErr := kv.GetValue(v.state.Snapshot, fullKey)
	after, afterErr := kv.GetValue(later.state.Snapshot, fullKey)
	return bytes.Equal(before, after) && !merge.HasForwardingEncoding(before), cmp.Or(beforeErr, afterErr)
}

// hasSameVersions reports whether a write of the row at key would pass localCommit.validateRows in later.
func (v *View) hasSameVersions(later *View, table *schema.Table, key []byte) (bool, error) {
	if isSame, err := v.hasSameEncoding(later, table, key); isSame || err != nil {
		return isSame, err
	}
	holders, err := v.ListKeyHolders(table.ID, key)
	getFingerprint := func(view *View, birthKey string) uint64 {
		var record merge.Record
		stored, readErr := view.state.Get(kv.GetRowSpace(table.ID), []byte(birthKey))
		err = cmp.Or(err, readErr, derive.DecodeRow(&record, &view.state, table.ID, []byte(birthKey), stored, derive.SelectNoValues))
		return record.GetFingerprint()
	}
	isChanged := slices.ContainsFunc(append(holders, merge.RowID{Key: string(key)}), func(id merge.RowID) bool {
		return getFingerprint(v, id.Key) != getFingerprint(later, id.Key)
	})
	return !isChanged, err
}
