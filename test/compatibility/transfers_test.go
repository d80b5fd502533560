package compatibility

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
)

const (
	dosesQuery = "SELECT * FROM doses ORDER BY id"
	notesQuery = "SELECT id, note FROM doses WHERE note NOT LIKE 'row %' ORDER BY id"
)

func TestUnfinishedTransfersFinishAfterTheUpgrade(t *testing.T) {
	runOnEachDirectory(t, "testdata/transfers*", testUnfinishedTransfers)
}

func testUnfinishedTransfers(t *testing.T, fixtures string) {
	for id, name := range receiverNames {
		t.Run(name, func(t *testing.T) {
			clinic, member := openCopy(t, fixtures, "clinic"), openCopy(t, fixtures, name)
			require.Equal(t, name, member.execute(fmt.Sprintf("SELECT note FROM doses WHERE id = %d", id)))
			require.Equal(t, name == "pending-history", len(member.Store.GetGaps()) > 0)

			member.syncWith(clinic)
			require.Empty(t, member.Store.GetGaps())
			require.Equal(t, "110 | 545", member.execute(fmt.Sprintf("SELECT COUNT(*), SUM(IF(id = %d, 0, dose)) FROM doses", id)))
			require.Equal(t, fmt.Sprintf("%d | %s\n100 | edited after the merge\n103 | after the backup", id, name), member.execute(notesQuery))
			require.Equal(t, fmt.Sprintf("update | [%d] | dose", id), member.execute("SELECT kind, row_key, column_name FROM mesh_conflicts"))
			queries := []string{dosesQuery, "SELECT id FROM mesh_commits ORDER BY id", "SELECT id FROM mesh_conflicts"}
			require.Equal(t, clinic.describeQueries(queries...), member.describeQueries(queries...))
			member.requireVerified()

			// A revert needs the history of the deleted rows.
			member.execute("CALL mesh_revert('" + member.execute("SELECT id FROM mesh_commits WHERE row_count = 10") + "')")
			require.Equal(t, "10 | 50", member.execute("SELECT COUNT(*), SUM(dose) FROM doses WHERE id >= 110"))
		})
	}
}

func TestRestoredBackupMergesOnlyItsUnmergedBranchWork(t *testing.T) {
	runOnEachDirectory(t, "testdata/transfers*", testRestoredBackupMerge)
}

func testRestoredBackupMerge(t *testing.T, fixtures string) {
	member, restored := openCopy(t, fixtures, "staged-segments"), openCopy(t, fixtures, "backup")
	member.syncWith(openCopy(t, fixtures, "clinic"))
	restored.syncWith(member)
	_, err := restored.AcceptLoss() // the other members of the fixtures stay away
	require.NoError(t, err)
	restored.execute("CALL mesh_merge('trial')")
	require.Equal(t, "3 | staged-segments\n100 | edited after the merge\n101 | before the refresh\n102 | after the refresh\n103 | after the backup",
		restored.execute(notesQuery))
	require.Equal(t, "[3]", restored.execute("SELECT row_key FROM mesh_conflicts"))
	restored.requireVerified()
}

func TestServedBackupOfEachFormatWaitsForItsLostCommits(t *testing.T) {
	t.Parallel()
	// A branch's store is a checkpoint, as a backup's is. Format 1 wrote a backup with neither a mark nor a lock file.
	format1 := copyDirectory(t, firstFixtures, "clinic")
	checkpoints, err := filepath.Glob(filepath.Join(format1, "branches", "store-*"))
	require.NoError(t, err)
	storePath := filepath.Join(format1, "store")
	require.NoError(t, errors.Join(os.RemoveAll(storePath), os.CopyFS(storePath, os.DirFS(checkpoints[0])), os.Remove(filepath.Join(storePath, "LOCK"))))

	repaired := filepath.Join(t.TempDir(), "repaired")
	require.NoError(t, os.CopyFS(repaired, os.DirFS(format1)))
	require.NoError(t, node.Repair(t.Context(), node.Options{Directory: repaired}, node.RepairOptions{}, func(node.RepairReport) error { return nil }))

	format2, format3 := copyDirectory(t, "testdata/transfers2", "backup"), copyDirectory(t, "testdata/transfers3", "backup")
	for _, directory := range []string{format1, repaired, format2, format3} {
		require.ErrorContains(t, startNode(t, directory, node.Open).CheckReady(), "it started from a backup")
	}
}

func TestRepairReportsItsMigration(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		directory := copyDirectory(t, firstFixtures, "clinic")
		if isDamaged {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "store", "damage.json"), []byte("malformed"), 0o600))
		}
		for _, expectedVersion := range []uint64{1, 0} {
			var report node.RepairReport
			require.NoError(t, node.Repair(t.Context(), node.Options{Directory: directory}, node.RepairOptions{}, func(shown node.RepairReport) error {
				report = shown
				return nil
			}))
			require.Equal(t, expectedVersion, report.MigratedFromFormat)
			require.Equal(t, isDamaged && expectedVersion == 1, len(report.Problems) > 0)
		}
	}
}
