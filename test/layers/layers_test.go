// Package layers checks the direction of imports between the directories of internal/.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const internalDirectory = "../../internal"

// layers lists the directories of internal/ from the lowest to the highest.
var layers = []string{"base", "model", "storage", "sync", "recovery", "history", "sql", "app", "testing"}

// getLayerIndex returns the index in layers of the first element of path, which is relative to internal/.
func getLayerIndex(t *testing.T, path string) int {
	layer, _, _ := strings.Cut(path, "/")
	require.Contains(t, layers, layer, "internal/%s is in no layer", path)
	return slices.Index(layers, layer)
}

// Test files and fixture packages, such as storetest, are exempt, because they drive a package through the layers above it.
func TestPackagesImportNoHigherLayer(t *testing.T) {
	importCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(internalDirectory), ".", func(path string, _ fs.DirEntry, err error) error {
		isTestCode := strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test")
		if err != nil || !strings.HasSuffix(path, ".go") || isTestCode {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(internalDirectory, path), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "meshdb/internal/"); isInternal {
				importCount++
				assert.LessOrEqual(t, getLayerIndex(t, imported), getLayerIndex(t, path), "%s imports %s of a higher layer", path, imported)
			}
		}
		return nil
	}))
	require.Positive(t, importCount)
}
