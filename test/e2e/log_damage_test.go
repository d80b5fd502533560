package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/damage/damagetest"
)

func TestLocalTablesTakeNoWritesUntilARolledBackLogIsRepaired(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, noteSchema+"; CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT); CALL mesh_set_local('outbox')")
	padding := strings.Repeat("-", 900)
	laptop.runSQL("INSERT INTO outbox VALUES (1000, '" + padding + "LOST" + padding + "');" + strings.Join(formatRange("INSERT INTO outbox (body) VALUES ('old %d')", 0, 60), ";"))
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.ZeroSector, "-LOST-")
	require.NoError(t, laptop.Launch(cluster.ServeOptions{Peers: []string{clinic.SyncAddress}}))
	laptop.waitUntilReadyDespiteDamage()
	for _, statement := range []string{"INSERT INTO outbox (body) VALUES ('new')", "BEGIN; INSERT INTO notes (body) VALUES ('a'); REPLACE INTO outbox VALUES (2, ''); COMMIT"} {
		laptop.requireFailure("take no writes", "sql", statement)
	}
	for _, query := range []string{"SELECT COUNT(*) FROM outbox", "SELECT body FROM outbox WHERE id = 2", "INSERT INTO notes (body) SELECT body FROM outbox"} {
		laptop.requireFailure("answer no reads", "sql", query)
	}
	laptop.requireFailure("answer no reads", "export", "outbox")
	laptop.addNote("replicated")
	laptop.stop()
	laptop.runCommand("repair", "--peer", clinic.SyncAddress)
	require.Equal(t, "61", laptop.runSQL("INSERT INTO outbox (body) VALUES ('new'); SELECT COUNT(*) FROM outbox WHERE id <> 1000"))
}

func TestRepairRestoresTheLostPolicyOfALazyValue(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE letters (id INT PRIMARY KEY, body LONGTEXT, scan LONGBLOB)")
	laptop.runSQL("CALL mesh_set_policy('letters', 'scan', 'lazy')")
	laptop.runSQL(`SET mesh_message = 'the lost commit'; CALL mesh_set_policy('letters', 'body', 'lazy'); SET mesh_message = '';
		INSERT INTO letters VALUES (1, REPEAT('x', 20000), REPEAT('y', 20000))`)
	require.NoError(t, laptop.Kill())
	damagetest.DamageText(t, vfs.Default, laptop.Directory, damagetest.MimicFlip, "the lost commit")
	require.Contains(t, laptop.runCommand("repair", "--peer", clinic.SyncAddress), "Lost, unless a peer received them: 1 commit")
	require.Equal(t, "1", laptop.runSQL("SELECT COUNT(*) FROM letters WHERE body = REPEAT('x', 20000) AND scan = REPEAT('y', 20000)"))
	clinic.requireFailure("lazy", "sql", "CREATE INDEX body_prefix ON letters (body(10))")
}

// TestDamageOfTheArrivalLogLosesNothing zeroes a sector among the first 30 kB of the newest table, which has the arrival records and the first commits. A start reads the last of them.
func TestDamageOfTheArrivalLogLosesNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{5000, 15000, 25000} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			clinic, laptop := startLaptopWithUnsentNotes(t)
			before := laptop.runSQL("SELECT NOW(6)")
			laptop.runSQL(strings.Join(formatRange("INSERT INTO notes (body) VALUES (SHA1('%d'))", 0, 750), ";"))
			laptop.stop()
			paths, err := filepath.Glob(filepath.Join(laptop.Directory, "store", "*.sst"))
			require.NoError(t, err)
			damagetest.DamageAt(t, vfs.Default, slices.Max(paths), damagetest.ZeroSector, offset)
			if output, err := laptop.RunCommand(laptop.ctx, "sql", formatCountAsOf(before)); err == nil {
				require.Equal(t, "COUNT(*)\n50\n", output)
			} else {
				require.ErrorContains(t, err, "meshdb repair")
			}
			laptop.requireFailure("meshdb repair", "verify")
			laptop.runCommand("repair", "--peer", clinic.SyncAddress)
			require.Equal(t, "800", clinic.runSQL("SELECT COUNT(*) FROM notes"))
			laptop.requireFailure("no longer has that state", "sql", formatCountAsOf(before))
		})
	}
}
