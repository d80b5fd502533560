package e2e

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/test/harness"
)

func TestDemoChecksItselfAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	demo := exec.CommandContext(t.Context(), binaryPath, "demo")
	demo.Dir, demo.Env = directory, append(os.Environ(), "TMPDIR="+directory, "TMP="+directory)
	output, err := demo.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `All \d+ checks passed`, string(output))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

type clusterEndpoint struct {
	Directory  string `json:"directory"`
	SQLAddress string `json:"sql_address"`
	TokenPath  string `json:"token_file"`
}

// startClusterCommand runs "meshdb cluster" until the test ends, and returns once its nodes are up.
func startClusterCommand(nodes *testCluster, flags ...string) (*exec.Cmd, []clusterEndpoint) {
	command := exec.CommandContext(nodes.ctx, binaryPath, append([]string{"cluster", "--json"}, flags...)...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(nodes.t, err)
	require.NoError(nodes.t, command.Start())
	var started struct{ Nodes []clusterEndpoint }
	require.NoError(nodes.t, json.NewDecoder(output).Decode(&started))
	return command, started.Nodes
}

func runMariaDB(nodes *testCluster, target clusterEndpoint, statement string) (string, error) {
	host, port, err := net.SplitHostPort(target.SQLAddress)
	require.NoError(nodes.t, err)
	token, err := os.ReadFile(target.TokenPath)
	require.NoError(nodes.t, err)
	output, err := exec.CommandContext(nodes.ctx, harness.RequireProgram(nodes.t, "mariadb"), "--no-defaults", "--batch", "--skip-column-names",
		"--host", host, "--port", port, "--user", "root", "--password="+string(token), "--execute", statement, "main").CombinedOutput()
	if err != nil {
		return "", errors.New(string(output))
	}
	return string(output), nil
}

func TestMariaDBClientAgainstClusterCommand(t *testing.T) {
	harness.RequireProgram(t, "mariadb")
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot send an interrupt to a child")
	}
	nodes, directory := newCluster(t), t.TempDir()
	command, endpoints := startClusterCommand(nodes, "--nodes", "3", "--data", directory)
	require.Len(t, endpoints, 3)
	_, err := runMariaDB(nodes, endpoints[1], patientSchema)
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntil(nodes.ctx, func() error {
		if output, err := runMariaDB(nodes, endpoints[2], "SELECT label FROM patients WHERE id = 3"); output != "Patient 3\n" {
			return errors.Join(errors.New("the row has not arrived"), err)
		}
		return nil
	}))
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())

	command, endpoints = startClusterCommand(nodes, "--nodes", "4", "--data", directory)
	output, err := runMariaDB(nodes, endpoints[2], "SELECT COUNT(*) FROM patients")
	require.NoError(t, err)
	require.Equal(t, "3\n", output, "a second run finds the same nodes")
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
}

func TestNodesDoNotOutliveAKilledClusterCommand(t *testing.T) {
	nodes := newCluster(t)
	command, endpoints := startClusterCommand(nodes, "--nodes", "2", "--data", t.TempDir())
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	for _, orphan := range endpoints {
		require.NoError(t, cluster.WaitUntil(nodes.ctx, func() error {
			if output, err := nodes.RunCommand(nodes.ctx, nil, "status", "--json", "--data", orphan.Directory); !strings.Contains(output, `"serving": false`) {
				return errors.Join(errors.New("the node is still serving"), err)
			}
			return nil
		}))
	}
}
