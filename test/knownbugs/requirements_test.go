package knownbugs

import (
	"os"
	"testing"

	"meshdb/test/harness"
)

// requirements is what a script needs beside Python.
type requirements struct {
	// runsAlone is true if the script needs much memory, or the cores to itself.
	runsAlone bool
	needsRoot bool
	program   string
	// variable is an environment variable that the script reads, and purpose describes its value.
	variable, purpose string
}

var requirementsByScript = map[string]requirements{}

func (r requirements) skipUnlessMet(t *testing.T) {
	if r.needsRoot && os.Geteuid() != 0 {
		t.Skip("the script mounts a file system, which needs root")
	}
	if r.variable != "" && os.Getenv(r.variable) == "" {
		t.Skipf("set %s to %s", r.variable, r.purpose)
	}
	if r.program != "" {
		harness.RequireProgram(t, r.program)
	}
}
