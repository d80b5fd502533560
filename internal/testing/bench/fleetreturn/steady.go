package fleetreturn

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
)

const (
	// The mark of stageSteady holds the Unix second at which steady traffic starts, in place of a member.
	stageSteady = "steady"
	// steadyStartDelay lets that mark reach every server.
	steadyStartDelay = 8 * time.Second
)

// TrafficOptions configures the traffic besides the laptops' edits. It must be equal on all servers.
type TrafficOptions struct {
	// After the return, every server takes each of SteadyRates edits a second in turn, for SteadyDuration.
	SteadyRates    []float64
	SteadyDuration time.Duration
	// ReferralRate is the number of referrals a second of all servers together.
	ReferralRate float64
}

// SteadyResult is what a server did in one stage of steady traffic.
type SteadyResult struct {
	Start    time.Time `json:"start"`
	Seconds  float64   `json:"seconds"`
	EditRate float64   `json:"edit_rate"`
	// ShownCount counts the commits that it added, and LagSeconds is its status at the end.
	ShownCount      int64           `json:"shown_count"`
	LagSeconds      int64           `json:"lag_seconds"`
	Acknowledgement measure.Latency `json:"acknowledgement"`
	Cost
}

// formatRandomNote makes an edit cost about 36 bytes on a link, as one of a clinic's rows does. A short note costs under 10.
func formatRandomNote(int) string { return rand.Text() + rand.Text()[:12] }

// agreeOnSteadyStart returns the same time on every server.
func (p *Participant) agreeOnSteadyStart(ctx context.Context) (time.Time, error) {
	if p.isFirstServer() {
		start := strconv.FormatInt(time.Now().Add(steadyStartDelay).Unix(), 10)
		if err := client.WriteRow(ctx, p.database, insertMarkStatement, stageSteady, start); err != nil {
			return time.Time{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, p.MemberTimeout)
	defer cancel()
	for shown := (marks{}); ; {
		if err := cmp.Or(concurrent.Sleep(ctx, pollInterval), p.readMarks(ctx, stageSteady, shown)); err != nil {
			return time.Time{}, fmt.Errorf("waiting for the first server to start the steady traffic: %w", err)
		}
		for start := range shown {
			seconds, err := strconv.ParseInt(start, 10, 64)
			return time.Unix(seconds, 0), err
		}
	}
}

// runSteadyStages does not wait between the stages, so one that follows an overload starts with a backlog.
func (p *Participant) runSteadyStages(ctx context.Context, options TrafficOptions, result *MemberResult) error {
	if len(options.SteadyRates) == 0 {
		return nil
	}
	start, err := p.agreeOnSteadyStart(ctx)
	if err != nil {
		return err
	}
	for _, rate := range options.SteadyRates {
		stage := SteadyResult{Start: start, EditRate: rate}
		start = start.Add(options.SteadyDuration)
		if err := p.runSteadyStage(ctx, &stage, start, result); err != nil {
			return err
		}
		result.Steady = append(result.Steady, stage)
	}
	return nil
}

func (p *Participant) runSteadyStage(ctx context.Context, stage *SteadyResult, end time.Time, result *MemberResult) error {
	earlier, costErr := p.measureCostAt(ctx, stage.Start)
	initial, statusErr := p.Node.GetClient().GetStatus(ctx)
	if err := cmp.Or(costErr, statusErr); err != nil {
		return err
	}
	startedAt := time.Now()
	stopEdits := p.startEdits(ctx, editLoad{stage.EditRate, startedAt, formatRandomNote}, &result.EditCount, &stage.Acknowledgement)
	sleepErr := concurrent.Sleep(ctx, time.Until(end))
	final, statusErr := p.Node.GetClient().GetStatus(ctx)
	stage.Cost, costErr = p.measureCost(ctx, earlier)
	stage.Seconds, stage.ShownCount, stage.LagSeconds = time.Since(startedAt).Seconds(), int64(final.CommitCount-initial.CommitCount), final.Sync.LagSeconds
	return cmp.Or(stopEdits(), sleepErr, statusErr, costErr)
}

// SteadyReport summarizes one stage of steady traffic over the servers.
type SteadyReport struct {
	EditRate           float64 `json:"edit_rate"`
	ShownRate          Spread  `json:"shown_commits_per_second"`
	LagSeconds         Spread  `json:"lag_seconds"`
	ReferralSeconds    Spread  `json:"referral_seconds"`
	SentMbits          Spread  `json:"sent_mbit_per_second"`
	DuplicatePercent   Spread  `json:"duplicate_percent"`
	BusyCoreCount      Spread  `json:"busy_cores"`
	PeakMegabytes      Spread  `json:"peak_memory_mb"`
	AcknowledgementP99 Spread  `json:"acknowledgement_p99_ms"`
}

func buildSteadyReports(results []MemberResult) (reports []SteadyReport) {
	for index := 0; ; index++ {
		var stages []SteadyResult
		for _, result := range results {
			if index < len(result.Steady) {
				stages = append(stages, result.Steady[index])
			}
		}
		if len(stages) == 0 {
			return reports
		}
		reports = append(reports, SteadyReport{
			EditRate:           stages[0].EditRate,
			ShownRate:          computeSpread(stages, func(stage SteadyResult) float64 { return float64(stage.ShownCount) / stage.Seconds }),
			LagSeconds:         computeSpread(stages, func(stage SteadyResult) float64 { return float64(stage.LagSeconds) }),
			ReferralSeconds:    summarizeReferrals(results, stages[0].Start, stages[0].Seconds),
			SentMbits:          computeSpread(stages, func(stage SteadyResult) float64 { return float64(stage.BytesSent) * 8 / 1e6 / stage.Seconds }),
			DuplicatePercent:   computeSpread(stages, func(stage SteadyResult) float64 { return stage.getDuplicatePercent() }),
			BusyCoreCount:      computeSpread(stages, func(stage SteadyResult) float64 { return stage.CPUSeconds / stage.Seconds }),
			PeakMegabytes:      computeSpread(stages, func(stage SteadyResult) float64 { return stage.PeakMegabytes }),
			AcknowledgementP99: computeSpread(stages, func(stage SteadyResult) float64 { return stage.Acknowledgement.P99 }),
		})
	}
}

func (r SteadyReport) writeText(text *strings.Builder) {
	fmt.Fprintf(text, "%g edits a second on every server\n", r.EditRate)
	writeFigure(text, "commits shown a second", r.ShownRate)
	writeFigure(text, "reported lag at the end, s", r.LagSeconds)
	writeFigure(text, "referral, s", r.ReferralSeconds)
	writeFigure(text, "sent, Mbit/s", r.SentMbits)
	writeFigure(text, "duplicate commits, %", r.DuplicatePercent)
	writeFigure(text, "busy cores", r.BusyCoreCount)
	writeFigure(text, "peak memory so far, MB", r.PeakMegabytes)
	writeFigure(text, "acknowledgement p99, ms", r.AcknowledgementP99)
}
