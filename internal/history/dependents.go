package history

import (
	"context"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/changeset"
	"meshdb/internal/commit"
	"meshdb/internal/store"
)

// MaxDependentRowCount bounds RevertResult.DependentRows.
const MaxDependentRowCount = 10_000

// operationsPerChildLookup is the cost of finding and reading one parent's children under one foreign key,
// in operations read from the log.
const operationsPerChildLookup = 4

// DependentRow is a row whose reference to a reverted row needs a person's review.
type DependentRow struct {
	RowName
	ForeignKey string     `json:"foreign_key"`
	Parent     RowName    `json:"parent"`
	Commit     causal.Dot `json:"commit"` // wrote the reference
}

// listDependentRows returns a result with only its dependent rows set. targets is newest first.
func listDependentRows(ctx context.Context, view *store.View, plan *changeset.Plan, targets []commit.Commit) (RevertResult, error) {
	dependents, err := findDependents(ctx, view, plan, &targets[len(targets)-1].Header)
	if err != nil {
		return RevertResult{}, err
	}
	result := RevertResult{DependentRows: []DependentRow{}, DependentRowCount: len(dependents)}
	rows := view.NewRowReaders()
	defer rows.Close()
	for _, dependent := range dependents[:min(len(dependents), MaxDependentRowCount)] {
		child, childErr := readRowName(rows, dependent.ForeignKey.Child, dependent.ChildKey)
		parent, parentErr := readRowName(rows, dependent.ForeignKey.Parent, dependent.ParentKey)
		if err := errors.Join(childErr, parentErr); err != nil {
			return result, err
		}
		result.DependentRows = append(result.DependentRows, DependentRow{child, dependent.ForeignKey.Name, parent, dependent.Commit})
	}
	return result, nil
}

// findDependents searches the cheaper side: the children of the changed rows, which for a bulk update can
// be most of the database, or the commits since the oldest target, which for an old one can be most of the log.
func findDependents(ctx context.Context, view *store.View, plan *changeset.Plan, oldest *commit.Header) ([]changeset.Dependent, error) {
	maxWeight := min(operationsPerChildLookup*plan.CountChildLookups(), maxDiffWeight)
	if maxWeight == 0 {
		return nil, nil
	}
	suffix, err := findLogSuffix(view, oldest.Dot, maxWeight)
	if err != nil {
		return nil, err
	}
	if suffix.weight > maxWeight {
		return plan.FindDependents(ctx, oldest.Clock)
	}
	commits, err := view.ReadCommits(ctx, slices.Collect(maps.Values(suffix.ranges)))
	if err != nil {
		return nil, err
	}
	return plan.FindDependentsIn(ctx, commits, oldest.Clock)
}
