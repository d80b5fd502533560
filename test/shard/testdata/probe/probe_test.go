// Package probe has the tests that shard_test.go runs. Each creates a file of its name in PROBE_DIRECTORY.
package probe

import (
	"os"
	"path/filepath"
	"testing"
)

func createFile(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(os.Getenv("PROBE_DIRECTORY"), t.Name()), os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	file.Close()
}

func TestFailure(t *testing.T) {
	createFile(t)
	t.Fail()
}

func TestRow(t *testing.T)      { createFile(t) }
func TestRowCount(t *testing.T) { createFile(t) }
func TestTable(t *testing.T)    { createFile(t) }

func FuzzKey(f *testing.F) {
	f.Add(0)
	f.Fuzz(func(t *testing.T, _ int) {
		if err := os.WriteFile(filepath.Join(os.Getenv("PROBE_DIRECTORY"), "FuzzKey"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	})
}
