package changeset

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// Dependent is a row outside the change set that refers to a row that the plan changes.
type Dependent struct {
	ForeignKey          *schema.ForeignKey
	ChildKey, ParentKey []byte
	// Commit wrote the reference.
	Commit causal.Dot
}

func (r *plannedRow) isChangedParent() bool { return len(r.operation) > 0 && r.referenced != nil }

// CountChildLookups returns the number of index lookups that FindDependents makes.
func (p *Plan) CountChildLookups() (lookupCount int) {
	for _, chunk := range p.chunks {
		for index := range chunk.rows {
			if chunk.rows[index].isChangedParent() {
				lookupCount += len(chunk.table.ReferencedBy)
			}
		}
	}
	return lookupCount
}

// FindDependents returns the dependents whose reference has a clock above since. It reads every child of
// every changed row.
func (p *Plan) FindDependents(ctx context.Context, since causal.Clock) ([]Dependent, error) {
	found := make([][]Dependent, len(p.chunks))
	err := RunParallel(ctx, len(p.chunks), func(index int) error {
		return p.visitChildren(&p.chunks[index], (*plannedRow).isChangedParent, func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error) {
			child, err := children.GetRow(childKey)
			if err == nil {
				found[index] = p.appendDependent(found[index], key, parent, childKey, child, since)
			}
			return true, err
		})
	})
	return sortDependents(found), err
}

// FindDependentsIn is FindDependents among the rows that commits wrote. It reads only those rows.
func (p *Plan) FindDependentsIn(ctx context.Context, commits []commit.Commit, since causal.Clock) ([]Dependent, error) {
	parents, chunks := p.indexParents((*plannedRow).isChangedParent), GroupByRow(commits)
	found := make([][]Dependent, len(chunks))
	err := RunParallel(ctx, len(chunks), func(index int) error {
		table := p.set.Tables[chunks[index].Table]
		if len(table.ForeignKeys) == 0 {
			return nil
		}
		children := p.view.NewRowReader(table.ID)
		defer children.Close()
		var projection merge.Projection
		for _, row := range chunks[index].Rows {
			child, err := children.GetRow(row.Key)
			if err != nil {
				return err
			}
			values, err := projection.GetValues(table, row.Key, child)
			if err != nil {
				return err
			} else if values == nil {
				continue
			}
			for _, key := range table.ForeignKeys {
				for _, parent := range parents[referenceTarget{key.ParentIndex, EncodeReference(key, values)}] {
					found[index] = p.appendDependent(found[index], key, parent, row.Key, child, since)
				}
			}
		}
		return nil
	})
	return sortDependents(found), err
}

func (p *Plan) appendDependent(found []Dependent, key *schema.ForeignKey, parent *plannedRow, childKey []byte, child *merge.Row, since causal.Clock) []Dependent {
	stamp := GetReferenceStamp(key, child)
	if stamp.Clock <= since {
		return found
	}
	// The change set decides about a reference that it changes itself.
	if planned := p.findRow(key.Child.ID, childKey); planned != nil &&
		(!planned.isShown || !slices.Contains(parent.referenced, planned.references[slices.Index(key.Child.ForeignKeys, key)])) {
		return found
	}
	return append(found, Dependent{key, bytes.Clone(childKey), parent.Key, stamp.Dot})
}

func sortDependents(parts [][]Dependent) []Dependent {
	compare := func(left, right Dependent) int {
		return cmp.Or(cmp.Compare(left.ForeignKey.Child.Name, right.ForeignKey.Child.Name), cmp.Compare(left.ForeignKey.ID, right.ForeignKey.ID),
			bytes.Compare(left.ChildKey, right.ChildKey))
	}
	dependents := slices.Concat(parts...)
	slices.SortStableFunc(dependents, compare)
	return slices.CompactFunc(dependents, func(left, right Dependent) bool { return compare(left, right) == 0 })
}
