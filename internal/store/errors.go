package store

import (
	"errors"
	"fmt"

	"meshdb/internal/causal"
)

var (
	// ErrSerialization reports a transaction that lost a race with another commit. A retry can succeed.
	ErrSerialization = errors.New("a row or table that the transaction uses was changed by another commit")
	// ErrTransactionTooLarge reports a transaction above MaxTransactionBytes.
	ErrTransactionTooLarge = fmt.Errorf("transaction exceeds the limit of %d MiB of changes", MaxTransactionBytes>>20)
	// ErrInvalidCommit reports a commit from a peer that no correct node writes. Nothing was applied.
	ErrInvalidCommit = errors.New("invalid commit")
	// ErrHashMismatch reports two different commits under one ID. Nothing was applied.
	ErrHashMismatch = errors.New("hash chain mismatch")
	// ErrCommitNotFound reports a commit that this node has not applied.
	ErrCommitNotFound = errors.New("commit is unknown to this node")
	// ErrPruned reports a commit that this node has applied but no longer retains.
	ErrPruned = errors.New("commit is no longer retained on this node")
	// ErrCorrupt reports stored data that cannot be decoded.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrDiskFull reports a write that would use the disk space reserved for the storage engine. Nothing
	// was written, and a retry succeeds once there is room.
	ErrDiskFull = errors.New("not enough free disk space")
	// ErrInvalidSnapshot reports a snapshot chunk that is damaged or out of order, or a snapshot that no
	// correct node exports for this one. Nothing was joined.
	ErrInvalidSnapshot = errors.New("invalid snapshot")
	// ErrClosed reports a write to a closed store.
	ErrClosed = errors.New("store is closed")
)

func markCorrupt(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func markInvalidSnapshot(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
}

// MissingDependencyError reports a commit offered before one that it depends on. Nothing was applied.
type MissingDependencyError struct {
	Commit, Dependency causal.Dot
}

func (e *MissingDependencyError) Error() string {
	return fmt.Sprintf("commit %s depends on commit %s, which is not applied", e.Commit, e.Dependency)
}

// ConstraintError reports a local transaction that would open a foreign_key, unique, check or schema
// conflict. Conflict is one of them. Nothing was committed.
type ConstraintError struct {
	Conflict Conflict
}

func (e *ConstraintError) Error() string {
	return fmt.Sprintf("transaction would break a %s constraint of table %s", e.Conflict.Kind, e.Conflict.Table.Name)
}
