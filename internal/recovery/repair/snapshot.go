package repair

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// A rewritten commit follows all that the target holds, which can include a revert that its author had not seen. So it
// carries a store.NewSnapshotSetting, which keeps its rows on that revert's review list.

// addSnapshotSetting returns settings with the heads that the author of salvaged had seen.
func (r *rewriter) addSnapshotSetting(settings []commit.Setting, salvaged *salvagedCommit) []commit.Setting {
	header := &salvaged.Header
	if r.branch != nil || header.Kind != commit.KindWrite && header.Kind != commit.KindMerge {
		return settings
	}
	seen := r.seen[salvaged.Header.Dot]
	if heads, hasOlderSnapshot := store.FindSnapshotHeads(header); hasOlderSnapshot {
		seen = r.translateHeads(heads)
	}
	snapshot := store.NewSnapshotSetting(seen.ListTips())
	return append(slices.DeleteFunc(settings, func(setting commit.Setting) bool { return setting.Key == snapshot.Key }), snapshot)
}

// translateHeads returns commits of the target that stand for heads. A rewritten commit stands for itself only if it is a
// revert, since it has more ancestors than its original. A lost one stands for its predecessor.
func (r *rewriter) translateHeads(heads []causal.Dot) causal.Coverage {
	translated := causal.Coverage{}
	for _, head := range heads {
		for !r.target.GetGraph().Covers(head) && !r.evidence.IsHeld(head) && r.salvaged[head] == nil {
			head = r.evidence.FindPredecessor(head)
		}
		salvaged := r.salvaged[head]
		if salvaged == nil {
			translated.Add(head)
			continue
		}
		for _, tip := range r.seen[salvaged.Header.Dot].ListTips() {
			translated.Add(tip)
		}
		if salvaged.Header.Kind == commit.KindRevert {
			translated.Add(r.replacements[head])
		}
	}
	return translated
}
