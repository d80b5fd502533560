package e2e

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/storage/damage/damagetest"
)

func TestConsoleReportsDamage(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + "; DELETE FROM patients WHERE id = 1")
	require.NoError(t, clinic.Kill())
	damagetest.DamageText(t, vfs.Default, clinic.Directory, damagetest.ZeroSector, "Patient 2")
	require.NoError(t, clinic.Launch(cluster.ServeOptions{}))
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error { return clinic.GetClient().Call(clinic.ctx, "GET", "/status", nil, new(any)) }))
	b := clinic.openConsole()
	b.logIn("root", clinic.GetToken())
	b.requireText(".sidebar", "This node’s files are damaged")
	b.openSection("Sync")
	b.requireText(".alerts", "This node’s files are damaged.", "meshdb repair", "store/")
	b.requireText("main", "The sync state is unknown until this node is repaired")
	b.saveScreenshot("damage")
}

func TestConsoleReportsLostCommits(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema)
	backup := clinic.addNode("backup").Directory
	clinic.runCommand("backup", backup)
	clinic.replaceDirectory(backup)
	require.NoError(t, clinic.Launch(cluster.ServeOptions{}))
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error { return clinic.GetClient().Call(clinic.ctx, "GET", "/status", nil, new(any)) }))
	b := clinic.openConsole()
	b.logIn("root", clinic.GetToken())
	b.requireText(".alerts", "This node has lost commits", "meshdb accept-loss", "backup")
	b.requireText(".sidebar", "This node is not ready")
	clinic.runCommand("accept-loss")
	b.requireCount(".alerts .notice", 0)
}
