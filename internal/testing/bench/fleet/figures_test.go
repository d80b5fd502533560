package fleet

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/record"
)

func TestComputeFigures(t *testing.T) {
	operations := []*record.Operation{
		{Node: "server1", Kind: record.KindStatus, Status: &record.Status{CommitCount: 5}},
		{Node: "laptop1", Kind: record.KindStatus, Status: &record.Status{CommitCount: 5, BytesReceived: 9000}},
		{Node: "server1", Kind: record.KindProbe, Start: 1000, End: 2000},
		{Node: "server1", Kind: record.KindProbe, Start: 3000, End: 4000},
		{Node: "laptop1", Kind: record.KindProbeRead, Start: 8000, End: 9000, Probes: map[string]record.Time{"server1": 3000}},
		{Node: "server1", Kind: record.KindProbe, Start: 10_000, End: 11_000},
		{Node: "server1", Kind: record.KindStatus, Start: 20_000, Status: &record.Status{CommitCount: 15}},
		// The laptop has restarted, which reset its traffic totals.
		{
			Node: "laptop1", Kind: record.KindStatus, Start: 20_000,
			Status: &record.Status{CommitCount: 15, BytesReceived: 500, DuplicateCommitsReceived: 2},
		},
	}
	for _, operation := range operations {
		operation.Phase, operation.Outcome = string(PhaseSteady), record.Acknowledged
	}
	figures := ComputeFigures(operations)
	require.Len(t, figures, 1)
	assert.EqualValues(t, 10, figures[0].CommitCount)
	assert.InDelta(t, 1.2, figures[0].CrossingsPerCommit, 1e-9)
	assert.InDelta(t, 50, figures[0].BytesPerNodePerCommit, 1e-9)
	assert.Equal(t, measure.Latency{Count: 2, P50: 5, P99: 7, Maximum: 7}, figures[0].Visibility)
	assert.Equal(t, 1, figures[0].UnseenProbeCount)
	assert.Zero(t, figures[0].ServerVisibility)
	assert.Equal(t, figures[0].Visibility, figures[0].FleetVisibility)
	assert.Equal(t, 1, figures[0].UnspreadProbeCount)
}
