package changeset

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// Dependent is a row that refers to a row that the plan changes.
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
	err := concurrent.RunOnAllCores(ctx, len(p.chunks), func(index int) error {
		return p.visitChildren(&p.chunks[index], (*plannedRow).isChangedParent,
			func(key *schema.ForeignKey, parent *plannedRow, childKey []byte, children *store.RowReader) (bool, error) {
				child, err := children.GetRow(childKey)
				if err != nil {
					return false, err
				}
				if stamp := GetReferenceStamp(key, child); stamp.Clock > since {
					found[index] = p.appendDependent(found[index], Dependent{
						ForeignKey: key, ChildKey: bytes.Clone(childKey), Commit: stamp.Dot,
					}, parent)
				}
				return true, nil
			})
	})
	return sortDependents(found), err
}

// FindDependentsIn is FindDependents among the rows that commits wrote. It reads only those rows.
func (p *Plan) FindDependentsIn(ctx context.Context, commits []commit.Commit, since causal.Clock) ([]Dependent, error) {
	chunks := GroupByRow(commits)
	var mutex sync.Mutex
	candidates := map[referenceTarget][]Dependent{}
	err := concurrent.RunOnAllCores(ctx, len(chunks), func(index int) error {
		return p.visitReferences(chunks[index], func(key *schema.ForeignKey, reference string, childKey []byte, child *merge.Row) {
			if stamp := GetReferenceStamp(key, child); stamp.Clock > since {
				mutex.Lock()
				defer mutex.Unlock()
				target := referenceTarget{key.ParentIndex, reference}
				candidates[target] = append(candidates[target], Dependent{ForeignKey: key, ChildKey: childKey, Commit: stamp.Dot})
			}
		})
	})
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	var found []Dependent
	p.visitTargets((*plannedRow).isChangedParent, func(target referenceTarget, parent *plannedRow) {
		for _, candidate := range candidates[target] {
			found = p.appendDependent(found, candidate, parent)
		}
	})
	return sortDependents([][]Dependent{found}), nil
}

// visitReferences calls visit for each reference that a row of chunk shows.
func (p *Plan) visitReferences(chunk Chunk, visit func(key *schema.ForeignKey, reference string, childKey []byte, child *merge.Row)) error {
	table := p.set.Tables[chunk.Table]
	if len(table.ForeignKeys) == 0 {
		return nil
	}
	children := p.view.NewRowReader(table.ID)
	defer children.Close()
	var projection merge.Projection
	for _, row := range chunk.Rows {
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
			visit(key, EncodeReference(key, values), row.Key, child)
		}
	}
	return nil
}

// appendDependent appends candidate as a child of parent, unless the plan itself removes that reference.
func (p *Plan) appendDependent(found []Dependent, candidate Dependent, parent *plannedRow) []Dependent {
	key := candidate.ForeignKey
	if planned := p.findRow(key.Child.ID, candidate.ChildKey); planned != nil &&
		(!planned.isShown || !slices.Contains(parent.referenced, planned.references[slices.Index(key.Child.ForeignKeys, key)])) {
		return found
	}
	candidate.ParentKey = parent.Key
	return append(found, candidate)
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
