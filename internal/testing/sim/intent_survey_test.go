package sim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	surveyedWorkload = flag.String("survey", "", "the `workload` of TestIntentSurvey: narrow, wide, links, keys, policies, cell, clocks, collisions, or mixed for wide and links")
	isSurveyWorker   = flag.Bool("survey-worker", false, "print the result of each history as JSON; TestIntentSurvey sets it for its child processes")
)

const (
	// historiesPerWorker bounds the memory of a child process, and workerTimeout ends one whose history hangs.
	historiesPerWorker = 50
	workerTimeout      = 5 * time.Minute
	resultPrefix       = "result: "
	// kindCrash is the kind of a history that ended its process.
	kindCrash          = "crash"
	maxListedSeedCount = 20
)

// The random streams of a surveyed history. That of a step is its index, so a step draws the same numbers whatever the
// earlier ones did. Builds with different merge rules then run the same statements, and a step can be omitted.
const (
	streamWorkload = 1<<32 + iota
	streamNodes
	streamUpgradedNodes
)

// selectStream hashes its input, so that consecutive seeds and steps have unrelated streams.
func (h *intentHistory) selectStream(stream uint64) {
	digest := sha256.Sum256(fmt.Append(nil, h.seed, stream))
	h.source.Seed(binary.BigEndian.Uint64(digest[:]), binary.BigEndian.Uint64(digest[8:]))
}

func drawWorkload(t testing.TB, name string, random *rand.Rand) intentWorkload {
	switch name {
	case "narrow":
		return &statementGenerator{random: random}
	case "wide":
		return newWideGenerator(random)
	case "links":
		return newLinkGenerator(random)
	case "keys":
		return newKeyGenerator(random)
	case "policies":
		return newPolicyGenerator(random)
	case "cell":
		return &cellGenerator{*newPolicyGenerator(random)}
	case "clocks":
		return newFutureClockWorkload(random)
	case "collisions":
		return newCollisionGenerator(random)
	case "mixed":
		return drawWorkload(t, chooseItem(random, "wide", "links"), random)
	}
	t.Fatalf("unknown workload %q; expected narrow, wide, links, keys, policies, cell, clocks, collisions or mixed", name)
	return nil
}

// surveyedHistory is a history that depends on no merge rule: only the intent oracle judges it.
type surveyedHistory struct {
	*intentHistory
	steps []func(*user)
	// omittedSteps holds the indexes of the steps that shrinking has removed.
	omittedSteps []int
}

func newSurveyedHistory(h *intentHistory, workloadName string, omittedSteps []int) surveyedHistory {
	h.selectStream(streamWorkload)
	h.workload = drawWorkload(h.t, workloadName, h.random)
	return surveyedHistory{h, h.workload.drawSteps(), omittedSteps}
}

func (h surveyedHistory) runStep(index int, run func()) {
	if h.now += time.Millisecond; !slices.Contains(h.omittedSteps, index) {
		h.stepIndexes = append(h.stepIndexes, index)
		h.selectStream(uint64(index))
		run()
	}
}

func (h surveyedHistory) runRandomSteps(firstIndex, count int) {
	for offset := range count {
		h.runStep(firstIndex+offset, func() { chooseItem(h.random, h.steps...)(chooseItem(h.random, h.users...)) })
	}
}

// runFromStart starts the nodes, and leaves them with unsent commits.
func (h surveyedHistory) runFromStart() {
	h.selectStream(streamNodes)
	h.addUsers(h.workload)
	h.runRandomSteps(0, intentStepCount)
}

func surveyHistory(t testing.TB, workloadName string, seed uint64, omittedSteps []int) historyResult {
	return recordHistory(t, seed, func(h *intentHistory) {
		newSurveyedHistory(h, workloadName, omittedSteps).runFromStart()
		h.requireConvergence()
	})
}

// TestIntentSurvey counts the failures of a range of seeds by kind. For one seed, it prints a shrunk history.
func TestIntentSurvey(t *testing.T) {
	if *surveyedWorkload == "" {
		t.Skip("runs only with -survey")
	}
	drawWorkload(t, *surveyedWorkload, rand.New(rand.NewPCG(0, 0)))
	runSurvey(t, cmp.Or(*seedCount, 1000), func(seed uint64, omittedSteps []int) historyResult {
		return surveyHistory(t, *surveyedWorkload, seed, omittedSteps)
	})
}

type historyRunner func(seed uint64, omittedSteps []int) historyResult

// runSurvey runs count histories from -seed in child processes, and fails the test at the end if any failed.
func runSurvey(t *testing.T, count int, run historyRunner) {
	switch {
	case *isSurveyWorker:
		for offset := range uint64(count) {
			encoded, err := json.Marshal(run(*firstSeed+offset, nil))
			require.NoError(t, err)
			fmt.Printf("%s%s\n", resultPrefix, encoded)
		}
	case count == 1:
		if result := shrinkHistory(*firstSeed, run); len(result.FailureKinds) > 0 {
			t.Errorf("seed %d: %s\n%s", result.Seed, strings.Join(result.FailureKinds, ", "), result.output)
		}
	default:
		totals := &surveyTotals{seedsByKind: map[string][]uint64{}, paths: PathCounts{}}
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for first, end := *firstSeed, *firstSeed+uint64(count); first < end; first += historiesPerWorker {
			group.Go(func() error { return totals.runWorkers(t, first, min(first+historiesPerWorker, end)) })
		}
		require.NoError(t, group.Wait())
		totals.logTotals(t, count)
	}
}

// shrinkHistory omits ever shorter ranges of steps, as long as the history fails with the same kinds.
func shrinkHistory(seed uint64, run historyRunner) historyResult {
	result := run(seed, nil)
	if len(result.FailureKinds) == 0 {
		return result
	}
	var omitted []int
	for _, length := range []int{8, 3, 1, 1} {
		for candidates := range slices.Chunk(result.stepIndexes, length) {
			if shorter := run(seed, slices.Concat(omitted, candidates)); slices.Equal(shorter.FailureKinds, result.FailureKinds) {
				result, omitted = shorter, append(omitted, candidates...)
			}
		}
	}
	return result
}

// surveyTotals is safe for concurrent use.
type surveyTotals struct {
	mutex        sync.Mutex
	seedsByKind  map[string][]uint64
	paths        PathCounts
	failureCount int
}

func (s *surveyTotals) addResult(result historyResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCount += min(len(result.FailureKinds), 1)
	for _, kind := range result.FailureKinds {
		s.seedsByKind[kind] = append(s.seedsByKind[kind], result.Seed)
	}
	for path, count := range result.Paths {
		s.paths[path] += min(count, 1)
	}
}

// runWorkers runs the seeds from next to before end in a child process, and in another after each crash.
func (s *surveyTotals) runWorkers(t *testing.T, next, end uint64) error {
	for ; next < end; next++ {
		worker := exec.CommandContext(t.Context(), os.Args[0], slices.Concat(os.Args[1:], []string{
			"-test.run", "^" + t.Name() + "$", "-test.timeout", workerTimeout.String(), "-test.count", "1", "-test.testlogfile", "",
			"-survey-worker", "-seed", fmt.Sprint(next), "-histories", fmt.Sprint(end - next),
		})...)
		worker.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
		output, err := worker.Output()
		if worker.ProcessState == nil {
			return err
		}
		for line := range strings.Lines(string(output)) {
			if encoded, isResult := strings.CutPrefix(line, resultPrefix); isResult {
				var result historyResult
				if err := json.Unmarshal([]byte(encoded), &result); err != nil {
					return err
				}
				s.addResult(result)
				next++
			}
		}
		if next < end {
			s.addResult(historyResult{Seed: next, FailureKinds: []string{kindCrash}})
		}
	}
	return nil
}

func (s *surveyTotals) logTotals(t *testing.T, count int) {
	var lines []string
	for _, kind := range slices.Sorted(maps.Keys(s.seedsByKind)) {
		seeds := slices.Sorted(slices.Values(s.seedsByKind[kind]))
		if !testing.Verbose() {
			seeds = seeds[:min(len(seeds), maxListedSeedCount)]
		}
		lines = append(lines, fmt.Sprintf("%7d %s: %v", len(s.seedsByKind[kind]), kind, seeds))
	}
	if testing.Verbose() {
		for _, path := range slices.Sorted(maps.Keys(s.paths)) {
			lines = append(lines, fmt.Sprintf("%7d histories reached: %s", s.paths[path], path))
		}
	}
	fmt.Printf("%d of %d histories from seed %d failed\n%s\n", s.failureCount, count, *firstSeed, strings.Join(lines, "\n"))
	if s.failureCount > 0 {
		t.Fail()
	}
}
