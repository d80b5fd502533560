package derive

import (
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// childPrefetcherCount is the number of prefetches that wait for the disk at once.
const childPrefetcherCount = 8

// prefetchChildren starts to read the index entries that refer to the rows that a task has removed, as checkChangedParents will. Those
// seeks are the only ones of a server's merge that its lookup caches cannot answer, and here they overlap the rest of the fold.
func (f *SteppedFold) prefetchChildren(table *schema.Table, keyChanges *kv.Run) {
	base := f.result.After
	if len(table.ReferencedBy) == 0 || !base.HasLookupCaches() {
		return
	}
	var removed kv.Run
	for _, change := range keyChanges.Entries {
		if change.IsDeletion() {
			removed.Add(keyChanges.GetKey(change), nil)
		}
	}
	for _, key := range table.ReferencedBy {
		if len(removed.Entries) == 0 || key.ParentIndex != table.Primary || key.ColumnCount != len(table.Primary.Positions) {
			continue
		}
		f.prefetching.Go(func() {
			f.prefetchSlots <- struct{}{}
			defer func() { <-f.prefetchSlots }()
			children := kv.State{Snapshot: base.Snapshot}.NewProbeCursor(kv.GetIndexSpace(key.Child, key.ChildIndex))
			for index := 0; index < len(removed.Entries) && !f.isEnding.Load(); index++ {
				children.Seek(removed.GetKey(removed.Entries[index]))
			}
			_ = children.Close() // the check reports a read error
		})
	}
}
