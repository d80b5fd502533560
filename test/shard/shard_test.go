package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSelectedTestRunsOnce(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "probe.test")
	output, err := exec.Command("go", "test", "-c", "-o", binaryPath, "./testdata/probe").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, example := range []struct {
		flag          string
		expectedNames []string
		isFailure     bool
	}{
		{"-test.count=1", []string{"FuzzKey", "TestFailure", "TestRow", "TestRowCount", "TestTable"}, true},
		{"-test.skip=Failure", []string{"FuzzKey", "TestRow", "TestRowCount", "TestTable"}, false},
		{"-test.run=Row|Table", []string{"TestRow", "TestRowCount", "TestTable"}, false},
		{"-test.run=Row/first", nil, true},
	} {
		directory := t.TempDir()
		t.Setenv("PROBE_DIRECTORY", directory)
		err := runShards(options{testsPerProcess: 2, slotCount: 2, slotDirectory: t.TempDir()}, []string{binaryPath, example.flag})
		require.Equal(t, example.isFailure, err != nil, "%s: %v", example.flag, err)
		names, err := fs.Glob(os.DirFS(directory), "*")
		require.NoError(t, err)
		require.Equal(t, example.expectedNames, names, example.flag)
	}
}
