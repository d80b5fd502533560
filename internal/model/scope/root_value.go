package scope

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// RootValue is a value that a deletion has recorded of a scope column: a kind, the hashColumns of that column in 4 bytes, and the value.
type RootValue []byte

// The kinds of RootValue.
const (
	rootValueTyped = iota // a value.Value, which follows a retype as the cells do
	rootValueKey          // a key component, for a column of the primary key
)

const (
	rootValueHeaderLength = 5
	// unknownColumnHash stands for the columns of an Owner of format 4, which did not record them.
	unknownColumnHash = 0
	// movedRowHash precedes the encoding of Owner.MovedRow.
	movedRowHash = 1
)

func newRootValue(kind byte, columnHash uint32, payload []byte) RootValue {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, columnHash), payload...)
}

// hashColumns identifies columns of table in an Owner. The result is above movedRowHash.
func hashColumns(table commit.TableID, columns ...*schema.Column) uint32 {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(table))
	for _, column := range columns {
		encoded = binary.AppendUvarint(encoded, uint64(column.ID))
	}
	return max(uint32(xxhash.Sum64(encoded)), movedRowHash+1)
}

func (r *Rule) hashPositions() uint32 {
	columns := make([]*schema.Column, len(r.Positions))
	for index, position := range r.Positions {
		columns[index] = r.Table.Columns[position]
	}
	return hashColumns(r.Table.ID, columns...)
}

// rootColumn is the root's column, or one that it has replaced.
type rootColumn struct {
	// hasSameKeys is true if every key component of the column is encoded as one of the root's column is now.
	hasSameKeys bool
}

// bindRootColumns sets rootColumns for chain, the tables that have been the root.
func (r *Rules) bindRootColumns(chain []binding) {
	r.rootColumns = map[uint32]rootColumn{}
	presentType, haveSameKeys := r.Root.Table.Columns[r.Root.Positions[0]].Type, true
	for _, root := range chain {
		last := r.Catalog.FindReplacingColumn(root.table, root.columns[0])
		for _, column := range slices.Concat(root.table.Columns, root.table.DroppedColumns) {
			if last != nil && r.Catalog.FindReplacingColumn(root.table, column.ID) == last {
				hasSameKeys := column.Type.HasSameKeys(presentType) && !r.Catalog.MayHaveOtherKeys(root.table, column)
				r.rootColumns[hashColumns(root.table.ID, column)], haveSameKeys = rootColumn{hasSameKeys}, haveSameKeys && hasSameKeys
			}
		}
	}
	r.rootColumns[unknownColumnHash] = rootColumn{haveSameKeys && !r.Definitions.HasOtherRoots}
}

// DescribeRootValue returns what a deletion records of reference, which is one of a row of the root.
func (r *Rule) DescribeRootValue(reference Reference) []RootValue {
	switch column := r.Table.Columns[r.Positions[0]]; {
	case !column.IsStored:
		return []RootValue{newRootValue(rootValueKey, r.hashPositions(), reference.Key)}
	case r.isRecorded(reference):
		return ReadOwner(reference.Version).RootValues
	case reference.Version.Column == column.ID:
		return []RootValue{newRootValue(rootValueTyped, r.hashPositions(), reference.Version.Value)}
	default:
		return []RootValue{newRootValue(rootValueTyped, r.hashPositions(), column.Fill)}
	}
}

// EncodeRootValues returns the distinct key components of recorded in the root's column. It omits the values of other columns, and those
// that it cannot convert.
func (r *Rules) EncodeRootValues(recorded []RootValue) (components [][]byte) {
	for _, encoded := range recorded {
		if component := r.encodeRootValue(encoded); component != nil && !slices.ContainsFunc(components, func(other []byte) bool { return bytes.Equal(other, component) }) {
			components = append(components, component)
		}
	}
	return components
}

func (r *Rules) encodeRootValue(encoded RootValue) []byte {
	if len(encoded) <= rootValueHeaderLength {
		return nil
	}
	column, isKnown := r.rootColumns[binary.BigEndian.Uint32(encoded[1:])]
	switch payload := []byte(encoded[rootValueHeaderLength:]); {
	case isKnown && encoded[0] == rootValueKey && column.hasSameKeys:
		return payload
	case isKnown && encoded[0] == rootValueTyped && value.GetLength(payload) == len(payload):
		return appendComponent(nil, r.Root.Table.Columns[r.Root.Positions[0]].Type, payload, true)
	}
	return nil
}
