package replication_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

var seedCount = flag.Uint64("seeds", 8, "number of seeds of each random test")

// faultyNetwork links, cuts and pauses nodes at random.
type faultyNetwork struct {
	*replicationtest.Network
	nodes []*replicationtest.Node
	ends  []*replicationtest.End
}

func (f *faultyNetwork) injectFault() {
	first, second := f.nodes[f.Random.IntN(len(f.nodes))], f.nodes[f.Random.IntN(len(f.nodes))]
	switch choice := f.Random.IntN(10); {
	case choice < 4 && first != second:
		path := []replicationtest.Path{localPath, sitePath, ruralPath, {Delay: time.Millisecond, BytesPerSecond: 20_000}}[f.Random.IntN(4)]
		f.ends = append(f.ends, f.Connect(first, second, path, choice == 0))
	case choice < 6 && len(f.ends) > 0:
		f.ends[f.Random.IntN(len(f.ends))].Cut()
	case choice == 6 && len(f.ends) > 0:
		f.ends[f.Random.IntN(len(f.ends))].Drop()
	case choice == 7:
		first.SetPaused(true)
		f.Schedule(time.Duration(f.Random.IntN(8000))*time.Millisecond, func() { first.SetPaused(false) })
	case choice == 8:
		first.MaxTaskDelay = time.Duration(1+f.Random.IntN(300)) * time.Millisecond
	}
	f.Run(time.Duration(f.Random.ExpFloat64() * float64(200*time.Millisecond)))
}

// heal links the nodes in a line, beside whatever links are left.
func (f *faultyNetwork) heal() {
	f.Run(8 * time.Second)
	for index := 1; index < len(f.nodes); index++ {
		f.ends = append(f.ends, f.Connect(f.nodes[index-1], f.nodes[index], sitePath, false))
	}
}

// requireCleanShutdown requires that no link failed for another reason than the faults, and that nothing leaks.
func (f *faultyNetwork) requireCleanShutdown(t *testing.T) {
	for _, stopped := range f.nodes {
		stopped.Step(func() { stopped.Machine.Shutdown(io.EOF) })
	}
	f.Run(10 * time.Minute)
	for _, dialled := range f.ends {
		for _, end := range []*replicationtest.End{dialled, dialled.Peer} {
			err := end.Link.GetError()
			require.True(t, err == nil || errors.Is(err, io.EOF) || errors.Is(err, replicationtest.ErrCut) ||
				errors.Is(err, replication.ErrTimeout) || errors.Is(err, replication.ErrClosedByPeer), "%v", err)
		}
	}
	for _, stopped := range f.nodes {
		require.Empty(t, stopped.Machine.DescribeResources(), stopped.Name)
	}
}

func runRandomFleet(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed, 6)
	faults := &faultyNetwork{Network: f.Network}
	for _, added := range f.nodes {
		faults.nodes = append(faults.nodes, added.Node)
	}
	for range 150 {
		index := f.Random.IntN(len(f.nodes))
		if f.Random.IntN(8) == 0 {
			f.nodes[index].OpenEpoch()
		}
		f.write(index, 1+f.Random.IntN(4), []int{10, 10, 10, 10, 10, 1000, 1000, 60_000}[f.Random.IntN(8)])
		faults.injectFault()
	}
	faults.heal()
	f.requireConvergence(5 * time.Minute)
	faults.requireCleanShutdown(t)
	for _, checked := range f.nodes {
		totals, foreignCount := checked.Machine.GetTotals(), int64(0)
		for _, held := range checked.GetLog()[1:] {
			if record, _ := checked.GetGraph().GetRecord(held.Dot.Epoch); record.Node != checked.Name {
				foreignCount++
			}
		}
		require.Equal(t, foreignCount, totals.Received-totals.Duplicates)
	}
	return f
}

func TestRandomFaultsConverge(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFleet(t, seed)
		})
	}
}

// TestRandomFaultsConvergeOnStores adds first copies, collection and state sync.
func TestRandomFaultsConvergeOnStores(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			faults := &faultyNetwork{Network: replicationtest.NewNetwork(seed)}
			var stores []*storetest.Node
			for index := range 4 {
				name := fmt.Sprintf("node-%d", index)
				stores = append(stores, storetest.NewNode(t, name))
				faults.nodes = append(faults.nodes, faults.AddNode(name, stores[index].Replica))
			}
			// Closing a store waits for the views that a failed run still holds.
			defer faults.requireCleanShutdown(t)
			schemaCommit := stores[0].ChangeSchema("CREATE TABLE notes (id INT PRIMARY KEY, body LONGTEXT)")
			faults.nodes[0].NotifyCommit()
			for step := range 100 {
				index := faults.Random.IntN(len(stores))
				if faults.Random.IntN(8) == 0 {
					_, err := stores[index].CollectGarbage(t.Context(), 0)
					require.NoError(t, err)
				} else if stores[index].GetGraph().Covers(schemaCommit) {
					body := make([]uint64, 1+faults.Random.IntN(2)*faults.Random.IntN(2000))
					for position := range body {
						body[position] = faults.Random.Uint64()
					}
					stores[index].Write(func(writer *storetest.Writer) { writer.Insert("notes", step, fmt.Sprint(body)) })
					faults.nodes[index].NotifyCommit()
				}
				faults.injectFault()
			}
			faults.heal()
			faults.Run(5 * time.Minute)
			storetest.RequireConverged(stores...)
		})
	}
}
