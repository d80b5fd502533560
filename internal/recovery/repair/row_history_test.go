package repair_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store/storetest"
)

// listHistoryValues returns the commit and value of each superseded version of a row of doses.
func listHistoryValues(t *testing.T, node *storetest.Node, id int) (values []string) {
	writer := node.BeginWriter()
	defer writer.Rollback()
	rows, key := writer.GetView().NewRowReader(writer.GetTable("doses").ID), writer.EncodeKey("doses", id)
	defer rows.Close()
	row, err := rows.GetRow(key)
	require.NoError(t, err)
	records, err := rows.GetHistory(key, row)
	require.NoError(t, err)
	for _, record := range append(records, merge.Supersession{Versions: row.Versions}) {
		for _, version := range record.Versions {
			values = append(values, fmt.Sprintf("%v %v %x", record.By, version.Stamp, []byte(version.Value)))
		}
	}
	return values
}

func TestRepairKeepsTheHistoryThatThePeerHasCollected(t *testing.T) {
	t.Parallel()
	t.Run("unreadable value", func(t *testing.T) { checkRepairedHistory(t, true, 1) })
	t.Run("two repairs", func(t *testing.T) { checkRepairedHistory(t, true, 2) })
	t.Run("no manifest", func(t *testing.T) { checkRepairedHistory(t, false, 1) })
}

func checkRepairedHistory(t *testing.T, canOpen bool, repairCount int) {
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY, dose TEXT); CREATE TABLE scans (id INT PRIMARY KEY, image BLOB)")
	image := make([]byte, 40_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(image)
	historytest.Insert(server, "scans", 0, image[:20_000]) // it ends the block of the preceding keys
	historytest.Insert(server, "scans", 1, image)
	const rowCount = 6
	for id := range rowCount {
		historytest.Insert(server, "doses", id, "base")
	}
	storetest.Sync(server, laptop)
	laptop.CollectAll()
	removeDose := func(id int) causal.Dot {
		return server.Write(func(writer *storetest.Writer) { writer.Remove("doses", id) })
	}
	deletion := removeDose(0)
	for index := range 40 { // the history is archived
		historytest.Update(server, "doses", 1, "dose", fmt.Sprint(index, strings.Repeat("x", 100)))
	}
	storetest.Sync(server, laptop)
	historytest.Update(laptop, "doses", 2, "dose", "unsent")
	historytest.Update(laptop, "doses", 3, "dose", "unsent")
	removeDose(2)
	removeDose(4)
	historytest.Update(server, "doses", 3, "dose", "collected")
	require.NoError(t, server.Confirm(server.GetCoverage()))
	server.CollectAll()
	for index := range 10 {
		historytest.Update(server, "doses", 1, "dose", fmt.Sprint(index, strings.Repeat("y", 100)))
	}
	disk := laptop.Disk
	laptop.Restore(damagetest.CloneDisk(disk))
	for range repairCount {
		for _, path := range damagetest.ListFiles(t, disk, "store") {
			if offset := bytes.Index(damagetest.ReadFile(t, disk, path), image[20_000:20_016]); offset >= 0 && strings.HasSuffix(path, ".sst") {
				damagetest.DamageAt(t, disk, path, damagetest.ZeroSector, offset)
			} else if !canOpen && strings.Contains(path, "MANIFEST") {
				require.NoError(t, disk.Remove(path))
			}
		}
		report, err := repairDisk(t, disk, server)
		require.NoError(t, err)
		require.NotEmpty(t, report.Problems)
		require.NoError(t, disk.RemoveAll("damaged"))
	}
	repaired := storetest.OpenNode(t, "repaired", disk)
	laptop.CatchUp(server)
	require.Equal(t, laptop.GetDigest(), repaired.GetDigest())
	require.Equal(t, laptop.GetTotalCounts(), repaired.GetTotalCounts())
	for id := range rowCount {
		require.ElementsMatch(t, listHistoryValues(t, laptop, id), listHistoryValues(t, repaired, id), "row %d", id)
	}
	for _, node := range []*storetest.Node{laptop, repaired} {
		historytest.Revert(t, node, deletion)
		require.Contains(t, node.ListRows("doses"), "0|base")
		require.NoError(t, node.Confirm(node.GetCoverage()))
	}
	require.Equal(t, laptop.CollectAll().CommitsPruned, repaired.CollectAll().CommitsPruned)
	require.Empty(t, listHistoryValues(t, repaired, 1)[2:], "only the presence and the dose remain")
}
