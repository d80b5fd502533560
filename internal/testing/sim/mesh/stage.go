package mesh

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/replication"
)

const sampleInterval = 250 * time.Millisecond

// Spread summarizes a figure over servers or referrals.
type Spread struct{ Minimum, Median, P90, Maximum float64 }

func computeSpread(figures []float64) Spread {
	if slices.Sort(figures); len(figures) == 0 {
		return Spread{}
	}
	return Spread{figures[0], figures[len(figures)/2], figures[len(figures)*9/10], figures[len(figures)-1]}
}

func (s Spread) String() string { return fmt.Sprintf("%.1f/%.1f/%.1f", s.Median, s.P90, s.Maximum) }

// Stage is what the servers did in an interval.
type Stage struct {
	Seconds float64
	// ShownRate is the operations that a server added in a second. LagSeconds is the age of the oldest commit that it lacks at the end.
	ShownRate, LagSeconds       Spread
	SentMbits, DuplicatePercent Spread
	// ReportedLagSeconds is what a server itself knows of its lag.
	ReportedLagSeconds Spread
	// MessageRates has the bytes that the mean server sent in a second, by the type of message, with TLS and packet headers.
	MessageRates map[string]float64
	// These are of the mean server, and by second.
	SegmentRate, MergeRate, MergeCoreCount float64
	NewLinkCount                           int
	// These are the largest samples of the commits that a server had received and not merged, of the bytes in the send buffer of
	// one connection, and of the time that a byte waited for an uplink or downlink.
	MaxUnmergedCount int64
	MaxSocketBytes   int
	MaxQueueDelay    time.Duration
	// ReferralSeconds counts a referral that is not shown at the end with its age.
	ReferralSeconds Spread
	// BacklogSeconds is when a server showed the edits of all laptops, of those that did.
	BacklogSeconds Spread
}

type referral struct {
	dot       causal.Dot
	writtenAt time.Duration
}

// recorder is the state of the running Stage.
type recorder struct {
	stage          Stage
	stageStartedAt time.Duration
	messageBytes   map[string]int64
	segmentCount   int64
	// backlogs has the last commit of each returned laptop, and backlogSeconds an entry for each server that shows them all.
	backlogs       []causal.Dot
	backlogSeconds map[int]float64
	// pendingReferrals is by receiving server.
	pendingReferrals map[int][]referral
	referralSeconds  []float64
}

// serverCounts is the counters of one server.
type serverCounts struct {
	replication.Counts
	shownCount, sentBytes, mergeCount int64
	mergeCost                         time.Duration
}

func (f *Fleet) readCounts() (counts []serverCounts) {
	for index, server := range f.listServers() {
		counts = append(counts, serverCounts{server.Machine.GetTotals(), server.shownCount, f.uplinks[index].ByteCount, server.mergeCount, server.mergeCost})
	}
	return counts
}

func (f *Fleet) startRecording() {
	f.messageBytes, f.backlogSeconds, f.pendingReferrals = map[string]int64{}, map[int]float64{}, map[int][]referral{}
	f.sampleQueues()
	if f.options.ReferralRate > 0 {
		f.Schedule(linkUpDuration, f.writeReferral)
	}
}

func (f *Fleet) sampleQueues() {
	for index, server := range f.listServers() {
		totals := server.Machine.GetTotals()
		f.stage.MaxUnmergedCount = max(f.stage.MaxUnmergedCount, totals.Received-totals.Duplicates-server.mergedCount)
		f.stage.MaxQueueDelay = max(f.stage.MaxQueueDelay, f.uplinks[index].GetDelay(f.Now), f.downlinks[index].GetDelay(f.Now))
	}
	for end := range f.sockets {
		if f.stage.MaxSocketBytes = max(f.stage.MaxSocketBytes, end.Socket.BufferedBytes); end.IsClosed() {
			delete(f.sockets, end)
		}
	}
	f.Schedule(sampleInterval, f.sampleQueues)
}

func (f *Fleet) writeReferral() {
	ends := f.Random.Perm(f.options.ClinicCount - f.options.HomeCount)
	sender, receiverIndex := f.nodes[f.options.HomeCount+ends[0]], f.options.HomeCount+ends[1]
	sender.Step(func() {
		f.pendingReferrals[receiverIndex] = append(f.pendingReferrals[receiverIndex], referral{sender.writeCommits(1, 1), f.Now})
		sender.Machine.NotifyCommit()
	})
	f.Schedule(time.Duration(float64(time.Second)/f.options.ReferralRate), f.writeReferral)
}

func (f *Fleet) recordShown(index int) {
	node := f.nodes[index]
	f.pendingReferrals[index] = slices.DeleteFunc(f.pendingReferrals[index], func(pending referral) bool {
		if node.shows(pending.dot) {
			f.referralSeconds = append(f.referralSeconds, (f.Now - pending.writtenAt).Seconds())
		}
		return node.shows(pending.dot)
	})
	_, isRecorded := f.backlogSeconds[index]
	if !isRecorded && index < f.options.ClinicCount && len(f.backlogs) > 0 && !slices.ContainsFunc(f.backlogs, func(last causal.Dot) bool { return !node.shows(last) }) {
		f.backlogSeconds[index] = (f.Now - f.stageStartedAt).Seconds()
	}
}

// CountCompleteServers returns how many servers show the edits of all laptops.
func (f *Fleet) CountCompleteServers() int { return len(f.backlogSeconds) }

// HasConverged reports whether all servers show the same commits.
func (f *Fleet) HasConverged() bool {
	return !slices.ContainsFunc(f.listServers(), func(server *replica) bool { return f.measureLag(server) > 0 })
}

func (f *Fleet) measureLag(server *replica) (lag time.Duration) {
	for index, source := range f.history.writers {
		if last := server.epochs[index].last; last < uint64(len(source.writtenAt)) {
			lag = max(lag, 1, f.Now-source.writtenAt[last])
		}
	}
	return lag
}

// RunStage runs the fleet for duration or, unless isDone is nil, until that returns true.
func (f *Fleet) RunStage(duration time.Duration, isDone func() bool) Stage {
	f.stage, f.stageStartedAt, f.messageBytes, f.segmentCount, f.referralSeconds = Stage{}, f.Now, map[string]int64{}, 0, nil
	before := f.readCounts()
	for f.Now < f.stageStartedAt+duration && (isDone == nil || !isDone()) {
		f.Run(sampleInterval)
	}
	stage, after := f.stage, f.readCounts()
	stage.Seconds = (f.Now - f.stageStartedAt).Seconds()
	serverSeconds := stage.Seconds * float64(len(after))
	var shownRates, lags, reportedLags, sentMbits, duplicatePercents []float64
	for index, server := range f.listServers() {
		start, end := before[index], after[index]
		duplicateCount := end.Duplicates - start.Duplicates
		shownRates, lags = append(shownRates, float64(end.shownCount-start.shownCount)/stage.Seconds), append(lags, f.measureLag(server).Seconds())
		reportedLags = append(reportedLags, server.Machine.GetLag(f.Now).Seconds())
		sentMbits = append(sentMbits, float64(end.sentBytes-start.sentBytes)/125_000/stage.Seconds)
		duplicatePercents = append(duplicatePercents, 100*float64(duplicateCount)/float64(max(1, end.Received-start.Received-duplicateCount)))
		stage.MergeRate += float64(end.mergeCount-start.mergeCount) / serverSeconds
		stage.MergeCoreCount += (end.mergeCost - start.mergeCost).Seconds() / serverSeconds
		for _, pending := range f.pendingReferrals[index] {
			f.referralSeconds = append(f.referralSeconds, (f.Now - pending.writtenAt).Seconds())
		}
	}
	stage.ShownRate, stage.LagSeconds, stage.SentMbits = computeSpread(shownRates), computeSpread(lags), computeSpread(sentMbits)
	stage.DuplicatePercent, stage.ReferralSeconds = computeSpread(duplicatePercents), computeSpread(f.referralSeconds)
	stage.BacklogSeconds, stage.SegmentRate = computeSpread(slices.Collect(maps.Values(f.backlogSeconds))), float64(f.segmentCount)/serverSeconds
	stage.ReportedLagSeconds, stage.MessageRates = computeSpread(reportedLags), map[string]float64{}
	for name, byteCount := range f.messageBytes {
		stage.MessageRates[name] = float64(byteCount) / serverSeconds
	}
	return stage
}

// String prints spreads as median/90%/maximum.
func (s Stage) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f s: shown %.0f/s (least %.0f), lag %v s (reported %v), referral %v s, sent %v Mbit/s, duplicates %v%%, %d new links\n",
		s.Seconds, s.ShownRate.Median, s.ShownRate.Minimum, s.LagSeconds, s.ReportedLagSeconds, s.ReferralSeconds, s.SentMbits, s.DuplicatePercent, s.NewLinkCount)
	fmt.Fprintf(&text, "  %.1f segments/s, %.1f merges/s on %.2f cores; at most %d unmerged commits, %d kB in a socket, a queue of %d ms\n  kB/s:",
		s.SegmentRate, s.MergeRate, s.MergeCoreCount, s.MaxUnmergedCount, s.MaxSocketBytes/1000, s.MaxQueueDelay.Milliseconds())
	byRate := func(left, right string) int { return cmp.Compare(s.MessageRates[right], s.MessageRates[left]) }
	for _, name := range slices.SortedFunc(maps.Keys(s.MessageRates), byRate) {
		if rate := s.MessageRates[name] / 1000; rate >= 0.05 {
			fmt.Fprintf(&text, " %s %.1f", name, rate)
		}
	}
	return text.String()
}
