package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/record"
)

// PhaseFigures holds the measurements of one phase.
type PhaseFigures struct {
	Phase   string  `json:"phase"`
	Seconds float64 `json:"seconds"`
	// Outcomes counts the requests by kind and outcome.
	Outcomes map[record.Kind]*OutcomeCounts `json:"outcomes"`
	// CommitCount is the most commits that any node applied.
	CommitCount int64 `json:"commits"`
	// CrossingsPerCommit is how often a commit reached a node that did not write it.
	CrossingsPerCommit    float64 `json:"crossings_per_commit"`
	BytesPerNodePerCommit float64 `json:"bytes_per_node_per_commit"`
	// Visibility is the time from a probe's acknowledgement until another node shows it. UnseenProbeCount
	// counts the pairs of probe and node where that did not happen within the phase.
	Visibility       measure.Latency `json:"visibility"`
	UnseenProbeCount int             `json:"unseen_probes"`
	// ServerVisibility is Visibility on the servers alone, which is their lag.
	ServerVisibility measure.Latency `json:"server_visibility"`
	// FleetVisibility has a sample for each probe: the time until 99% of the other nodes show it. It omits
	// the UnspreadProbeCount probes where that did not happen within the phase.
	FleetVisibility    measure.Latency `json:"fleet_visibility"`
	UnspreadProbeCount int             `json:"unspread_probes"`
	// Acknowledgement covers the open-loop edits of PhaseBurst.
	Acknowledgement measure.Latency `json:"acknowledgement"`
	Servers         RoleFigures     `json:"servers"`
	Laptops         RoleFigures     `json:"laptops"`
}

// OutcomeCounts counts requests by outcome.
type OutcomeCounts struct {
	Acknowledged int `json:"ok"`
	Failed       int `json:"failed"`
	Unanswered   int `json:"unanswered"`
}

// RoleFigures holds the highest value among the servers or among the laptops.
type RoleFigures struct {
	// Megabytes is the resident memory at the end of the phase.
	Megabytes     float64 `json:"memory_mb"`
	PeakMegabytes float64 `json:"peak_memory_mb"`
	// Cores is the CPU time over the elapsed time.
	Cores float64 `json:"cores"`
	// MegabytesPerDay extrapolates the bytes sent and received.
	MegabytesPerDay float64 `json:"traffic_mb_per_day"`
}

// Figures holds the phases in the order in which they began.
type Figures []*PhaseFigures

// ComputeFigures derives the figures from operations, which are ordered by start time.
func ComputeFigures(operations []*record.Operation) (figures Figures) {
	byPhase := make(map[string][]*record.Operation)
	for _, operation := range operations {
		if operation.Phase == "" {
			continue
		}
		if byPhase[operation.Phase] == nil {
			figures = append(figures, &PhaseFigures{Phase: operation.Phase, Outcomes: make(map[record.Kind]*OutcomeCounts)})
		}
		byPhase[operation.Phase] = append(byPhase[operation.Phase], operation)
	}
	for _, phase := range figures {
		operations := byPhase[phase.Phase]
		phase.Seconds = operations[len(operations)-1].Start.Subtract(operations[0].Start).Seconds()
		phase.addOutcomes(operations)
		phase.addTraffic(operations)
		phase.addVisibility(operations)
	}
	return figures
}

func (p *PhaseFigures) addOutcomes(operations []*record.Operation) {
	var latencies []time.Duration
	for _, operation := range operations {
		kind := operation.Kind
		if operation.IsOnBranch {
			kind = "branch_merge"
		}
		if p.Outcomes[kind] == nil {
			p.Outcomes[kind] = new(OutcomeCounts)
		}
		switch counts := p.Outcomes[kind]; operation.Outcome {
		case record.Acknowledged:
			counts.Acknowledged++
		case record.Failed:
			counts.Failed++
		default:
			counts.Unanswered++
		}
		if kind == record.KindMeasure && operation.ReplicaCount == 0 && operation.End != 0 {
			latencies = append(latencies, operation.End.Subtract(operation.Start))
		}
	}
	p.Acknowledgement = measure.SummarizeLatency(latencies)
}

func (p *PhaseFigures) addTraffic(operations []*record.Operation) {
	samples := make(map[string][]*record.Operation)
	for _, operation := range operations {
		if operation.Status != nil {
			samples[operation.Node] = append(samples[operation.Node], operation)
		}
	}
	var fleet record.Status
	for node, samples := range samples {
		role, growth := &p.Laptops, sumGrowth(samples)
		if isServer(node) {
			role = &p.Servers
		}
		first, last := samples[0], samples[len(samples)-1]
		role.Megabytes, role.PeakMegabytes = max(role.Megabytes, last.Status.Megabytes), max(role.PeakMegabytes, growth.PeakMegabytes)
		if days := last.Start.Subtract(first.Start).Hours() / 24; days > 0 {
			role.MegabytesPerDay = max(role.MegabytesPerDay, float64(growth.BytesSent+growth.BytesReceived)/1e6/days)
			role.Cores = max(role.Cores, growth.CPUSeconds/last.Start.Subtract(first.Start).Seconds())
		}
		p.CommitCount = max(p.CommitCount, growth.CommitCount)
		fleet.CommitCount += growth.CommitCount
		fleet.BytesReceived += growth.BytesReceived
		fleet.DuplicateCommitsReceived += growth.DuplicateCommitsReceived
	}
	// Every commit was applied once without crossing a link, at its origin.
	if deliveryCount := float64(fleet.CommitCount - p.CommitCount); deliveryCount > 0 {
		p.CrossingsPerCommit = 1 + float64(fleet.DuplicateCommitsReceived)/deliveryCount
		p.BytesPerNodePerCommit = float64(fleet.BytesReceived) / deliveryCount
	}
}

// sumGrowth returns how much one node's totals grew over samples, and its peak memory. A restart resets the
// traffic totals.
func sumGrowth(samples []*record.Operation) (growth record.Status) {
	previous := samples[0].Status
	for _, sample := range samples {
		status := sample.Status
		growth.CommitCount += max(0, status.CommitCount-previous.CommitCount)
		if status.BytesReceived < previous.BytesReceived || status.BytesSent < previous.BytesSent {
			previous = new(record.Status)
		}
		growth.BytesSent += status.BytesSent - previous.BytesSent
		growth.BytesReceived += status.BytesReceived - previous.BytesReceived
		growth.DuplicateCommitsReceived += max(0, status.DuplicateCommitsReceived-previous.DuplicateCommitsReceived)
		growth.CPUSeconds += max(0, status.CPUSeconds-previous.CPUSeconds)
		growth.PeakMegabytes = max(growth.PeakMegabytes, status.PeakMegabytes)
		previous = status
	}
	return growth
}

func (p *PhaseFigures) addVisibility(operations []*record.Operation) {
	probes, reads := make(map[string][]*record.Operation), make(map[string][]*record.Operation)
	for _, operation := range operations {
		switch {
		case operation.Kind == record.KindProbe && operation.Outcome == record.Acknowledged:
			probes[operation.Node] = append(probes[operation.Node], operation)
		case operation.Kind == record.KindProbeRead:
			reads[operation.Node] = append(reads[operation.Node], operation)
		case operation.Kind == record.KindStatus && reads[operation.Node] == nil:
			reads[operation.Node] = []*record.Operation{}
		}
	}
	var latencies, serverLatencies []time.Duration
	byProbe := make(map[*record.Operation][]time.Duration)
	for node, reads := range reads {
		for prober, unseen := range probes {
			if prober == node {
				continue
			}
			for _, read := range reads {
				for ; len(unseen) > 0 && unseen[0].Start <= read.Probes[prober]; unseen = unseen[1:] {
					latency := max(0, read.End.Subtract(unseen[0].End))
					latencies, byProbe[unseen[0]] = append(latencies, latency), append(byProbe[unseen[0]], latency)
					if isServer(node) {
						serverLatencies = append(serverLatencies, latency)
					}
				}
			}
			p.UnseenProbeCount += len(unseen)
		}
	}
	p.Visibility, p.ServerVisibility = measure.SummarizeLatency(latencies), measure.SummarizeLatency(serverLatencies)
	p.addFleetVisibility(slices.Concat(slices.Collect(maps.Values(probes))...), byProbe, len(reads)-1)
}

func (p *PhaseFigures) addFleetVisibility(probes []*record.Operation, byProbe map[*record.Operation][]time.Duration, readerCount int) {
	requiredCount := max(1, readerCount-readerCount/100)
	var latencies []time.Duration
	for _, probe := range probes {
		if len(byProbe[probe]) < requiredCount {
			p.UnspreadProbeCount++
			continue
		}
		slices.Sort(byProbe[probe])
		latencies = append(latencies, byProbe[probe][requiredCount-1])
	}
	p.FleetVisibility = measure.SummarizeLatency(latencies)
}

func (f Figures) String() string {
	var text strings.Builder
	for _, p := range f {
		fmt.Fprintf(&text, "%s: %.0f s, %d commits\n", p.Phase, p.Seconds, p.CommitCount)
		if p.Phase != string(PhaseIdle) {
			var outcomes []string
			for kind, counts := range p.Outcomes {
				outcomes = append(outcomes, fmt.Sprintf("%s %d/%d/%d", kind, counts.Acknowledged, counts.Failed, counts.Unanswered))
			}
			slices.Sort(outcomes)
			fmt.Fprintf(&text, "  ok/failed/unanswered  %s\n", strings.Join(outcomes, ", "))
			fmt.Fprintf(&text, "  traffic               %.3f crossings per commit, %.0f bytes per node per commit\n",
				p.CrossingsPerCommit, p.BytesPerNodePerCommit)
			fmt.Fprintf(&text, "  visibility            %v, %d unseen\n", p.Visibility, p.UnseenProbeCount)
			fmt.Fprintf(&text, "    on servers          %v\n", p.ServerVisibility)
			fmt.Fprintf(&text, "    on 99%% of nodes     %v, %d never\n", p.FleetVisibility, p.UnspreadProbeCount)
		}
		if p.Acknowledgement.Count > 0 {
			fmt.Fprintf(&text, "  acknowledgement       %v\n", p.Acknowledgement)
		}
		fmt.Fprintf(&text, "  highest server        %v\n  highest laptop        %v\n", p.Servers, p.Laptops)
	}
	return text.String()
}

func (r RoleFigures) String() string {
	return fmt.Sprintf("memory %.0f MB (peak %.0f MB), %.2f cores, traffic %.2f MB a day", r.Megabytes, r.PeakMegabytes, r.Cores, r.MegabytesPerDay)
}
