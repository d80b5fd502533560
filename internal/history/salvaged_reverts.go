package history

import (
	"context"
	"errors"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// RevertSalvagedCopies reverts each commit that a repair has made again, if a node that lacked that copy has reverted its original.
// copiesByOriginal has those commits. It reports whether it has made a commit.
func RevertSalvagedCopies(ctx context.Context, target *store.Store, copiesByOriginal map[causal.Dot]causal.Dot) (isChanged bool, _ error) {
	ids, err := listOutdatedCopies(ctx, target, copiesByOriginal)
	if err != nil || len(ids) == 0 {
		return false, err
	}
	_, err = Revert(ctx, target, ids, CommitOptions{Author: "repair", Message: "Revert the salvaged copies of reverted commits"})
	return err == nil, err
}

func listOutdatedCopies(ctx context.Context, source *store.Store, copiesByOriginal map[causal.Dot]causal.Dot) (ids []string, _ error) {
	view := source.AcquireView()
	defer view.Release()
	reverts := map[causal.Dot]store.SettingVersion{}
	err := view.ScanSettings(RevertKeyPrefix, func(key string, version store.SettingVersion) {
		if reverted, err := causal.ParseDot(strings.TrimPrefix(key, RevertKeyPrefix)); err == nil {
			reverts[reverted] = version
		}
	})
	for original, revert := range reverts {
		salvaged := copiesByOriginal[original]
		// A copy whose revert was undone stays in effect.
		if _, isDecided := reverts[salvaged]; err != nil || salvaged.IsZero() || isDecided || len(revert.Value) == 0 {
			continue
		} else if _, logErr := view.FindLogBlock(salvaged); errors.Is(logErr, commitlog.ErrPruned) {
			continue
		}
		var hasSeenCopy func(causal.Dot) bool
		if hasSeenCopy, err = FindObservers(ctx, view, salvaged); err == nil && !hasSeenCopy(revert.Dot) {
			ids = append(ids, salvaged.String())
		}
	}
	return ids, err
}
