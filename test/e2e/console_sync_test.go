package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleReportsUnsyncedCommits(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	laptop.syncWith(clinic)
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText("main", "Everything here is also saved elsewhere", "clinic Not connected just now")
	laptop.runSQL("SET mesh_message = 'Home visit'; UPDATE patients SET phone = '222' WHERE id = 1")
	b.requireText("main", "1 commit saved only on this node", "Home visit", "Has not confirmed 1 commit")
	b.requireText(".sidebar", "1 commit saved only here")
	b.saveScreenshot("sync")

	b.clickElement("button", "Sync now")
	b.typeText("peer", clinic.SyncAddress)
	b.confirmDialog()
	b.requireText("main", "Synced: 1 commit sent", "Everything here is also saved elsewhere")
	require.Equal(t, "222", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))

	laptop.stop()
	b.requireText("main", "The node does not respond, so its sync state is unknown.")
	b.clickElement(".sidebar nav a", "Tables")
	b.requireText("main", "This page could not be loaded", "Check that meshdb is running.")
}
