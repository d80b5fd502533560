package atomicfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// linklessFS fails as link(2) does on FAT and exFAT.
type linklessFS struct{ vfs.FS }

func (linklessFS) Link(oldPath, newPath string) error {
	return &os.LinkError{Op: "link", Old: oldPath, New: newPath, Err: syscall.EPERM}
}

func TestLinkOrCopyCopiesWithoutHardLinks(t *testing.T) {
	source, destination := filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "destination")
	require.NoError(t, Write(source, []byte("content")))
	require.NoError(t, vfs.LinkOrCopy(optionalLinkFS{linklessFS{platformFileSystem}}, source, destination))
	content, err := os.ReadFile(destination)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
