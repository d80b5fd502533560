package changeset

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// Dependent is a shown row that refers to a row which a revert changes or moves references away from.
type Dependent struct {
	ForeignKey *schema.ForeignKey
	Child      merge.RowID
	// Reference is the child's EncodeReference. Parent is nil unless the revert changes the parent.
	Reference string
	Parent    *merge.RowID
	// Author is the commit that first wrote the reference, and Writer the one that last did.
	Author, Writer causal.Dot
}

// DependentSearch finds the dependents of one revert.
type DependentSearch struct {
	view *store.View
	// chunks has the rows of the revert, and targetChunks those of its retained targets.
	chunks, targetChunks []Chunk
	since                causal.Clock
}

// NewDependentSearch returns a search for the references with a clock above since. If revert has no Dot, it is
// planned on view and not applied.
func NewDependentSearch(view *store.View, revert commit.Commit, targets []commit.Commit, since causal.Clock) DependentSearch {
	return DependentSearch{view, GroupByRow([]commit.Commit{revert}), GroupByRow(targets), since}
}

// EstimateLookupCount estimates the index lookups of FindByIndex. It is zero only if there can be no dependent.
func (s DependentSearch) EstimateLookupCount() (lookupCount int) {
	for _, chunk := range s.chunks {
		table := s.view.GetCatalog().Tables[chunk.Table]
		lookupCount += len(chunk.Rows) * (len(table.ReferencedBy) + len(table.ForeignKeys))
		if s.view.GetCatalog().WasReferenced(table.ID) || len(s.view.GetCatalog().ListLastForeignKeys(table)) > 0 {
			lookupCount = max(1, lookupCount)
		}
	}
	return lookupCount
}

// FindByIndex reads every child of every affected parent.
func (s DependentSearch) FindByIndex(ctx context.Context) ([]Dependent, error) {
	affected, err := s.findAffectedParents(ctx)
	if err != nil {
		return nil, err
	}
	type lookup struct {
		key        *schema.ForeignKey
		references []string
	}
	var lookups []lookup
	for _, table := range s.view.GetCatalog().Tables {
		var references []string
		for index, key := range table.ReferencedBy {
			if index == 0 || !haveSameTarget(key, table.ReferencedBy[index-1]) {
				references = affected.listReferences(key)
			}
			for part := range slices.Chunk(references, chunkRowCount) {
				lookups = append(lookups, lookup{key, part})
			}
		}
	}
	found := make([][]Dependent, len(lookups))
	err = concurrent.RunOnAllCores(ctx, len(lookups), func(index int) (err error) {
		found[index], err = s.readChildren(lookups[index].key, lookups[index].references)
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.selectDependents(ctx, affected, slices.Concat(found...))
}

// FindUnder returns the dependents by keys, which can be dropped; see schema.Catalog.ListLastForeignKeys.
func (s DependentSearch) FindUnder(ctx context.Context, keys []*schema.ForeignKey) (dependents []Dependent, _ error) {
	affected, err := s.findAffectedParents(ctx)
	for index := 0; index < len(keys) && err == nil; index++ {
		if key := keys[index]; key.HasMoved() || affected.tables[key.Parent.ID] {
			var found []Dependent
			found, err = s.findByScan(ctx, key, affected)
			dependents = append(dependents, found...)
		}
	}
	return dependents, err
}

func (s DependentSearch) readChildren(key *schema.ForeignKey, references []string) (candidates []Dependent, err error) {
	index, children := s.view.NewIndexReader(key.Child, key.ChildIndex), s.view.NewRowReader(key.Child.ID)
	defer func() { err = errors.Join(err, index.Close(), children.Close()) }()
	for _, reference := range references {
		for childKey := range index.FindRows([]byte(reference)) {
			id, record, err := children.GetShownRow(childKey)
			if err != nil {
				return nil, err
			} else if record != nil {
				candidates = s.appendIfNewer(candidates, key, reference, id, record.SelectRow(id.Generation))
			}
		}
	}
	return candidates, nil
}

// FindInCommits reads only the rows that commits wrote.
func (s DependentSearch) FindInCommits(ctx context.Context, commits []commit.Commit) ([]Dependent, error) {
	chunks := GroupByRow(commits)
	found := make([][]Dependent, len(chunks))
	err := concurrent.RunOnAllCores(ctx, len(chunks), func(index int) (err error) {
		found[index], err = s.readReferences(chunks[index])
		return err
	})
	candidates := slices.Concat(found...)
	if err != nil || len(candidates) == 0 && !s.mayHaveOtherDependents() {
		return nil, err
	}
	affected, err := s.findAffectedParents(ctx)
	if err != nil {
		return nil, err
	}
	return s.selectDependents(ctx, affected, candidates)
}

func (s DependentSearch) readReferences(chunk Chunk) (candidates []Dependent, _ error) {
	table := s.view.GetCatalog().Tables[chunk.Table]
	if len(table.ForeignKeys) == 0 {
		return nil, nil
	}
	children := s.view.NewRowReader(table.ID)
	defer children.Close()
	var projection merge.Projection
	for _, row := range chunk.Rows {
		record, err := children.GetRow(row.Key)
		if err != nil {
			return nil, err
		}
		for _, generation := range record.ListGenerations() {
			child := record.SelectRow(generation)
			values, err := projection.GetValues(table, row.Key, child)
			if err != nil {
				return nil, err
			}
			for index := 0; index < len(table.ForeignKeys) && values != nil; index++ {
				key := table.ForeignKeys[index]
				candidates = s.appendIfNewer(candidates, key, cascade.EncodeReference(key, values), merge.RowID{Key: string(row.Key), Generation: generation}, child)
			}
		}
	}
	return candidates, nil
}

func (s DependentSearch) appendIfNewer(candidates []Dependent, key *schema.ForeignKey, reference string, id merge.RowID, child *merge.Row) []Dependent {
	version := cascade.GetReferenceVersion(key, child)
	if version.Clock <= s.since {
		return candidates
	}
	return append(candidates, Dependent{
		ForeignKey: key, Child: id, Reference: reference, Author: version.GetOrigin(), Writer: version.Dot,
	})
}

// selectDependents returns the candidates that refer to an affected parent after the revert, and the dependents of displaced parents. The
// result is sorted, and can have a child once for each author.
func (s DependentSearch) selectDependents(ctx context.Context, a *affectedParents, candidates []Dependent) (dependents []Dependent, _ error) {
	candidates = slices.DeleteFunc(candidates, func(candidate Dependent) bool {
		return a.plannedRemovals[childReference{candidate.ForeignKey, candidate.Child}]
	})
	for _, candidate := range append(candidates, a.plannedAdditions...) {
		if parent, isAffected := a.rowIDs[getParentColumns(candidate.ForeignKey)][candidate.Reference]; isAffected {
			candidate.Parent = parent
			dependents = append(dependents, candidate)
		}
	}
	parts := slices.Collect(slices.Chunk(dependents, chunkRowCount))
	if err := concurrent.RunOnAllCores(ctx, len(parts), func(index int) error { return traceAuthors(s.view, parts[index]) }); err != nil {
		return nil, err
	}
	displacedKeys, err := s.listDisplacedKeys(a)
	for index := 0; index < len(displacedKeys) && err == nil; index++ {
		var found []Dependent
		found, err = s.findByScan(ctx, displacedKeys[index], a)
		dependents = append(dependents, found...)
	}
	slices.SortStableFunc(dependents, func(left, right Dependent) int {
		return cmp.Or(cmp.Compare(left.ForeignKey.Child.Name, right.ForeignKey.Child.Name), cmp.Compare(left.ForeignKey.ID, right.ForeignKey.ID),
			left.Child.Compare(right.Child))
	})
	return dependents, err
}
