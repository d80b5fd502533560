package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meshdb/internal/testing/sim/intent"
)

// keyGenerator is statementGenerator with the key of a patient in the group of her drug and dose, and with keys that are computed from themselves.
type keyGenerator struct {
	statementGenerator
	// writtenRows holds each combination of key, drug and dose that a request left in a row.
	writtenRows map[[3]int]bool
}

func newKeyGenerator(random *rand.Rand) *keyGenerator {
	return &keyGenerator{statementGenerator{random: random}, map[[3]int]bool{}}
}

func (g *keyGenerator) getSchema() string {
	return strings.Replace(intentSchema, "id INT PRIMARY KEY", "id INT PRIMARY KEY COMMENT 'mesh:group=dosage'", 1)
}

func (g *keyGenerator) generateWrite() (script, computedColumn string) {
	switch g.random.IntN(5) {
	case 0:
		return fmt.Sprintf("UPDATE patients SET id = id + 1 WHERE id = %d", 2+g.random.IntN(2)), intent.KeyColumn
	case 1:
		return fmt.Sprintf("UPDATE patients SET dose = %d WHERE id = %d", g.drawValue(), 2+g.random.IntN(2)), ""
	}
	return g.statementGenerator.generateWrite()
}

// checkGroups returns each patient, outside any update conflict, whose key nobody has written or accepted together with her drug and dose.
func (g *keyGenerator) checkGroups(next *event) (losses []intent.Loss) {
	patients := next.After.findTable("patients")
	isDecision := next.Kind != eventListing && next.Kind != eventRevert && next.Kind != eventMerge
	if isDecision {
		g.recordHiddenDuplicates(next.After)
	}
	for _, row := range patients.Rows {
		shown := [3]int{patients.getNumber(row, "id"), patients.getNumber(row, "drug"), patients.getNumber(row, "dose")}
		if isDecision {
			g.writtenRows[shown] = true
		} else if !g.writtenRows[shown] && !slices.ContainsFunc(next.After.Conflicts, func(open listedConflict) bool {
			return open.Kind == "update" && open.Table == patients.Name && parseDigits(string(open.Key)) == shown[0]
		}) {
			losses = append(losses, intent.Loss{Kind: "mixed group", Message: fmt.Sprintf("nobody wrote the key, drug and dose %v together", shown)})
		}
	}
	return losses
}

// recordHiddenDuplicates adds the hidden duplicates of listed to writtenRows. A key update writes each row that has the key, and a resolution can choose for one.
func (g *keyGenerator) recordHiddenDuplicates(listed *listing) {
	for _, open := range listed.observed.Conflicts {
		if open.IsDuplicateKey && open.Table == "patients" {
			numbers := map[string]int{}
			for _, held := range open.Values {
				numbers[held.Name] = held.Number
			}
			g.writtenRows[[3]int{open.Key, numbers["drug"], numbers["dose"]}] = true
		}
	}
}

// TestKeyIntentHistories requires that a primary key column follows the rules of groups and of computed values.
func TestKeyIntentHistories(t *testing.T) {
	t.Parallel()
	seeds := []uint64{11000720, 11000723, 11001578, 12003182, 12003216, 12003469, 12005651, 12023736, 12032784, 12040073, 12041717, 12066500, 12068081, 12077972, 31301422, 42033233}
	for seed := range uint64(24) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { requireNoFailure(t, surveyHistory(t, "keys", seed, nil)) })
	}
}
