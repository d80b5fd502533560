package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/damage/damagetest"
)

func formatCountAsOf(point string) string { return "SELECT COUNT(*) FROM notes AS OF '" + point + "'" }

func TestAsOfRefusesTheTimeThatABackupLacks(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(noteSchema + "; CALL mesh_branch('study')")
	backup, beforeBackup := clinic.addNode("backup"), clinic.runSQL("SELECT NOW(6)")
	clinic.runSQL("INSERT INTO notes (body) VALUES ('kept'); INSERT INTO `main@study`.notes (body) VALUES ('kept')")
	clinic.runCommand("backup", backup.Directory)
	backup.runCommand("verify")
	afterBackup := clinic.runSQL("INSERT INTO notes (body) VALUES ('lost'); INSERT INTO `main@study`.notes (body) VALUES ('lost'); SELECT NOW(6)")
	clinic.replaceDirectory(backup.Directory)
	clinic.start()
	afterRestore := clinic.runSQL("SELECT NOW(6)")
	clinic.killAndStart()
	for _, flags := range [][]string{nil, {"--branch", "study"}} {
		clinic.requireFailure("has lost writes", append([]string{"sql", formatCountAsOf(afterBackup)}, flags...)...)
		require.Equal(t, "0", clinic.runSQL(formatCountAsOf(beforeBackup), flags...))
		require.Equal(t, "1", clinic.runSQL(formatCountAsOf(afterRestore), flags...))
	}
}

func (n testNode) waitUntilReadyDespiteDamage() {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		status, err := n.GetClient().GetStatus(n.ctx)
		return err == nil && status.IsReady
	}, 5*time.Minute, 10*time.Millisecond)
}

func TestAsOfRefusesTheTimeThatARolledBackLogLacks(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.syncWith(clinic)
	beforeDamage := laptop.runSQL("SELECT NOW(6)")
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	require.NoError(t, laptop.Launch(cluster.ServeOptions{Peers: []string{clinic.SyncAddress}}))
	laptop.waitUntilReadyDespiteDamage()
	afterRecovery := laptop.runSQL("SELECT NOW(6)")
	laptop.requireFailure("has lost writes", "sql", formatCountAsOf(beforeDamage))
	require.Equal(t, "50", laptop.runSQL(formatCountAsOf(afterRecovery)))
}

func TestPrintedTimesNameTheirState(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(noteSchema)
	id := clinic.addNote("first")
	clinic.addNote("second")
	printed := regexp.MustCompile(`(?m)^Arrived +(.+)$`).FindStringSubmatch(clinic.runCommand("show", id))[1]
	require.Contains(t, clinic.runCommand("log"), printed)
	require.Equal(t, "1", clinic.runSQL(formatCountAsOf(printed)))
	for _, since := range []string{printed, clinic.runSQL("SELECT arrival_time FROM mesh_commits WHERE id = '" + id + "'")} {
		require.Contains(t, clinic.runCommand("log", "--since", strings.Replace(since, since[19:26], "", 1), "--arrived"), id)
		require.NotEmpty(t, runJSON[api.CommitList](clinic, "log", "--until", since).Commits)
	}
}

func TestBackupThatIsCopiedOverItsDirectoryClaimsNewKeys(t *testing.T) {
	t.Parallel()
	for name, acceptsLoss := range map[string]bool{"accepted": true, "unserved": false} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, noteSchema, "hub", "clinic")
			hub, clinic := group[0], group[1]
			backup := clinic.addNode("backup").Directory
			clinic.addNote("in the backup")
			clinic.runCommand("backup", backup)
			clinic.runSQL(strings.Join(formatRange("INSERT INTO notes (body) VALUES ('lost %d')", 0, 100), ";"))
			hub.syncWith(clinic)
			clinic.stop()
			entries, err := os.ReadDir(backup)
			require.NoError(t, err)
			for _, entry := range entries {
				require.NoError(t, os.RemoveAll(filepath.Join(clinic.Directory, entry.Name())))
				require.NoError(t, os.Rename(filepath.Join(backup, entry.Name()), filepath.Join(clinic.Directory, entry.Name())))
			}
			if acceptsLoss {
				clinic.runCommand("accept-loss")
			}
			clinic.addNote("after the restore")
			clinic.syncWith(hub)
			require.Equal(t, "102|0", hub.runSQL("SELECT COUNT(*), (SELECT COUNT(*) FROM mesh_conflicts) FROM notes"))
		})
	}
}
