package fleetreturn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

// outputs holds what the members of a fleet of two servers and two laptops printed.
type outputs struct {
	results []MemberResult
	checks  []ClinicCheck
}

func TestReportNamesMissingMembersAndWrongAnswers(t *testing.T) {
	plan := Plan{FleetOptions: workload.FleetOptions{ClinicOptions: workload.ClinicOptions{LaptopCount: 2}, ClinicCount: 2, HomeClinicCount: 1}}
	for _, testCase := range []struct {
		modify        func(*outputs)
		expectedError error
		expectedText  string
	}{
		{func(*outputs) {}, nil, ""},
		{func(o *outputs) { o.results = o.results[1:] }, ErrIncomplete, "no result (1): server01"},
		{func(o *outputs) { o.results[3].Error = "disk full" }, ErrIncomplete, "failed: disk full (1): laptop01-02"},
		{func(o *outputs) { o.results[0].Digest.CommitSet = "other" }, ErrIncomplete, "ended with another commit set (1): server01"},
		{func(o *outputs) { o.checks = o.checks[:1] }, ErrIncomplete, "not checked against the oracle (1): server02"},
		{func(o *outputs) { o.results[2].Digest.Tables = "other" }, oracle.ErrWrongAnswer, "laptop01-01 and server01"},
		{func(o *outputs) { o.results[0].EditCount++ }, oracle.ErrWrongAnswer, "10 of 11 acknowledged edits"},
		{func(o *outputs) { o.checks[1].Difference = "a row is missing" }, oracle.ErrWrongAnswer, "server02: a row is missing"},
		{func(o *outputs) { o.checks[0].Compared.RowCount-- }, oracle.ErrWrongAnswer, "expected {RowCount:7 ConflictCount:2}"},
	} {
		var printed outputs
		for _, member := range plan.ListMembers() {
			result := MemberResult{Member: member, ShownSeconds: []float64{3}, NoteCount: 10, Digest: api.Digest{CommitSet: "final"}}
			if member.IsServer() {
				result.EditCount = 5
				printed.checks = append(printed.checks, ClinicCheck{
					Name: member.Name, CommitSet: "final",
					Compared: oracle.Counts{RowCount: 4, ConflictCount: 1}, Total: oracle.Counts{RowCount: 8, ConflictCount: 2},
				})
			} else {
				result.SyncSeconds = 1
			}
			printed.results = append(printed.results, result)
		}
		testCase.modify(&printed)
		report := plan.BuildReport(printed.results, printed.checks, LinkRates{10})
		require.Contains(t, report.String(), "after 3.0 s")
		require.ErrorIs(t, report.GetError(), testCase.expectedError)
		if testCase.expectedError != nil {
			require.ErrorContains(t, report.GetError(), testCase.expectedText)
			require.Equal(t, 1, len(report.Omissions)+len(report.WrongAnswers))
		}
	}
}
