package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const selectCombined, expectedCombined = `SELECT facts->>'$.diet', facts->>'$.allergy', REPLACE(note, '\n', '/') FROM patients`, "vegan|latex|A/b/C"

// startEditedDocuments returns a node with a conflict in a JSON column and one in a text column.
func startEditedDocuments(t *testing.T) testNode {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, facts JSON, note TEXT);
		INSERT INTO patients VALUES (1, '{"diet": "none"}', 'a\nb\nc')`)
	clinic.runSQL(`UPDATE patients SET facts = JSON_SET(facts, '$.diet', 'vegan'), note = 'A\nb\nc'`)
	laptop.runSQL(`UPDATE patients SET facts = JSON_SET(facts, '$.allergy', 'latex'), note = 'a\nb\nC'`)
	laptop.syncWith(clinic)
	return clinic
}

func TestCombineKeepsBothEdits(t *testing.T) {
	t.Parallel()
	getID := func(clinic testNode, column string) string {
		return clinic.runSQL("SELECT id FROM mesh_conflicts WHERE column_name = '" + column + "'")
	}
	for name, combine := range map[string]func(clinic testNode){
		"SQL and HTTP": func(clinic testNode) {
			clinic.runSQL("CALL mesh_resolve('" + getID(clinic, "facts") + "', 'combine')")
			clinic.requireResponse(200, "POST", "/conflicts/"+getID(clinic, "note")+"/resolve", `{"action": "combine"}`, "commit")
		},
		"command in bulk": func(clinic testNode) {
			require.Contains(clinic.t, clinic.runCommand("resolve", "--table", "patients", "combine"), "resolves 2 conflicts")
		},
	} {
		t.Run(name, func(t *testing.T) {
			clinic := startEditedDocuments(t)
			combine(clinic)
			require.Equal(t, expectedCombined, clinic.runSQL(selectCombined))
			require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
		})
	}
	t.Run("collected base", func(t *testing.T) {
		clinic := startEditedDocuments(t)
		clinic.runCommand("gc", "--older-than", "0s")
		clinic.requireResponse(409, "POST", "/conflicts/"+getID(clinic, "note")+"/resolve", `{"action": "combine"}`)
	})
}

func TestConsoleCombinesEdits(t *testing.T) {
	clinic := startEditedDocuments(t)
	b := clinic.openConsoleAsRoot()
	for _, conflictCount := range []int{2, 1} {
		b.requireCount("[data-kind=update]", conflictCount)
		b.clickElement("[data-kind=update] button", "Combine the edits")
		b.confirmDialog("Closes 1 conflict")
	}
	b.requireText("main", "No open conflicts")
	require.Equal(t, expectedCombined, clinic.runSQL(selectCombined))
}

func TestConsoleSetsPolicy(t *testing.T) {
	clinic := startEditedDocuments(t)
	b := clinic.openConsoleAsRoot()
	b.openTable("patients")
	b.clickElement("summary", "Merge policies")
	b.saveScreenshot("policies")
	b.selectOption("policy-note", "latest")
	b.confirmDialog("mesh:merge=latest", "Closes 1 conflict")
	require.Equal(t, "note|latest", clinic.runSQL("SELECT column_name, policy FROM mesh_policies"))
}

func TestCommandAndAPISetPolicies(t *testing.T) {
	clinic := startEditedDocuments(t)
	clinic.runCommand("policy", "patients", "note", "max")
	clinic.requireResponse(400, "POST", "/policies", `{"table_name": "patients", "column_name": "facts", "policy": "max"}`)
	clinic.requireResponse(200, "POST", "/policies", `{"table_name": "patients", "column_name": "facts", "policy": "latest"}`, "commit")
	require.Regexp(t, `main.patients +facts +latest\nmain.patients +note +max`, clinic.runCommand("policy"))
	require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM mesh_conflicts"))
}
