package fleetreturn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/sync/peer"
	"meshdb/internal/testing/bench/workload"
)

const dialTimeout = 5 * time.Second

// BacklogResult is a member's cost while the backlogs were written. On a server, that is the cost of live traffic.
type BacklogResult struct {
	Name string `json:"name"`
	// OperationCount is the number of operations that the node made or received.
	OperationCount int `json:"operation_count"`
	Cost
}

func (r BacklogResult) String() string {
	millions := float64(r.OperationCount) / 1e6
	return fmt.Sprintf("backlog on %s: per million operations, %.0f CPU s, %.0f MB written, %.1f MB received\n",
		r.Name, r.CPUSeconds/millions, r.WrittenMegabytes/millions, float64(r.BytesReceived)/1e6/millions)
}

// WriteBacklog joins the fleet and commits the member's stream: a laptop's offline, and a server's while connected to
// the other servers, which together make operationRate operations a second.
func (p *Participant) WriteBacklog(ctx context.Context, operationRate float64) (result BacklogResult, err error) {
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(directory)
	source, err := workload.GenerateMemberStream(directory, p.Plan.FleetOptions, p.Member)
	if err != nil {
		return result, err
	}
	if err := p.joinFleet(ctx); err != nil {
		return result, err
	}
	result = BacklogResult{Name: p.Name, OperationCount: p.OperationCount}
	if p.IsServer() {
		result.OperationCount *= p.Plan.ClinicCount
		result.Cost, err = p.writeServerBacklog(ctx, source, operationRate/float64(p.Plan.ClinicCount))
	} else {
		err = p.writeLaptopBacklog(ctx, source)
	}
	if err == nil {
		result.Cost, err = p.measureCostWhenIdle(ctx, result.Cost)
	}
	return result, err
}

func (p *Participant) writeLaptopBacklog(ctx context.Context, source *workload.Workload) error {
	// The offset makes the clocks of the laptops' commits follow their phases, which the oracle relies on.
	if err := p.restartNode(ctx, "--clock-offset", fmt.Sprintf("%dh", p.LaptopNumber)); err != nil {
		return err
	}
	if err := p.commitStream(ctx, source, math.Inf(1)); err != nil {
		return err
	}
	return p.markStage(ctx, stageWritten)
}

// writeServerBacklog returns the cost of the node's process before the first transaction.
func (p *Participant) writeServerBacklog(ctx context.Context, source *workload.Workload, operationRate float64) (initialCost Cost, err error) {
	// Until every laptop has left, no server advertises an address that an offline laptop would dial.
	for _, members := range [][]workload.Member{p.Plan.listLaptops(), p.Plan.listServers()} {
		if _, err := p.waitForMarks(ctx, stageJoined, members); err != nil {
			return initialCost, err
		}
	}
	if err := cmp.Or(p.markStage(ctx, stageClosed), p.connectServer(ctx)); err != nil {
		return initialCost, err
	}
	if initialCost, err = p.measureCost(ctx, Cost{}); err != nil {
		return initialCost, err
	}
	if err := p.commitStream(ctx, source, operationRate); err != nil {
		return initialCost, err
	}
	return initialCost, p.passServerStage(ctx, stageJoined, stageWritten)
}

// copyBase enrols the node through its upstream server, which listens only once it has its own copy.
func (p *Participant) copyBase(ctx context.Context) error {
	startedAt := time.Now()
	err := cluster.WaitUntil(ctx, func() error {
		connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", p.getUpstreamAddress())
		if err != nil {
			p.bypassesUpstream = p.IsServer() && time.Since(startedAt) > p.MemberTimeout/2
			return err
		}
		return connection.Close()
	})
	if err != nil {
		return err
	}
	return p.Node.Join(ctx, p.Plan.Invitations[p.Name], p.getUpstreamAddress())
}

// joinFleet copies the base rows, and tells the fleet so.
func (p *Participant) joinFleet(ctx context.Context) error {
	var flags []string
	if !p.isFirstServer() {
		if err := p.copyBase(ctx); err != nil {
			return err
		}
		if p.IsServer() {
			flags = []string{"--peer", p.getUpstreamAddress()}
		}
	}
	if err := p.restartNode(ctx, flags...); err != nil {
		return err
	}
	closed := marks{}
	if err := p.readMarks(ctx, stageClosed, closed); err != nil {
		return err
	}
	if len(closed) > 0 {
		return fmt.Errorf("member %s joined after the servers had waited %s for it", p.Name, p.MemberTimeout)
	}
	if err := p.markStage(ctx, stageJoined); err != nil || p.IsServer() {
		return err
	}
	_, err := p.Node.GetClient().SyncWith(ctx, p.getUpstreamAddress())
	// A server restarts as soon as it shows every member's mark, which can be before the sync that brought the last one ends.
	if err != nil && strings.Contains(err.Error(), peer.ErrClosed.Error()) {
		return nil
	}
	return err
}

func (p *Participant) commitStream(ctx context.Context, source *workload.Workload, operationRate float64) error {
	scheduler, due := workload.NewScheduler(ctx), time.Now()
	for transaction, err := range source.ReadStream(p.Name) {
		if err = cmp.Or(err, concurrent.Sleep(ctx, time.Until(due))); err != nil || scheduler.HasFailed() {
			return errors.Join(err, scheduler.Wait())
		}
		scheduler.StartTransaction(p.database, transaction)
		due = due.Add(time.Duration(float64(len(transaction)) / operationRate * float64(time.Second)))
	}
	return scheduler.Wait()
}
