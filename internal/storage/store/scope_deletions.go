package store

import (
	"errors"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
)

// OwnerFinder returns the owner of a row in one view.
type OwnerFinder func(commit.TableID, merge.RowID) (scope.Owner, error)

// SetOwnerSource makes each local deletion record its row's owner. newFinder returns nil if the cluster has no scopes.
func (s *Store) SetOwnerSource(newFinder func(*View) (OwnerFinder, error)) {
	s.newOwnerFinder.Store(&newFinder)
}

// recordOwners gives each deletion of local the scope.Owner that its row has in the snapshot.
func (c *localCommit) recordOwners() error {
	newFinder := c.base.Store.newOwnerFinder.Load()
	if newFinder == nil {
		return nil
	}
	var operation commit.Operation
	err := c.scanBody(func(part *commit.Commit) error {
		for reader := wire.NewReader(part.Body); len(reader.Remaining()) > 0 && operation.Read(&reader) == nil; {
			if len(listDeletions(&operation)) > 0 {
				return errHasDeletion
			}
		}
		return nil
	})
	if !errors.Is(err, errHasDeletion) {
		return err
	}
	findOwner, err := (*newFinder)(c.base)
	if findOwner == nil {
		return err
	}
	return c.rewriteBody(func(body []byte) (rewritten []byte, _ error) {
		for operation, err := range commit.ReadOperations(body) {
			if err != nil {
				return nil, err
			}
			for _, deletion := range listDeletions(operation) {
				owner, err := findOwner(operation.Table, merge.RowID{Key: string(operation.Key), Generation: deletion.Generation})
				if err != nil {
					return nil, err
				}
				deletion.Value = merge.ReplaceOwner(deletion.Value, owner.Encode())
			}
			rewritten = commit.AppendOperation(rewritten, operation)
		}
		return rewritten, nil
	})
}

var errHasDeletion = errors.New("the commit has a deletion")

func listDeletions(operation *commit.Operation) (deletions []*commit.Write) {
	for index := 0; index < len(operation.Writes) && operation.Writes[index].Column == commit.PresenceColumn; index++ {
		if write := &operation.Writes[index]; !write.IsLastValue() && scope.NeedsOwner(&merge.Version{Priority: write.Priority, Value: write.Value}) {
			deletions = append(deletions, write)
		}
	}
	return deletions
}
