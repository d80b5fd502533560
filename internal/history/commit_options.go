package history

import (
	"context"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// CommitOptions holds what a revert, a merge and a resolution have in common.
type CommitOptions struct {
	Author string `json:"-"` // see commit.JoinAuthor
	// Message defaults to a description of the request.
	Message string `json:"message"`
	DryRun  bool   `json:"dry_run"`
	// PreviewToken, if set, refuses the request unless it is the token that a dry run would give now.
	PreviewToken string `json:"preview_token,omitempty"`
	// IncludesDetails adds the PreviewDetails to the result of a dry run.
	IncludesDetails bool `json:"-"`
	// AllowsMissingValues lets the commit write lazy values whose content no connected node holds.
	AllowsMissingValues bool `json:"allow_missing_values,omitzero"`

	newContents lazyContents
}

// CommitResult describes the commit of a revert, a merge or a resolution.
type CommitResult struct {
	// Commit is zero, and null in the JSON, after a dry run or if there was nothing to commit.
	Commit        causal.Dot `json:"commit"`
	RowCount      int        `json:"row_count"`
	ConflictCount int        `json:"conflict_count"` // conflicts opened
	DryRun        bool       `json:"dry_run,omitzero"`
	// Preview is set by a dry run that has something to commit.
	Preview *Preview `json:"preview,omitempty"`
}

var errStalePreview = NewError(ErrRefused, "the rows or conflicts have changed since the preview; repeat the dry run and check its result")

// Commit ends transaction, an attempt of changeset.RetryCommit, with a commit or a dry run.
// allowed lists the constraint breaks to record.
func (o CommitOptions) Commit(
	ctx context.Context, transaction *store.Transaction, kind commit.Kind, settings []commit.Setting, allowed []merge.ConflictKind,
) (CommitResult, error) {
	if !o.DryRun {
		if err := transaction.ShareTableLocks(); err != nil {
			return CommitResult{}, err
		}
	}
	// The store counts only the conflicts of rows.
	schemaConflictCount := max(0, len(transaction.GetCatalog().Conflicts)-len(transaction.GetView().GetCatalog().Conflicts))
	options := store.CommitOptions{Kind: kind, Author: o.Author, Message: o.Message, Settings: settings, AllowedConflicts: allowed, DryRun: o.DryRun}
	var preview *Preview
	if o.DryRun || o.PreviewToken != "" {
		options.Inspect = func(effect store.CommitEffect) (err error) {
			if preview, err = buildPreview(effect, o.DryRun && o.IncludesDetails, o.newContents); err == nil && o.PreviewToken != "" && o.PreviewToken != preview.Token {
				return errStalePreview
			}
			return err
		}
	}
	view := transaction.GetView().Retain()
	defer view.Release()
	committed, err := transaction.Commit(store.AllowMissingValues(ctx, o.AllowsMissingValues), options)
	err = DescribeMissingValue(view, err)
	if err == nil && o.PreviewToken != "" && preview == nil {
		err = errStalePreview // nothing is left to commit
	}
	result := CommitResult{Commit: committed.Commit, RowCount: committed.RowCount, ConflictCount: committed.ConflictCount + schemaConflictCount}
	if o.DryRun {
		result.DryRun, result.Preview = true, preview
	}
	return result, err
}

// RefuseOnBranch refuses action, which no merge can deliver, if target is the store of a branch.
func RefuseOnBranch(target *store.Store, action string) error {
	if name := target.GetOptions().BranchName; name != "" {
		return NewError(ErrRefused, "%s on branch %s would not reach the node; merge the branch, and do it on the node", action, name)
	}
	return nil
}
