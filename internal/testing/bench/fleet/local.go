package fleet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/record"
)

// LocalOptions configures a run on this machine.
type LocalOptions struct {
	Cluster cluster.Options
	// PreviousBinary, unless empty, creates the cluster, and runs each node until its upgrade to Cluster.Binary during PhaseMixed.
	// The first server is upgraded at once, because only this release can make the workload's tables shared_writable.
	PreviousBinary string
	Layout         Layout
	Load           LoadOptions
	// Durations holds the length of each phase. A phase without one is skipped.
	Durations map[Phase]time.Duration
	// Faults lists the faults to inject during PhaseMixed.
	Faults []Fault
	// Link describes every connection between nodes.
	Link link.Conditions
	// ConvergenceTimeout bounds the wait for equal commit sets after each phase.
	ConvergenceTimeout time.Duration
}

// localFleet is a fleet on this machine. Every connection to a server goes through that server's link.
type localFleet struct {
	LocalOptions
	recorder *record.Recorder
	// nodes holds the servers, the laptops and the scoped laptops. links holds one link for each server.
	nodes []*cluster.Node
	links []*link.Link

	// nodeMutexes orders the faults and the upgrade of each node.
	nodeMutexes []sync.Mutex

	partitionMutex sync.Mutex
	// partitions holds the nodes that each injector has separated from the rest.
	partitions map[*injector][]*cluster.Node
}

// RunLocal starts a fleet, drives its phases and records the final states. An error means that the run
// could not be made, not that a promise was broken.
func RunLocal(ctx context.Context, recorder *record.Recorder, options LocalOptions) error {
	if err := errors.Join(options.Load.validate(), validateFaults(options.Faults)); err != nil {
		return err
	}
	nodes, err := cluster.New(cluster.Options{Binary: cmp.Or(options.PreviousBinary, options.Cluster.Binary), Directory: options.Cluster.Directory})
	if err != nil {
		return err
	}
	fleet := &localFleet{LocalOptions: options, recorder: recorder, partitions: make(map[*injector][]*cluster.Node)}
	defer func() {
		nodes.Close()
		for _, proxy := range fleet.links {
			proxy.Close()
		}
	}()
	if err := fleet.startNodes(ctx, nodes); err != nil {
		return err
	}
	endpoints := getLocalEndpoints(fleet.nodes)
	for _, phase := range []Phase{PhaseSteady, PhaseIdle, PhaseBurst, PhaseMixed} {
		if options.Durations[phase] > 0 {
			fleet.waitUntilConverged(ctx)
			if err := fleet.runPhase(ctx, endpoints, phase); err != nil {
				return err
			}
		}
	}
	fleet.waitUntilConverged(ctx)
	return RecordFinalStates(ctx, endpoints, recorder, true)
}

func (f *localFleet) startNodes(ctx context.Context, nodes *cluster.Cluster) error {
	first, err := createFirstServer(ctx, nodes, f.Layout, f.Cluster.Binary)
	if err != nil {
		return err
	}
	for _, name := range f.Layout.listNames()[1:] {
		if _, err := nodes.AddNode(name); err != nil {
			return err
		}
	}
	f.nodes = nodes.ListNodes()
	f.nodeMutexes = make([]sync.Mutex, len(f.nodes))
	if err := chooseEncryptedNodes(f.nodes[1:], f.Load.Seed); err != nil {
		return err
	}
	for _, server := range f.nodes[:f.Layout.ServerCount] {
		proxy, err := link.Listen(server.SyncAddress, f.Link)
		if err != nil {
			return err
		}
		f.links = append(f.links, proxy)
	}
	err = cluster.ForEach(ctx, f.nodes[1:], func(ctx context.Context, node *cluster.Node) error {
		return node.Enrol(ctx, first, first, listInviteFlags(node.Name)...)
	})
	if err := errors.Join(err, first.Stop(ctx)); err != nil {
		return err
	}
	return cluster.ForEach(ctx, f.nodes, func(ctx context.Context, node *cluster.Node) error { return f.startNode(ctx, node) })
}

func (f *localFleet) lockNode(node *cluster.Node) (unlock func()) {
	mutex := &f.nodeMutexes[slices.Index(f.nodes, node)]
	mutex.Lock()
	return mutex.Unlock
}

func (f *localFleet) startNode(ctx context.Context, node *cluster.Node, flags ...string) error {
	return node.Start(ctx, f.getServeOptions(node, flags...))
}

// getServeOptions describes a server that advertises and knows the first server, or a laptop that knows its clinic.
func (f *localFleet) getServeOptions(node *cluster.Node, flags ...string) cluster.ServeOptions {
	options := cluster.ServeOptions{Flags: flags}
	index := slices.Index(f.nodes, node)
	if index >= len(f.links) {
		options.Peers = []string{f.links[index%len(f.links)].GetAddress()}
	} else {
		options.Flags = append(options.Flags, "--advertise", f.links[index].GetAddress())
		if index > 0 {
			options.Peers = []string{f.links[0].GetAddress()}
		}
	}
	return options
}

// waitUntilConverged only logs a timeout, because the checker judges the final states.
func (f *localFleet) waitUntilConverged(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, f.ConvergenceTimeout)
	defer cancel()
	start := time.Now()
	if err := waitForEqualStates(ctx, f.nodes); err != nil {
		slog.Warn("the nodes did not converge", "error", err)
	} else {
		slog.Info("the nodes converged", "duration", time.Since(start).Round(time.Millisecond))
	}
}

func (f *localFleet) runPhase(ctx context.Context, endpoints []Endpoint, phase Phase) error {
	slog.Info("starting a phase", "phase", phase, "duration", f.Durations[phase])
	group, ctx := errgroup.WithContext(ctx)
	if phase == PhaseMixed {
		f.startFaults(ctx, group, f.Durations[phase])
	}
	if phase == PhaseMixed && f.PreviousBinary != "" {
		group.Go(func() error { return f.upgradeNodes(ctx, f.Durations[phase]) })
	}
	group.Go(func() error { return Load(ctx, endpoints, f.recorder, phase, f.Durations[phase], f.Load) })
	return group.Wait()
}
