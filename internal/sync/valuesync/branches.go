package valuesync

import (
	"bytes"
	"context"
	"errors"

	"meshdb/internal/storage/valuestore"
)

// scanBranchBases visits the references that the branches show and have from their node. A damaged branch must not stop the node's uploads.
func (e *Exchange) scanBranchBases(ctx context.Context, visit func(Reference)) {
	err := e.replica.ScanBranchReferences(ctx, func(reference Reference) {
		if _, isApplied := e.replica.FindWriter(reference.Commit); isApplied {
			visit(reference)
		}
	})
	if err != nil && ctx.Err() == nil {
		e.logger.Warn("listing the lazy values of branches failed", "error", err)
	}
}

// KeepBranchValues makes a laptop fetch and pin the values that its branches show and its own tables no longer do.
// No server knows of a branch, so the servers collect those once their retention period has passed.
func (e *Exchange) KeepBranchValues(ctx context.Context) error {
	if e.self.IsServer {
		return nil
	}
	references := map[valuestore.Key]Reference{}
	err := e.replica.ScanBranchReferences(ctx, func(reference Reference) {
		reference.RowKey = bytes.Clone(reference.RowKey)
		references[reference.Key] = reference
	})
	if err != nil || len(references) == 0 {
		return err
	}
	if err := e.replica.ScanReferences(ctx, false, func(reference Reference) { delete(references, reference.Key) }); err != nil {
		return err
	}
	lease := e.values.NewLease()
	defer lease.Release()
	var held []valuestore.Key
	for key, reference := range references {
		lease.Add(key)
		if fetchErr := e.fetchFrom(ctx, reference, e.listSources(reference), fetchInBackground); fetchErr == nil {
			held = append(held, key)
		} else if err == nil && !errors.Is(fetchErr, errRefused) {
			err = fetchErr
		}
	}
	return errors.Join(err, lease.PinForBranch(held...))
}
