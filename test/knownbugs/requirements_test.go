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
	"django_autofield_key_out_of_range": {variable: "CASE_DJANGO_PYTHON", purpose: "a Python interpreter with Django 5 and PyMySQL"},
}

func (r requirements) skipUnlessMet(t *testing.T) {
	if r.variable != "" && os.Getenv(r.variable) == "" {
		t.Skipf("set %s to %s", r.variable, r.purpose)
	}
	if r.program != "" {
		harness.RequireProgram(t, r.program)
	}
}
