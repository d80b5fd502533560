package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

// This file has the runs of BenchmarkLongAbsence in which serving laptops return over limited links.

// connectLaptop restarts laptop with a link to server, which becomes the run's proxy.
func (r *absenceRun) connectLaptop(laptop, server *cluster.Node, conditions link.Conditions) {
	_, byteCount := r.proxy.CountBytes()
	proxy, err := link.Listen(server.SyncAddress, conditions)
	require.NoError(r, errors.Join(err, laptop.Kill(), r.proxy.Close()))
	r.proxy, r.earlierBytes = proxy, r.earlierBytes+byteCount
	require.NoError(r, laptop.Start(r.Context(), cluster.ServeOptions{Peers: []string{proxy.GetAddress()}, CPUs: listAbsenceCores("laptop")}))
}

func (r *absenceRun) waitForBytes(byteCount int64) {
	require.Eventually(r, func() bool { return r.countBytes() >= byteCount }, time.Hour, 20*time.Millisecond)
}

// runUpload measures how long the laptop's own 50,000 rows take to reach the server while the backlog fills the downlink.
func (r *absenceRun) runUpload() {
	laptop := r.startFixtureCopy("laptop", "laptop")
	before, err := r.server.GetClient().GetStatus(r.Context())
	require.NoError(r, err)
	const insertCount = 500
	statements := "CREATE TABLE own_edits (id CHAR(36) PRIMARY KEY, reading DOUBLE) COLLATE=utf8mb4_0900_bin;"
	for range insertCount {
		statements += "INSERT INTO own_edits SELECT UUID(), RAND() FROM patients LIMIT 100;"
	}
	_, err = laptop.RunCommand(r.Context(), "sql", statements)
	require.NoError(r, err)
	start := time.Now()
	r.connectLaptop(laptop, r.server, link.Conditions{BitsPerSecond: 2e6, UplinkBitsPerSecond: 512e3, RoundTrip: 200 * time.Millisecond})
	r.waitForStatus(r.server, func(status api.Status) bool { return status.CommitCount > before.CommitCount+insertCount })
	upBytes, _ := r.proxy.CountBytes()
	r.ReportMetric(float64(upBytes)/1e6, "upload-MB")
	r.ReportMetric(time.Since(start).Seconds(), "upload-s")
	require.NoError(r, cluster.WaitUntilConverged(r.Context(), r.server, laptop))
	r.finishHistory(laptop, start)
}

// runInterrupted interrupts the transfer in four ways, each after stepBytes. It reports the time from the end of each
// interruption until a second's worth of data has crossed the link, less that second.
func (r *absenceRun) runInterrupted(conditions link.Conditions, stepBytes int64) {
	ctx, laptop, standby := r.Context(), r.startFixtureCopy("laptop", "laptop"), r.startFixtureCopy("server", "standby")
	_, err := standby.GetClient().SyncWith(ctx, r.server.SyncAddress)
	require.NoError(r, err)
	start := time.Now()
	r.connectLaptop(laptop, standby, conditions)
	measureRecovery := func(name string, resume func()) {
		resumedAt, byteCount := time.Now(), r.countBytes()
		resume()
		r.waitForBytes(byteCount + int64(conditions.BitsPerSecond/8))
		r.ReportMetric(time.Since(resumedAt).Seconds()-1, name+"-s")
		r.waitForBytes(byteCount + stepBytes)
	}
	r.waitForBytes(stepBytes)
	r.proxy.SetSilent(true)
	require.NoError(r, laptop.Pause())
	time.Sleep(30 * time.Second) // the server closes its link meanwhile
	r.proxy.SetSilent(false)
	measureRecovery("sleep", func() { require.NoError(r, laptop.Resume()) })
	measureRecovery("laptop-crash", func() { r.connectLaptop(laptop, standby, conditions) })
	measureRecovery("server-crash", func() { require.NoError(r, errors.Join(standby.Kill(), standby.Start(ctx, cluster.ServeOptions{}))) })
	measureRecovery("other-server", func() { r.connectLaptop(laptop, r.server, conditions) })
	require.NoError(r, cluster.WaitUntilConverged(ctx, r.server, laptop))
	r.finishHistory(laptop, start)
	_, err = laptop.RunCommand(ctx, "verify")
	require.NoError(r, err)
}

// runClinic lets fifteen laptops ask for their rows at once.
func (r *absenceRun) runClinic() {
	laptops := make([]*cluster.Node, 15)
	for index := range laptops {
		laptops[index] = r.startFixtureCopy("laptop", fmt.Sprint("laptop", index))
		_, err := laptops[index].RunCommand(r.Context(), "sql", fmt.Sprintf("UPDATE patients SET phone = '%d' LIMIT 100", index))
		require.NoError(r, err)
	}
	start := time.Now()
	require.NoError(r, cluster.ForEach(r.Context(), laptops, func(ctx context.Context, laptop *cluster.Node) error {
		_, err := laptop.GetClient().SyncWith(ctx, r.proxy.GetAddress())
		return errors.Join(err, laptop.Kill()) // which leaves the history out of the figures
	}))
	r.reportProgress("rows", start, r.server)
	for _, laptop := range []*cluster.Node{laptops[0], laptops[len(laptops)-1]} {
		require.NoError(r, laptop.Start(r.Context(), cluster.ServeOptions{}))
		r.syncRows(laptop)
		r.requireEqualOutput(laptop, http.MethodGet, "/digest", nil)
		require.NoError(r, laptop.Kill())
	}
}
