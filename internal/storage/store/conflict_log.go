package store

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// conflictLogEntry is an element of a list of the writes that changed conflicts. A view has the entry that the next such write
// fills, so the holder of an earlier view's entry can find the conflicts that were opened since. Nothing else keeps an entry.
type conflictLogEntry struct {
	layers []kv.Layer
	// isIncomplete is true if the write opened conflicts that are not in layers.
	isIncomplete bool
	next         *conflictLogEntry
}

// appendWrite fills e if after, which follows before, has changed conflicts. It returns the entry of the view of after.
func (e *conflictLogEntry) appendWrite(before, after derive.State, isIngested bool) *conflictLogEntry {
	isWritten := map[commit.TableID]bool{}
	for _, layer := range after.Layers {
		for target, runs := range layer {
			if target.Kind == kv.KindConflict {
				e.layers, isWritten[commit.TableID(target.ID)] = append(e.layers, kv.Layer{target: runs}), true
			}
		}
	}
	if isIngested {
		for table, counts := range after.Counts {
			e.isIncomplete = e.isIncomplete || counts.Conflicts != before.Counts[table].Conflicts && !isWritten[table]
		}
	}
	if e.layers == nil && !e.isIncomplete {
		return e
	}
	e.next = new(conflictLogEntry)
	return e.next
}

// scanOpenedConflicts calls visit for the conflicts that were opened since the view with the entry first and the same catalog. They
// can be closed again. It returns false if there can be others.
func (v *View) scanOpenedConflicts(first *conflictLogEntry, visit func(Conflict) error) (isComplete bool, _ error) {
	for entry := first; entry != v.conflictLog; entry = entry.next {
		if entry.isIncomplete {
			return false, nil
		}
		for _, layer := range entry.layers {
			for target, runs := range layer {
				for key, value := range runs.Iterate() {
					if value == nil || v.isLocalTable(commit.TableID(target.ID)) {
						continue
					}
					if err := v.visitConflict(v.state.Catalog.Tables[commit.TableID(target.ID)], key, value, visit); err != nil {
						return false, err
					}
				}
			}
		}
	}
	return true, nil
}
