package history

import (
	"meshdb/internal/model/causal"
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
	for _, record := range view.Store.GetGraph().ListRecords() {
		if earlier[record.Epoch] >= record.Pruned || filter.Node != "" && filter.Node != record.Node {
			continue
		}
		retainedCount, err := view.CountRetained(causal.Range{Epoch: record.Epoch, First: earlier[record.Epoch] + 1, Last: record.Pruned})
		if err != nil {
			return 0, err
		}
		commitCount += record.Pruned - earlier[record.Epoch] - retainedCount
	}
	return commitCount, nil
}
