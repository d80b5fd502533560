package knownbugs

import (
	"os"
	"testing"

	"meshdb/test/harness"
)

// requirements is what a script needs beside Python.
type requirements struct {
	program string
	// variable is an environment variable that the script reads, and purpose describes its value.
	variable, purpose string
}

var requirementsByScript = map[string]requirements{
	"django_autofield_key_out_of_range":       {variable: "CASE_DJANGO_PYTHON", purpose: "a Python interpreter with Django 5 and PyMySQL"},
	"format_1_key_update_returns_deleted_row": {variable: "MESHDB_FORMAT_1", purpose: "the path of a binary of commit b727b5d"},
	"merge_hides_format_1_insert":             {variable: "MESHDB_FORMAT_1", purpose: "the path of a binary of commit b727b5d"},
	"format_1_equal_key_update_conflicts":     {variable: "MESHDB_FORMAT_1", purpose: "the path of a binary of commit b727b5d"},
	"upgrade_shows_reverted_value":            {variable: "MESHDB_FORMAT_2", purpose: "the path of a binary of commit be1e750"},
}

func (r requirements) skipUnlessMet(t *testing.T) {
	if r.variable != "" && os.Getenv(r.variable) == "" {
		t.Skipf("set %s to %s", r.variable, r.purpose)
	}
	if r.program != "" {
		harness.RequireProgram(t, r.program)
	}
}
