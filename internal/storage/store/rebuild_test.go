package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// Making a column merge by maximum changes which of its concurrent values a row shows, and so its index entry.
func TestIndexFollowsChangeOfMergeOption(t *testing.T) {
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE readings (id INT PRIMARY KEY, level INT, KEY by_level (level))")
	laptop.Pull(server)
	for id, levels := range [][2]int{{1, 2}, {2, 1}} {
		server.Write(func(writer *storetest.Writer) { writer.Insert("readings", id, levels[0]) })
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("readings", id, levels[1]) })
	}
	storetest.Sync(server, laptop)

	server.ChangeSchema("ALTER TABLE readings MODIFY COLUMN level INT COMMENT 'mesh:merge=max'")
	storetest.Sync(server, laptop)
	require.Equal(t, []string{"0|2", "1|2"}, laptop.ListRows("readings"))
}

// The entries of a new index exceed the memory of a step, so they must go through files on every path that derives them.
func TestLargeIndexIsBuiltInFiles(t *testing.T) {
	t.Parallel()
	const rowCount = 600
	for name, catchUp := range map[string]func(laptop, server *storetest.Node){
		"commits":    (*storetest.Node).Pull,
		"state sync": func(laptop, server *storetest.Node) { laptop.PullSnapshot(server) },
	} {
		for _, laterRowCount := range []int{0, 3, rowCount} {
			t.Run(fmt.Sprint(name, " with later rows: ", laterRowCount), func(t *testing.T) {
				t.Parallel()
				stagedTableCount, beforeInstall := 0, func() {}
				server := storetest.NewNode(t, "server")
				laptop := storetest.NewNode(t, "laptop", func(options *store.Options) {
					disk := options.FileSystem
					options.StepBytes, options.WorkerCount = 4<<10, 2
					options.BeforeInstall = func() {
						stagedNames, _ := disk.List("store/staging")
						stagedTableCount = len(stagedNames)
						beforeInstall()
					}
				})
				writeVisits := func(node *storetest.Node, firstID, count int, text string) {
					node.Write(func(writer *storetest.Writer) {
						for id := firstID; id < firstID+count; id++ {
							writer.Insert("visits", id, fmt.Sprint(id*7919%rowCount, strings.Repeat(text, 50)), id, id%10)
						}
					})
				}
				server.ChangeSchema(`CREATE TABLE clinics (id INT PRIMARY KEY);
					CREATE TABLE visits (id INT PRIMARY KEY, summary VARCHAR(255), code INT, clinic INT, UNIQUE (code), KEY (clinic, code))`)
				server.Write(func(writer *storetest.Writer) {
					for id := range 10 {
						writer.Insert("clinics", id)
					}
				})
				writeVisits(server, 0, rowCount, "ab")
				laptop.Pull(server)
				writeVisits(laptop, rowCount, 2, "ab") // their summaries are those of visits 0 and 1
				laptop.Write(func(writer *storetest.Writer) { writer.Remove("clinics", 9) })

				server.ChangeSchema("CREATE UNIQUE INDEX by_summary ON visits (summary); ALTER TABLE visits ADD FOREIGN KEY (clinic) REFERENCES clinics (id)")
				if laterRowCount > 0 {
					writeVisits(server, 2, laterRowCount-2, "cd")
				}
				beforeInstall = func() {
					beforeInstall = func() {}
					writeVisits(laptop, 2*rowCount, 1, "ef")
				}
				catchUp(laptop, server)
				require.Greater(t, stagedTableCount, 20)
				require.Len(t, laptop.ListConflicts(), 4+rowCount/10)
				server.Pull(laptop)
				storetest.RequireConverged(server, laptop)

				laptop.ChangeSchema("CREATE INDEX by_code ON visits (code, summary)")
				require.Greater(t, stagedTableCount, 20)
				require.NoError(t, laptop.RebuildIndexes())
				server.Pull(laptop)
				storetest.RequireConverged(server, laptop)
			})
		}
	}
}
