package mesh_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/sim/mesh"
)

// All durations are virtual, so the figures depend only on the seed.

const (
	serverCount = 14
	// peakRate, in edits a second of each server, takes about 85% of a link of 1 Mbit/s.
	peakRate       = 200
	editsPerCommit = 10
)

func newSlowFleet(seed uint64) *mesh.Fleet {
	return mesh.NewFleet(mesh.Options{Seed: seed, ClinicCount: serverCount, LinkMbits: []float64{1}, DownlinkFactor: 1, EditsPerCommit: editsPerCommit})
}

func runAtRate(t *testing.T, fleet *mesh.Fleet, rate float64, duration time.Duration) mesh.Stage {
	fleet.SetEditRate(serverCount, rate)
	stage := fleet.RunStage(duration, nil)
	t.Logf("%g edits/s, %v", rate, stage)
	return stage
}

func TestOverloadKeepsTheThroughputInBoundedQueues(t *testing.T) {
	t.Parallel()
	fleet := newSlowFleet(1)
	runAtRate(t, fleet, peakRate, 10*time.Second)
	peak := runAtRate(t, fleet, peakRate, 15*time.Second)
	assert.Greater(t, peak.ShownRate.Minimum, 0.95*serverCount*peakRate)
	assert.Less(t, peak.LagSeconds.Maximum, 4.0)
	assert.Less(t, peak.SentMbits.Maximum, 1.15*peak.SentMbits.Median)

	runAtRate(t, fleet, 3*peakRate, 30*time.Second)
	overload := runAtRate(t, fleet, 3*peakRate, time.Minute)
	assert.Greater(t, overload.ShownRate.Minimum, 0.85*peak.ShownRate.Median)
	assert.Zero(t, overload.DuplicatePercent.Maximum)
	assert.Zero(t, overload.NewLinkCount)
	assert.Less(t, overload.MaxUnmergedCount, int64(10*serverCount*peakRate/editsPerCommit), "what a link carries in 10 s")
	assert.Less(t, overload.MaxSocketBytes, 64<<10)
	assert.Less(t, overload.MaxQueueDelay, 3*time.Second)
	assert.Greater(t, overload.ReportedLagSeconds.Minimum, overload.LagSeconds.Median/2)
	assert.LessOrEqual(t, overload.ReportedLagSeconds.Maximum, overload.LagSeconds.Maximum)

	fleet.SetEditRate(serverCount, 0)
	recovery := fleet.RunStage(4*time.Minute, fleet.HasConverged)
	t.Log(recovery)
	require.True(t, fleet.HasConverged())
	assert.Greater(t, recovery.ShownRate.Median, 0.85*peak.ShownRate.Median)
	assert.Zero(t, recovery.ReportedLagSeconds.Maximum)
}

func TestOverloadedServersReplaceAFrozenOneWhichThenCatchesUp(t *testing.T) {
	t.Parallel()
	fleet := newSlowFleet(2)
	runAtRate(t, fleet, 2*peakRate, 15*time.Second)
	fleet.SetPaused(0, true)
	failure := runAtRate(t, fleet, 2*peakRate, 40*time.Second)
	assert.Greater(t, failure.ShownRate.Median, 0.85*serverCount*peakRate)
	assert.Less(t, failure.DuplicatePercent.Maximum, 2.0)
	assert.Positive(t, failure.NewLinkCount)

	fleet.SetPaused(0, false)
	fleet.SetEditRate(serverCount, 0)
	recovery := fleet.RunStage(4*time.Minute, fleet.HasConverged)
	t.Log(recovery)
	require.True(t, fleet.HasConverged())
	assert.Less(t, recovery.DuplicatePercent.P90, 2.0, "the frozen server itself drops what it had received on its closed links")
}

var seedCount = flag.Uint64("seeds", 3, "number of seeds of TestOverloadedServersConvergeAfterRandomFaults")

// A replica panics if it merges a commit before its parents.
func TestOverloadedServersConvergeAfterRandomFaults(t *testing.T) {
	const clinicCount = 7
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			fleet := mesh.NewFleet(mesh.Options{
				Seed: seed, ClinicCount: clinicCount, HomeCount: int(seed % 2), LaptopCount: 1, EditCount: 20_000, EditsPerCommit: editsPerCommit,
				LinkMbits: []float64{0.5, 1, 0.3}, DownlinkFactor: 1,
			})
			fleet.SetEditRate(clinicCount, 300)
			for step := range 40 {
				first, second, choice := fleet.Random.IntN(clinicCount), fleet.Random.IntN(clinicCount), fleet.Random.IntN(8)
				if step == 10 {
					fleet.ReturnLaptops()
				} else if choice == 0 {
					fleet.SetPaused(first, true)
					fleet.Schedule(time.Duration(fleet.Random.IntN(25))*time.Second, func() { fleet.SetPaused(first, false) })
				} else {
					fleet.BreakLink(first, second, choice < 3)
				}
				fleet.Run(time.Second)
			}
			fleet.SetEditRate(clinicCount, 0)
			recovery := fleet.RunStage(10*time.Minute, fleet.HasConverged)
			require.True(t, fleet.HasConverged(), recovery)
		})
	}
}

func TestReferralsPassBacklogsThatSpreadAtTheLinksRate(t *testing.T) {
	t.Parallel()
	fleet := mesh.NewFleet(mesh.Options{
		Seed: 3, ClinicCount: 12, HomeCount: 3, LaptopCount: 4, EditCount: 50_000, EditsPerCommit: editsPerCommit,
		LinkMbits: []float64{2}, DownlinkFactor: 1, ReferralRate: 2,
	})
	fleet.SetEditRate(3, 50)
	fleet.ReturnLaptops()
	stage := fleet.RunStage(5*time.Minute, func() bool { return fleet.CountCompleteServers() == 12 })
	t.Log(stage, stage.BacklogSeconds, fleet.ComputeBoundSeconds())
	assert.Less(t, stage.Seconds, 1.25*fleet.ComputeBoundSeconds())
	assert.Less(t, stage.DuplicatePercent.Maximum, 2.0)
	assert.Less(t, stage.ReferralSeconds.P90, 10.0)
}
