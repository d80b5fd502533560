// Package knownbugs shows bugs on running nodes. A script exits with status 1 while its bug is present, 0 once that is fixed, and 2 after a
// setup error. Those of testdata/open, which has a directory for each cause, are expected to fail. Those of testdata/fixed must pass.
package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

var runsScripts = flag.Bool("scripts", false, "run the scripts, some of which need root, a minute or 1 GB; see make known-bugs")

var binaryPath string

func TestMain(m *testing.M) {
	for index := range portBlockCount {
		freePorts <- firstPort + index*portsPerScript
	}
	harness.RunWithBinary(m, &binaryPath)
}

const (
	openPattern, fixedPattern = "testdata/open/*/*.py", "testdata/fixed/*.py"
	scriptTimeout             = 10 * time.Minute
	// Each running script has its own block of ports, below the ephemeral ones and above those of the package ports.
	firstPort, portsPerScript, portBlockCount = 24000, 250, 32
)

// freePorts has the first port of each block that no script uses.
var freePorts = make(chan int, portBlockCount)

func listScripts(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}

func TestKnownIssuesListEachOpenCause(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	var causes, linkedCauses []string
	for _, path := range listScripts(t, openPattern) {
		causes = append(causes, filepath.Base(filepath.Dir(path)))
	}
	for _, match := range regexp.MustCompile(`\(\.\./test/knownbugs/testdata/open/(\w+)\)`).FindAllSubmatch(page, -1) {
		linkedCauses = append(linkedCauses, string(match[1]))
	}
	assert.ElementsMatch(t, slices.Compact(causes), linkedCauses)
}

func TestOpenBugsStillFail(t *testing.T) { runScripts(t, openPattern, 1) }

func TestFixedBugsPass(t *testing.T) { runScripts(t, fixedPattern, 0) }

func runScripts(t *testing.T, pattern string, expectedStatus int) {
	if !*runsScripts {
		t.Skip("pass -scripts")
	}
	t.Parallel()
	for _, path := range listScripts(t, pattern) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			environment := prepareEnvironment(t, path)
			port := <-freePorts
			defer func() { freePorts <- port }()
			switch status, output := runScript(t, path, append(environment, fmt.Sprint("CASE_FIRST_PORT=", port), fmt.Sprint("CASE_PORT_COUNT=", portsPerScript))); status {
			case expectedStatus:
			case 0:
				t.Errorf("%s passed; if its bug is fixed, move it to testdata/fixed:\n%s", path, output)
			case 1:
				t.Errorf("%s failed:\n%s", path, output)
			default:
				t.Errorf("%s had a setup error, exit status %d:\n%s", path, status, output)
			}
		})
	}
}

func runScript(t *testing.T, path string, environment []string) (exitStatus int, output []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	script := exec.CommandContext(ctx, harness.RequireProgram(t, "python3"), "-B", path, binaryPath)
	script.Env = environment
	script.Cancel, script.WaitDelay = func() error { return script.Process.Signal(syscall.SIGTERM) }, time.Minute // it then stops its nodes
	output, err := script.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	return script.ProcessState.ExitCode(), output
}
