package history

import (
	"context"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/store"
)

// CommitOptions holds what a revert, a merge and a resolution have in common.
type CommitOptions struct {
	Author string `json:"-"`
	// Message defaults to a description of the request.
	Message string `json:"message"`
	DryRun  bool   `json:"dry_run"`
}

// CommitResult describes the commit of a revert, a merge or a resolution.
type CommitResult struct {
	// Commit is zero, and null in the JSON, after a dry run or if there was nothing to commit.
	Commit        causal.Dot `json:"commit"`
	RowCount      int        `json:"row_count"`
	ConflictCount int        `json:"conflict_count"` // conflicts opened
	DryRun        bool       `json:"dry_run,omitzero"`
}

// Commit ends transaction with a commit or a dry run. allowed lists the constraint breaks to record.
func (o CommitOptions) Commit(
	ctx context.Context, transaction *store.Transaction, kind commit.Kind, settings []commit.Setting, allowed []merge.ConflictKind,
) (CommitResult, error) {
	// The store counts only the conflicts of rows.
	schemaConflictCount := max(0, len(transaction.GetCatalog().Conflicts)-len(transaction.GetView().GetCatalog().Conflicts))
	result, err := transaction.Commit(ctx, store.CommitOptions{
		Kind: kind, Author: o.Author, Message: o.Message, Settings: settings, AllowedConflicts: allowed, DryRun: o.DryRun,
	})
	return CommitResult{result.Commit, result.RowCount, result.ConflictCount + schemaConflictCount, o.DryRun}, err
}
