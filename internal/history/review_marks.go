package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// ReviewMark names entries of a review list by the fields of their DependentRow.
type ReviewMark struct {
	Table  string `json:"table"`
	RowKey string `json:"row_key"` // see ParseRowKey
	// Commit keeps a reference that was written after the listing from being marked unseen.
	Commit string `json:"commit"`
	// ForeignKey is empty for every reference that Commit wrote in the row.
	ForeignKey string `json:"foreign_key,omitempty"`
}

// MarkReviewed commits the removal of the entries of mark from the review list that GetReview returns for id. Reverting that
// commit lists them again.
func MarkReviewed(ctx context.Context, target *store.Store, id string, mark ReviewMark, options CommitOptions) (result CommitResult, _ error) {
	const action = "marking a row as reviewed"
	if err := cmp.Or(RefuseOnBranch(target, action), target.CheckFullNode(action)); err != nil {
		return result, err
	}
	err := changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
		revert, err := findReviewedRevert(transaction.GetView(), id)
		if err != nil {
			return err
		}
		settings, err := mark.listSettings(ctx, transaction.GetView(), revert)
		if err != nil {
			return err
		}
		options.Message = cmp.Or(options.Message, fmt.Sprintf("Mark a row of %s as reviewed after revert %s", mark.Table, revert.Dot))
		result, err = options.Commit(ctx, transaction, commit.KindWrite, settings, nil)
		return err
	})
	return result, err
}

func (m ReviewMark) listSettings(ctx context.Context, view *store.View, revert *commit.Commit) (settings []commit.Setting, _ error) {
	table, err := FindTable(view.GetCatalog(), m.Table)
	if err != nil {
		return nil, err
	}
	rowKey, keyErr := ParseRowKey(table, m.RowKey)
	author, authorErr := ParseCommitID(m.Commit)
	if err := cmp.Or(keyErr, authorErr); err != nil {
		return nil, err
	}
	dependents, err := listDependents(ctx, view, revert)
	if err != nil {
		return nil, err
	}
	rows := view.NewRowReader(table.ID)
	defer rows.Close()
	for _, dependent := range dependents {
		if key := dependent.ForeignKey; key.Child != table || dependent.Author != author || m.ForeignKey != "" && m.ForeignKey != key.Name {
			continue
		}
		record, err := rows.GetRow([]byte(dependent.Child.Key))
		if err != nil {
			return nil, err
		} else if bytes.Equal(rowKey, record.SelectRow(dependent.Child.Generation).GetKey(record.BirthKey)) {
			settings = append(settings, commit.Setting{Key: formatReviewKey(revert.Dot, dependent), Value: []byte{1}})
		}
	}
	if len(settings) == 0 {
		return nil, NewError(ErrNotFound, "the review list has no such row of %s whose reference commit %s wrote; it can have been reviewed or changed since it was listed",
			table.Name, author)
	}
	return settings, nil
}

func formatReviewPrefix(revert causal.Dot) string { return "review/" + revert.String() + "/" }

// formatReviewKey returns the key of the replicated setting that marks dependent. Another write of the reference has another key.
func formatReviewKey(revert causal.Dot, dependent changeset.Dependent) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s %d %s",
		dependent.ForeignKey.Child.ID, dependent.ForeignKey.ID, dependent.Writer, dependent.Child.Generation, dependent.Child.Key))
	return formatReviewPrefix(revert) + hex.EncodeToString(digest[:16])
}

// removeReviewed returns dependents without those that a commit, which is not reverted, has marked for revert.
func removeReviewed(view *store.View, revert causal.Dot, dependents []changeset.Dependent) ([]changeset.Dependent, error) {
	writers, err := view.ListSettingCommits(formatReviewPrefix(revert))
	if err != nil || len(writers) == 0 {
		return dependents, err
	}
	for key, writer := range writers {
		if revertedBy, err := findRevert(view, writer); err != nil {
			return nil, err
		} else if !revertedBy.IsZero() {
			delete(writers, key)
		}
	}
	return slices.DeleteFunc(dependents, func(dependent changeset.Dependent) bool { return !writers[formatReviewKey(revert, dependent)].IsZero() }), nil
}
