package fleetreturn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

// WarmUpDuration is how long the servers' edits run before link-up. Its second half gives the rate of live traffic.
const WarmUpDuration = 6 * time.Second

// progressBytes is a block of bulk data, and more than the control messages of a few seconds.
const progressBytes = 8 << 10

// MemberResult is what one member saw of a return. Times are seconds since link-up.
type MemberResult struct {
	workload.Member
	// SyncSeconds is when a laptop and its server each showed what the other had held.
	SyncSeconds float64 `json:"sync_seconds,omitempty"`
	// UploadedBytes is what it had sent by then.
	UploadedBytes int64 `json:"uploaded_bytes,omitempty"`
	// ShownSeconds holds, for each home clinic, when the node showed the edits of all its laptops.
	ShownSeconds []float64 `json:"shown_seconds"`
	// UnshownLaptopCount is the number of laptops whose edits the node never showed, and that ShownSeconds omits.
	UnshownLaptopCount int `json:"unshown_laptop_count,omitempty"`
	// StallSeconds is the longest interval before the end of the return in which a server received under progressBytes.
	StallSeconds float64 `json:"stall_seconds,omitempty"`
	// LiveBytesPerSecond is what a server received before link-up.
	LiveBytesPerSecond float64         `json:"live_bytes_per_second,omitempty"`
	Acknowledgement    measure.Latency `json:"acknowledgement"`
	// EditCount is the number of acknowledged edits, and NoteCount that of all servers' edits in the final state.
	EditCount int        `json:"edit_count"`
	NoteCount int        `json:"note_count"`
	Digest    api.Digest `json:"digest"`
	Cost
	LinkUp time.Time `json:"link_up,omitzero"`
	// Referrals has those that the server received.
	Referrals []Referral     `json:"referrals,omitempty"`
	Steady    []SteadyResult `json:"steady,omitempty"`
	// Error is why the member did not finish. Its ShownSeconds, if it has them, are valid.
	Error string `json:"error,omitempty"`
	// LateSeconds is how long after link-up the node was ready.
	LateSeconds float64 `json:"late_seconds,omitempty"`
}

func (r MemberResult) getShownSeconds() float64 { return slices.Max(r.ShownSeconds) }

// ReturnOptions configures one member's part in a return.
type ReturnOptions struct {
	// GetLinkUpTime is called once the node is idle, or at ReadyDeadline. It returns the same time to every member.
	GetLinkUpTime func() time.Time
	ReadyDeadline time.Time
	// EditRate is the number of edits a second if the member is a server.
	EditRate float64
	// MeasuresStalls makes a server poll its status for MemberResult.StallSeconds.
	MeasuresStalls bool
	Traffic        TrafficOptions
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
func (p *Participant) waitForWarmUp(ctx context.Context, options ReturnOptions, result *MemberResult) (linkUp time.Time, err error) {
	written := marks{}
	if err := cmp.Or(p.readMarks(ctx, stageWritten, written), p.waitUntilIdle(ctx, time.Until(options.ReadyDeadline))); err != nil {
		return linkUp, err
	}
	if written[p.Name].IsZero() {
		return linkUp, fmt.Errorf("member %s has not written its whole backlog", p.Name)
	}
	linkUp = options.GetLinkUpTime()
	result.LinkUp, result.LateSeconds = linkUp, max(0, time.Since(linkUp).Seconds())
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
	linkUp, err := p.waitForWarmUp(ctx, options, result)
	if err != nil {
		return err
	}
	if options.Traffic.ReferralRate > 0 {
		stopWatching := p.watchReferrals(ctx, result)
		defer func() { err = errors.Join(err, stopWatching()) }()
	}
	stopReferrals := p.startReferrals(ctx, options.Traffic.ReferralRate/float64(p.Plan.ClinicCount-p.Plan.HomeClinicCount), result)
	if err = p.measureServerReturn(ctx, options, linkUp, result); err == nil {
		err = p.runSteadyStages(ctx, options.Traffic, result)
	}
	if err := cmp.Or(err, stopReferrals()); err != nil {
		return err
	}
	return p.passServerStage(ctx, stageComplete, stageStopped)
}

func (p *Participant) measureServerReturn(ctx context.Context, options ReturnOptions, linkUp time.Time, result *MemberResult) (err error) {
	stopEdits := p.startEdits(ctx, editLoad{options.EditRate, linkUp, formatShortNote}, &result.EditCount, &result.Acknowledgement)
	defer func() { err = errors.Join(err, stopEdits()) }()
	warm, err := p.measureCostAt(ctx, linkUp.Add(-WarmUpDuration/2))
	if err != nil {
		return err
	}
	if result.Cost, err = p.measureCostAt(ctx, linkUp); err != nil {
		return err
	}
	result.LiveBytesPerSecond = float64(result.BytesReceived-warm.BytesReceived) / (WarmUpDuration / 2).Seconds()
	var group sync.WaitGroup
	defer group.Wait()
	stallContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.MeasuresStalls {
		group.Go(func() { result.StallSeconds = p.measureLongestStall(stallContext).Seconds() })
	}
	return p.waitForBacklogs(ctx, linkUp, result)
}

// measureLongestStall samples the node's received bytes until ctx ends or the node fails.
func (p *Participant) measureLongestStall(ctx context.Context) (longest time.Duration) {
	progressAt, receivedBytes := time.Now(), int64(0)
	for concurrent.Sleep(ctx, pollInterval) == nil {
		status, err := p.Node.GetClient().GetStatus(ctx)
		if err != nil {
			break
		}
		if status.BytesReceived >= receivedBytes+progressBytes {
			longest, progressAt, receivedBytes = max(longest, time.Since(progressAt)), time.Now(), status.BytesReceived
		}
	}
	return longest
}

// editLoad is inserts at a fixed rate. Only those from measuredFrom on are timed.
type editLoad struct {
	rate         float64
	measuredFrom time.Time
	formatNote   func(index int) string
}

func formatShortNote(index int) string { return fmt.Sprint("desk entry ", index) }

// startEdits runs load until stop is called, which adds its edits to editCount and sets summary.
func (p *Participant) startEdits(ctx context.Context, load editLoad, editCount *int, summary *measure.Latency) (stop func() error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var firstErr error
	var group sync.WaitGroup
	scheduleContext, cancel := context.WithCancel(ctx)
	group.Go(func() {
		measure.RunOpenLoop(scheduleContext, load.rate, func(index int, scheduled time.Time) {
			patient := workload.DrawSkewed(rand.New(rand.NewPCG(uint64(p.ClinicIndex), uint64(index))), 100_000, 0.8)
			err := client.WriteRow(ctx, p.database, insertNoteStatement, patient, load.formatNote(index))
			latency := time.Since(scheduled)
			mutex.Lock()
			defer mutex.Unlock()
			if firstErr = cmp.Or(firstErr, err); err != nil {
				return
			}
			if *editCount++; scheduled.After(load.measuredFrom) {
				latencies = append(latencies, latency)
			}
		})
	})
	return func() error {
		cancel()
		group.Wait()
		*summary = measure.SummarizeLatency(latencies)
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
	linkUp, err := p.waitForWarmUp(ctx, options, result)
	if err != nil {
		return err
	}
	if result.Cost, err = p.measureCostAt(ctx, linkUp); err != nil {
		return err
	}
	gate.SetFilter(nil)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, p.MemberTimeout)
		defer cancel()
		// A sync fails if the server dies meanwhile. The report names a laptop whose SyncSeconds stay zero.
		_ = cluster.WaitUntil(ctx, func() error {
			_, err := p.Node.GetClient().SyncWith(ctx, gate.GetAddress())
			if err == nil {
				result.SyncSeconds = time.Since(linkUp).Seconds()
				result.UploadedBytes, _ = gate.CountBytes()
			}
			return err
		})
	})
	if err := p.waitForBacklogs(ctx, linkUp, result); err != nil {
		return err
	}
	return p.passServerStage(ctx, stageComplete, stageStopped)
}

// waitForBacklogs sets result.ShownSeconds, and then waits until all servers have. A member's mark is its last commit, so it shows
// after all its edits.
func (p *Participant) waitForBacklogs(ctx context.Context, linkUp time.Time, result *MemberResult) error {
	// A laptop learns who joined after it from the servers' backlog.
	if _, err := p.waitForNextMarks(ctx, stageJoined, stageWritten, p.Plan.listServers()); err != nil {
		return err
	}
	laptops := p.Plan.listLaptops()
	written, err := p.waitForNextMarks(ctx, stageJoined, stageWritten, laptops)
	if err != nil {
		return err
	}
	shownLaptops := written.selectMarked(laptops)
	result.ShownSeconds, result.UnshownLaptopCount = make([]float64, p.Plan.HomeClinicCount), len(laptops)-len(shownLaptops)
	for _, laptop := range shownLaptops {
		result.ShownSeconds[laptop.ClinicIndex] = max(result.ShownSeconds[laptop.ClinicIndex], written[laptop.Name].Sub(linkUp).Seconds())
	}
	slog.Info("shows the backlogs", "seconds", int(slices.Max(result.ShownSeconds)), "member", p.Name)
	return p.passServerStage(ctx, stageWritten, stageComplete)
}
