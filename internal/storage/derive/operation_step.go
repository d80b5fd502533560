package derive

import (
	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// SortedOperations is operations on one table, ordered by row and then causally.
type SortedOperations []stampedOperation

// GetFirstKey returns the key of the first operation.
func (s SortedOperations) GetFirstKey() []byte { return getOperationKey(s[0].encoded) }

// DecodeFirst decodes the first operation into operation, and returns the stamp of its commit.
func (s SortedOperations) DecodeFirst(operation *commit.Operation) (merge.Stamp, error) {
	reader := wire.NewReader(s[0].encoded)
	return s[0].stamp, operation.Read(&reader)
}

// OperationFold changes the rows of one task's operations.
type OperationFold func(*RowUpdater, SortedOperations) error

// OperationStep is a FoldStep whose tasks call fold.
type OperationStep func(fold OperationFold, run func(FoldTask) error) error

// PlanSteps returns the steps that apply the operations.
func (p *OperationSpill) PlanSteps(catalog *schema.Catalog) (steps []FoldStep) {
	apply := func(updater *RowUpdater, operations SortedOperations) error {
		return foldOperations(updater, operations)
	}
	for _, step := range p.PlanOperationSteps(catalog) {
		steps = append(steps, func(run func(FoldTask) error) error { return step(apply, run) })
	}
	return steps
}
