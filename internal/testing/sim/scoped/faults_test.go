package scoped

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/scopesync/scopetest"
)

const stepCount = 250

var (
	firstSeed    = flag.Uint64("seed", 0, "the first seed")
	historyCount = flag.Uint64("histories", 8, "the number of histories of each test")
)

// runSeeds runs the seeds of the flags and, unless -seed is given, regressionSeeds, which journal/scope-simulator.md explains.
func runSeeds(t *testing.T, regressionSeeds []uint64, runHistory func(t *testing.T, seed uint64)) {
	var seeds []uint64
	for seed := range *historyCount {
		seeds = append(seeds, max(*firstSeed, 1)+seed)
	}
	if *firstSeed == 0 {
		seeds = append(seeds, regressionSeeds...)
	}
	runHistories(t, seeds, runHistory)
}

// runFewSeeds is runSeeds, but without -seed it runs only defaultSeeds, to keep the package's time low.
func runFewSeeds(t *testing.T, defaultSeeds []uint64, runHistory func(t *testing.T, seed uint64)) {
	if *firstSeed != 0 {
		runSeeds(t, nil, runHistory)
	} else {
		runHistories(t, defaultSeeds, runHistory)
	}
}

func runHistories(t *testing.T, seeds []uint64, runHistory func(t *testing.T, seed uint64)) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runHistory(t, seed)
		})
	}
}

// faultHistory is one fleet under random statements, links and faults.
type faultHistory struct {
	*workload
	*fleet
	links []*replicationtest.End
	// acknowledged has the commits that must outlast the history, by their author.
	acknowledged map[*node][]causal.Dot
	// seenSteps has, for each step with a commit, the steps that its node showed.
	seenSteps map[string][]string
	// reverts has a revert of each edit.
	reverts     []statement
	backups     map[*node]*vfs.MemFS
	hasLostDisk bool
	// hasReassignment is true once a laptop can meet a colleague that does not know its new scope.
	hasReassignment bool
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runSeeds(t, []uint64{10, 23, 55, 99, 191, 304, 332, 434, 533, 5390, 5492, 6580, 520136, 530014}, func(t *testing.T, seed uint64) { runFaultHistory(t, seed, false) })
}

func TestPromisesHoldWithCrossReferences(t *testing.T) {
	runFewSeeds(t, []uint64{1, 241, 1077, 100796, 100806, 300229, 520000, 530113, 530242, 540212}, func(t *testing.T, seed uint64) { runFaultHistory(t, seed, true) })
}

func TestPromisesHoldWithReassignments(t *testing.T) {
	runFewSeeds(t, []uint64{1, 2, 41}, func(t *testing.T, seed uint64) { runFaultHistory(t, seed, false, (*faultHistory).reassignLaptop) })
}

// reassignLaptop gives a laptop a random scope in one of 25 steps.
func (h *faultHistory) reassignLaptop() {
	if laptop, clinic := chooseItem(h.workload, h.laptops...), chooseItem(h.workload, "1", "2"); h.random.IntN(25) == 0 {
		h.hasReassignment = true
		h.logStep(h.servers[0], "assignment of %s to scope %s", laptop, clinic)
		h.servers[0].Run(fmt.Sprintf("CALL mesh_assign_scope('%s', '%s')", laptop, clinic))
		h.servers[0].driver.NotifyCommit()
	}
}

func newFaultHistory(t *testing.T, seed uint64) *faultHistory {
	h := &faultHistory{workload: newWorkload(t, seed, seed%2 == 0), acknowledged: map[*node][]causal.Dot{}, seenSteps: map[string][]string{}, backups: map[*node]*vfs.MemFS{}}
	h.fleet = newFleet(t, seed, true, false, h.workload.getTime)
	return h
}

// runFaultHistory calls extraSteps before each step.
func runFaultHistory(t *testing.T, seed uint64, hasCrossReferences bool, extraSteps ...func(*faultHistory)) {
	h := newFaultHistory(t, seed)
	if hasCrossReferences {
		h.addCrossReferences(h.fleet)
	}
	h.runSteps(func() {
		for _, runExtraStep := range extraSteps {
			runExtraStep(h)
		}
		h.runStep()
	})
	h.requireConvergence()
}

// runSteps checks the links and the scoped nodes after each call of runStep, and finally cuts all links.
func (h *faultHistory) runSteps(runStep func()) {
	for h.step = 1; h.step <= stepCount; h.step++ {
		runStep()
		h.Run(time.Duration(h.random.IntN(1<<h.random.IntN(13))) * time.Millisecond)
		h.logWatchedRecords(h.fleet, "scoped")
		h.checkLinks()
		h.checkLaptops()
	}
	for _, end := range h.links {
		end.Cut()
	}
	h.Run(time.Minute)
}

// requireConvergence syncs every node with the first server, and requires equal full nodes, each scope's projection and every acknowledged commit.
func (h *faultHistory) requireConvergence() {
	h.syncAll()
	h.logWatchedRecords(h.fleet, "scoped")
	h.checkLaptops()
	for _, server := range h.servers[1:] {
		storetest.RequireConverged(h.servers[0].Node, server.Node)
	}
	for _, n := range h.listNodes() {
		require.True(h.t, h.servers[0].GetGraph().CoversAll(h.acknowledged[n]), "a commit of %s is lost", n)
	}
	for _, laptop := range h.laptops {
		scopetest.RequireScope(h.t, laptop.Node, h.servers[0].Node, h.servers[0].replica.Authority)
	}
}

func (h *faultHistory) runStep() {
	n, other := chooseItem(h.workload, h.listNodes()...), chooseItem(h.workload, h.listNodes()...)
	switch draw := h.random.IntN(100); {
	case draw < 60:
		h.runStatement(n, draw)
	case draw < 85 && n != other:
		path := h.drawPath()
		h.addLink(n, other, path, h.random.IntN(8) > 0)
	default:
		h.injectFault(n, draw)
	}
}

func (h *faultHistory) drawPath() replicationtest.Path {
	return replicationtest.Path{Delay: time.Duration(h.random.IntN(100)) * time.Millisecond, BytesPerSecond: 4000 << h.random.IntN(9)}
}

func (h *faultHistory) addLink(n, other *node, path replicationtest.Path, isOneShot bool) *replicationtest.End {
	h.logStep(n, "link to %s", other)
	h.links = append(h.links, n.openLink(other, path, isOneShot))
	return h.links[len(h.links)-1]
}

// injectFault takes a draw from 85 up to 100.
func (h *faultHistory) injectFault(n *node, draw int) {
	switch {
	case draw < 92 && len(h.links) > 0:
		chooseItem(h.workload, h.links...).Cut()
	case draw < 94:
		h.logStep(n, "collection")
		n.CollectAll()
	case draw < 96:
		h.logStep(n, "power loss")
		n.restartOn(n.CopyDisk())
	case h.backups[n] == nil:
		h.logStep(n, "backup")
		h.backups[n] = n.CopyDisk()
	case !h.hasLostDisk && n != h.servers[0]:
		h.loseDisk(n)
	}
}

// loseDisk restores the backup of n, or destroys it. A history loses one disk.
func (h *faultHistory) loseDisk(n *node) {
	h.hasLostDisk, h.acknowledged[n] = true, nil
	if n.clinic != "" || h.random.IntN(2) == 0 {
		h.logStep(n, "restore of the backup")
		n.restartOn(h.backups[n])
		return
	}
	h.logStep(n, "destruction")
	n.stopProcess()
	h.servers = slices.DeleteFunc(h.servers, func(server *node) bool { return server == n })
}

func (h *faultHistory) runStatement(n *node, draw int) {
	seenSteps := n.Run("SELECT id FROM steps")
	var drawn statement
	isFound := false
	if draw < 6 {
		drawn, isFound = h.drawResolution(n)
	} else if isFound = draw < 10 && len(h.reverts) > 0; isFound {
		drawn = chooseItem(h.workload, h.reverts[max(0, len(h.reverts)-20):]...)
	}
	if !isFound && h.hasCrossReferences && draw >= 42 {
		drawn, isFound = h.drawCrossReference(n)
	}
	if !isFound {
		drawn = h.drawStatement(n, seenSteps)
	}
	previous := n.getLastCommit()
	if !n.finishStatement(n.beginStatement(drawn.text)) || n.getLastCommit() == previous {
		return
	}
	h.logStep(n, "%s as %s", drawn.text, n.getLastCommit())
	if drawn.recordEffect(); !isFound {
		h.reverts = append(h.reverts, statement{text: fmt.Sprintf("CALL mesh_revert('%s')", n.getLastCommit()), recordEffect: func() { h.mergeEntities(drawn.row.entity) }})
	}
	n.Run(fmt.Sprintf("INSERT INTO steps VALUES (%d)", h.step))
	h.seenSteps[fmt.Sprint(h.step)], h.acknowledged[n] = seenSteps, append(h.acknowledged[n], n.getLastCommit())
	n.driver.NotifyCommit()
}

func (n *node) getLastCommit() causal.Dot {
	return causal.Dot{Epoch: n.GetLocalEpoch(), Sequence: n.GetCoverage()[n.GetLocalEpoch()]}
}

// beginStatement runs text, and reports whether it succeeded. Unless it is a procedure or DDL, finishStatement commits it.
func (n *node) beginStatement(text string) bool {
	if n.lastStatement = text; !strings.HasPrefix(text, "CALL") && !strings.HasPrefix(text, "ALTER") {
		n.Run("BEGIN")
	}
	for part := range strings.SplitSeq(text, ";\n") {
		if _, err := n.TryRun(part); err != nil {
			n.lastError = err
			require.NotRegexp(n.fleet.t, "internal error|corrupt|malformed|syntax", err.Error(), part)
			return false
		}
	}
	return true
}

func (n *node) finishStatement(isAccepted bool) bool {
	_, err := n.TryRun(map[bool]string{true: "COMMIT", false: "ROLLBACK"}[isAccepted])
	require.NoError(n.fleet.t, err, "%s ends the transaction of %s", n, n.lastStatement)
	n.driver.NotifyCommit()
	return isAccepted
}

// reassignmentErrorPattern matches the refusal of two laptops of which one has not heard of the other's scope.
var reassignmentErrorPattern = regexp.MustCompile("as a member of its scope; sync it with a server")

func (h *faultHistory) checkLinks() {
	h.links = slices.DeleteFunc(h.links, func(end *replicationtest.End) bool {
		if err := end.Link.GetError(); err != nil && (!h.hasReassignment || !reassignmentErrorPattern.MatchString(err.Error())) {
			require.Regexp(h.t, "was cut|stopped|sync it with another server|sync (both|each) with", err.Error())
		}
		return end.IsClosed()
	})
}

// checkLaptops requires causal order and no outside value on each laptop, and the scope of each server that has the same commits.
func (h *faultHistory) checkLaptops() {
	for _, laptop := range h.laptops {
		commitSet, view := laptop.getCommitSet(), laptop.AcquireView()
		laptop.clinic = view.GetScope().Name
		hasFormerTail := view.HasTailOfFormerScope() // its values stay stored until a server has them
		view.Release()
		if commitSet == laptop.checkedCommitSet {
			continue
		}
		laptop.checkedCommitSet = commitSet
		isShown := map[string]bool{}
		for _, step := range laptop.Run("SELECT id FROM steps ORDER BY id") {
			isShown[step] = true
			require.False(h.t, slices.ContainsFunc(h.seenSteps[step], func(seen string) bool { return !isShown[seen] }), "%s shows step %s without its past", laptop, step)
		}
		if !hasFormerTail { // which hides its inserts, and so a parent that one collides with
			h.requireListedOrphans(laptop)
		}
		for _, record := range scopetest.DescribeStoredRecords(h.t, laptop.Store) {
			for _, text := range valuePattern.FindAllString(record, -1) {
				require.True(h.t, h.mayHold(laptop.clinic, text) || hasFormerTail && h.values[text].authorClinic != "", "%s holds %s, written for %v, in %s", laptop, text, h.values[text].row, record)
			}
		}
		for _, server := range h.servers {
			if server.getCommitSet() == commitSet && len(laptop.replica.ListTail()) == 0 {
				scopetest.RequireScope(h.t, laptop.Node, server.Node, server.replica.Authority)
			}
		}
	}
}

// requireListedOrphans requires a conflict of each row whose owner n lacks. An update conflict excuses one, since any of its values can make the row a member.
// While n has a tail, so does the delete conflict of a renumbered owner; see open/scoped_sync.
func (h *faultHistory) requireListedOrphans(n *node) {
	listed := slices.Concat(listConflictKeys(n, "foreign_key"), listConflictKeys(n, "update"))
	if len(n.replica.ListTail()) > 0 { // a resolution can keep the outside parent
		listed = append(listed, h.resolvedParentKeys...)
	}
	for parent, tables := range childTables {
		for _, table := range tables {
			condition := "parent NOT IN (SELECT id FROM " + parent + ")"
			for _, key := range listConflictKeys(n, "delete") {
				if key[0] == parent && len(h.movedKeys[key]) > 0 && len(n.replica.ListTail()) > 0 {
					condition += " AND parent <> " + strings.Trim(key[1], "[]")
				}
			}
			for _, line := range n.Run(buildKeyQuery(table, condition)) {
				require.Contains(h.t, listed, [2]string(strings.Split(line, "|")), "%s shows a row without its parent", n)
			}
		}
	}
}

func (n *node) getCommitSet() causal.Hash {
	view := n.AcquireView()
	defer view.Release()
	return view.GetCommitSet()
}
