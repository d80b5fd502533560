package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
)

// intentCases are histories on the initial rows of linkGenerator, in the language of runCommand. Each has a control, in
// which the text trigger is replaced with control. The rules of format 3 passed only the controls.
var intentCases = []struct {
	name, script, trigger, control string
}{
	{"delete resolution removes moved row", `
		0 INSERT INTO allergies VALUES (2, 3, 9100, 9200)
		1 INSERT INTO allergies VALUES (2, 3, 9300, 9400)
		0 merge-patients
		0 pull
		0 resolve-deletion delete`, "deletion delete", "deletion keep"},
	{"delete resolution removes returned row", `
		0 merge-patients
		0 DELETE FROM allergies WHERE patient = 1
		0 revert IGNORE
		0 resolve-deletion delete`, "deletion delete", "deletion keep"},
	{"restore loses reference above losing NULL", `
		0 UPDATE visits SET nurse = NULL WHERE id = 1
		1 UPDATE visits SET nurse = 2 WHERE id = 1
		0 pull
		0 DELETE FROM nurses WHERE id = 2
		1 UPDATE nurses SET note = 9100 WHERE id = 2
		0 pull
		0 resolve-deletion restore`, "nurse = NULL", "note = 9200"},
	{"revert hides reinserted link row", `
		0 merge-patients
		0 BEGIN; DELETE FROM allergies WHERE patient = 1; INSERT INTO allergies VALUES (1, 1, 9100, 9200), (1, 2, 9300, 9400); COMMIT
		0 revert IGNORE`, ", (1, 2, 9300, 9400)", ""},
	{"revert keeps adopted losing value", `
		0 UPDATE patients SET note = 9100 WHERE id = 1
		1 UPDATE patients SET note = 9200 WHERE id = 1
		0 pull
		0 UPDATE patients SET note = 9100 WHERE id < 2
		0 revert id < 2`, "9100 WHERE id < 2", "9300 WHERE id < 2"},
	{"revert of equal key updates leaves copy", `
		0 merge-patients
		1 merge-patients
		0 pull
		0 revert IGNORE`, "1 merge-patients", "1 pull"},
	{"stale merge displaces restored edit", `
		1 on-branch UPDATE nurses SET note = 9100 WHERE id = 1
		0 on-branch UPDATE nurses SET note = 9200 WHERE id = 1
		0 DELETE FROM nurses WHERE id = 1
		0 merge-branch
		0 resolve-deletion restore
		1 pull
		1 merge-branch`, "DELETE FROM nurses WHERE id = 1", "pull"},
}

// TestIntentCases replays each kind of loss that ordinary use found in format 3.
func TestIntentCases(t *testing.T) {
	t.Parallel()
	for _, test := range intentCases {
		t.Run(test.name, func(t *testing.T) {
			require.Contains(t, test.script, test.trigger)
			requireNoFailure(t, runIntentScript(t, strings.Replace(test.script, test.trigger, test.control, 1)))
			requireNoFailure(t, runIntentScript(t, test.script))
		})
	}
}

// TestLinkIntentHistories replays the first histories of the survey's links workload, and one for each kind of loss that format 3 had.
func TestLinkIntentHistories(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 30, 79, 88, 114, 289, 509} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "links", seed, nil)) })
	}
}

// TestIntentHistoryWithReusedKey replays a history in which a new row adopted an orphan.
func TestIntentHistoryWithReusedKey(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, surveyHistory(t, "mixed", 150006293, nil))
}

// TestMixedIntentRegressions replays histories of the survey that showed a fault of a separated row, or of the oracle.
func TestMixedIntentRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{150002028, 150002395, 900001246, 53000355} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "mixed", seed, nil)) })
	}
}

func requireNoFailure(t testing.TB, result historyResult) {
	require.Empty(t, result.FailureKinds, "seed %d: %s", result.Seed, result.output)
}

// runIntentScript runs each line, which is the index of one of two users and a command.
func runIntentScript(t *testing.T, script string) historyResult {
	return recordHistory(t, 0, func(h *intentHistory) {
		h.addUsers(&linkGenerator{deleteAction: "RESTRICT"})
		for line := range strings.Lines(strings.TrimSpace(script)) {
			index, command, _ := strings.Cut(strings.TrimSpace(line), " ")
			h.now += time.Second
			h.users[parseDigits(index)].runCommand(command, h.users[1-parseDigits(index)])
		}
	})
}

// runCommand runs SQL, or one of the commands below. The argument of revert is a text in the SQL of its targets. resolve-deletion
// applies an action to the first delete conflict, if there is one.
func (u *user) runCommand(command string, peer *user) {
	switch verb, argument, _ := strings.Cut(command, " "); verb {
	case "pull":
		u.pull(peer)
	case "merge-patients":
		require.True(u.t, u.runWrite(formatPatientMerge(1, 2), ""))
	case "on-branch":
		u.createBranch()
		u.writeOnBranch(argument, "")
	case "merge-branch":
		u.mergeBranch()
	case "revert":
		targets := slices.DeleteFunc(u.listKnownRequests(), func(id eventID) bool { return !strings.Contains(u.events[id].Script, argument) })
		require.True(u.t, u.revertRequests(targets...), command)
	case "resolve-deletion":
		if index := slices.IndexFunc(u.shown.Conflicts, func(open listedConflict) bool { return open.Kind == "delete" }); index >= 0 {
			require.True(u.t, u.runResolution(conflict.Request{Action: conflict.Action(argument)}, &event{Kind: eventResolution, Resolved: []int{index}}), command)
		}
	default:
		require.True(u.t, u.runWrite(command, ""), command)
	}
}
