package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleProtectsAnotherAccountsBranch(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(patientSchema + `; CREATE DATABASE billing; CREATE TABLE billing.fees (id INT PRIMARY KEY);
		CREATE USER analyst IDENTIFIED BY 'secret'; CREATE USER reviewer IDENTIFIED BY 'secret'; GRANT SELECT, UPDATE ON main.* TO analyst, reviewer`)
	for _, procedure := range []string{"mesh_branch", "mesh_merge", "mesh_branch_refresh", "mesh_branch_delete"} {
		clinic.runSQL("GRANT EXECUTE ON PROCEDURE main." + procedure + " TO analyst, reviewer")
	}
	b := clinic.openConsole()
	requireStatus := func(expected int, method, path, body string) {
		t.Helper()
		status, response := clinic.sendRequest(pollPage[string](b, "() => sessionStorage.getItem('meshdb-token')"), method, "/api/v1"+path, body)
		require.Equal(t, expected, status, "%s %s %s: %v", method, path, body, response)
	}
	b.logIn("analyst", "secret")
	b.requireText(".sidebar", "Logged in as analyst")
	requireStatus(http.StatusOK, "POST", "/query", `{"sql": "CALL mesh_branch('study'); CALL mesh_branch('unchanged'); CALL mesh_branch_refresh('study')"}`)
	requireStatus(http.StatusOK, "POST", "/query", `{"branch": "study", "sql": "UPDATE patients SET phone = 'draft' WHERE id = 1"}`)
	requireStatus(http.StatusOK, "POST", "/branches/study/merge", `{"dry_run": true}`)
	b.clickElement("button", "Log out")

	b.logIn("reviewer", "secret")
	b.openSection("Branches")
	b.requireText("tr", "study analyst", "1 unmerged commit")
	b.saveScreenshot("branches")
	b.clickElement("main a", "study")
	b.requireText(".page-header", "Created by analyst")
	b.requireCount(".page-header button", 0)
	// Privileges on one database of a branch do not cover its others.
	for _, grant := range []string{"SELECT 1", "GRANT SELECT, DROP ON `main@study`.* TO reviewer"} {
		clinic.runSQL(grant)
		for _, request := range [][3]string{
			{"POST", "/branches/study/merge", "{}"}, {"POST", "/branches/STUDY/merge", `{"dry_run": true}`}, {"POST", "/branches/study/refresh"},
			{"DELETE", "/branches/unchanged"}, {"DELETE", "/branches/study?force=true"}, {"GET", "/branches/study/diff"}, {"GET", "/commits?branch=study"},
		} {
			requireStatus(http.StatusForbidden, request[0], request[1], request[2])
		}
		for _, call := range []string{
			"mesh_merge('study')", "mesh_merge('study', '--dry-run')", "mesh_branch_refresh('study')", "mesh_branch_delete('unchanged')",
			"mesh_branch_delete('study', '--force')", "`main@study`.mesh_resolve_all('keep')",
		} {
			requireStatus(http.StatusForbidden, "POST", "/query", `{"sql": "CALL `+call+`"}`)
		}
	}
	requireStatus(http.StatusNotFound, "POST", "/branches/absent/merge", "{}")
	require.Equal(t, "555-0101", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))

	clinic.runSQL("GRANT SELECT ON `billing@study`.* TO reviewer")
	b.clickElement("button", "Merge")
	b.confirmDialog("Updates 1 row of patients")
	require.Equal(t, "reviewer|Merge branch study of analyst", clinic.runSQL("SELECT author, message FROM mesh_commits WHERE kind = 'merge'"))
	clinic.runSQL("GRANT DROP ON `billing@study`.* TO reviewer")
	requireStatus(http.StatusOK, "DELETE", "/branches/study", "")
}

func TestConsoleDistinguishesABranchNamedMain(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	clinic.runSQL(patientSchema + "; CALL mesh_branch('earlier'); DELETE FROM `main@earlier`.patients WHERE id = 1")
	clinic.requireFailure("is reserved", "branch", "create", "main")
	clinic.requireFailure("is reserved", "sql", "CALL mesh_branch('MAIN')")
	// An earlier release accepted the name.
	directory := filepath.Join(clinic.Directory, "branches")
	copies, err := filepath.Glob(filepath.Join(directory, "store-*", "branch.json"))
	require.NoError(t, err)
	require.Len(t, copies, 1)
	manifest, err := os.ReadFile(copies[0])
	require.NoError(t, err)
	manifest = regexp.MustCompile(`,\s*"checksum":\s*\d+`).ReplaceAll(manifest, nil)
	require.NoError(t, os.WriteFile(copies[0], bytes.ReplaceAll(manifest, []byte("earlier"), []byte("main")), 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, "branch-earlier.json")))

	b := clinic.start().openConsoleAsRoot()
	b.openSection("Tables")
	b.requireText("select", "main (private branch, does not sync)")
	b.selectOption("branch", "main")
	b.requireText("tr", "patients 3 2")
	clinic.runSQL("CALL mesh_branch_refresh('main'); CALL mesh_merge('main'); CALL mesh_branch_delete('main')")
	b.openSection("Branches")
	b.clickElement("button", "New branch")
	b.typeText("name", "Main\n")
	b.requireText("dialog [role=alert]", "is reserved for the node's own data")
}
