package compatibility

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
)

var transfersDirectory = flag.String("generate-transfers", "", "write nodes with unfinished transfers to this new `directory`")

// receiverNames are the members with an unfinished transfer. Each is named after its state.
var receiverNames = []string{"pending-history", "partial-snapshot", "complete-snapshot", "staged-segments"}

const transferRowCount = 120

// The first edit is merged. The second is made before a refresh, and the third after it.
const branchScript = "CALL mesh_branch('trial');" +
	"UPDATE `main@trial`.doses SET note = 'merged' WHERE id = 100;" +
	"CALL mesh_merge('trial');" +
	"UPDATE doses SET note = 'edited after the merge' WHERE id = 100;" +
	"UPDATE `main@trial`.doses SET note = 'before the refresh' WHERE id = 101;"

func TestGenerateTransferFixtures(t *testing.T) {
	fixtures := *transfersDirectory
	if fixtures == "" {
		t.Skip("runs only with -generate-transfers")
	}
	require.NoError(t, os.Mkdir(fixtures, 0o755))
	clinic := startNode(t, filepath.Join(fixtures, "clinic"), func(options node.Options) (*node.Node, error) {
		return node.Init(t.Context(), options, "clinic")
	})
	rows := make([]string, transferRowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf("(%d, 0, 'row %d')", id, id)
	}
	clinic.execute("CREATE TABLE doses (id INT PRIMARY KEY, dose INT, note TEXT); INSERT INTO doses VALUES " + strings.Join(rows, ", "))
	for id, name := range receiverNames {
		member := joinMember(clinic, fixtures, name)
		member.execute(fmt.Sprintf("UPDATE doses SET dose = -1, note = '%s' WHERE id = %d", name, id))
		require.NoError(t, member.closeOnce())
	}
	clinic.execute(strings.Repeat("UPDATE doses SET dose = dose + 1;", 5) + "DELETE FROM doses WHERE id >= 110;" + branchScript)
	_, err := clinic.Branches.Refresh(t.Context(), "trial")
	require.NoError(t, err)
	clinic.execute("UPDATE `main@trial`.doses SET note = 'after the refresh' WHERE id = 102")
	require.NoError(t, clinic.Backup(t.Context(), filepath.Join(fixtures, "backup")))
	clinic.execute("UPDATE doses SET note = 'after the backup' WHERE id = 103")
	require.NoError(t, clinic.closeOnce())
	interruptTransfers(t, fixtures)
}

// interruptTransfers leaves each of receiverNames in its state.
func interruptTransfers(t *testing.T, fixtures string) {
	openStore := func(name string) *storetest.Node {
		opened, err := store.Open(store.Options{
			Directory: filepath.Join(fixtures, name, "store"), Node: name, Logger: slog.New(slog.DiscardHandler),
			StepBytes: 8192, MinDeferredWeight: 1, DisableBackgroundWork: true,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		return storetest.WrapStore(t, opened)
	}
	clinic := openStore("clinic")
	exportRows := func(receiver *storetest.Node) [][]byte {
		parts := receiver.ListSnapshotParts(snapshot.Sender{Coverage: clinic.GetCoverage()})
		return clinic.ExportRequested(snapshot.Request{Base: receiver.GetCoverage(), CanBackfill: true, Parts: parts})
	}

	receiver := openStore("pending-history")
	_, err := receiver.ApplySnapshot(t.Context(), receiver.StageSnapshot(exportRows(receiver)))
	require.NoError(t, err)
	require.True(t, receiver.GetGaps()[0].LacksRowHistory)

	receiver = openStore("partial-snapshot")
	for range 2 {
		receiver.StageSnapshot(exportRows(receiver)[:3])
	}
	require.Len(t, receiver.ListStagedSnapshots(), 2)

	receiver = openStore("complete-snapshot")
	receiver.StageSnapshot(exportRows(receiver))

	receiver = openStore("staged-segments")
	for _, batch := range clinic.ReadMissing(receiver.GetCoverage()) {
		_, err := receiver.StageSegment(batch)
		require.NoError(t, err)
	}
}
