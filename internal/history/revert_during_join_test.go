package history_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// The server has overwritten both rows, and pruned that commit. The laptop's commit supersedes the same versions while its state sync runs.
func TestCommitDuringStateSyncCanBeReverted(t *testing.T) {
	t.Parallel()
	for name, prior := range map[string]string{"small value": "old", "large value": strings.Repeat("old", 10_000)} {
		t.Run(name, func(t *testing.T) {
			var writeDuringInstall func()
			server := storetest.NewNode(t, "server")
			laptop := storetest.NewNode(t, "laptop", func(options *store.Options) {
				options.BeforeInstall = func() {
					if write := writeDuringInstall; write != nil {
						writeDuringInstall = nil
						write()
					}
				}
			})
			server.ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
			ht.Insert(server, "notes", 1, prior)
			ht.Insert(server, "notes", 2, prior)
			laptop.Pull(server)
			ht.Update(server, "notes", 1, "body", "server")
			ht.Update(server, "notes", 2, "body", "server")
			require.NoError(t, server.Confirm(server.GetCoverage()))
			server.CollectAll()
			var concurrent causal.Dot
			writeDuringInstall = func() {
				concurrent = laptop.Write(func(w *storetest.Writer) {
					w.Update("notes", 1, "body", "laptop")
					w.Remove("notes", 2)
				})
			}
			laptop.PullSnapshot(server)
			ht.Revert(t, laptop, concurrent)
			require.Equal(t, []string{"1|" + prior, "2|server"}, laptop.ListRows("notes"))
			conflicts := ht.ListConflicts(t, laptop)
			require.Len(t, conflicts, 2)
			for _, open := range conflicts {
				require.Contains(t, string(open.Detail), "old")
			}
			storetest.Sync(server, laptop)
			storetest.RequireConverged(server, laptop)
		})
	}
}
