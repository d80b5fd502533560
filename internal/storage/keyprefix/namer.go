// Package keyprefix abbreviates segments for a slow link, and expands them again. An abbreviated segment names a row by a
// prefix of its UUID key. A commit refers only to rows that its ancestors wrote, and a deleted row keeps a marker, so
// any node that can apply a segment has the named rows: the abbreviation does not depend on the receiver.
//
// Nothing relies on that for correctness. Expansion verifies the hash chains, which cover the full keys.
package keyprefix

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// Abbreviate returns segment, whose commits state holds, with names for the rows of state.
func Abbreviate(state derive.State, segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error) {
	n := namer{state: state, targets: map[commit.Field]commit.TableID{}}
	for _, table := range state.Catalog.Tables {
		n.targets[commit.Field{Table: table.ID, Component: 1}] = table.ID
		for _, foreignKey := range table.ForeignKeys {
			n.addForeignKey(foreignKey)
		}
	}
	return segment.Abbreviate(dictionary, &n)
}

// namer implements commit.Namer.
type namer struct {
	state   derive.State
	targets map[commit.Field]commit.TableID
}

func (n *namer) addForeignKey(foreignKey *schema.ForeignKey) {
	child, parent := foreignKey.Child, foreignKey.Parent
	if parent == nil || foreignKey.ParentIndex != parent.Primary {
		return
	}
	position := foreignKey.ChildIndex.Positions[0]
	if component := 1 + slices.Index(child.Primary.Positions, position); component > 0 {
		n.targets[commit.Field{Table: child.ID, Component: component}] = parent.ID
		n.targets[commit.Field{Table: child.ID, Component: component, IsNewRow: true}] = parent.ID
	} else {
		n.targets[commit.Field{Table: child.ID, Column: child.Columns[position].ID}] = parent.ID
	}
}

func (n *namer) FindTable(field commit.Field) (commit.TableID, bool) {
	table, found := n.targets[field]
	return table, found
}

const (
	// minNameBits lets a receiver resolve the names of a small table to which it has added a thousand rows.
	minNameBits = 14
	// One name in sampleInterval, and at least minSampleCount, show whether a table's keys are uniformly distributed.
	sampleInterval = 16
	minSampleCount = 16
)

// MeasureNames returns lengths at which few names, or none, match another key.
func (n *namer) MeasureNames(tableID commit.TableID, uuids []commit.UUID) (lengths []int, err error) {
	keys, counts := newKeyCursor(n.state, n.state.Catalog.Tables[tableID]), n.state.Counts[tableID]
	defer kv.CloseCursor(keys, &err)
	countBits := bits.Len64(uint64(counts.Rows + counts.Tombstones))
	minLength := max(minNameBits, countBits+1)
	// At most one name of uniform keys in eight then matches another, which the checksums resolve.
	if uniformLength := max(minNameBits, countBits+3); keys.isSufficientLength(uuids, uniformLength) {
		return slices.Repeat([]int{uniformLength}, len(uuids)), nil
	}
	lengths = make([]int, len(uuids))
	for index, uuid := range uuids {
		if length := keys.measureUniquePrefix(uuid); length <= commit.MaxNameBits {
			lengths[index] = max(minLength, length)
		}
	}
	return lengths, nil
}

// isSufficientLength reports whether three quarters of a sample of uuids are unique at length, and the others nearly.
func (c *keyCursor) isSufficientLength(uuids []commit.UUID, length int) bool {
	const maxExcessBits = 10
	sampleCount, ambiguousCount := max(minSampleCount, len(uuids)/sampleInterval), 0
	if len(uuids) < 2*sampleCount {
		return false
	}
	for index := range sampleCount {
		excessBits := c.measureUniquePrefix(uuids[index*len(uuids)/sampleCount]) - length
		if excessBits > maxExcessBits {
			return false
		} else if excessBits > 0 {
			ambiguousCount++
		}
	}
	return 4*ambiguousCount <= sampleCount
}

// measureUniquePrefix returns the number of bits that distinguish uuid from the neighbouring keys. It is above
// commit.MaxNameBits if no record's key starts with uuid: a key that is only forwarded need not exist on the receiver.
func (c *keyCursor) measureUniquePrefix(uuid commit.UUID) int {
	component := c.encodeComponent(uuid)
	if !c.Seek(component) || !bytes.HasPrefix(c.GetKey(), component) || !merge.HasVersionsEncoding(c.GetValue()) {
		return 8 * len(uuid)
	}
	length := c.measureDistinctPrefix(c.Previous(), uuid)
	c.Next()
	return max(length, c.measureDistinctPrefix(c.skipComponent(component), uuid))
}

// keyCursor reads the first components of a table's keys, those of deleted rows included.
type keyCursor struct {
	*kv.PebbleCursor
	keyType   *value.Type
	component []byte
}

func newKeyCursor(state derive.State, table *schema.Table) *keyCursor {
	return &keyCursor{PebbleCursor: kv.NewPebbleCursor(state.Snapshot, kv.GetRowSpace(table.ID)), keyType: table.Columns[table.Primary.Positions[0]].Type}
}

// encodeComponent returns the key component of uuid, which is valid until the next call.
func (c *keyCursor) encodeComponent(uuid commit.UUID) []byte {
	c.component = c.keyType.AppendKey(c.component[:0], append(append(make(value.Value, 0, 1+len(uuid)), value.TagUUID), uuid[:]...))
	return c.component
}

// skipComponent moves from a key that starts with component to the first that does not.
func (c *keyCursor) skipComponent(component []byte) bool {
	return c.Next() && (!bytes.HasPrefix(c.GetKey(), component) || c.Seek(append(component, 0xff)))
}

// measureDistinctPrefix returns the number of bits that distinguish uuid from the cursor's, or 0 if that has none.
func (c *keyCursor) measureDistinctPrefix(isValid bool, uuid commit.UUID) int {
	if !isValid {
		return 0
	}
	other, _, found := commit.ReadKeyUUID(c.GetKey())
	if !found {
		return 0
	}
	return 1 + bits.LeadingZeros64(binary.BigEndian.Uint64(uuid[:])^binary.BigEndian.Uint64(other[:]))
}
