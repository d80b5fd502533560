package repair

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// listWritersOfMissingValues returns the lost commits that gave row a lazy value whose bytes the node cannot read. Repeating such an update
// would replace the peer's readable value by one that no node has.
func (r *storeRepair) listWritersOfMissingValues(row *merge.Row) (writers []causal.Dot) {
	for _, version := range row.Versions {
		if !version.Value.IsReference() || r.evidence.ScopeBase.Covers(version.Dot) {
			continue
		} else if _, err := r.target.GetValues().Read(store.LazyValue{Reference: version.Value.GetReference()}.GetKey()); err != nil {
			writers = append(writers, version.Dot)
		}
	}
	return writers
}
