package sim

import (
	"context"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// lookupMaintenanceInterval, in checks of a node, leaves several writes and restarts between two updates of its stored lookup caches.
const lookupMaintenanceInterval = 5

// checkLookupCaches compares the key filter and the working set with Pebble, and now and then does their background work.
func (r *replica) checkLookupCaches() {
	if r.GetOptions().LookupCacheBytes == 0 {
		return
	}
	if r.checkCount++; r.checkCount%lookupMaintenanceInterval == 0 {
		r.paths["maintenance of the lookup caches"]++
		r.SelectWorkingSet(r.listRecordKeys)
		require.NoError(r.t, r.MaintainLookupCaches(context.Background()))
	}
	view := r.AcquireView()
	defer view.Release()
	require.NoError(r.t, kv.VerifyLookupCaches(context.Background(), view.GetState().Snapshot), "node %s", r.label)
}

func (r *replica) listRecordKeys(_ context.Context, visit func(commit.TableID, []byte) bool) (err error) {
	view := r.AcquireView()
	defer view.Release()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		rows := view.GetState().NewCursor(kv.GetRowSpace(table.ID))
		for isValid := rows.Seek(nil); isValid && visit(table.ID, rows.GetKey()); {
			isValid = rows.Next()
		}
		kv.CloseCursor(rows, &err)
	}
	return err
}
