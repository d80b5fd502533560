package reconcile

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/app/ports"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
)

// WarmUpDuration is how long the edits run before the timed part, to open connections.
const WarmUpDuration = time.Second

// run is one timed return on a copy of a fixture.
type run struct {
	Options
	fixture     *Fixture
	expectation *oracle.Expectation
	// nodes holds the server, the laptops and, unless it is nil, the linked server.
	nodes, laptops       []*cluster.Node
	server, linkedServer *cluster.Node
	databases            map[*cluster.Node]*sql.DB
	sharedRoute          link.Route

	edits *EditLoad
	// spareTargets takes the edits after FaultDestroy.
	spareTargets []*editTarget
	// prescription is nil in a run without photos.
	prescription *editTarget
	// lastCommitIDs is the result of readLastCommitIDs.
	lastCommitIDs []string

	outage              outage
	finishedLaptopCount atomic.Int64
	// killedUsage is that of the server's process that a Fault ended.
	killedUsage     measure.Usage
	usagesAfterSync []measure.Usage
	result          Result
}

// Run times one return on a copy of the fixture, and checks its outcome.
func (f *Fixture) Run(ctx context.Context, options Options) (Result, error) {
	if err := f.ValidateOptions(options); err != nil {
		return Result{}, err
	}
	r := &run{
		Options: options, fixture: f, expectation: f.Expectation, databases: map[*cluster.Node]*sql.DB{},
		sharedRoute: link.Conditions{BitsPerSecond: options.SharedBitsPerSecond}.NewRoute(),
		outage:      outage{make(chan struct{}), make(chan struct{})},
		result:      Result{OperationsUp: f.OperationsUp, OperationsDown: f.OperationsDown, Scope: f.Scope, Fault: options.Fault},
	}
	if r.Fault != "" {
		r.result.FaultSeconds = r.FaultDelay.Seconds()
	}
	err := f.RunOnCopy(ctx, options, func(nodes *cluster.Cluster) error { return r.measureAndCheck(ctx, nodes.ListNodes()) })
	if r.result.CheckedConflicts = r.expectation.CountConflicts(); !r.EndsAfterWait {
		r.result.CheckedRows = r.expectation.CountRows()
	}
	return r.result, err
}

func (r *run) measureAndCheck(ctx context.Context, nodes []*cluster.Node) (err error) {
	r.nodes, r.server, r.laptops = nodes, nodes[0], nodes[1:1+len(r.fixture.LaptopNames)]
	if r.fixture.Specification.HasLinkedServer {
		r.linkedServer = nodes[len(nodes)-1]
	}
	for _, node := range nodes {
		database, err := client.Open(node.GetSQLConfig(client.DatabaseName), EditConnectionCount)
		if err != nil {
			return err
		}
		defer database.Close()
		r.databases[node] = database
	}
	if r.edits = newEditLoad(r.expectation, r.outage); r.isLaterSync() {
		if err := r.prepareLaterSync(ctx); err != nil {
			return err
		}
	}
	if r.Fault == FaultDestroy {
		r.spareTargets = r.edits.reserveSpareTargets()
	}
	if r.lastCommitIDs, err = r.readLastCommitIDs(ctx); err != nil {
		return err
	}
	if r.IsCold {
		if err := r.evictFiles(ctx); err != nil {
			return err
		}
	}
	if err := r.measureUnderLoad(ctx); err != nil || r.EndsAfterWait {
		return err
	}
	return r.checkNodes(ctx)
}

// listSurvivingServers returns the servers that run at the end. The laptops' last sync is with the first.
func (r *run) listSurvivingServers() []*cluster.Node {
	return slices.DeleteFunc([]*cluster.Node{r.server, r.linkedServer}, func(node *cluster.Node) bool {
		return node == nil || node == r.server && r.Fault == FaultDestroy
	})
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
	unusedPorts, err := ports.ReserveBlock()
	if err != nil {
		return err
	}
	defer func() { _ = unusedPorts.Release() }()
	if err := f.startNodes(ctx, options, nodes, unusedPorts); err != nil {
		return err
	}
	return action(nodes)
}

func (f *Fixture) startNodes(ctx context.Context, options Options, nodes *cluster.Cluster, unusedPorts ports.Block) error {
	if err := f.addNodes(nodes); err != nil {
		return err
	}
	return cluster.ForEach(ctx, nodes.ListNodes(), func(ctx context.Context, node *cluster.Node) error {
		if err := cluster.CopyDirectory(filepath.Join(f.directory, node.Name), node.Directory); err != nil {
			return err
		}
		if options.IsEncrypted {
			if err := node.Encrypt(ctx); err != nil {
				return err
			}
		}
		serveOptions := cluster.ServeOptions{CPUs: options.ListCores(slices.Index(nodes.ListNodes(), node))}
		switch node.Name {
		case serverName:
			serveOptions.Wrapper, serveOptions.Flags = getFsyncDelayWrapper(options.FsyncDelay), f.listServerFlags(unusedPorts.GetAddress(0), options.AdvertisesServers || options.PhotoCount > 0)
		case linkedServerName:
			// Neither server advertises its sync address, because the laptops would then dial it past their proxies.
			serveOptions.CPUs, serveOptions.Peers = options.listLinkedServerCores(len(f.LaptopNames)), []string{nodes.ListNodes()[0].SyncAddress}
			serveOptions.Flags = f.listServerFlags(unusedPorts.GetAddress(1), options.AdvertisesServers || options.PhotoCount > 0)
		}
		if options.ProfilePrefix != "" {
			serveOptions.Flags = append(serveOptions.Flags, "--pprof")
		}
		if err := validateCores(ctx, serveOptions.CPUs); err != nil {
			return err
		}
		start := node.StartOnFreePorts
		if node.Name == serverName && f.Specification.HasLinkedServer {
			start = node.Start // the linked server has its address
		}
		if err := start(ctx, serveOptions); err != nil {
			return err
		}
		return f.waitUntilIdle(ctx, node)
	})
}

func (r *run) measureUnderLoad(ctx context.Context) error {
	runtime.GC() // a collection of the expectation's heap would delay the schedule
	start, err := r.startLoad(ctx)
	var end time.Time
	if err == nil {
		start, end, err = r.measureSync(ctx, start)
	}
	if err == nil {
		err = r.checkConflictCounts(ctx)
	}
	if err == nil {
		err = concurrent.Sleep(ctx, r.Tail)
	}
	if err := errors.Join(err, r.edits.StopEdits()); err != nil {
		return err
	}
	r.result.AcknowledgementDuringSync = r.edits.SummarizeLatency(start, end)
	if r.result.WaitSeconds > 0 {
		r.result.AcknowledgementDuringWait = r.edits.SummarizeLatency(start, start.Add(time.Duration(r.result.WaitSeconds*float64(time.Second))))
	}
	r.result.Acknowledgement = r.edits.SummarizeLatency(start, time.Now())
	usages, err := r.readUsages()
	for index, usage := range usages {
		node := &r.result.Nodes[index]
		node.PeakMegabytes = usage.PeakMegabytes
		node.WrittenMegabytes += usage.WrittenMegabytes - r.usagesAfterSync[index].WrittenMegabytes
		node.TailCPUSeconds = usage.CPUSeconds - r.usagesAfterSync[index].CPUSeconds
	}
	return err
}

func (r *run) readUsages() ([]measure.Usage, error) {
	usages := make([]measure.Usage, len(r.nodes))
	for index, node := range r.nodes {
		if node.GetProcessID() == 0 {
			continue
		}
		var err error
		if usages[index], err = measure.ReadUsage(node.GetProcessID()); err != nil {
			return nil, fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	usages[0].AddEarlierProcess(r.killedUsage)
	return usages, nil
}

// measureSync is the timed part. It has begun at serverStart, unless that is zero.
func (r *run) measureSync(ctx context.Context, serverStart time.Time) (start, end time.Time, err error) {
	if r.ProfilePrefix != "" {
		for _, node := range r.nodes {
			if node.GetProcessID() == 0 || node == r.server && r.Fault != "" { // its process does not last for the whole sync
				continue
			}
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
	transfers := make([]transfer, len(r.laptops))
	if start = time.Now(); !serverStart.IsZero() {
		start, before[0], r.result.ServerStartSeconds = serverStart, measure.Usage{}, start.Sub(serverStart).Seconds()
	}
	group, syncContext := errgroup.WithContext(ctx)
	for index, laptop := range r.laptops {
		group.Go(func() error {
			return r.returnLaptop(syncContext, laptop, time.Duration(index)*r.ArrivalInterval, &transfers[index])
		})
	}
	if r.Fault != "" {
		group.Go(func() error { return r.injectFault(syncContext) })
	}
	if r.lastCommitIDs != nil && r.ArrivalInterval == 0 {
		group.Go(func() error { return r.measureWait(syncContext, start) })
	}
	if r.RecordsTimeline {
		group.Go(func() error { return r.recordTimeline(syncContext, start, transfers) })
	}
	if r.prescription != nil {
		group.Go(func() error { return r.measurePrescription(syncContext, start) })
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errWaitEnded) {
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
	r.result.addTransfers(transfers, end.Sub(start), r.Link)
	return start, end, err
}
