package scope

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// Signature identifies what decides the records of one table, apart from rows, open conflicts, and a scope's values and pins.
type Signature struct {
	// Owners changes if the owners that a record names can change, or whether an index leads to them.
	Owners uint64
	// Rule changes if a decision can change for another reason than a column.
	Rule uint64
	// Columns has a hash of each live or dropped column.
	Columns map[commit.ColumnID]uint64
}

// KeepsDecisionsOf reports whether each record that nobody has written since earlier has the same decision. An added column has no version in those.
func (s Signature) KeepsDecisionsOf(earlier Signature) bool {
	for id, hash := range earlier.Columns {
		if s.Columns[id] != hash {
			return false
		}
	}
	return s.Rule == earlier.Rule
}

// Hash combines the parts of s that decide records.
func (s Signature) Hash() uint64 {
	sum := s.Rule
	for _, hash := range s.Columns {
		sum += hash
	}
	return sum
}

func hashValues(values ...any) uint64 { return xxhash.Sum64(fmt.Appendf(nil, "%#v", values)) }

// GetSignature returns the signature of the rule's table.
func (r *Rule) GetSignature() Signature {
	if !r.HasMembers() {
		return Signature{}
	}
	signature := Signature{Columns: map[commit.ColumnID]uint64{}}
	for _, column := range slices.Concat(r.Table.Columns, r.Table.DroppedColumns) {
		signature.Columns[column.ID] = hashValues(r.Table.ID, hashColumn(column))
	}
	owners := []any{commit.SemanticsVersion, r.Table.ID, r.Kind, r.isOnlyCandidate, r.Rules.hashRootColumns()}
	for _, position := range slices.Concat(r.Table.Primary.Positions, r.Positions) {
		owners = append(owners, signature.Columns[r.Table.Columns[position].ID])
	}
	var rule []any
	if key := r.OwnerKey; key != nil {
		keyHash, _ := r.hashOwnerKey()
		owners = append(owners, keyHash, key.Parent.ID, key.ID, r.IsEnforced())
		rule = append(rule, r.unenforcedClock, key.MayHaveOtherMarks, key.FormerTargets, key.AbandonedTargets, key.CopyMasks, key.PreviousDropClock)
		for _, drop := range key.Drops {
			rule = append(rule, drop.Clock)
		}
	}
	if len(r.Children) > 0 { // see NewFormerParent
		clock := r.Children[0].unenforcedClock
		for _, child := range r.Children {
			clock = max(clock, child.unenforcedClock)
		}
		rule = append(rule, "parent", clock)
	}
	signature.Owners, signature.Rule = hashValues(owners, r.FindIndex() != nil), hashValues(owners, rule)
	return signature
}

// hashColumn omits the name, the default and the constraints of column, which can only open and close conflicts.
func hashColumn(column *schema.Column) uint64 {
	values := []any{
		column.ID, column.Type.String(), column.Fill, column.IsStored, column.AutoIncrement, column.OnUpdate.IsSet(), column.Generated.IsSet(),
		column.MayHoldOtherTypes, column.MayHaveTerms, column.Group, column.Policy, column.KeyPositions != nil,
	}
	if column.Drop != nil {
		values = append(values, column.Drop.Accepted)
	}
	return hashValues(values...)
}

// hashRootColumns identifies how EncodeRootValues converts a value.
func (r *Rules) hashRootColumns() uint64 {
	if r.Root == nil {
		return 0
	}
	return hashValues(r.rootColumns, r.Root.Table.Columns[r.Root.Positions[0]].Type.String())
}
