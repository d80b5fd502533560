package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

func TestSyncMetricsFollowALaptop(t *testing.T) {
	nodes, startedAt := newCluster(t), float64(time.Now().Unix())
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(patientSchema)
	laptop := nodes.joinNode("laptop", clinic)
	require.NoError(t, laptop.Start(nodes.ctx, cluster.ServeOptions{Flags: []string{"--peer", clinic.SyncAddress}}))

	var samples map[string]float64
	waitForSamples := func(expected map[string]float64) {
		t.Helper()
		require.NoError(t, cluster.WaitUntil(nodes.ctx, func() error {
			text, err := clinic.readText("/metrics")
			require.NoError(t, err)
			samples = map[string]float64{}
			for line := range strings.Lines(text) {
				if series, isOwn := strings.CutPrefix(line, "meshdb_"); isOwn {
					separatorIndex := strings.LastIndexByte(series, ' ')
					samples[series[:separatorIndex]], err = strconv.ParseFloat(strings.TrimSpace(series[separatorIndex:]), 64)
					require.NoError(t, err)
				}
			}
			for series, value := range expected {
				if actual, exists := samples[series]; !exists || actual != value {
					return fmt.Errorf("expected %s to be %v in %v", series, value, samples)
				}
			}
			return nil
		}))
	}
	waitForSamples(map[string]float64{
		`sync_state{problem="",state="complete"}`: 1,
		`sync_links`:       1,
		"sync_lag_seconds": 0,
		`sync_remaining_bytes{direction="sending"}`:   0,
		`sync_remaining_bytes{direction="receiving"}`: 0,
		`member_commits_behind{member="laptop"}`:      0,
		`lost_commits`:                                0,
	})
	laptop.stop()
	waitForSamples(map[string]float64{`sync_state{problem="",state="offline"}`: 1, `sync_links`: 0})
	for _, series := range []string{`sync_complete_timestamp_seconds`, `member_last_contact_timestamp_seconds{member="laptop"}`} {
		require.GreaterOrEqual(t, samples[series], startedAt, series)
		require.LessOrEqual(t, samples[series], float64(time.Now().Unix()), series)
	}
	require.NotContains(t, samples, `member_commits_behind{member="clinic"}`)
	require.Regexp(t, `member_info\{member="laptop",version="[^"]+"\}:1`, fmt.Sprint(samples))
}
