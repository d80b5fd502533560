package fleetreturn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	"meshdb/internal/bench/workload"
	"meshdb/internal/cluster"
	"meshdb/internal/concurrent"
	"meshdb/internal/peer"
)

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
	if err := p.joinFleet(ctx); err != nil {
		return result, err
	}
	result = BacklogResult{Name: p.Name, OperationCount: p.OperationCount}
	err = p.Plan.useWorkload([]workload.Member{p.Member}, false, func(source *workload.Workload) (err error) {
		if !p.IsServer() {
			// The offset makes the clocks of the laptops' commits follow their phases, which the oracle relies on.
			if err := p.restartNode(ctx, "--clock-offset", fmt.Sprintf("%dh", p.LaptopNumber)); err != nil {
				return err
			}
			return cmp.Or(p.commitStream(ctx, source, math.Inf(1)), p.markStage(ctx, stageWritten))
		}
		// Until every laptop has left, no server advertises an address that an offline laptop would dial.
		if _, err := p.waitForMarks(ctx, stageJoined, len(p.Plan.ListMembers())); err != nil {
			return err
		}
		if err := p.connectServer(ctx); err != nil {
			return err
		}
		result.OperationCount = p.OperationCount * p.Plan.ClinicCount
		if result.Cost, err = p.measureCost(ctx, Cost{}); err != nil {
			return err
		}
		if err := p.commitStream(ctx, source, operationRate/float64(p.Plan.ClinicCount)); err != nil {
			return err
		}
		return p.passServerStage(ctx, stageWritten)
	})
	if err == nil {
		result.Cost, err = p.measureCostWhenIdle(ctx, result.Cost)
	}
	return result, err
}

// joinFleet copies the base rows, and tells the fleet so.
func (p *Participant) joinFleet(ctx context.Context) error {
	var flags []string
	if !p.isFirstServer() {
		// The upstream server listens only once it has its own copy.
		err := cluster.WaitUntil(ctx, func() error {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", p.getUpstreamAddress())
			if err != nil {
				return err
			}
			return connection.Close()
		})
		if err := cmp.Or(err, p.Node.Join(ctx, p.Plan.Invitations[p.Name], p.getUpstreamAddress())); err != nil {
			return err
		}
		if p.IsServer() {
			flags = []string{"--peer", p.getUpstreamAddress()}
		}
	}
	if err := p.restartNode(ctx, flags...); err != nil {
		return err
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
