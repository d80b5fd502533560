package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/record"
)

func TestScopedNodeMustEndWithExactlyItsScope(t *testing.T) {
	inside, outside := &record.Patient{ID: 1, Chart: "a", Clinic: "0"}, &record.Patient{ID: 2, Chart: "b", Clinic: "1"}
	for expected, alter := range map[string]func(*record.Operation){
		"":                             func(*record.Operation) {},
		"never reached a full node's":  func(final *record.Operation) { final.Digest.Tables = "stale" },
		"shows patient 1 as <nil>":     func(final *record.Operation) { clear(final.State.Patients) },
		"shows patient 2 as &":         func(final *record.Operation) { final.State.Patients[2] = outside },
		"without prescription first":   func(final *record.Operation) { clear(final.State.Prescriptions) },
		"shows prescription second":    func(final *record.Operation) { final.State.Prescriptions["second"] = 2 },
		"other rows in a shared table": func(final *record.Operation) { final.State.Measurements = []string{"unsent"} },
	} {
		full := &record.Operation{
			ID: "full", Node: "server1", Kind: record.KindFinal, Outcome: record.Acknowledged,
			Digest: &record.Digest{CommitSet: "all"}, ScopeDigests: map[string]record.Digest{"0": {CommitSet: "all", Tables: "part"}},
			State: &record.State{Patients: map[int64]*record.Patient{1: inside, 2: outside}, Prescriptions: map[string]int64{"first": 1, "second": 2}},
		}
		scoped := &record.Operation{
			ID: "scoped", Node: "scoped2", Scope: "0", Kind: record.KindFinal, Outcome: record.Acknowledged,
			Digest: &record.Digest{CommitSet: "earlier", Tables: "part"},
			State:  &record.State{Patients: map[int64]*record.Patient{1: inside}, Prescriptions: map[string]int64{"first": 1}},
		}
		alter(scoped)
		report, err := Check([]*record.Operation{full, scoped})
		require.NoError(t, err)
		assert.Equal(t, expected == "", report.ListBroken() == nil, "%v", report)
		assert.Contains(t, report.String(), expected)
	}
}
