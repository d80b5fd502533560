package e2e

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/link"
)

// crashRowCount is large enough for a commit or a transfer to take the path of large ones.
const crashRowCount = 20_000

// maxFaultDelay ends a repetition whose request never completes. It allows 22 attempts, the last of which
// leaves the request about 50 seconds.
const maxFaultDelay = time.Minute

// repeatWithFault starts request and calls injectFault after a delay, with growing delays, so that the fault
// meets each stage of the request. After each fault, isComplete checks the state; it ends the repetition.
// Which stages are met depends on timing, and no expectation does.
func repeatWithFault(t *testing.T, request func() error, injectFault func(), isComplete func(isAcknowledged bool) bool) {
	t.Helper()
	var err error
	for delay := 10 * time.Millisecond; delay <= maxFaultDelay; delay += delay / 2 {
		result := make(chan error, 1)
		go func() { result <- request() }()
		time.Sleep(delay)
		injectFault()
		if err = <-result; isComplete(err == nil) {
			return
		}
	}
	t.Fatalf("the request is incomplete after fault delays of up to %s; its last error: %v", maxFaultDelay, err)
}

// postThroughCrashes repeats a request, which changes the phone of every patient from before to after, until
// it has survived a crash. It returns the one commit that the request made.
func (n testNode) postThroughCrashes(path string, body any, before, after string) string {
	n.t.Helper()
	commitCount := n.getStatus().CommitCount
	repeatWithFault(n.t,
		func() error { return n.GetClient().Call(n.ctx, http.MethodPost, path, body, nil) },
		func() { require.NoError(n.t, n.Kill()) },
		func(isAcknowledged bool) bool {
			hasCommitted := n.start().getStatus().CommitCount > commitCount
			require.True(n.t, hasCommitted || !isAcknowledged, "%s was acknowledged and lost", path)
			phone := map[bool]string{false: before, true: after}[hasCommitted]
			nodeGroup{n}.requireRows("SELECT phone, COUNT(*) FROM patients GROUP BY phone", fmt.Sprint(phone, "|", crashRowCount))
			return hasCommitted
		})
	require.Equal(n.t, commitCount+1, n.getStatus().CommitCount)
	return runJSON[struct{ Commits []struct{ ID string } }](n, "log", "--limit", "1").Commits[0].ID
}

func startLargeClinic(t *testing.T) testNode {
	clinic := startDisconnectedNodes(t, visitSchema, "clinic")[0]
	clinic.importRows("patients", "id,label,phone", formatRange("%[1]d,Patient %[1]d,original", 0, crashRowCount))
	return clinic
}

func TestRevertsAreAtomicThroughCrashes(t *testing.T) {
	clinic := startLargeClinic(t)
	mistake := clinic.commitSQL("UPDATE patients SET phone = 'mistake'")
	revert := clinic.postThroughCrashes("/revert", map[string]string{"commit": mistake}, "mistake", "original")
	clinic.requireFailure("already", "revert", mistake)
	clinic.postThroughCrashes("/revert", map[string]string{"commit": revert}, "original", "mistake")
	clinic.addMembers("laptop").requireConflicts()
}

func TestBranchMergesAreAtomicThroughCrashes(t *testing.T) {
	clinic := startLargeClinic(t)
	clinic.runCommand("branch", "create", "study")
	clinic.runSQL("UPDATE patients SET phone = 'first'", "--branch", "study")
	clinic.postThroughCrashes("/branches/study/merge", nil, "original", "first")
	require.Equal(t, map[string]any{"commit": nil, "row_count": 0.0, "conflict_count": 0.0},
		clinic.requireResponse(200, "POST", "/branches/study/merge", ""))
	clinic.runSQL("UPDATE patients SET phone = 'second'", "--branch", "study")
	merge := clinic.postThroughCrashes("/branches/study/merge", nil, "first", "second")
	clinic.postThroughCrashes("/revert", map[string]string{"commit": merge}, "second", "first")
	clinic.addMembers("laptop").requireConflicts()
}

// listenWithDelay returns a proxy to the node's sync address, slow enough for a fault to meet each message.
func (n testNode) listenWithDelay() *link.Link {
	proxy, err := link.Listen(n.SyncAddress, link.Conditions{BitsPerSecond: 4e6, RoundTrip: 10 * time.Millisecond})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { proxy.Close() })
	return proxy
}

// runWithEachFault runs a scenario for each way in which a transfer from sender through proxy can fail.
// killReceiver is the scenario's own.
func runWithEachFault(t *testing.T, scenario func(t *testing.T, injectFault func(sender testNode, proxy *link.Link, killReceiver func()))) {
	t.Parallel()
	for name, injectFault := range map[string]func(testNode, *link.Link, func()){
		"cut":             func(_ testNode, proxy *link.Link, _ func()) { proxy.Cut() },
		"sender killed":   func(sender testNode, _ *link.Link, _ func()) { sender.killAndStart() },
		"receiver killed": func(_ testNode, _ *link.Link, killReceiver func()) { killReceiver() },
	} {
		t.Run(name, func(t *testing.T) { scenario(t, injectFault) })
	}
}

func TestFirstCopySurvivesAFaultAtEachStage(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, injectFault func(testNode, *link.Link, func())) {
		clinic := startLargeClinic(t)
		proxy, laptop := clinic.listenWithDelay(), clinic.addNode("laptop")
		invitation := clinic.runCommand("invite", "--name", "laptop")
		joinContext, killJoin := context.WithCancel(clinic.ctx)
		defer func() { killJoin() }()
		repeatWithFault(t,
			func() error { return laptop.Join(joinContext, invitation, proxy.GetAddress()) },
			func() { injectFault(clinic, proxy, killJoin) },
			func(isAcknowledged bool) bool {
				killJoin()
				joinContext, killJoin = context.WithCancel(clinic.ctx)
				// An incomplete copy answers no SQL, and never a part of the rows.
				output, err := laptop.RunCommand(laptop.ctx, "sql", "--json", "SELECT COUNT(*) FROM patients")
				if err == nil || isAcknowledged {
					require.Contains(t, output, fmt.Sprintf("[[%d]]", crashRowCount))
				}
				return isAcknowledged
			})
		group := nodeGroup{clinic, laptop.start()}
		group.syncAll()
		group.requireConflicts()
	})
}

func TestStateSyncSurvivesAFaultAtEachStage(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, injectFault func(testNode, *link.Link, func())) {
		group := startLargeClinic(t).addMembers("laptop", "district")
		clinic, laptop, district := group[0], group[1], group[2]
		clinic.runSQL("BEGIN; DELETE FROM patients WHERE id >= 10000; UPDATE patients SET phone = 'clinic'; COMMIT")
		district.syncWith(clinic)
		require.EqualValues(t, 10_000, clinic.collectAll().TombstonesCollected)
		laptop.runSQL("UPDATE patients SET label = 'laptop' WHERE id IN (1, 10000)")

		proxy := clinic.listenWithDelay()
		repeatWithFault(t,
			func() error {
				_, err := laptop.GetClient().SyncWith(laptop.ctx, proxy.GetAddress())
				return err
			},
			func() { injectFault(clinic, proxy, laptop.killAndStart) },
			func(isAcknowledged bool) bool {
				allowedStates := []string{"clinic|10000"}
				if !isAcknowledged {
					allowedStates = append(allowedStates, "original|20000")
				}
				require.Contains(t, allowedStates, laptop.runSQL("SELECT phone, COUNT(*) FROM patients GROUP BY phone"))
				return isAcknowledged
			})
		group.syncAll()
		group.requireRows("SELECT * FROM patients WHERE label = 'laptop'", "1|laptop|clinic")
		group.requireConflicts("delete patients [10000]")
	})
}
