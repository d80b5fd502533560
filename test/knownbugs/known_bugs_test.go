// Package knownbugs shows each open bug on running nodes. Every script of testdata is expected to fail: it exits with
// status 1 while its bug is present, 0 once that is fixed, and 2 after a setup error.
package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

var runsScripts = flag.Bool("scripts", false, "run the scripts, some of which take minutes and several GB; see make known-bugs")

var binaryPath string

func TestMain(m *testing.M) { harness.RunWithBinary(m, &binaryPath) }

const (
	scriptTimeout = 10 * time.Minute
	// Each running script has its own block of ports, below the ephemeral ones and above those of the package ports.
	firstPort, portsPerScript, parallelScriptCount = 27000, 1000, 5
)

func listScripts(t *testing.T) (names []string) {
	paths, err := filepath.Glob("testdata/*.py")
	require.NoError(t, err)
	for _, path := range paths {
		if name := strings.TrimSuffix(filepath.Base(path), ".py"); !strings.HasSuffix(name, "harness") {
			names = append(names, name)
		}
	}
	return names
}

func TestReadmeListsTheSameBugs(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	const linkPrefix = "(test/knownbugs/testdata/"
	names := listScripts(t)
	for _, name := range names {
		assert.Contains(t, string(readme), linkPrefix+name+".py)")
	}
	require.Equal(t, len(names), strings.Count(string(readme), linkPrefix))
}

func TestOpenBugsStillFail(t *testing.T) {
	if !*runsScripts {
		t.Skip("pass -scripts")
	}
	freePorts := make(chan int, parallelScriptCount)
	for index := range parallelScriptCount {
		freePorts <- firstPort + index*portsPerScript
	}
	for _, name := range listScripts(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			port := <-freePorts
			defer func() { freePorts <- port }()
			switch status, output := runScript(t, name, port); status {
			case 1:
				t.Logf("failed as expected:\n%s", output)
			case 0:
				t.Errorf("passed unexpectedly; if the bug is fixed, remove the script and its line in the README:\n%s", output)
			default:
				t.Errorf("setup error, exit status %d:\n%s", status, output)
			}
		})
	}
}

func runScript(t *testing.T, name string, port int) (exitStatus int, output []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	script := exec.CommandContext(ctx, harness.RequireProgram(t, "python3"), "-B", filepath.Join("testdata", name+".py"), binaryPath)
	script.Env = append(os.Environ(), fmt.Sprint("CASE_FIRST_PORT=", port))
	script.Cancel, script.WaitDelay = func() error { return script.Process.Signal(syscall.SIGTERM) }, time.Minute // it then stops its nodes
	output, err := script.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	return script.ProcessState.ExitCode(), output
}
