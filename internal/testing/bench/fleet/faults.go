package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/record"
	"meshdb/internal/testing/bench/workload"
)

// Fault is a kind of failure that RunLocal injects.
type Fault = string

// The faults.
const (
	FaultKill  Fault = "kill"
	FaultPause Fault = "pause"
	// FaultRestore copies a node's directory, lets the node run on, then puts the copy back.
	FaultRestore Fault = "restore"
	// FaultClock restarts a node with its clock up to maximumClockOffset wrong.
	FaultClock Fault = "clock"
	// FaultKeyChange encrypts a killed node, and changes its key with a command that is killed about half of the time.
	FaultKeyChange Fault = "key-change"
	// FaultPartition splits the nodes in two. It needs Linux, as do the following faults.
	FaultPartition Fault = "partition"
	// FaultBackup restores the result of "meshdb backup", and starts the node twice with no peer in reach.
	FaultBackup Fault = "backup"
	// FaultDamage zeroes a sector of a killed node's write-ahead log, lets the node run, and then repairs it.
	FaultDamage Fault = "damage"
	// FaultAbsence disconnects the last full and the last scoped laptop for the first absenceShare of the phase.
	FaultAbsence Fault = "absence"
)

// AllFaults lists every Fault.
var AllFaults = []Fault{FaultKill, FaultPause, FaultRestore, FaultClock, FaultKeyChange, FaultPartition, FaultBackup, FaultDamage, FaultAbsence}

const (
	maximumFaultDuration = 4 * time.Second
	maximumClockOffset   = 3 * 365 * 24 * time.Hour
	absenceShare         = 0.6
	// nodesPerInjector sets the share of nodes that can be failing at once.
	nodesPerInjector = 6
	// recoveryTimeout fails the run if a node does not serve again after a fault.
	recoveryTimeout = 2 * time.Minute
)

func validateFaults(faults []Fault) error {
	for _, fault := range faults {
		if !slices.Contains(AllFaults, fault) {
			return fmt.Errorf("unknown fault %q: expected one of %v", fault, AllFaults)
		}
	}
	return nil
}

// injector injects faults one after another, and undoes each before it returns.
type injector struct {
	*localFleet
	random *rand.Rand
	// ended is done when no further fault should start.
	ended context.Context
}

// startFaults injects faults in group for duration. Each injector has nodes of its own.
func (f *localFleet) startFaults(ctx context.Context, group *errgroup.Group, duration time.Duration) {
	startInjector := func(index int, inject func(*injector) error) {
		group.Go(func() error {
			ended, cancel := context.WithTimeout(ctx, duration)
			defer cancel()
			for i := (&injector{f, rand.New(rand.NewPCG(f.Load.Seed, uint64(index))), ended}); i.waitRandomly(); {
				if err := inject(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	injectorCount := (len(f.nodes) + nodesPerInjector - 1) / nodesPerInjector
	if slices.Contains(f.Faults, FaultPartition) {
		startInjector(injectorCount, (*injector).partitionNodes)
	}
	for _, end := range slices.Compact([]int{len(f.nodes) - f.Layout.ScopedLaptopCount, len(f.nodes)}) {
		if !slices.Contains(f.Faults, FaultAbsence) || end == len(f.links) && end < len(f.nodes) {
			continue
		}
		group.Go(func() error {
			i, absent := &injector{localFleet: f}, f.nodes[end-1:end]
			defer i.recordFault(absent[0].Name, FaultAbsence)()
			return i.runPartitioned(absent, func() error { return concurrent.Sleep(ctx, time.Duration(absenceShare*float64(duration))) })
		})
	}
	nodeFaults := slices.DeleteFunc(slices.Clone(f.Faults), func(fault Fault) bool { return fault == FaultPartition || fault == FaultAbsence })
	for index := 0; index < injectorCount && len(nodeFaults) > 0; index++ {
		startInjector(index, func(i *injector) error {
			ownNodeCount := (len(f.nodes) - index + injectorCount - 1) / injectorCount
			// The servers come first, and the skew fails them more often than the laptops.
			node := f.nodes[index+injectorCount*workload.DrawSkewed(i.random, ownNodeCount, 0.7)]
			fault := nodeFaults[i.random.IntN(len(nodeFaults))]
			if err := i.injectFault(ctx, node, fault); err != nil {
				return fmt.Errorf("fault %s on %s: %w", fault, node.Name, err)
			}
			return nil
		})
	}
}

// waitRandomly reports false if the faults have ended.
func (i *injector) waitRandomly() bool {
	return concurrent.Sleep(i.ended, time.Duration(i.random.Int64N(int64(maximumFaultDuration)))) == nil
}

// recordFault returns a function that records a fault as lasting from this call until that one.
func (i *injector) recordFault(node, description string) func() {
	operation := &record.Operation{
		ID: i.recorder.NewID(), Node: node, Phase: string(PhaseMixed), Kind: record.KindFault, Target: description, Start: record.GetTime(),
	}
	return func() { i.recorder.RecordResponse(operation, record.Acknowledged, nil) }
}

func (i *injector) injectFault(ctx context.Context, node *cluster.Node, fault Fault) error {
	defer i.lockNode(node)()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if node.GetProcessID() == 0 {
		return fmt.Errorf("the node exited by itself; see %s", node.LogPath)
	}
	defer i.recordFault(node.Name, fault)()
	switch fault {
	case FaultPause:
		if err := node.Pause(); err != nil {
			return err
		}
		i.waitRandomly()
		return node.Resume()
	case FaultRestore:
		return i.restoreCopy(ctx, node)
	case FaultBackup:
		return i.restoreBackup(ctx, node)
	case FaultDamage:
		return i.damageNode(ctx, node)
	case FaultKeyChange:
		return i.changeKey(ctx, node)
	case FaultClock:
		if err := node.Stop(ctx); err != nil {
			return err
		}
		offset := time.Duration(i.random.Int64N(int64(2*maximumClockOffset))) - maximumClockOffset
		return i.startNode(ctx, node, "--clock-offset="+offset.Truncate(time.Second).String())
	}
	if err := node.Kill(); err != nil {
		return err
	}
	i.waitRandomly()
	return i.startNode(ctx, node)
}
