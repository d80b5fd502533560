package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// collisionGenerator is wideGenerator for histories in which the nodes insert one key concurrently, separate those inserts, and revert that.
type collisionGenerator struct{ wideGenerator }

const collidingKey = 3

func newCollisionGenerator(random *rand.Rand) *collisionGenerator {
	generator := &collisionGenerator{*newWideGenerator(random)}
	generator.hasRetypes = false
	return generator
}

func (g *collisionGenerator) drawSteps() []func(*user) {
	return slices.Concat(
		slices.Repeat([]func(*user){g.insertPatient, (*user).writeRows, (*user).pullFromPeer}, 4),
		g.repeatStep((*user).separateCollision, 4, 8),
		g.repeatStep((*user).resolveConflicts, 0, 1, 3),
		g.repeatStep((*user).revertCommit, 1, 4),
		g.repeatStep((*user).revertRevert, 0, 1),
	)
}

// insertPatient inserts collidingKey on every node that lacks it.
func (g *collisionGenerator) insertPatient(u *user) {
	for _, author := range u.users {
		author.runWrite("INSERT "+g.formatRow("patients", collidingKey, g.drawWard(), 3+g.random.IntN(3)), "")
	}
}

func (g *collisionGenerator) generateWrite() (script, computedColumn string) {
	switch g.random.IntN(6) {
	case 0, 1:
		return fmt.Sprintf("UPDATE patients SET %s = %d WHERE id = %d", chooseItem(g.random, "note", "dose"), g.drawValue(), collidingKey), ""
	case 2:
		return "INSERT " + g.formatRow("visits", 3+g.random.IntN(2), g.drawWard(), collidingKey), ""
	case 3:
		return "BEGIN; " + g.generateDeletion("patients", collidingKey) + "; COMMIT", ""
	}
	return g.wideGenerator.generateWrite()
}

func (u *user) separateCollision() {
	if index := slices.IndexFunc(u.shown.Conflicts, func(open listedConflict) bool { return slices.Contains(open.Actions, actionSeparate) }); index >= 0 {
		u.separateInsert(u.shown.Conflicts[index])
	}
}

// TestCollisionIntentHistories requires that separations and their reverts leave each insert its values and children.
func TestCollisionIntentHistories(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 33000488, 33001019, 33002016, 33002967, 33000067, 33001707, 33002130, 33002205,
		33001783, 50001388, 50001421, 50002261, 50000461, 50000911, 50001939, 61000767,
	} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "collisions", seed, nil)) })
	}
}
