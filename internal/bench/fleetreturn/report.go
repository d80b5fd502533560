package fleetreturn

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/bench/measure"
	"meshdb/internal/bench/oracle"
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

func computeSpread(results []MemberResult, getFigure func(MemberResult) float64) Spread {
	var figures []float64
	for _, result := range results {
		figures = append(figures, getFigure(result))
	}
	slices.Sort(figures)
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
	DuplicatePercent           Spread `json:"duplicate_percent"`
	CPUSecondsPerMillion       Spread `json:"cpu_seconds_per_million_operations"`
	WrittenMegabytesPerMillion Spread `json:"written_mb_per_million_operations"`
	SentMegabytes              Spread `json:"sent_mb"`
	PeakMegabytes              Spread `json:"peak_memory_mb"`
}

// Report holds the figures of a return whose nodes all ended in one state.
type Report struct {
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
}

// BuildReport checks that results, one for each member of the plan, agree on the final state, and summarizes them.
func (p *Plan) BuildReport(results []MemberResult, rates LinkRates) (report Report, err error) {
	var servers, laptops []MemberResult
	editCount := 0
	for _, member := range p.ListMembers() {
		index := slices.IndexFunc(results, func(result MemberResult) bool { return result.Member == member })
		if index < 0 {
			return report, fmt.Errorf("there is no result of member %s", member.Name)
		}
		result := results[index]
		if result.Digest != results[0].Digest {
			return report, fmt.Errorf("%w: the digests of %s and %s differ", oracle.ErrWrongAnswer, member.Name, results[0].Name)
		}
		if editCount += result.EditCount; member.IsServer() {
			servers, report.ClinicSeconds = append(servers, result), append(report.ClinicSeconds, result.ShownSeconds)
		} else {
			laptops, report.BacklogBytes = append(laptops, result), report.BacklogBytes+result.UploadedBytes
			report.OperationCount += member.OperationCount
		}
		report.Seconds = max(report.Seconds, slices.Max(result.ShownSeconds))
	}
	if results[0].NoteCount != editCount {
		return report, fmt.Errorf("%w: %d of %d acknowledged edits are shown", oracle.ErrWrongAnswer, results[0].NoteCount, editCount)
	}
	report.LaptopSeconds = computeSpread(laptops, func(result MemberResult) float64 { return result.SyncSeconds })
	report.BoundSeconds = p.computeBound(laptops, func(clinic int) float64 { return rates.getBitsPerSecond(clinic) / 8 })
	report.LiveBoundSeconds = p.computeBound(laptops, func(clinic int) float64 {
		return max(1, rates.getBitsPerSecond(clinic)/8-servers[clinic].LiveBytesPerSecond)
	})
	operationCount := report.OperationCount + editCount
	report.addGroup("home servers", servers[:p.HomeClinicCount], operationCount)
	report.addGroup("other servers", servers[p.HomeClinicCount:], operationCount)
	report.addGroup("laptops", laptops, operationCount+p.Backlog-p.LaptopBacklog)
	return report, nil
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
	millions := float64(operationCount) / 1e6
	r.Groups = append(r.Groups, GroupReport{
		Name:                   name,
		ShownSeconds:           computeSpread(results, func(result MemberResult) float64 { return slices.Max(result.ShownSeconds) }),
		AcknowledgementP99:     computeSpread(results, func(result MemberResult) float64 { return result.Acknowledgement.P99 }),
		LongestAcknowledgement: computeSpread(results, func(result MemberResult) float64 { return result.Acknowledgement.Maximum }),
		DuplicatePercent: computeSpread(results, func(result MemberResult) float64 {
			return 100 * float64(result.DuplicateCommitsReceived) / float64(max(1, result.CommitsReceived-result.DuplicateCommitsReceived))
		}),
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
		fmt.Fprintf(&text, " %.1f", slices.Max(seconds))
	}
	text.WriteByte('\n')
	for _, group := range r.Groups {
		fmt.Fprintln(&text, group.Name)
		addLine := func(label string, figure Spread) { fmt.Fprintf(&text, "  %-36s %v\n", label, figure) }
		addLine("shows everything, s", group.ShownSeconds)
		if group.AcknowledgementP99.Maximum > 0 {
			addLine("acknowledgement p99, ms", group.AcknowledgementP99)
			addLine("longest acknowledgement, ms", group.LongestAcknowledgement)
		}
		addLine("duplicate commits, %", group.DuplicatePercent)
		addLine("CPU s per million operations", group.CPUSecondsPerMillion)
		addLine("MB written per million operations", group.WrittenMegabytesPerMillion)
		addLine("sent, MB", group.SentMegabytes)
		addLine("peak memory, MB", group.PeakMegabytes)
	}
	return text.String()
}
