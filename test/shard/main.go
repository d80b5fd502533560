// Command shard is an -exec program of go test that divides a package's tests among several processes. Most tests are not
// parallel, and under the race detector parallel tests in one process slow each other down; see journal/ci-time.md.
//
// All instances that have the same -slot-directory together run at most one process for each core.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"
)

const (
	// maxThreadCount is the GOMAXPROCS of a process. The idle threads of a larger one spin, and take cores from the others.
	maxThreadCount = 4
	// processTimeout allows for a machine with two cores. The -timeout of go test also counts the wait for slots.
	processTimeout   = 30 * time.Minute
	slotPollInterval = 50 * time.Millisecond
)

func main() {
	var settings options
	flag.IntVar(&settings.testsPerProcess, "tests-per-process", 10, "the most top-level tests in one process")
	flag.StringVar(&settings.slotDirectory, "slot-directory", "", "the directory of the lock files and of times.log")
	flag.Parse()
	settings.slotCount = runtime.GOMAXPROCS(0)
	if err := runShards(settings, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type options struct {
	testsPerProcess, slotCount int
	slotDirectory              string
}

// runShards runs each test that command, a test binary with its flags, selects. It prints the output of each process whole.
func runShards(settings options, command []string) error {
	if err := os.MkdirAll(settings.slotDirectory, 0o755); err != nil {
		return err
	}
	names, err := listTests(command[0], getFlagValue(command, "-test.run"), getFlagValue(command, "-test.skip"))
	if err != nil {
		return err
	} else if len(names) == 0 {
		fmt.Println("testing: warning: no tests to run") // go test reports this text in the package's closing line
	}
	var group errgroup.Group
	var outputMutex sync.Mutex
	for _, shard := range divideTests(names, settings.testsPerProcess) {
		slot, err := acquireSlot(settings)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			defer slot.Close()
			output, err := runShard(settings, command, shard)
			outputMutex.Lock()
			defer outputMutex.Unlock()
			fmt.Print(output)
			return err
		})
	}
	return group.Wait()
}

// getFlagValue returns the last value of the flag name, which go test passes as name=value.
func getFlagValue(arguments []string, name string) string {
	for _, argument := range slices.Backward(arguments) {
		if value, isFound := strings.CutPrefix(argument, name+"="); isFound {
			return value
		}
	}
	return ""
}

// listTests returns the top-level tests of binaryPath that match testPattern, without those that skipPattern omits whole.
func listTests(binaryPath, testPattern, skipPattern string) ([]string, error) {
	if strings.Contains(testPattern, "/") {
		return nil, fmt.Errorf("-run %q selects subtests, which cannot be sharded; run go test without -exec", testPattern)
	}
	output, err := exec.Command(binaryPath, "-test.list=(?:"+testPattern+")").CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("list the tests of %s: %w\n%s", binaryPath, err, output)
	}
	names := regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`).FindAllString(string(output), -1)
	if skipPattern == "" || strings.Contains(skipPattern, "/") {
		return names, nil
	}
	skipped, err := regexp.Compile(skipPattern)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(names, skipped.MatchString), nil
}

// divideTests assigns names to shards in round-robin order, because adjacent tests tend to have similar durations.
func divideTests(names []string, testsPerProcess int) [][]string {
	shards := make([][]string, (len(names)+testsPerProcess-1)/testsPerProcess)
	for index, name := range names {
		shards[index%len(shards)] = append(shards[index%len(shards)], name)
	}
	return shards
}

// acquireSlot waits until it has locked one of the slotCount files.
func acquireSlot(settings options) (*flock.Flock, error) {
	for {
		for index := range settings.slotCount {
			slot := flock.New(filepath.Join(settings.slotDirectory, fmt.Sprint(index, ".lock")))
			if isLocked, err := slot.TryLock(); isLocked || err != nil {
				return slot, err
			}
		}
		time.Sleep(slotPollInterval)
	}
}

// runShard runs the tests names in one process, and appends its wall and CPU time to times.log.
func runShard(settings options, command, names []string) (string, error) {
	pattern := "^(" + strings.Join(names, "|") + ")$"
	process := exec.Command(command[0], slices.Concat(command[1:], []string{"-test.run=" + pattern, fmt.Sprint("-test.timeout=", processTimeout)})...)
	process.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(maxThreadCount, settings.slotCount)))
	start := time.Now()
	output, err := process.CombinedOutput()
	if state := process.ProcessState; state != nil {
		err = errors.Join(err, appendLine(filepath.Join(settings.slotDirectory, "times.log"), fmt.Sprintf("%.0f s, %.0f CPU s: %s %s",
			time.Since(start).Seconds(), (state.UserTime()+state.SystemTime()).Seconds(), filepath.Base(command[0]), pattern)))
	}
	if err != nil {
		return fmt.Sprintf("%sthe process of -run '%s' failed: %v\n", output, pattern, err), err
	}
	return strings.TrimSuffix(string(output), "PASS\n"), nil
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, line)
	return errors.Join(err, file.Close())
}
