package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/link"
)

// BenchmarkLinkUp measures the time from the end of a silent outage until an idle, serving laptop shows a commit that its
// server made meanwhile. Each laptop has its own server, and its outage starts at another phase of the keep-alives.
func BenchmarkLinkUp(b *testing.B) {
	for _, isAsleep := range []bool{false, true} {
		for _, outage := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second, 3 * time.Minute} {
			b.Run(fmt.Sprintf("asleep=%t,outage=%s", isAsleep, outage), func(b *testing.B) { measureLinkUp(b, outage, isAsleep) })
		}
	}
}

func measureLinkUp(b *testing.B, outage time.Duration, isAsleep bool) {
	const laptopCount, phaseStep, idleDuration = 8, 530 * time.Millisecond, 25 * time.Second
	ctx := b.Context()
	nodes, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: b.TempDir()})
	require.NoError(b, err)
	defer nodes.Close()
	servers, delays := make([]*cluster.Node, laptopCount), make([]time.Duration, laptopCount)
	for index := range servers {
		servers[index], err = nodes.InitNode(ctx, fmt.Sprint("server", index))
		require.NoError(b, err)
		require.NoError(b, servers[index].Start(ctx, cluster.ServeOptions{}))
	}
	require.NoError(b, cluster.ForEach(ctx, servers, func(ctx context.Context, server *cluster.Node) error {
		index := slices.Index(servers, server)
		proxy, err := link.Listen(server.SyncAddress, link.Conditions{RoundTrip: 20 * time.Millisecond})
		if err != nil {
			return err
		}
		defer proxy.Close()
		laptop, err := nodes.JoinNode(ctx, fmt.Sprint("laptop", index), server, server)
		if err != nil {
			return err
		}
		err = errors.Join(laptop.Start(ctx, cluster.ServeOptions{Peers: []string{proxy.GetAddress()}}),
			concurrent.Sleep(ctx, idleDuration+time.Duration(index)*phaseStep))
		if proxy.SetSilent(true); isAsleep {
			err = errors.Join(err, laptop.Pause())
		}
		_, writeErr := server.RunCommand(ctx, "sql", "CREATE TABLE notes (id INT PRIMARY KEY)")
		err = errors.Join(err, writeErr, concurrent.Sleep(ctx, outage))
		linkUpAt := time.Now()
		if proxy.SetSilent(false); isAsleep {
			err = errors.Join(err, laptop.Resume())
		}
		if err == nil {
			err = cluster.WaitUntilConverged(ctx, server, laptop)
		}
		delays[index] = time.Since(linkUpAt)
		return err
	}))
	slices.Sort(delays)
	b.ReportMetric(delays[laptopCount/2].Seconds(), "median-s")
	b.ReportMetric(delays[laptopCount-1].Seconds(), "worst-s")
}
