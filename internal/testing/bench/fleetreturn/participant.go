package fleetreturn

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/sync/peer"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

const connectionCount = 32

// Participant runs the steps of one member. Each step starts the node and leaves it running.
type Participant struct {
	workload.Member
	Plan *Plan
	Node *cluster.Node
	// ServerAddresses holds the address at which other members reach the server of each clinic.
	ServerAddresses []string
	// ServeOptions can pin the node and add flags.
	ServeOptions cluster.ServeOptions
	// MemberTimeout bounds each wait for members that may have failed.
	MemberTimeout time.Duration

	// bypassesUpstream makes a server use the first server, because the one above it in the tree did not answer.
	bypassesUpstream bool
	// localServerAddress, if not empty, is the address of the server inside its clinic.
	localServerAddress string
	database           *sql.DB
}

// getUpstreamAddress returns the address of a laptop's server, or for a server that of an earlier one. The servers
// form a tree, so that none serves many first copies.
func (p *Participant) getUpstreamAddress() string {
	if p.bypassesUpstream {
		return p.ServerAddresses[0]
	}
	if p.IsServer() {
		return p.ServerAddresses[p.ClinicIndex/4]
	}
	return cmp.Or(p.localServerAddress, p.ServerAddresses[p.ClinicIndex])
}

func (p *Participant) isFirstServer() bool { return p.IsServer() && p.ClinicIndex == 0 }

// restartNode starts the node with flags, after stopping it if it runs.
func (p *Participant) restartNode(ctx context.Context, flags ...string) (err error) {
	options := p.ServeOptions
	options.Flags = append(flags, options.Flags...)
	if err := p.StopNode(ctx); err != nil {
		return err
	}
	if err := p.Node.Start(ctx, options); err != nil {
		return err
	}
	p.database, err = client.Open(p.Node.GetSQLConfig(client.DatabaseName), connectionCount)
	return err
}

// connectServer restarts a server as a member of the mesh of servers.
func (p *Participant) connectServer(ctx context.Context) error {
	flags := []string{"--advertise", p.ServerAddresses[p.ClinicIndex]}
	if !p.isFirstServer() {
		flags = append(flags, "--peer", p.getUpstreamAddress())
	}
	return p.restartNode(ctx, flags...)
}

// StopNode stops the node if it runs.
func (p *Participant) StopNode(ctx context.Context) error {
	if p.database != nil {
		p.database.Close()
	}
	return p.Node.Stop(ctx)
}

// Cost is what a node used in an interval.
type Cost struct {
	CPUSeconds       float64 `json:"cpu_seconds"`
	WrittenMegabytes float64 `json:"written_mb"`
	PeakMegabytes    float64 `json:"peak_memory_mb"`
	peer.Traffic
}

func (c Cost) getDuplicatePercent() float64 {
	return 100 * float64(c.DuplicateCommitsReceived) / float64(max(1, c.CommitsReceived-c.DuplicateCommitsReceived))
}

// measureCost returns what the node's process has used beyond earlier.
func (p *Participant) measureCost(ctx context.Context, earlier Cost) (Cost, error) {
	usage, usageErr := measure.ReadUsage(p.Node.GetProcessID())
	status, statusErr := p.Node.GetClient().GetStatus(ctx)
	return Cost{
		usage.CPUSeconds - earlier.CPUSeconds, usage.WrittenMegabytes - earlier.WrittenMegabytes, usage.PeakMegabytes,
		peer.Traffic{
			BytesSent: status.BytesSent - earlier.BytesSent, BytesReceived: status.BytesReceived - earlier.BytesReceived,
			CommitsSent: status.CommitsSent - earlier.CommitsSent, CommitsReceived: status.CommitsReceived - earlier.CommitsReceived,
			DuplicateCommitsReceived: status.DuplicateCommitsReceived - earlier.DuplicateCommitsReceived,
		},
	}, errors.Join(usageErr, statusErr)
}

// waitUntilIdle waits for the node's compactions, or for timeout.
func (p *Participant) waitUntilIdle(ctx context.Context, timeout time.Duration) error {
	idleContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := measure.WaitUntilIdle(idleContext, p.Node.GetProcessID()); idleContext.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

// measureCostWhenIdle is measureCost after the compactions that follow.
func (p *Participant) measureCostWhenIdle(ctx context.Context, earlier Cost) (Cost, error) {
	if err := cmp.Or(concurrent.Sleep(ctx, measure.CompactionDelay), p.waitUntilIdle(ctx, p.MemberTimeout)); err != nil {
		return Cost{}, err
	}
	return p.measureCost(ctx, earlier)
}
