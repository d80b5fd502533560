package conflict

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// RestoreSalvagedDeletions restores each row that only a repair's copy of a deletion hides, although target holds the original. The original
// hides every row that its copy does, so another node has undone it there. copiesByOriginal has the commits that repairs have made again.
// It reports whether it has made a commit.
func RestoreSalvagedDeletions(ctx context.Context, target *store.Store, copiesByOriginal map[causal.Dot]causal.Dot) (isChanged bool, _ error) {
	ids, err := listUndoneDeletions(ctx, target, copiesByOriginal)
	if err != nil || len(ids) == 0 {
		return false, err
	}
	request := Request{Action: ActionRestore, CommitOptions: history.CommitOptions{
		Author: "repair", Message: "Restore the rows whose deletion was undone before a repair repeated it", AllowsMissingValues: true,
	}}
	if _, err = ResolveListed(ctx, target, ids, request); !errors.Is(err, history.ErrRefused) || len(ids) == 1 {
		return err == nil, err
	}
	for _, id := range ids { // one refusal must not keep the others hidden
		_, resolveErr := ResolveListed(ctx, target, []string{id}, request)
		isChanged = isChanged || resolveErr == nil
	}
	return isChanged, err
}

func listUndoneDeletions(ctx context.Context, source *store.Store, copiesByOriginal map[causal.Dot]causal.Dot) (ids []string, _ error) {
	isRepeated := map[causal.Dot]bool{}
	for original, salvaged := range copiesByOriginal {
		if source.GetGraph().Covers(original) {
			isRepeated[salvaged] = true
		}
	}
	if len(isRepeated) == 0 {
		return nil, nil
	}
	view := source.AcquireView()
	defer view.Release()
	conflicts := newReader(view)
	defer conflicts.close()
	err := conflicts.scan(ctx, Filter{Kind: merge.ConflictDelete.String()}, func(open *openConflict) error {
		id, _, err := conflicts.rows.FindConflictRow(open.Conflict)
		if err != nil {
			return err
		}
		record, err := conflicts.rows.GetRow(open.Table.ID, []byte(id.Key))
		if err != nil {
			return err
		}
		deletions := record.ListDeletionsOf(id.Generation)
		if len(deletions) > 0 && !slices.ContainsFunc(deletions, func(deletion merge.Version) bool { return !isRepeated[deletion.Dot] }) {
			ids = append(ids, open.getID())
		}
		return nil
	})
	return ids, err
}
