package store

import (
	"bytes"
	"errors"
	"iter"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
)

// OwnerFinder applies the scopes' rules to the rows of one view.
type OwnerFinder interface {
	FindOwner(commit.TableID, merge.RowID) (scope.Owner, error)
	// SplitReferences gives each insert of a collision its own reference, if the operation moves that within its scopes.
	SplitReferences(*commit.Operation) error
}

// SetOwnerSource makes each local deletion record its row's owner. newFinder returns nil if the cluster has no scopes.
func (s *Store) SetOwnerSource(newFinder func(*View) (OwnerFinder, error)) {
	s.newOwnerFinder.Store(&newFinder)
}

// recordOwners gives each deletion of local the scope.Owner that its row has in the snapshot. A new guard gets that of the row that had its key.
func (c *localCommit) recordOwners() error {
	newFinder := c.base.Store.newOwnerFinder.Load()
	if newFinder == nil {
		return nil
	}
	err := c.scanDeletions(func(*commit.Operation, *merge.Version) error { return errHasDeletion })
	if !errors.Is(err, errHasDeletion) {
		return err
	}
	finder, err := (*newFinder)(c.base)
	if finder == nil {
		return err
	}
	movedRows := map[derive.RowID]merge.RowID{} // by present key
	if err := c.scanDeletions(func(operation *commit.Operation, deletion *merge.Version) error {
		if key := deletion.GetGuardedKey(operation.Key); key != nil && !bytes.Equal(key, operation.Key) {
			movedRows[derive.RowID{Table: operation.Table, Key: string(key)}] = merge.RowID{Key: string(operation.Key), Generation: deletion.Generation}
		}
		return nil
	}); err != nil {
		return err
	}
	return c.rewriteBody(func(body []byte) (rewritten []byte, _ error) {
		for operation, err := range commit.ReadOperations(body) {
			if err != nil {
				return nil, err
			}
			for write, deletion := range iterateDeletions(operation) {
				id, isGuarded := movedRows[derive.RowID{Table: operation.Table, Key: string(operation.Key)}]
				if scope.NeedsOwner(&deletion) {
					id = merge.RowID{Key: string(operation.Key), Generation: write.Generation}
				} else if !isGuarded || !write.Origin.IsZero() {
					continue
				}
				owner, err := finder.FindOwner(operation.Table, id)
				if err != nil {
					return nil, err
				}
				if !scope.NeedsOwner(&deletion) && owner.RootValues != nil {
					owner.MovedRow = id
				}
				write.Value = merge.ReplaceOwner(write.Value, owner.Encode())
			}
			rewritten = commit.AppendOperation(rewritten, operation)
		}
		return rewritten, nil
	})
}

// splitMovedCollisions applies OwnerFinder.SplitReferences to the operations of an SQL transaction on tables with a collision.
func (c *localCommit) splitMovedCollisions() error {
	newFinder, hasCollision := c.base.Store.newOwnerFinder.Load(), false
	if newFinder == nil || c.commit.Kind != commit.KindWrite || c.options.IsMarked {
		return nil
	}
	isColliding := func(table commit.TableID) bool {
		counts := c.base.GetTableCounts(table)
		return counts.Colliding > 0 && counts.Conflicts > 0
	}
	err := c.scanBody(func(part *commit.Commit) error {
		for body := part.Body; len(body) > 0 && !hasCollision; {
			table, _, length := commit.MeasureOperation(body)
			hasCollision, body = isColliding(table), body[length:]
		}
		return nil
	})
	if err != nil || !hasCollision {
		return err
	}
	finder, err := (*newFinder)(c.base)
	if finder == nil {
		return err
	}
	return c.rewriteBody(func(body []byte) (rewritten []byte, _ error) {
		for operation, err := range commit.ReadOperations(body) {
			if err == nil && len(operation.Supersedes) > 0 && isColliding(operation.Table) {
				err = finder.SplitReferences(operation)
			}
			if err != nil {
				return nil, err
			}
			rewritten = commit.AppendOperation(rewritten, operation)
		}
		return rewritten, nil
	})
}

var errHasDeletion = errors.New("the commit has a deletion")

// scanDeletions visits the deletions for which scope.NeedsOwner is true.
func (c *localCommit) scanDeletions(visit func(*commit.Operation, *merge.Version) error) error {
	var operation commit.Operation
	return c.scanBody(func(part *commit.Commit) (err error) {
		for reader := wire.NewReader(part.Body); err == nil && len(reader.Remaining()) > 0 && operation.Read(&reader) == nil; {
			for _, deletion := range iterateDeletions(&operation) {
				if err == nil && scope.NeedsOwner(&deletion) {
					err = visit(&operation, new(deletion))
				}
			}
		}
		return err
	})
}

// iterateDeletions yields each effective deletion of operation, also as a version.
func iterateDeletions(operation *commit.Operation) iter.Seq2[*commit.Write, merge.Version] {
	return func(yield func(*commit.Write, merge.Version) bool) {
		for index := 0; index < len(operation.Writes) && operation.Writes[index].Column == commit.PresenceColumn; index++ {
			write := &operation.Writes[index]
			version := merge.Version{Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
			if !write.IsLastValue() && write.Priority != commit.Pending && version.IsDeletion() && !yield(write, version) {
				return
			}
		}
	}
}
