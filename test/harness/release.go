package harness

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// releaseCommits has the releases of formats 1, 2 and so on.
var releaseCommits = [...]string{"b727b5d", "be1e750", "ec7ec5d8", "2acaf1fc", "1020813e"}

// ReleaseCount is the number of released formats.
const ReleaseCount = len(releaseCommits)

var releaseMutexes [ReleaseCount]sync.Mutex

// BuildRelease returns the path of the meshdb binary that released format, from 1 to ReleaseCount. The binary has no race
// detector, and stays in the user's cache directory for later runs. The test is skipped if the checkout lacks the commit.
func BuildRelease(t testing.TB, format int) string {
	t.Helper()
	commit := releaseCommits[format-1]
	releaseMutexes[format-1].Lock()
	defer releaseMutexes[format-1].Unlock()
	cacheDirectory, err := os.UserCacheDir()
	require.NoError(t, err)
	path := filepath.Join(cacheDirectory, "meshdb", "releases", commit+"-"+runtime.Version(), "meshdb")
	if _, err := os.Stat(path); err == nil {
		return path
	} else if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the checkout lacks commit %s", commit)
	}
	archive, err := exec.Command("git", "-C", moduleRoot, "archive", commit).Output()
	require.NoError(t, err)
	sourceDirectory := t.TempDir()
	extract := exec.Command("tar", "-xC", sourceDirectory)
	extract.Stdin = bytes.NewReader(archive)
	temporaryPath := fmt.Sprint(path, ".", os.Getpid()) // another process can build the same release
	build := exec.Command("go", "build", "-C", sourceDirectory, "-tags", "gms_pure_go", "-o", temporaryPath, "./cmd/meshdb")
	for _, command := range []*exec.Cmd{extract, build} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.NoError(t, os.Rename(temporaryPath, path))
	return path
}
