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

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
)

// WarmUpDuration is how long the edits run before the timed part, to open connections.
const WarmUpDuration = time.Second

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
	// IsCold evicts each node's files from the page cache once it has started.
	IsCold bool
	// ProfilePrefix, if not empty, is followed by NODE.pprof in the path of each node's CPU profile.
	ProfilePrefix string
}

// ListCores returns the cores of the node at nodeIndex, where the server is 0.
func (o Options) ListCores(nodeIndex int) (cores []int) {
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
	r := &run{Options: options, fixture: f, result: Result{
		OperationsUp: f.OperationsUp, OperationsDown: f.OperationsDown,
		CheckedRows: f.Expectation.CountRows(), CheckedConflicts: f.Expectation.CountConflicts(),
	}}
	err := f.RunOnCopy(ctx, options, func(nodes *cluster.Cluster) error {
		r.nodes = nodes.ListNodes()
		edits, err := r.measureUnderLoad(ctx)
		if err != nil {
			return err
		}
		return r.checkNodes(ctx, edits)
	})
	return r.result, err
}

// RunOnCopy starts a copy of the fixture, calls action with its idle nodes, of which the first is the
// server, and deletes the copy.
func (f *Fixture) RunOnCopy(ctx context.Context, options Options, action func(*cluster.Cluster) error) error {
	directory, err := os.MkdirTemp(f.directory, "run")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	nodes, err := cluster.New(cluster.Options{Binary: options.Binary, Directory: directory})
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := f.startNodes(ctx, options, nodes); err != nil {
		return err
	}
	return action(nodes)
}

func (f *Fixture) startNodes(ctx context.Context, options Options, nodes *cluster.Cluster) error {
	for _, name := range append([]string{serverName}, f.LaptopNames...) {
		if _, err := nodes.AddNode(name); err != nil {
			return err
		}
	}
	return cluster.ForEach(ctx, nodes.ListNodes(), func(ctx context.Context, node *cluster.Node) error {
		if err := cluster.CopyDirectory(filepath.Join(f.directory, node.Name), node.Directory); err != nil {
			return err
		}
		cores := options.ListCores(slices.Index(nodes.ListNodes(), node))
		if len(cores) > 0 && slices.Max(cores) >= runtime.NumCPU() {
			return fmt.Errorf("cores %v are not among this machine's %d", cores, runtime.NumCPU())
		}
		serveOptions := cluster.ServeOptions{CPUs: cores}
		if options.ProfilePrefix != "" {
			serveOptions.Flags = []string{"--pprof"}
		}
		if err := node.Start(ctx, serveOptions); err != nil {
			return err
		}
		if err := measure.WaitUntilIdle(ctx, node.GetProcessID()); err != nil || !options.IsCold {
			return err
		}
		return measure.EvictFiles(node.Directory)
	})
}

func (r *run) measureUnderLoad(ctx context.Context) (*EditLoad, error) {
	database, err := client.Open(r.nodes[0].GetSQLConfig(client.DatabaseName), EditConnectionCount)
	if err != nil {
		return nil, err
	}
	defer database.Close()
	edits := StartEdits(ctx, database, r.fixture.Expectation, r.EditRate)
	err = concurrent.Sleep(ctx, WarmUpDuration)
	var start, end time.Time
	if err == nil {
		start, end, err = r.measureSync(ctx)
	}
	if err == nil {
		err = r.checkConflictCounts(ctx)
	}
	if err == nil {
		err = concurrent.Sleep(ctx, r.Tail)
	}
	if err := errors.Join(err, edits.StopEdits()); err != nil {
		return nil, err
	}
	r.result.AcknowledgementDuringSync = edits.SummarizeLatency(start, end)
	r.result.Acknowledgement = edits.SummarizeLatency(start, time.Now())
	usages, err := r.readUsages()
	for index, usage := range usages {
		node := &r.result.Nodes[index]
		node.PeakMegabytes = usage.PeakMegabytes
		node.WrittenMegabytes += usage.WrittenMegabytes - r.usagesAfterSync[index].WrittenMegabytes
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
			stopProfile, startErr := measure.StartProfile(node, r.ProfilePrefix+node.Name+".pprof")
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
		r.result.Nodes = append(r.result.Nodes, NodeResult{
			Name: r.nodes[index].Name, CPUSeconds: usage.CPUSeconds - before[index].CPUSeconds,
			ReadMegabytes: usage.ReadMegabytes - before[index].ReadMegabytes, WrittenMegabytes: usage.WrittenMegabytes - before[index].WrittenMegabytes,
		})
	}
	r.result.addTransfers(transfers[1:], end.Sub(start), r.Link)
	return start, end, err
}
