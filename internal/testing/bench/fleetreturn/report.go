package fleetreturn

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/testing/bench/measure"
)

// LinkRates holds the bandwidth of the clinics' links in Mbit/s, each way. The clinics take the entries in turn.
type LinkRates []float64

func (r LinkRates) getBitsPerSecond(clinicIndex int) float64 { return r[clinicIndex%len(r)] * 1e6 }

// Spread summarizes one figure over several nodes.
type Spread struct {
	Minimum float64 `json:"min"`
	Median  float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Maximum float64 `json:"max"`
}

func computeSpread[R any](results []R, getFigure func(R) float64) Spread {
	var figures []float64
	for _, result := range results {
		figures = append(figures, getFigure(result))
	}
	if slices.Sort(figures); len(figures) == 0 {
		return Spread{}
	}
	return Spread{figures[0], measure.GetPercentile(figures, 50), measure.GetPercentile(figures, 99), figures[len(figures)-1]}
}

func (s Spread) String() string {
	return fmt.Sprintf("min %.1f, p50 %.1f, p99 %.1f, max %.1f", s.Minimum, s.Median, s.P99, s.Maximum)
}

// GroupReport holds the figures of one kind of node.
type GroupReport struct {
	Name                       string `json:"name"`
	ShownSeconds               Spread `json:"shown_seconds"`
	AcknowledgementP99         Spread `json:"acknowledgement_p99_ms"`
	LongestAcknowledgement     Spread `json:"longest_acknowledgement_ms"`
	LongestStallSeconds        Spread `json:"longest_stall_seconds"`
	DuplicatePercent           Spread `json:"duplicate_percent"`
	CPUSecondsPerMillion       Spread `json:"cpu_seconds_per_million_operations"`
	WrittenMegabytesPerMillion Spread `json:"written_mb_per_million_operations"`
	SentMegabytes              Spread `json:"sent_mb"`
	PeakMegabytes              Spread `json:"peak_memory_mb"`
}

// Report holds the figures of a return.
type Report struct {
	Verdict
	// Seconds is the time until every node showed every laptop's edits.
	Seconds float64 `json:"seconds"`
	// BoundSeconds is the least time that the links allow for BacklogBytes, and LiveBoundSeconds that beside the live traffic.
	BoundSeconds     float64 `json:"bound_seconds"`
	LiveBoundSeconds float64 `json:"bound_with_live_traffic_seconds"`
	BacklogBytes     int64   `json:"backlog_bytes"`
	OperationCount   int     `json:"operation_count"`
	LaptopSeconds    Spread  `json:"laptop_seconds"`
	// ClinicSeconds holds for each server the ShownSeconds of its result.
	ClinicSeconds [][]float64   `json:"clinic_seconds"`
	Groups        []GroupReport `json:"groups"`
	// ReferralSeconds is of the referrals that were written before the median server showed every laptop's edits.
	ReferralSeconds Spread         `json:"referral_seconds"`
	Steady          []SteadyReport `json:"steady,omitempty"`
}

// BuildReport summarizes the results of the members that showed the backlogs. Its Verdict names the others.
func (p *Plan) BuildReport(results []MemberResult, checks []ClinicCheck, rates LinkRates) Report {
	report := Report{Verdict: p.judgeResults(results, checks), ClinicSeconds: make([][]float64, p.ClinicCount)}
	var homeServers, otherServers, laptops, syncedLaptops []MemberResult
	liveRates, editCount := make([]float64, p.ClinicCount), 0
	for _, result := range results {
		if editCount += result.EditCount; result.SyncSeconds > 0 {
			syncedLaptops, report.BacklogBytes = append(syncedLaptops, result), report.BacklogBytes+result.UploadedBytes
			report.OperationCount += result.OperationCount
		}
		switch {
		case len(result.ShownSeconds) == 0:
			continue
		case !result.IsServer():
			laptops = append(laptops, result)
		case result.ClinicIndex < p.HomeClinicCount:
			homeServers = append(homeServers, result)
		default:
			otherServers = append(otherServers, result)
		}
		if report.Seconds = max(report.Seconds, slices.Max(result.ShownSeconds)); result.IsServer() {
			report.ClinicSeconds[result.ClinicIndex], liveRates[result.ClinicIndex] = result.ShownSeconds, result.LiveBytesPerSecond
		}
	}
	report.LaptopSeconds = computeSpread(syncedLaptops, func(result MemberResult) float64 { return result.SyncSeconds })
	report.BoundSeconds = p.computeBound(syncedLaptops, func(clinic int) float64 { return rates.getBitsPerSecond(clinic) / 8 })
	report.LiveBoundSeconds = p.computeBound(syncedLaptops, func(clinic int) float64 {
		return max(1, rates.getBitsPerSecond(clinic)/8-liveRates[clinic])
	})
	if len(otherServers) > 0 {
		shownSeconds := computeSpread(otherServers, MemberResult.getShownSeconds)
		report.ReferralSeconds = summarizeReferrals(results, otherServers[0].LinkUp, shownSeconds.Median)
	}
	report.Steady = buildSteadyReports(results)
	operationCount := report.OperationCount + editCount
	report.addGroup("home servers", homeServers, operationCount)
	report.addGroup("other servers", otherServers, operationCount)
	report.addGroup("laptops", laptops, operationCount+p.Backlog-p.LaptopBacklog)
	return report
}

// computeBound returns the largest of: a clinic's bytes over its uplink, its missing bytes over its downlink, and all
// clinics' missing bytes over all uplinks.
func (p *Plan) computeBound(laptops []MemberResult, getBytesPerSecond func(clinicIndex int) float64) (seconds float64) {
	clinicBytes, totalBytes, totalRate := make([]float64, p.ClinicCount), 0.0, 0.0
	for _, laptop := range laptops {
		clinicBytes[laptop.ClinicIndex] += float64(laptop.UploadedBytes)
		totalBytes += float64(laptop.UploadedBytes)
	}
	if p.ClinicCount == 1 {
		return 0
	}
	for clinic, byteCount := range clinicBytes {
		seconds, totalRate = max(seconds, max(byteCount, totalBytes-byteCount)/getBytesPerSecond(clinic)), totalRate+getBytesPerSecond(clinic)
	}
	return max(seconds, totalBytes*float64(p.ClinicCount-1)/totalRate)
}

// addGroup summarizes nodes that each applied operationCount operations.
func (r *Report) addGroup(name string, results []MemberResult, operationCount int) {
	if len(results) == 0 {
		return
	}
	millions := float64(max(1, operationCount)) / 1e6
	shownSeconds := computeSpread(results, MemberResult.getShownSeconds)
	// A member that failed afterwards has not measured its cost.
	results = slices.DeleteFunc(results, func(result MemberResult) bool { return result.Error != "" })
	r.Groups = append(r.Groups, GroupReport{
		Name:                       name,
		ShownSeconds:               shownSeconds,
		AcknowledgementP99:         computeSpread(results, func(result MemberResult) float64 { return result.Acknowledgement.P99 }),
		LongestAcknowledgement:     computeSpread(results, func(result MemberResult) float64 { return result.Acknowledgement.Maximum }),
		LongestStallSeconds:        computeSpread(results, func(result MemberResult) float64 { return result.StallSeconds }),
		DuplicatePercent:           computeSpread(results, MemberResult.getDuplicatePercent),
		CPUSecondsPerMillion:       computeSpread(results, func(result MemberResult) float64 { return result.CPUSeconds / millions }),
		WrittenMegabytesPerMillion: computeSpread(results, func(result MemberResult) float64 { return result.WrittenMegabytes / millions }),
		SentMegabytes:              computeSpread(results, func(result MemberResult) float64 { return float64(result.BytesSent) / 1e6 }),
		PeakMegabytes:              computeSpread(results, func(result MemberResult) float64 { return result.PeakMegabytes }),
	})
}

func (r Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "all nodes show %d operations (%.1f MB) after %.1f s; the links allow %.1f s, or %.1f s beside the live traffic\n",
		r.OperationCount, float64(r.BacklogBytes)/1e6, r.Seconds, r.BoundSeconds, r.LiveBoundSeconds)
	fmt.Fprintf(&text, "a laptop and its server, s: %v\neach server, s:", r.LaptopSeconds)
	for _, seconds := range r.ClinicSeconds {
		if len(seconds) == 0 {
			text.WriteString(" -")
		} else {
			fmt.Fprintf(&text, " %.1f", slices.Max(seconds))
		}
	}
	fmt.Fprintf(&text, "\n%d members have equal digests; %d clinics match the oracle in %d rows and %d conflicts, checked in %.0f s\n",
		r.EqualMemberCount, r.CheckedClinicCount, r.Checked.RowCount, r.Checked.ConflictCount, r.CheckSeconds)
	if r.ReferralSeconds.Maximum > 0 {
		fmt.Fprintf(&text, "a referral meanwhile, s: %v\n", r.ReferralSeconds)
	}
	for _, group := range r.Groups {
		fmt.Fprintln(&text, group.Name)
		addLine := func(label string, figure Spread) { writeFigure(&text, label, figure) }
		addLine("shows everything, s", group.ShownSeconds)
		if group.AcknowledgementP99.Maximum > 0 {
			addLine("acknowledgement p99, ms", group.AcknowledgementP99)
			addLine("longest acknowledgement, ms", group.LongestAcknowledgement)
		}
		if group.LongestStallSeconds.Maximum > 0 {
			addLine("longest stall, s", group.LongestStallSeconds)
		}
		addLine("duplicate commits, %", group.DuplicatePercent)
		addLine("CPU s per million operations", group.CPUSecondsPerMillion)
		addLine("MB written per million operations", group.WrittenMegabytesPerMillion)
		addLine("sent, MB", group.SentMegabytes)
		addLine("peak memory, MB", group.PeakMegabytes)
	}
	for _, stage := range r.Steady {
		stage.writeText(&text)
	}
	return text.String()
}

func writeFigure(text *strings.Builder, label string, figure Spread) {
	fmt.Fprintf(text, "  %-36s %v\n", label, figure)
}
