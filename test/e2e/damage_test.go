package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/app/node"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption/encryptiontest"
)

// startLaptopWithUnsentNotes returns a running clinic, and a running laptop that has 50 commits more.
func startLaptopWithUnsentNotes(t *testing.T) (clinic, laptop testNode) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop")
	group[1].runSQL(strings.Join(formatRange("INSERT INTO notes (body) VALUES ('unsent note %d.')", 0, 50), ";"))
	return group[0], group[1]
}

// requireDamageReported starts the node, requires that every interface reports damage, and stops it.
func (n testNode) requireDamageReported() {
	n.t.Helper()
	require.NoError(n.t, n.Launch(cluster.ServeOptions{}))
	require.Eventually(n.t, func() bool {
		metrics, _ := n.readText("/metrics")
		return strings.Contains(metrics, "meshdb_damaged_files 1")
	}, time.Minute, 10*time.Millisecond)
	status, health := n.sendRequest("", http.MethodGet, "/health", "")
	require.Equal(n.t, http.StatusServiceUnavailable, status)
	require.Equal(n.t, "damaged", health["error"].(map[string]any)["code"])
	require.Contains(n.t, n.runCommand("status"), "meshdb repair")
	n.requireFailure("meshdb repair", "sql", "SELECT COUNT(*) FROM notes")
	n.requireFailure("meshdb repair", "verify")
	n.requireFailure("meshdb repair", "backup", n.addNode("backup").Directory)
	n.requireFailure("stop it first", "repair")
	n.stop()
}

func TestRepairSalvagesTheCommitsAfterADamagedLogSector(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "unsent note 5.")
	laptop.requireDamageReported()

	report := runJSON[node.RepairReport](laptop, "repair")
	require.Len(t, report.Lost, 1)
	lostCount := report.Lost[0].Last.Sequence - report.Lost[0].First.Sequence + 1
	require.LessOrEqual(t, lostCount, uint64(3))
	require.DirExists(t, report.KeptDirectory)
	group := nodeGroup{clinic, laptop.start()}
	group.syncAll()
	group.requireRows("SELECT COUNT(*) FROM notes", fmt.Sprint(50-lostCount))
	group.requireConflicts()
}

func TestRepairOfAnUnreadableStoreSendsItsCommits(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.stop()
	paths, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*MANIFEST*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	laptop.requireDamageReported()
	laptop.requireFailure("meshdb repair", "sync", "--peer", clinic.SyncAddress)

	require.Contains(t, laptop.runCommand("repair", "--peer", clinic.SyncAddress), "No edit is lost.")
	require.Equal(t, "50", clinic.runSQL("SELECT COUNT(*) FROM notes"))
	require.Contains(t, laptop.runCommand("repair"), "Found no damage.")
}

func TestDamageBesideTheStoreIsNeverSilent(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.stop()
	random := rand.New(rand.NewPCG(1, 0))
	for _, name := range []string{"identity", "token", "runtime.json"} {
		for _, kind := range damagetest.Kinds {
			copied := laptop.copyNode(name+"-"+string(kind), laptop)
			damagetest.DamageRandomly(t, vfs.Default, filepath.Join(copied.Directory, name), kind, random)
			if output, err := copied.RunCommand(copied.ctx, "sql", "SELECT COUNT(*) FROM notes"); err == nil {
				require.Contains(t, output, "50")
			} else {
				require.Regexp(t, `[/\\]`+name+`\b[^-]|not a meshdb data directory`, err.Error())
			}
		}
	}

	// The manual's steps for a lost identity.
	enrolled := clinic.addNode("enrolled")
	if encryptiontest.IsEnabled() {
		require.NoError(t, os.Mkdir(enrolled.Directory, 0o700))
		require.NoError(t, vfs.Copy(vfs.Default, filepath.Join(laptop.Directory, "keyring"), filepath.Join(enrolled.Directory, "keyring")))
	}
	invitation, err := clinic.CreateInvitation(clinic.ctx, "laptop")
	require.NoError(t, err)
	require.NoError(t, enrolled.Join(clinic.ctx, invitation, clinic.SyncAddress))
	require.NoError(t, os.Rename(filepath.Join(enrolled.Directory, "identity"), filepath.Join(laptop.Directory, "identity")))
	laptop.syncWith(clinic)
	require.Equal(t, "50", clinic.runSQL("SELECT COUNT(*) FROM notes"))
}

func TestSyncThatFindsTheCommitLogDamagedSendsAllRows(t *testing.T) {
	t.Parallel()
	for _, kind := range []damagetest.Kind{damagetest.FlipBit, damagetest.ZeroSector} {
		t.Run(string(kind), func(t *testing.T) {
			clinic, laptop := startLaptopWithUnsentNotes(t)
			laptop.runSQL(strings.Join(formatRange("INSERT INTO notes (body) VALUES (SHA1('%d'))", 0, 750), ";"))
			laptop.stop()
			paths, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*.sst"))
			require.NoError(t, err)
			// The blocks from 35 to 110 kB of the newest table hold only log entries. The arrival records precede them.
			damagetest.DamageAt(t, vfs.Default, slices.Max(paths), kind, 70000)
			laptop.syncWith(clinic)
			require.Equal(t, "800", clinic.runSQL("SELECT COUNT(*) FROM notes"))
			require.Equal(t, damage.EffectUnverified, laptop.getStatus().Damage[0].Effect)
		})
	}
}

func TestQueryOfAnUnreadableBlockNamesTheRemedy(t *testing.T) {
	clinic, laptop := startLaptopWithUnsentNotes(t)
	laptop.runSQL("INSERT INTO notes (body) SELECT SHA1(CONCAT(a.id, b.id)) FROM notes a, notes b")
	laptop.stop()
	paths, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*.sst"))
	require.NoError(t, err)
	getSize := func(path string) int { return len(damagetest.ReadFile(t, vfs.Default, path)) }
	largest := slices.MaxFunc(paths, func(left, right string) int { return getSize(left) - getSize(right) })
	// Rows sort last.
	damagetest.DamageAt(t, vfs.Default, largest, damagetest.MimicFlip, getSize(largest)*3/4)
	laptop.requireFailure("ERROR 1194 (HY000): a storage file is damaged", "sql", "SELECT MAX(body) FROM notes")
	laptop.requireFailure("meshdb repair", "export", "notes")

	require.Contains(t, laptop.runCommand("repair", "--peer", clinic.SyncAddress), "No edit is lost.")
	require.Equal(t, "2550", clinic.runSQL("SELECT COUNT(*) FROM notes"))
}
