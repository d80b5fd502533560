package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/bench/client"
	"meshdb/internal/bench/link"
	"meshdb/internal/bench/measure"
	"meshdb/internal/cluster"
)

// warmUpDuration is how long the edits run before the timed part, to open connections.
const warmUpDuration = time.Second

// Options configures a run.
type Options struct {
	// Binary is the path of the meshdb executable.
	Binary string
	// CoreCount is the number of cores of each node, starting with the server at FirstCore. 0 pins nothing.
	CoreCount, FirstCore int
	// LaptopCoreCount replaces CoreCount for the laptops, unless it is 0.
	LaptopCoreCount int
	// EditRate is the number of edits a second on the server.
	EditRate float64
	// Tail is how long the edits continue after the sync.
	Tail time.Duration
	// Link and CutInterval describe each laptop's link. If both are zero, laptops dial the server directly.
	Link        link.Conditions
	CutInterval time.Duration
	// ProfilePrefix, if not empty, is followed by NODE.pprof in the path of each node's CPU profile.
	ProfilePrefix string
}

// listCores returns the cores of the node at nodeIndex, where the server is 0.
func (o Options) listCores(nodeIndex int) (cores []int) {
	first, count := o.FirstCore, o.CoreCount
	if nodeIndex > 0 && count > 0 {
		count = cmp.Or(o.LaptopCoreCount, count)
		first += o.CoreCount + (nodeIndex-1)*count
	}
	for offset := range count {
		cores = append(cores, first+offset)
	}
	return cores
}

// run is one timed return on a copy of a fixture.
type run struct {
	Options
	fixture *Fixture
	// nodes holds the server, then the laptops.
	nodes           []*cluster.Node
	usagesAfterSync []measure.Usage
	result          Result
}

// Run times one return on a copy of the fixture, and checks its outcome.
func (f *Fixture) Run(ctx context.Context, options Options) (Result, error) {
	directory, err := os.MkdirTemp(f.directory, "run")
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(directory)
	nodes, err := cluster.New(cluster.Options{Binary: options.Binary, Directory: directory})
	if err != nil {
		return Result{}, err
	}
	defer nodes.Close()
	r := &run{Options: options, fixture: f, result: Result{
		OperationsUp: f.OperationsUp, OperationsDown: f.OperationsDown,
		CheckedRows: f.Expectation.CountRows(), CheckedConflicts: f.Expectation.CountConflicts(),
	}}
	if err := r.startNodes(ctx, nodes); err != nil {
		return Result{}, err
	}
	edits, err := r.measureUnderLoad(ctx)
	if err != nil {
		return Result{}, err
	}
	return r.result, r.checkNodes(ctx, edits)
}

func (r *run) startNodes(ctx context.Context, nodes *cluster.Cluster) error {
	for _, name := range append([]string{serverName}, r.fixture.LaptopNames...) {
		node, err := nodes.AddNode(name)
		if err != nil {
			return err
		}
		r.nodes = append(r.nodes, node)
	}
	return cluster.ForEach(ctx, r.nodes, func(ctx context.Context, node *cluster.Node) error {
		if err := cluster.CopyDirectory(filepath.Join(r.fixture.directory, node.Name), node.Directory); err != nil {
			return err
		}
		cores := r.listCores(slices.Index(r.nodes, node))
		if len(cores) > 0 && slices.Max(cores) >= runtime.NumCPU() {
			return fmt.Errorf("cores %v are not among this machine's %d", cores, runtime.NumCPU())
		}
		options := cluster.ServeOptions{CPUs: cores}
		if r.ProfilePrefix != "" {
			options.Flags = []string{"--pprof"}
		}
		if err := node.Start(ctx, options); err != nil {
			return err
		}
		return measure.WaitUntilIdle(ctx, node.GetProcessID())
	})
}

func (r *run) measureUnderLoad(ctx context.Context) (*editLoad, error) {
	database, err := client.Open(r.nodes[0].GetSQLConfig(client.DatabaseName), editConnectionCount)
	if err != nil {
		return nil, err
	}
	defer database.Close()
	edits := startEdits(ctx, database, r.fixture.Expectation, r.EditRate)
	err = measure.Sleep(ctx, warmUpDuration)
	var start, end time.Time
	if err == nil {
		start, end, err = r.measureSync(ctx)
	}
	if err == nil {
		err = r.checkConflictCounts(ctx)
	}
	if err == nil {
		err = measure.Sleep(ctx, r.Tail)
	}
	if err := errors.Join(err, edits.stopEdits()); err != nil {
		return nil, err
	}
	r.result.AcknowledgementDuringSync = edits.summarizeLatency(start, end)
	r.result.Acknowledgement = edits.summarizeLatency(start, time.Now())
	usages, err := r.readUsages()
	for index, usage := range usages {
		node := &r.result.Nodes[index]
		node.PeakMegabytes = usage.PeakMegabytes
		node.TailCPUSeconds = usage.CPUSeconds - r.usagesAfterSync[index].CPUSeconds
	}
	return edits, err
}

func (r *run) readUsages() ([]measure.Usage, error) {
	usages := make([]measure.Usage, len(r.nodes))
	for index, node := range r.nodes {
		var err error
		if usages[index], err = measure.ReadUsage(node.GetProcessID()); err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	return usages, nil
}

// measureSync is the timed part.
func (r *run) measureSync(ctx context.Context) (start, end time.Time, err error) {
	if r.ProfilePrefix != "" {
		for _, node := range r.nodes {
			stopProfile, startErr := startProfile(node, r.ProfilePrefix+node.Name+".pprof")
			if startErr != nil {
				return start, end, startErr
			}
			defer func() { err = errors.Join(err, stopProfile()) }()
		}
	}
	before, err := r.readUsages()
	if err != nil {
		return start, end, err
	}
	transfers := make([]transfer, len(r.nodes))
	start = time.Now()
	group, syncContext := errgroup.WithContext(ctx)
	for index := 1; index < len(r.nodes); index++ {
		group.Go(func() (err error) {
			transfers[index], err = r.syncLaptop(syncContext, r.nodes[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return start, end, err
	}
	end = time.Now()
	r.usagesAfterSync, err = r.readUsages()
	for index, usage := range r.usagesAfterSync {
		r.result.Nodes = append(r.result.Nodes, NodeResult{Name: r.nodes[index].Name, CPUSeconds: usage.CPUSeconds - before[index].CPUSeconds})
	}
	r.result.addTransfers(transfers[1:], end.Sub(start), r.Link)
	return start, end, err
}
