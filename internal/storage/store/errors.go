package store

import (
	"errors"
	"fmt"

	"meshdb/internal/model/causal"
)

var (
	// ErrSerialization reports a transaction that lost a race with another commit. A retry can succeed.
	ErrSerialization = errors.New("a row or table that the transaction uses was changed by another commit")
	// ErrTransactionTooLarge reports a transaction above MaxTransactionBytes.
	ErrTransactionTooLarge = fmt.Errorf("transaction exceeds the limit of %d MiB of changes", MaxTransactionBytes>>20)
	// ErrClosed reports a write to a closed store.
	ErrClosed = errors.New("store is closed")
)

// ConstraintError reports a local transaction that would open a foreign_key, unique, check or schema
// conflict. Conflict is one of them. Nothing was committed.
type ConstraintError struct {
	Conflict Conflict
}

func (e *ConstraintError) Error() string {
	return fmt.Sprintf("transaction would break a %s constraint of table %s", e.Conflict.Kind, e.Conflict.Table.Name)
}

// MissingDependencyError reports a commit offered before one that it depends on. Nothing was applied.
type MissingDependencyError struct {
	Commit, Dependency causal.Dot
}

func (e *MissingDependencyError) Error() string {
	return fmt.Sprintf("commit %s depends on commit %s, which is not applied", e.Commit, e.Dependency)
}
