package fleetreturn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

const (
	// completeFileName is written when every member of a local fixture has its backlog.
	completeFileName = "complete"
	// localMemberTimeout never expires, because on one machine a member's failure ends the run.
	localMemberTimeout    = 24 * time.Hour
	localCheckConcurrency = 4
)

// LocalOptions configures a fleet whose nodes all run on this machine.
type LocalOptions struct {
	// Cluster names the executable, and the directory of the fixture: the stopped nodes with their backlogs.
	Cluster cluster.Options
	// ServerCoreCount and LaptopCoreCount pin the nodes, which share cores once there are too few. 0 pins nothing.
	ServerCoreCount, LaptopCoreCount int
	Links                            LinkRates
	RoundTrip                        time.Duration
	// The first EditingServerCount servers each take EditRate edits a second.
	EditingServerCount int
	EditRate           float64
	Traffic            TrafficOptions
	// FreezeAfter, unless 0, is when the first server stops answering. It continues after FreezeDuration.
	FreezeAfter, FreezeDuration time.Duration
	// ProfileDirectory, if not empty, receives each node's CPU profile and log.
	ProfileDirectory string
}

// localFleet is the participants of one step.
type localFleet struct {
	*cluster.Cluster
	participants []*Participant
	// serverAddresses is shared by the participants.
	serverAddresses []string
}

func (p *Plan) newLocalFleet(options LocalOptions) (*localFleet, error) {
	nodes, err := cluster.New(options.Cluster)
	if err != nil {
		return nil, err
	}
	fleet, nextCore := &localFleet{Cluster: nodes, serverAddresses: make([]string, p.ClinicCount)}, 0
	for _, member := range p.ListMembers() {
		node, err := nodes.AddNode(member.Name)
		if err != nil {
			return nil, errors.Join(err, nodes.Close())
		}
		participant, coreCount := &Participant{Member: member, Plan: p, Node: node, ServerAddresses: fleet.serverAddresses}, options.LaptopCoreCount
		if member.IsServer() {
			fleet.serverAddresses[member.ClinicIndex], coreCount = node.SyncAddress, options.ServerCoreCount
		}
		participant.localServerAddress, participant.MemberTimeout = fleet.serverAddresses[member.ClinicIndex], localMemberTimeout
		for range min(coreCount, runtime.NumCPU()) {
			participant.ServeOptions.CPUs = append(participant.ServeOptions.CPUs, nextCore%runtime.NumCPU())
			nextCore++
		}
		if options.ProfileDirectory != "" {
			participant.ServeOptions.Flags, node.LogPath = []string{"--pprof"}, filepath.Join(options.ProfileDirectory, node.Name+".log")
		}
		fleet.participants = append(fleet.participants, participant)
	}
	return fleet, nil
}

// runStep calls step for all participants at once, since they wait for each other. The first error cancels ctx.
func runStep[R any](ctx context.Context, cancel context.CancelCauseFunc, fleet *localFleet, step func(*Participant) (R, error)) ([]R, error) {
	results := make([]R, len(fleet.participants))
	var group sync.WaitGroup
	for index, participant := range fleet.participants {
		group.Go(func() {
			var err error
			if results[index], err = step(participant); err != nil {
				cancel(fmt.Errorf("member %s: %w", participant.Name, err))
			}
		})
	}
	group.Wait()
	return results, context.Cause(ctx)
}

// CreateFixture prepares a fleet in a directory that is empty or absent, and returns the servers' results.
func CreateFixture(ctx context.Context, options LocalOptions, fleetOptions workload.FleetOptions, operationRate float64) ([]BacklogResult, error) {
	if entries, _ := os.ReadDir(options.Cluster.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("fixture directory %s is not empty and holds no complete fixture", options.Cluster.Directory)
	}
	plan, err := Prepare(ctx, options.Cluster, fleetOptions)
	if err != nil {
		return nil, err
	}
	fleet, err := plan.newLocalFleet(options)
	if err != nil {
		return nil, err
	}
	defer fleet.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	results, err := runStep(ctx, cancel, fleet, func(p *Participant) (BacklogResult, error) { return p.WriteBacklog(ctx, operationRate) })
	for _, participant := range fleet.participants {
		err = cmp.Or(err, participant.StopNode(ctx))
	}
	if err != nil {
		return nil, err
	}
	return results[:plan.ClinicCount], os.WriteFile(filepath.Join(options.Cluster.Directory, completeFileName), nil, 0o600)
}

// HasFixture reports whether CreateFixture has completed in directory.
func HasFixture(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, completeFileName))
	return err == nil
}

// RunLocal times one return on a copy of the fixture, and checks its outcome.
func (p *Plan) RunLocal(ctx context.Context, options LocalOptions) (report Report, err error) {
	fixtureDirectory := options.Cluster.Directory
	if options.Cluster.Directory, err = os.MkdirTemp(fixtureDirectory, "run"); err != nil {
		return report, err
	}
	defer os.RemoveAll(options.Cluster.Directory)
	fleet, err := p.newLocalFleet(options)
	if err != nil {
		return report, err
	}
	defer fleet.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = cluster.ForEach(ctx, fleet.ListNodes(), func(_ context.Context, node *cluster.Node) error {
		return cluster.CopyDirectory(filepath.Join(fixtureDirectory, node.Name), node.Directory)
	})
	if err := cmp.Or(err, fleet.startLinks(ctx, options)); err != nil {
		return report, err
	}
	results, err := fleet.measureReturn(ctx, cancel, options)
	if err != nil {
		return report, err
	}
	checks := make([]ClinicCheck, p.ClinicCount)
	var group errgroup.Group
	group.SetLimit(localCheckConcurrency)
	for index := range checks {
		group.Go(func() (err error) {
			checks[index], err = fleet.participants[index].CheckClinic(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return report, err
	}
	report = p.BuildReport(results, checks, options.Links)
	return report, report.GetError()
}

func (f *localFleet) measureReturn(ctx context.Context, cancel context.CancelCauseFunc, options LocalOptions) ([]MemberResult, error) {
	var linkUp time.Time
	var readyCount atomic.Int64
	var cleanups []func() error
	allReady, setReady := context.WithCancel(ctx)
	defer setReady()
	getLinkUpTime := func() time.Time {
		if readyCount.Add(1) == int64(len(f.participants)) {
			cleanups = f.startProfiles(options.ProfileDirectory)
			linkUp = time.Now().Add(WarmUpDuration)
			var faults errgroup.Group
			faults.Go(func() error { return f.freezeFirstServer(ctx, linkUp, options) })
			cleanups = append(cleanups, faults.Wait)
			setReady()
		}
		if <-allReady.Done(); ctx.Err() != nil {
			return time.Time{}
		}
		return linkUp
	}
	results, err := runStep(ctx, cancel, f, func(p *Participant) (MemberResult, error) {
		memberOptions := ReturnOptions{
			GetLinkUpTime: getLinkUpTime, ReadyDeadline: time.Now().Add(localMemberTimeout), MeasuresStalls: options.FreezeAfter > 0, Traffic: options.Traffic,
		}
		if p.ClinicIndex < options.EditingServerCount {
			memberOptions.EditRate = options.EditRate
		}
		return p.MeasureReturn(ctx, memberOptions)
	})
	for _, cleanup := range cleanups {
		err = cmp.Or(err, cleanup())
	}
	return results, err
}

// startProfiles returns the functions that end the profiles, or report why they could not start.
func (f *localFleet) startProfiles(directory string) (stops []func() error) {
	if directory == "" {
		return nil
	}
	for _, node := range f.ListNodes() {
		stop, err := measure.StartProfile(node, filepath.Join(directory, node.Name+".pprof"))
		if err != nil {
			stop = func() error { return err }
		}
		stops = append(stops, stop)
	}
	return stops
}
