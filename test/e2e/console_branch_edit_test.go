package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleRestoresRowWithMergedEdit(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("CALL mesh_branch('work'); UPDATE `main@work`.patients SET phone = '222' WHERE id = 2")
	clinic.runSQL("DELETE FROM patients WHERE id = 2; CALL mesh_merge('work')")
	b := clinic.openConsoleAsRoot()
	b.clickElement("[data-kind=delete] button", "Restore the row")
	b.confirmDialog("will return with the edit")
	b.requireText("main", "No open conflicts")
	require.Equal(t, "Patient 2|222", clinic.runSQL("SELECT label, phone FROM patients WHERE id = 2"))
}

func TestConsoleRestoresRowWithRevertedEdit(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, patientSchema)
	edit := clinic.commitSQL("UPDATE patients SET phone = '222' WHERE id = 1")
	clinic.runSQL("DELETE FROM patients WHERE id = 1; CALL mesh_revert('" + edit + "')")
	b := clinic.openConsoleAsRoot()
	b.clickElement("[data-kind=delete] button", "Restore the row")
	b.confirmDialog("will return with the edit")
	b.requireText("main", "No open conflicts")
	require.Equal(t, "555-0101", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))
}
