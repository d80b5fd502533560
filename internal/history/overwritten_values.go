package history

import (
	"errors"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
)

// A pruned commit that a state sync brings leaves no record of the versions that it supersedes. Only the commits that wrote
// them still have their values.

// mayLackWrites reports whether effect has no written version of a column that its commit usually writes.
func mayLackWrites(table *schema.Table, effect *merge.Effect) bool {
	return !effect.Written.HasDeletion() && slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		isExpected := effect.IsInsertion() && column.IsStored && !column.IsAdded || len(effect.Superseded.GetRegister(column.ID)) > 0
		return isExpected && len(effect.Written.GetRegister(column.ID)) == 0
	})
}

// loadWrites sets the written versions of effect from its commit, unless that is pruned.
func (r *rowIndex) loadWrites(effect *merge.Effect) error {
	made, err := r.view.GetCommit(effect.Dot)
	if errors.Is(err, commitlog.ErrPruned) || r.view.IsOutsideCommit(effect.Dot) {
		return nil
	} else if err != nil {
		return classifyLogError(err, ErrRefused)
	}
	for reader := wire.NewReader(made.Body); len(reader.Remaining()) > 0; {
		start := wire.NewReader(reader.Remaining())
		if table, key, _ := commit.ReadEnvelope(&reader); table == r.table.ID && slices.Equal(key, r.key) {
			var operation commit.Operation
			err := operation.Read(&start)
			effect.Written = merge.Record{}
			effect.Written.Apply(&commit.Operation{Writes: operation.Writes}, effect.Stamp)
			return err
		}
	}
	return nil
}
