package knownbugs

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

// releaseCommits has the releases of formats 1, 2 and so on.
var releaseCommits = []string{"b727b5d", "be1e750", "ec7ec5d8", "2acaf1fc"}

// prepareEnvironment returns the environment of the script at path. A script needs each release, program or mount that its text names, and
// format 3 if it imports the module releases.
func prepareEnvironment(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	script, environment := string(content), append(os.Environ(), "PYTHONPATH=testdata/lib")
	if regexp.MustCompile("strace|unshare|mount_small_disk").MatchString(script) && os.Geteuid() != 0 {
		t.Skip("the script needs root")
	} else if strings.Contains(script, "strace") {
		harness.RequireProgram(t, "strace")
	}
	if strings.Contains(script, "from releases import") {
		script += "MESHDB_FORMAT_3"
	}
	for index, commit := range releaseCommits {
		if variable := fmt.Sprint("MESHDB_FORMAT_", index+1); strings.Contains(script, variable) && os.Getenv(variable) == "" {
			environment = append(environment, variable+"="+buildRelease(t, commit))
		}
	}
	return environment
}

var releaseMutex sync.Mutex

// buildRelease returns the binary of commit, which it builds once beside binaryPath.
func buildRelease(t *testing.T, commit string) string {
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	path := filepath.Join(filepath.Dir(binaryPath), "meshdb-"+commit)
	if _, err := os.Stat(path); err == nil {
		return path
	} else if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("the checkout lacks commit %s", commit)
	}
	archive, err := exec.Command("git", "-C", "../..", "archive", commit).Output()
	require.NoError(t, err)
	sourceDirectory := t.TempDir()
	extract := exec.Command("tar", "-xC", sourceDirectory)
	extract.Stdin = bytes.NewReader(archive)
	for _, command := range []*exec.Cmd{extract, exec.Command("go", "build", "-C", sourceDirectory, "-tags", "gms_pure_go", "-o", path, "./cmd/meshdb")} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return path
}
