package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"meshdb/internal/storage/encryption/encryptiontest"
)

const moduleRoot = "../.." // every test package is a directory of test/

// RunWithBinary builds meshdb, stores its path in binaryPath and runs the tests. It is the body of a TestMain.
// Under go test -race the binary has the race detector too, and a race in any of its processes fails the run.
func RunWithBinary(m *testing.M, binaryPath *string) {
	directory, err := os.MkdirTemp("", "meshdb-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	*binaryPath = filepath.Join(directory, "meshdb.exe") // Windows needs the extension, and others ignore it
	raceFlag := fmt.Sprint("-race=", isRaceDetectorEnabled())
	build := exec.Command("go", "build", raceFlag, "-tags", "gms_pure_go", "-o", *binaryPath, "meshdb/cmd/meshdb")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build meshdb: %v\n%s", err, output))
	}
	// A killed node has no exit status to report a race with. By default, each process also sleeps 1 s on exit.
	reportPrefix := filepath.Join(directory, "race")
	if err := os.Setenv("GORACE", fmt.Sprintf("%s log_path='%s' atexit_sleep_ms=0", os.Getenv("GORACE"), reportPrefix)); err != nil {
		panic(err)
	}
	if encryptiontest.IsEnabled() {
		if err := os.Setenv("MESHDB_KEY_FILE", filepath.Join(directory, "key")); err != nil {
			panic(err)
		}
	}
	m.Run()
	if paths, _ := filepath.Glob(reportPrefix + ".*"); len(paths) > 0 {
		report, _ := os.ReadFile(paths[0])
		panic(fmt.Sprintf("%d meshdb processes reported a data race; the first:\n%s", len(paths), report))
	}
}

func isRaceDetectorEnabled() bool {
	build, _ := debug.ReadBuildInfo()
	return build != nil && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// registerSources lists the binary's source directories, because go test's cache knows only the packages that a
// test imports and the files that it opens. It records nothing before m.Run, so TestMain cannot do this.
var registerSources = sync.OnceValue(func() error {
	var errs []error
	for _, name := range []string{"go.mod", "cmd", "internal"} {
		errs = append(errs, filepath.WalkDir(filepath.Join(moduleRoot, name), func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			return err
		}))
	}
	return errors.Join(errs...)
})
