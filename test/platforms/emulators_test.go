// Package platforms runs the builds for other platforms under emulators, in one cluster with the native build.
package platforms

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/test/harness"
)

const testTimeout = 25 * time.Minute

var binaryPath string

func TestMain(m *testing.M) { harness.RunWithBinary(m, &binaryPath) }

func runProgram(t *testing.T, environment []string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.RequireProgram(t, arguments[0]), arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", arguments[0], output)
}

// newEmulatedCluster returns an empty cluster whose nodes run the build for a platform with the command line emulator.
func newEmulatedCluster(t *testing.T, system, architecture string, emulator ...string) *cluster.Cluster {
	executable, launcher := filepath.Join(t.TempDir(), "meshdb.exe"), filepath.Join(t.TempDir(), "meshdb")
	runProgram(t, []string{"CGO_ENABLED=0", "GOOS=" + system, "GOARCH=" + architecture}, "go", "build", "-tags", "gms_pure_go", "-o", executable, "meshdb/cmd/meshdb")
	script := fmt.Sprintf("#!/bin/sh\nexec '%s' \"$@\"\n", strings.Join(append(emulator, executable), "' '"))
	require.NoError(t, os.WriteFile(launcher, []byte(script), 0o700))
	_, nodes := harness.NewCluster(t, launcher, testTimeout)
	return nodes
}

// randomLibraryDefinition describes a bcryptprimitives.dll, which Go's runtime needs and wine 8 lacks. It forwards to RtlGenRandom.
const randomLibraryDefinition = "EXPORTS\nProcessPrng = advapi32.SystemFunction036\n"

// setUpWine creates a wine prefix that lasts as long as the test, and returns the command line that runs a program in it.
func setUpWine(t *testing.T) []string {
	wine, server, prefix := harness.RequireProgram(t, "wine"), harness.RequireProgram(t, "wineserver"), t.TempDir()
	envArguments := []string{"WINEPREFIX=" + prefix, "WINEDLLOVERRIDES=mscoree,mshtml=", "WINEDEBUG=-all"}
	// With a random address, about one heap in 1,000 covers the fixed one of wine's shared user data, and that process exits at its start.
	envArguments = append(envArguments, harness.RequireProgram(t, "setarch"), "--addr-no-randomize")
	// These commands leave daemons, which would hold the pipe of a captured output open.
	runWithoutOutput := func(arguments ...string) {
		require.NoError(t, exec.Command("env", append(envArguments, arguments...)...).Run(), arguments)
	}
	// The first boot starts two service managers, so it ends before the test begins.
	runWithoutOutput(wine, "wineboot", "--init")
	runWithoutOutput(server, "--wait")
	runWithoutOutput(server, fmt.Sprint("--persistent=", testTimeout.Seconds()))
	t.Cleanup(func() { runWithoutOutput(server, "--kill") })
	runWithoutOutput(wine, "cmd", "/c", "exit")
	definition := filepath.Join(prefix, "bcryptprimitives.def")
	require.NoError(t, os.WriteFile(definition, []byte(randomLibraryDefinition), 0o600))
	runProgram(t, nil, "x86_64-w64-mingw32-ld", "--shared", "--entry", "0", "-o", filepath.Join(prefix, "drive_c/windows/system32/bcryptprimitives.dll"), definition)
	return append(append([]string{"env"}, envArguments...), wine)
}
