package e2e

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
)

// sharedLink is a running server behind a proxy, and stopped nodes that have joined it.
type sharedLink struct {
	*testing.B
	server *cluster.Node
	proxy  *link.Link
	others []*cluster.Node
}

func newSharedLink(b *testing.B, bitsPerSecond float64, otherCount int) *sharedLink {
	nodes, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { nodes.Close() })
	s := &sharedLink{B: b}
	s.server, err = nodes.InitNode(b.Context(), "server")
	require.NoError(b, err)
	s.proxy, err = link.Listen(s.server.SyncAddress, link.Conditions{BitsPerSecond: bitsPerSecond, RoundTrip: 80 * time.Millisecond})
	require.NoError(b, err)
	b.Cleanup(func() { s.proxy.Close() })
	_, err = s.startNode(s.server, "--advertise", s.proxy.GetAddress()).Exec("CREATE TABLE notes (id BIGINT AUTO_INCREMENT PRIMARY KEY, body BLOB)")
	require.NoError(b, err)
	for index := range otherCount {
		other, err := nodes.JoinNode(b.Context(), fmt.Sprintf("node%02d", index), s.server, s.server)
		require.NoError(b, err)
		s.others = append(s.others, other)
	}
	return s
}

func (s *sharedLink) startNode(node *cluster.Node, flags ...string) *sql.DB {
	require.NoError(s, node.Start(s.Context(), cluster.ServeOptions{Flags: flags}))
	return s.openDatabase(node)
}

func (s *sharedLink) openDatabase(node *cluster.Node) *sql.DB {
	database, err := client.Open(node.GetSQLConfig(client.DatabaseName), 8)
	require.NoError(s, err)
	s.Cleanup(func() { database.Close() })
	return database
}

// writeNotes commits byteCount bytes that do not compress, and returns the last row's ID.
func (s *sharedLink) writeNotes(database *sql.DB, byteCount int) (id int64) {
	for body := make([]byte, min(byteCount, 5000)); byteCount > 0; byteCount -= len(body) {
		_, _ = rand.Read(body)
		if result, err := database.Exec("INSERT INTO notes (body) VALUES (?)", body); assert.NoError(s, err) {
			id, _ = result.LastInsertId()
		}
	}
	return id
}

// BenchmarkClinicWithoutServer reports how many times the backlogs of 15 laptops cross their clinic's link in each direction. The
// laptops arrive in descending order of their names.
func BenchmarkClinicWithoutServer(b *testing.B) {
	const laptopCount, serverBytes, laptopBytes = 15, 15_000_000, 500_000
	for _, interval := range []time.Duration{0, time.Second, 3 * time.Second} {
		b.Run(interval.String(), func(b *testing.B) {
			s := newSharedLink(b, 10e6, laptopCount+1)
			laptops, stoppedServer := s.others[:laptopCount], s.others[laptopCount]
			s.proxy.SetFilter(func(int) bool { return true })
			for _, laptop := range laptops {
				s.writeNotes(s.startNode(laptop), laptopBytes)
				require.NoError(b, laptop.Stop(b.Context()))
			}
			s.writeNotes(s.openDatabase(s.server), serverBytes)
			s.proxy.SetFilter(nil)
			b.ResetTimer()
			for _, laptop := range slices.Backward(laptops) {
				laptop.SyncAddress = strings.TrimPrefix(laptop.SyncAddress, "127.0.0.1")
				require.NoError(b, laptop.Launch(cluster.ServeOptions{Peers: []string{stoppedServer.SyncAddress}}))
				time.Sleep(interval)
			}
			require.NoError(b, cluster.WaitUntilConverged(b.Context(), append([]*cluster.Node{s.server}, laptops...)...))
			upBytes, downBytes := s.proxy.CountBytes()
			b.ReportMetric(float64(downBytes)/serverBytes, "crossings-down")
			b.ReportMetric(float64(upBytes)/(laptopCount*laptopBytes), "crossings-up")
		})
	}
}

// BenchmarkFreshCommit reports how long another node's commits take over a link of 2 Mbit/s, while that carries the backlog of a
// server that takes 300 edits a second.
func BenchmarkFreshCommit(b *testing.B) {
	s := newSharedLink(b, 2e6, 9)
	writers, receiver := s.others[:8], s.others[8]
	s.proxy.SetFilter(func(int) bool { return true })
	var ids []int64
	for _, writer := range writers {
		ids = append(ids, s.writeNotes(s.startNode(writer), 10))
		require.NoError(b, writer.Stop(b.Context()))
	}
	source := s.openDatabase(s.server)
	s.writeNotes(source, 8_000_000)
	ctx, stopEdits := context.WithCancel(b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopEdits()
	group.Go(func() { measure.RunOpenLoop(ctx, 300, func(int, time.Time) { s.writeNotes(source, 10) }) })
	s.proxy.SetFilter(nil)
	destination := s.startNode(receiver, "--peer", s.proxy.GetAddress())
	var latencies []time.Duration
	for index, writer := range writers {
		time.Sleep(2 * time.Second)
		require.NoError(b, writer.Launch(cluster.ServeOptions{Peers: []string{s.server.SyncAddress}}))
		waitForNote := func(database *sql.DB) time.Time {
			require.NoError(b, cluster.WaitUntil(ctx, func() error {
				return database.QueryRow("SELECT id FROM notes WHERE id = ?", ids[index]).Scan(new(int64))
			}))
			return time.Now()
		}
		sentAt := waitForNote(source)
		latencies = append(latencies, waitForNote(destination).Sub(sentAt))
	}
	latency := measure.SummarizeLatency(latencies)
	b.ReportMetric(latency.P50, "median-ms")
	b.ReportMetric(latency.Maximum, "longest-ms")
}
