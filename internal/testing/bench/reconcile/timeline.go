package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/measure"
)

const timelineInterval = 50 * time.Millisecond

// The phases of a scoped laptop's return. The first three overlap, and the wait ends with the last of them.
const (
	phaseUpload = iota
	phaseFirstDownload
	phaseMerge
	phaseSync
	phaseCount
)

var phaseNames = [phaseCount]string{"upload confirmed", "first download", "server shows it", "sync returned"}

// NodeTimeline holds the samples of one node, one for each timelineInterval since link-up.
type NodeTimeline struct {
	Name string `json:"name"`
	// PhaseSeconds is the end of each phase, and is zero for a server.
	PhaseSeconds [phaseCount]float64 `json:"phase_seconds,omitzero"`
	// Activities has a measure.Activity for each sample.
	Activities string `json:"activities"`
	// CPUSeconds is the CPU time from link-up to each sample.
	CPUSeconds []float64 `json:"cpu_seconds"`
}

func (n NodeTimeline) getWaitSeconds() float64 { return slices.Max(n.PhaseSeconds[:phaseSync]) }
func (n NodeTimeline) getSyncSeconds() float64 { return n.PhaseSeconds[phaseSync] }

// countSamples returns the number of samples up to seconds.
func (n NodeTimeline) countSamples(seconds float64) int {
	return min(len(n.Activities), int(seconds/timelineInterval.Seconds()))
}

// Timeline shows where the time of a return goes.
type Timeline struct {
	Laptops []NodeTimeline `json:"laptops"`
	Servers []NodeTimeline `json:"servers"`
}

func (t Timeline) String() string {
	var text strings.Builder
	for phase, name := range phaseNames {
		t.writePercentiles(&text, name, func(laptop NodeTimeline) float64 { return laptop.PhaseSeconds[phase] })
	}
	t.writeShares(&text, t.writePercentiles(&text, "wait", NodeTimeline.getWaitSeconds), NodeTimeline.getWaitSeconds)
	t.writeShares(&text, t.writePercentiles(&text, "sync", NodeTimeline.getSyncSeconds), NodeTimeline.getSyncSeconds)
	return text.String()
}

// writePercentiles returns the time at which 90% of the laptops have finished.
func (t Timeline) writePercentiles(text *strings.Builder, name string, getEnd func(NodeTimeline) float64) float64 {
	sorted := slices.SortedFunc(slices.Values(t.Laptops), func(a, b NodeTimeline) int { return cmp.Compare(getEnd(a), getEnd(b)) })
	p90, last := getEnd(measure.GetPercentile(sorted, 90)), measure.GetPercentile(sorted, 100)
	fmt.Fprintf(text, "  %-16s p50 %.2f s, p90 %.2f s, last %.2f s (%s)\n", name, getEnd(measure.GetPercentile(sorted, 50)), p90, getEnd(last), last.Name)
	return p90
}

// writeShares reports the activities up to endSeconds. A laptop counts only until its own end.
func (t Timeline) writeShares(text *strings.Builder, endSeconds float64, getEnd func(NodeTimeline) float64) {
	var activities strings.Builder
	var waitCounts [phaseCount]int
	for _, laptop := range t.Laptops {
		samples := laptop.Activities[:laptop.countSamples(min(endSeconds, getEnd(laptop)))]
		activities.WriteString(samples)
		for index, activity := range []byte(samples) {
			if measure.Activity(activity) == measure.ActivityWait {
				waitCounts[slices.IndexFunc(laptop.PhaseSeconds[:], func(seconds float64) bool { return laptop.countSamples(seconds) > index })]++
			}
		}
	}
	fmt.Fprintf(text, "    %-14s %s", "laptops", formatShares(activities.String()))
	for phase, name := range phaseNames {
		fmt.Fprintf(text, "; %.0f%% before %q", getPercentage(waitCounts[phase], activities.Len()), name)
	}
	for _, server := range t.Servers {
		if sampleCount := server.countSamples(endSeconds); sampleCount > 0 {
			fmt.Fprintf(text, "\n    %-14s %s; %.1f CPU s", server.Name, formatShares(server.Activities[:sampleCount]), server.CPUSeconds[sampleCount-1])
		}
	}
	text.WriteByte('\n')
}

func formatShares(activities string) string {
	getShare := func(activity measure.Activity) float64 {
		return getPercentage(strings.Count(activities, string(activity)), len(activities))
	}
	return fmt.Sprintf("compute %.0f%%, disk %.0f%%, network %.0f%%, wait %.0f%%",
		getShare(measure.ActivityCompute), getShare(measure.ActivityDisk), getShare(measure.ActivityNetwork), getShare(measure.ActivityWait))
}

func getPercentage(count, totalCount int) float64 {
	return 100 * float64(count) / float64(max(totalCount, 1))
}
