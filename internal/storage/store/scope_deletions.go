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

// OwnerFinder returns the owner of a row in one view.
type OwnerFinder func(commit.TableID, merge.RowID) (scope.Owner, error)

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
	findOwner, err := (*newFinder)(c.base)
	if findOwner == nil {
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
				owner, err := findOwner(operation.Table, id)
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
