package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/sim/intent"
)

// policyWorkload is a workload whose schema has columns with a policy.
type policyWorkload interface {
	listPolicies() map[intent.Column]intent.Policy
}

// policyGenerator is wideGenerator with the policy latest or max for the notes of all tables. They are written more often, and not in ascending order.
type policyGenerator struct {
	wideGenerator
	policy intent.Policy
}

func newPolicyGenerator(random *rand.Rand) *policyGenerator {
	generator := &policyGenerator{*newWideGenerator(random), chooseItem(random, intent.PolicyLatest, intent.PolicyMax)}
	generator.hasRetypes = false
	return generator
}

func (g *policyGenerator) getSchema() string {
	return strings.ReplaceAll(g.wideGenerator.getSchema(), "note INT", fmt.Sprintf("note INT COMMENT 'mesh:merge=%s'", g.policy))
}

func (g *policyGenerator) listPolicies() map[intent.Column]intent.Policy {
	policies := map[intent.Column]intent.Policy{}
	for _, table := range []string{"patients", "visits", "samples"} {
		policies[intent.Column{Table: table, Name: "note"}] = g.policy
	}
	return policies
}

func (g *policyGenerator) generateWrite() (script, computedColumn string) {
	if g.random.IntN(3) == 0 {
		return g.wideGenerator.generateWrite()
	}
	note := 1000000*g.random.IntN(4) + g.drawValue()
	return fmt.Sprintf("UPDATE %s SET note = %d WHERE id = %d", chooseItem(g.random, "patients", "visits"), note, chooseItem(g.random, 1, 1, 2)), ""
}

// cellGenerator is policyGenerator with all writes in one cell, and with more reverts and branches, so that these build on each other.
type cellGenerator struct{ policyGenerator }

func (g *cellGenerator) drawSteps() []func(*user) {
	return slices.Concat(
		slices.Repeat(basicSteps, 2),
		g.repeatStep((*user).revertCommit, 3, 6),
		g.repeatStep((*user).revertRevert, 1, 3),
		g.repeatStep((*user).revertSeveralCommits, 0, 1),
		g.repeatStep((*user).advanceBranch, 0, 5, 10),
	)
}

func (g *cellGenerator) generateWrite() (script, computedColumn string) {
	return fmt.Sprintf("UPDATE patients SET note = %d WHERE id = 1", 1000000*g.random.IntN(4)+g.drawValue()), ""
}

// futureClockWorkload has the policy latest, and its first commit is from a clock that is a year ahead.
type futureClockWorkload struct {
	intentWorkload
	policyWorkload
}

func newFutureClockWorkload(random *rand.Rand) futureClockWorkload {
	generator := &cellGenerator{*newPolicyGenerator(random)}
	generator.policy = intent.PolicyLatest
	return futureClockWorkload{chooseItem[intentWorkload](random, generator, &generator.policyGenerator), generator}
}

// TestFutureClockIntentHistories requires that one commit from the future does not decide between later writes.
func TestFutureClockIntentHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "clocks", seed, nil)) })
	}
}

// TestPolicyIntentHistories requires that a policy hides a write only behind a concurrent SQL write that it prefers.
func TestPolicyIntentHistories(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 438, 510, 548, 70266, 5000074, 5000820,
		5000300, 5000486, 5000619, 11000082, 11000455, 11001724, 12001467, 12002628, 12002757, 12009478, 12019215, 12020341,
		12027007, 12027168, 12028830, 12029031, 12029244, 12045200, 12047542, 12056002, 12056014, 12065691,
		12074883, 21000508, 21014558, 21014768, 21018851, 31004968, 31102116, 31200827, 42024123, 42026480, 42032314, 42048736,
	} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "policies", seed, nil)) })
	}
}

// TestCellIntentHistories is TestPolicyIntentHistories for chains of reverts and merges in one cell.
func TestCellIntentHistories(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 49, 100, 172, 180, 309, 316, 357, 466, 541} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "cell", seed, nil)) })
	}
}

// TestOpenIntentHistoriesStillFail replays the histories of journal/bugs/open-undo-failures.md, which are expected to fail.
func TestOpenIntentHistoriesStillFail(t *testing.T) {
	t.Parallel()
	for _, history := range []struct {
		workload string
		seed     uint64
		kind     string
	}{
		{"policies", 42030240, "lost write"},
		{"keys", 31103328, "mixed group"},
		{"mixed", 42045632, "lost key update"},
		{"collisions", 33000075, "displaced edit"},
		{"collisions", 33002237, "displaced edit"},
		{"collisions", 33002250, "displaced edit"},
		{"collisions", 33002755, "displaced edit"},
		{"collisions", 33000462, "incomplete separation"},
		{"collisions", 33001228, "incomplete separation"},
		{"collisions", 50000741, "inexact undo"},
		{"collisions", 50002331, "error"},
		{"collisions", 50002779, "incomplete separation"},
		{"collisions", 61000052, "displaced edit"},
		{"collisions", 61001587, "displaced edit"},
		{"collisions", 61004295, "displaced edit"},
		{"collisions", 61001821, "incomplete separation"},
		{"collisions", 61002936, "incomplete separation"},
		{"collisions", 61004689, "incomplete separation"},
		{"cell", 74000134, "error"},
		{"cell", 486, "lost write"},
	} {
		t.Run(fmt.Sprint(history.workload, "/seed=", history.seed), func(t *testing.T) {
			require.Equal(t, []string{history.kind}, surveyHistory(t, history.workload, history.seed, nil).FailureKinds)
		})
	}
}
