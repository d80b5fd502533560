// Command dissemination compares the sync protocol with naive push forwarding on a simulated fleet, and
// prints the table in journal/dissemination.md. Both use the product's topology and segment encoding.
package main

import (
	"flag"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/experiments/dissemination/topology"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

const (
	siteDelay  = 40 * time.Millisecond // one way
	localDelay = time.Millisecond
	// maxStoreDelay bounds the random time that the store takes for a task, such as an fsync.
	maxStoreDelay = 2 * time.Millisecond
	valueBytes    = 100
)

// scenario is a fleet and its load.
type scenario struct {
	serverCount, nodeCount int
	// writerCount is the number of nodes that write, servers first.
	writerCount, commitsPerSecond int
	duration                      time.Duration
	// hasFailure makes one server stop answering after a second of load, without closing its connections.
	hasFailure bool
}

// strategy spreads commits between the replicas of a run.
type strategy interface {
	connect(from, to int, delay time.Duration)
	publish(writer int, written *commit.Commit)
	// count returns the bytes sent and the commits received so far.
	count() (byteCount, receivedCount int64)
}

// run is the state that both strategies share.
type run struct {
	*replicationtest.Network
	scenario
	replicas  []*replicationtest.MemoryReplica
	writtenAt map[causal.Dot]time.Duration
	latencies []time.Duration
}

func getName(index int) string { return fmt.Sprintf("node-%d", index) }

func newRun(seed uint64, chosen scenario) *run {
	r := &run{Network: replicationtest.NewNetwork(seed), scenario: chosen, writtenAt: map[causal.Dot]time.Duration{}}
	for index := range chosen.nodeCount {
		replica := replicationtest.NewMemoryReplica(getName(index), r.Random)
		replica.OnApply = func(added []*commit.Commit) error {
			for _, arrived := range added {
				r.latencies = append(r.latencies, r.Now-r.writtenAt[arrived.Dot])
			}
			return nil
		}
		r.replicas = append(r.replicas, replica)
	}
	return r
}

// connect links the servers as internal/sync/peer does, and each laptop to its clinic.
func (r *run) connect(spreader strategy) {
	for _, link := range topology.ListServerLinks(r.serverCount) {
		spreader.connect(link[0], link[1], siteDelay)
	}
	for laptop := r.serverCount; laptop < r.nodeCount; laptop++ {
		spreader.connect(laptop, laptop%r.serverCount, localDelay)
	}
}

// measure returns the cells of one strategy in a row of the table.
func (r *run) measure(spreader strategy) string {
	r.connect(spreader)
	r.Run(time.Second)
	setupBytes, _ := spreader.count()
	for end := r.Now + r.duration; r.Now < end; {
		writer := r.Random.IntN(r.writerCount)
		if r.hasFailure && writer == failingServer {
			continue
		}
		written := r.replicas[writer].Write(valueBytes)
		r.writtenAt[written.Dot] = r.Now
		spreader.publish(writer, written)
		r.Run(time.Duration(r.Random.ExpFloat64() * float64(time.Second) / float64(r.commitsPerSecond)))
	}
	deliveryCount := len(r.writtenAt) * (r.nodeCount - 1)
	r.RunUntil(10*time.Second, func() bool { return len(r.latencies) == deliveryCount })
	byteCount, receivedCount := spreader.count()
	slices.Sort(r.latencies)
	getLatency := func(fraction float64) int64 {
		return r.latencies[int(fraction*float64(len(r.latencies)-1))].Milliseconds()
	}
	arrivalCount := float64(len(r.latencies))
	return fmt.Sprintf(" %.0f | %.3f | %d / %d / %d | %.2f%% |", float64(byteCount-setupBytes)/arrivalCount, float64(receivedCount)/arrivalCount,
		getLatency(0.5), getLatency(0.99), getLatency(1), 100*arrivalCount/float64(deliveryCount))
}

func main() {
	seed := flag.Uint64("seed", 1, "seed of the load and of the store delays")
	flag.Parse()
	var scenarios []scenario
	for _, nodesPerServer := range []int{16, 1} {
		for _, nodeCount := range []int{40, 160, 640} {
			scenarios = append(scenarios, scenario{
				(nodeCount + nodesPerServer - 1) / nodesPerServer, nodeCount, nodeCount, 100, 5 * time.Second, false,
			})
		}
	}
	scenarios = append(scenarios, scenario{40, 160, 40, 12_000, 2 * time.Second, false}, scenario{40, 640, 40, 1000, 10 * time.Second, true})

	rows := make([][2]string, len(scenarios))
	var runs errgroup.Group
	runs.SetLimit(4)
	for index, chosen := range scenarios {
		runs.Go(func() error {
			pulled := newRun(*seed, chosen)
			rows[index] = [2]string{pulled.measure(newPull(pulled)), " | | | |"}
			if pushed := newRun(*seed, chosen); !chosen.hasFailure {
				rows[index][1] = pushed.measure(newPush(pushed))
			}
			return nil
		})
	}
	_ = runs.Wait() // no run returns an error
	const columns = " bytes | crossings | ms p50 / p99 / max | delivered |"
	fmt.Printf("| Nodes | Servers | Commits/s | Pull:%s Push:%s\n|---|---|---|---|---|---|---|---|---|---|---|\n", columns, columns)
	for index, chosen := range scenarios {
		fmt.Printf("| %d | %d | %d |%s%s\n", chosen.nodeCount, chosen.serverCount, chosen.commitsPerSecond, rows[index][0], rows[index][1])
	}
}
