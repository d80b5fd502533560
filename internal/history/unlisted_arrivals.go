package history

import (
	"meshdb/internal/storage/store"
)

// CountUnlistedArrivals returns how many commits of filter.Node, or of any node, may have arrived since filter.Since and are not
// retained, so that no search can list them. It returns zero unless the filter selects by arrival.
func CountUnlistedArrivals(view *store.View, filter LogFilter) (commitCount uint64, _ error) {
	if !filter.IncludesArrivals || filter.Since.IsZero() {
		return 0, nil
	}
	earlier, err := view.Store.FindCommitsArrivedBefore(filter.Since)
	if err != nil {
		return 0, err
	}
	isSelected := func(node string) bool { return filter.Node == "" || filter.Node == node }
	expired := view.SelectExpired().SelectNodes(isSelected)
	commitCount = uint64(expired.CountMissing(earlier))
	earlier.Unite(expired)
	for _, late := range view.SelectCommits().SelectNodes(isSelected).ListMissing(earlier) {
		record, _ := view.Store.GetGraph().GetRecord(late.Epoch)
		if late.Last = record.Pruned; late.First > late.Last {
			continue
		}
		retainedCount, err := view.CountRetained(late)
		if err != nil {
			return 0, err
		}
		commitCount += late.Last - late.First + 1 - retainedCount
	}
	return commitCount, nil
}
