package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/client"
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

func TestContestedPatientCanBeAbsentOnlyIfItsClinicWasPutBack(t *testing.T) {
	newVersion := func(clinic, rewriter string) client.Version {
		return client.Version{Value: []byte(clinic), RewrittenBy: rewriter}
	}
	for name, tested := range map[string]struct {
		shownClinic string
		versions    []client.Version
		canBeAbsent bool
	}{
		"concurrent transfers":       {"1", []client.Version{newVersion("1", ""), newVersion("0", "")}, false},
		"put back beside a transfer": {"1", []client.Version{newVersion("1", ""), newVersion("0", "restore")}, true},
		"put back and shown":         {"0", []client.Version{newVersion("0", "restore"), newVersion("1", "")}, false},
		"chosen beside a transfer":   {"1", []client.Version{newVersion("1", ""), newVersion("0", "choose")}, false},
		"put back together":          {"1", []client.Version{newVersion("1", "restore"), newVersion("0", "restore")}, false},
	} {
		full := &record.Operation{
			ID: "full", Node: "server1", Kind: record.KindFinal, Outcome: record.Acknowledged,
			Digest: &record.Digest{}, ScopeDigests: map[string]record.Digest{"0": {}},
			State: &record.State{
				Patients:  map[int64]*record.Patient{1: {ID: 1, Chart: "a", Clinic: tested.shownClinic}},
				Conflicts: []client.Conflict{{Kind: "update", Table: "patients", Column: "clinic", Key: []string{"1"}, Versions: tested.versions}},
			},
		}
		scoped := &record.Operation{
			ID: "scoped", Node: "scoped2", Scope: "0", Kind: record.KindFinal, Outcome: record.Acknowledged, Digest: &record.Digest{}, State: &record.State{},
		}
		operations := []*record.Operation{full, scoped}
		for _, action := range []string{"restore", "choose"} {
			operations = append(operations, &record.Operation{ID: action, Node: "server1", Kind: record.KindResolve, Outcome: record.Acknowledged, PatientID: 1, Target: action, Commit: action})
		}
		report, err := Check(operations)
		require.NoError(t, err)
		assert.Equal(t, tested.canBeAbsent, report.ListBroken() == nil, "%s: %v", name, report)
		assert.Equal(t, !tested.canBeAbsent, strings.Contains(report.String(), "shows patient 1 as <nil>"), name)
	}
}
