package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/app/node"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/sync/membership"
)

// removeManifests makes the stores that match pattern, a path inside the data directory, unreadable.
func (n testNode) removeManifests(pattern string) {
	paths, err := filepath.Glob(filepath.Join(n.Directory, pattern, "*MANIFEST*"))
	require.NoError(n.t, err)
	require.NotEmpty(n.t, paths)
	for _, path := range paths {
		require.NoError(n.t, os.Remove(path))
	}
}

func TestBranchMergesAfterARepairOfItsBase(t *testing.T) {
	t.Parallel()
	for name, isBranchDamaged := range map[string]bool{"intact branch": false, "damaged branch": true} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := startLaptopWithUnsentNotes(t)
			laptop.runCommand("branch", "create", "work")
			laptop.runSQL("UPDATE notes SET body = 'branch' WHERE body = 'unsent note 40.'", "--branch", "work")
			require.NoError(t, laptop.Kill())
			damagetest.DamageText(t, vfs.Default, filepath.Join(laptop.Directory, "store"), damagetest.ZeroSector, "unsent note 5.")
			if isBranchDamaged {
				tables, err := filepath.Glob(filepath.Join(laptop.Directory, "branches", "store-*", "*.sst"))
				require.NoError(t, err)
				for _, path := range tables {
					require.NoError(t, os.Remove(path))
				}
			}
			report := runJSON[node.RepairReport](laptop, "repair", "--peer", clinic.SyncAddress)
			require.Equal(t, isBranchDamaged, len(report.Rewritten) > 0)
			require.Equal(t, isBranchDamaged, len(report.Lost) > 0)
			group := nodeGroup{clinic, laptop.start()}
			laptop.runCommand("merge", "work")
			group.syncAll()
			group.requireRows("SELECT body FROM notes WHERE body IN ('branch', 'unsent note 40.')", "branch")
			group.requireConflicts()
		})
	}
}

func TestRepairWithoutAPeerKeepsTheWorkOfABranch(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.syncWith(clinic)
	laptop.collectAll()
	laptop.runCommand("branch", "create", "work")
	laptop.runSQL("UPDATE notes SET body = 'branch'", "--branch", "work")
	laptop.stop()
	laptop.removeManifests("store")
	laptop.removeManifests("branches/store-*")

	laptop.requireFailure("nothing was changed; add --peer", "repair")
	require.NoDirExists(t, filepath.Join(laptop.Directory, "damaged"))
	laptop.runCommand("repair", "--peer", clinic.SyncAddress)
	laptop.runCommand("merge", "work")
	require.Equal(t, "50", laptop.runSQL("SELECT COUNT(*) FROM notes WHERE body = 'branch'"))
}

func TestInterruptedRepairReportsItsLossesLater(t *testing.T) {
	_, laptop := startLaptopWithUnsentNotes(t)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	errInterrupted := errors.New("interrupted")
	options := node.Options{Directory: laptop.Directory, Credentials: &keyring.Credentials{KeyFile: os.Getenv("MESHDB_KEY_FILE")}}
	err := node.Repair(t.Context(), options, node.RepairOptions{}, func(node.RepairReport) error { return errInterrupted })
	require.ErrorIs(t, err, errInterrupted)

	require.Contains(t, laptop.runCommand("status"), "a repair was interrupted")
	require.Contains(t, laptop.runCommand("repair"), "Lost")
	require.Empty(t, laptop.getStatus().Damage)
	require.Contains(t, laptop.runCommand("repair"), "Found no damage.")
}

func TestRepairKeepsItsReportUntilThatIsWritten(t *testing.T) {
	_, laptop := startLaptopWithUnsentNotes(t)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	readOnlyOutput, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer readOnlyOutput.Close()
	command := exec.CommandContext(t.Context(), binaryPath, "repair", "--data", laptop.Directory)
	command.Stdout = readOnlyOutput
	require.Error(t, command.Run())
	require.Contains(t, laptop.runCommand("repair"), "Lost")
}

func TestStatusCountsTheCommitsOfADamagedLog(t *testing.T) {
	_, laptop := startLaptopWithUnsentNotes(t)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	require.EqualValues(t, 50, runJSON[node.Status](laptop, "status").UnconfirmedCommitCount)
}

func TestDamagedIdentityOfAServedNodeIsWrittenAgain(t *testing.T) {
	_, laptop := startLaptopWithUnsentNotes(t)
	backup := laptop.addNode("backup")
	path := filepath.Join(laptop.Directory, membership.IdentityFileName)
	expected := damagetest.ReadFile(t, vfs.Default, path)
	for _, arguments := range [][]string{{"verify"}, {"backup", backup.Directory}} {
		damagetest.DamageAt(t, vfs.Default, path, damagetest.ZeroSector, 0)
		laptop.runCommand(arguments...)
		require.Equal(t, expected, damagetest.ReadFile(t, vfs.Default, path))
	}
	require.Equal(t, "50", backup.runSQL("SELECT COUNT(*) FROM notes"))
}

func TestLossOfAStoppedBackupCanBeAccepted(t *testing.T) {
	_, laptop := startLaptopWithUnsentNotes(t)
	backup := laptop.addNode("backup")
	laptop.runCommand("backup", backup.Directory)
	require.Contains(t, backup.runCommand("accept-loss"), "backup")
	require.Equal(t, "50", backup.start().runSQL("SELECT COUNT(*) FROM notes"))
}

func TestMemberNameMustFitAURLPath(t *testing.T) {
	clinic := startDisconnectedNodes(t, noteSchema, "clinic")[0]
	for _, name := range []string{".", ".."} {
		clinic.requireFailure("URL path", "invite", "--name", name)
		clinic.addNode("founder").requireFailure("URL path", "init", "--name", name)
	}
}

func TestSecondRollbackRefusesSQLToo(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.syncWith(clinic)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	serveAndSync := func() {
		require.NoError(t, laptop.Launch(cluster.ServeOptions{}))
		require.Eventually(t, func() bool {
			metrics, _ := laptop.readText("/metrics")
			return strings.Contains(metrics, "meshdb_damaged_files")
		}, time.Minute, 10*time.Millisecond)
		laptop.runCommand("sync", "--peer", clinic.SyncAddress)
	}
	serveAndSync()
	laptop.addNote("after the first rollback")
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.Truncate, "after the first rollback")

	serveAndSync()
	laptop.requireFailure("a storage file is damaged", "sql", "SELECT COUNT(*) FROM notes")
}

func TestRepairKeepsTheValuesOfADeletedRowThatItEditsAgain(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema+";"+noteSchema, "clinic", "district", "laptop")
	clinic, district, laptop := group[0], group[1], group[2]
	clinic.runSQL("DELETE FROM patients WHERE id = 3")
	district.syncWith(clinic)
	require.EqualValues(t, 1, clinic.collectAll().TombstonesCollected)
	laptop.stop()
	laptop.addNote("lost")
	tables, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*.sst"))
	require.NoError(t, err)
	laptop.runSQL("UPDATE patients SET phone = 'first' WHERE id = 3; UPDATE patients SET phone = 'second' WHERE id = 3")
	const query = "SELECT * FROM patients WHERE id = 3"
	expected, notePath := laptop.runSQL(query), tables[len(tables)-1]
	content, err := os.ReadFile(notePath)
	require.NoError(t, err)
	encryptionHeaderBytes := len(content) - len(damagetest.ReadFile(t, vfs.Default, notePath))
	copy(content[encryptionHeaderBytes+16:], "DAMAGED!")
	require.NoError(t, os.WriteFile(notePath, content, 0o600))

	require.Contains(t, laptop.runCommand("repair", "--peer", clinic.SyncAddress), "2 under new IDs")
	laptop.runCommand("resolve", "--all", "restore")
	laptop.syncWith(clinic)
	require.Equal(t, expected, clinic.runSQL(query))
	laptop.runCommand("verify")
}
