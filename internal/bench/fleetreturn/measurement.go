package fleetreturn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/api"
	"meshdb/internal/bench/client"
	"meshdb/internal/bench/link"
	"meshdb/internal/bench/measure"
	"meshdb/internal/bench/workload"
	"meshdb/internal/cluster"
	"meshdb/internal/concurrent"
)

// WarmUpDuration is how long the servers' edits run before link-up. Its second half gives the rate of live traffic.
const WarmUpDuration = 6 * time.Second

// MemberResult is what one member saw of a return. Times are seconds since link-up.
type MemberResult struct {
	workload.Member
	// SyncSeconds is when a laptop and its server each showed what the other had held.
	SyncSeconds float64 `json:"sync_seconds,omitempty"`
	// UploadedBytes is what it had sent by then.
	UploadedBytes int64 `json:"uploaded_bytes,omitempty"`
	// ShownSeconds holds, for each home clinic, when the node showed the edits of all its laptops.
	ShownSeconds []float64 `json:"shown_seconds"`
	// LiveBytesPerSecond is what a server received before link-up.
	LiveBytesPerSecond float64         `json:"live_bytes_per_second,omitempty"`
	Acknowledgement    measure.Latency `json:"acknowledgement"`
	// EditCount is the number of acknowledged edits, and NoteCount that of all servers' edits in the final state.
	EditCount int        `json:"edit_count"`
	NoteCount int        `json:"note_count"`
	Digest    api.Digest `json:"digest"`
	Cost
}

// ReturnOptions configures one member's part in a return.
type ReturnOptions struct {
	// GetLinkUpTime is called once the node is idle. It returns the same time to every member, at least WarmUpDuration ahead.
	GetLinkUpTime func() time.Time
	// EditRate is the number of edits a second if the member is a server.
	EditRate float64
}

// MeasureReturn starts the node, connects a laptop at link-up, and returns when the node has the fleet's final state.
// A laptop's link lasts until ctx ends.
func (p *Participant) MeasureReturn(ctx context.Context, options ReturnOptions) (result MemberResult, err error) {
	result.Member = p.Member
	if p.IsServer() {
		err = p.measureServer(ctx, options, &result)
	} else {
		err = p.measureLaptop(ctx, options, &result)
	}
	if err != nil {
		return result, err
	}
	if err := p.passServerStage(ctx, stageStopped); err != nil {
		return result, err
	}
	if result.Cost, err = p.measureCostWhenIdle(ctx, result.Cost); err != nil {
		return result, err
	}
	if result.Digest, err = p.Node.GetClient().GetDigest(ctx); err != nil {
		return result, err
	}
	err = p.database.QueryRowContext(ctx, "SELECT COUNT(*) FROM desk_notes").Scan(&result.NoteCount)
	return result, err
}

// waitForWarmUp waits until the node is idle, and then until the warm-up begins.
func (p *Participant) waitForWarmUp(ctx context.Context, options ReturnOptions) (linkUp time.Time, err error) {
	if err := measure.WaitUntilIdle(ctx, p.Node.GetProcessID()); err != nil {
		return linkUp, err
	}
	if linkUp = options.GetLinkUpTime(); time.Until(linkUp) < WarmUpDuration/2 {
		return linkUp, fmt.Errorf("the node was not ready %s before the link-up at %s", WarmUpDuration, linkUp.Format(time.TimeOnly))
	}
	return linkUp, concurrent.Sleep(ctx, time.Until(linkUp)-WarmUpDuration)
}

// measureCostAt waits until moment and returns the cost of the node's process until then.
func (p *Participant) measureCostAt(ctx context.Context, moment time.Time) (Cost, error) {
	if err := concurrent.Sleep(ctx, time.Until(moment)); err != nil {
		return Cost{}, err
	}
	return p.measureCost(ctx, Cost{})
}

func (p *Participant) measureServer(ctx context.Context, options ReturnOptions, result *MemberResult) (err error) {
	if err := p.connectServer(ctx); err != nil {
		return err
	}
	linkUp, err := p.waitForWarmUp(ctx, options)
	if err != nil {
		return err
	}
	stopEdits := p.startEdits(ctx, options.EditRate, linkUp, result)
	defer func() { err = errors.Join(err, stopEdits()) }()
	warm, err := p.measureCostAt(ctx, linkUp.Add(-WarmUpDuration/2))
	if err != nil {
		return err
	}
	if result.Cost, err = p.measureCostAt(ctx, linkUp); err != nil {
		return err
	}
	result.LiveBytesPerSecond = float64(result.BytesReceived-warm.BytesReceived) / (WarmUpDuration / 2).Seconds()
	if result.ShownSeconds, err = p.waitForBacklogs(ctx, linkUp); err != nil {
		return err
	}
	return p.passServerStage(ctx, stageComplete)
}

// startEdits inserts rate rows a second until stop is called, which adds their figures to result.
func (p *Participant) startEdits(ctx context.Context, rate float64, linkUp time.Time, result *MemberResult) (stop func() error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var firstErr error
	var group sync.WaitGroup
	scheduleContext, cancel := context.WithCancel(ctx)
	group.Go(func() {
		measure.RunOpenLoop(scheduleContext, rate, func(index int, scheduled time.Time) {
			patient := workload.DrawSkewed(rand.New(rand.NewPCG(uint64(p.ClinicIndex), uint64(index))), 100_000, 0.8)
			err := client.WriteRow(ctx, p.database, "INSERT INTO desk_notes (patient, note) VALUES (?, ?)", patient, fmt.Sprint("desk entry ", index))
			latency := time.Since(scheduled)
			mutex.Lock()
			defer mutex.Unlock()
			if result.EditCount, firstErr = result.EditCount+1, cmp.Or(firstErr, err); scheduled.After(linkUp) {
				latencies = append(latencies, latency)
			}
		})
	})
	return func() error {
		cancel()
		group.Wait()
		result.Acknowledgement = measure.SummarizeLatency(latencies)
		return firstErr
	}
}

func (p *Participant) measureLaptop(ctx context.Context, options ReturnOptions, result *MemberResult) error {
	gate, err := link.Listen(p.getUpstreamAddress(), link.Conditions{})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { gate.Close() })
	gate.SetFilter(func(int) bool { return true })
	if err := p.restartNode(ctx, "--peer", gate.GetAddress()); err != nil {
		return err
	}
	linkUp, err := p.waitForWarmUp(ctx, options)
	if err != nil {
		return err
	}
	if result.Cost, err = p.measureCostAt(ctx, linkUp); err != nil {
		return err
	}
	gate.SetFilter(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result.ShownSeconds, err = p.waitForBacklogs(ctx, linkUp)
		return err
	})
	group.Go(func() error {
		// A sync fails if the server dies meanwhile.
		return cluster.WaitUntil(ctx, func() error {
			_, err := p.Node.GetClient().SyncWith(ctx, gate.GetAddress())
			result.SyncSeconds = time.Since(linkUp).Seconds()
			result.UploadedBytes, _ = gate.CountBytes()
			return err
		})
	})
	return group.Wait()
}

// waitForBacklogs returns MemberResult.ShownSeconds. A member's mark is its last commit, so it shows after all its edits.
func (p *Participant) waitForBacklogs(ctx context.Context, linkUp time.Time) ([]float64, error) {
	members, seconds := p.Plan.ListMembers(), make([]float64, p.Plan.HomeClinicCount)
	times, err := p.waitForMarks(ctx, stageWritten, len(members))
	for _, laptop := range members[p.Plan.ClinicCount:] {
		seconds[laptop.ClinicIndex] = max(seconds[laptop.ClinicIndex], times[laptop.Name].Sub(linkUp).Seconds())
	}
	return seconds, err
}
