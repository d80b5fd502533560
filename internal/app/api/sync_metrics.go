package api

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"

	"meshdb/internal/sync/peer"
)

// syncCollector reports the progress of sync, and each member's last contact.
type syncCollector struct{ network *peer.Network }

// Describe sends nothing, which tells the registry to accept whatever Collect sends.
func (syncCollector) Describe(chan<- *prometheus.Desc) {}

func (c syncCollector) Collect(metrics chan<- prometheus.Metric) {
	sendValue := func(description *prometheus.Desc, value int64, labelValues ...string) {
		if metric, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, float64(value), labelValues...); err == nil {
			metrics <- metric // it is omitted if a peer's version is not UTF-8
		}
	}
	sendGauge := func(name, help string, value int64, labels prometheus.Labels) {
		sendValue(prometheus.NewDesc("meshdb_"+name, help, nil, labels), value)
	}
	status := c.network.GetSyncStatus()
	sendGauge("sync_state", "1, with the state of sync and the code of its problem as labels.", 1,
		prometheus.Labels{"state": status.State, "problem": cmp.Or(status.Problem, new(peer.SyncProblem)).Code})
	sendGauge("sync_complete_timestamp_seconds", "When sync was last complete in both directions, or 0.", max(0, status.CompleteAsOf.Unix()), nil)
	sendGauge("sync_lag_seconds", "How long ago a connected peer announced the oldest commit that this node does not show.", status.LagSeconds, nil)
	for direction, progress := range map[string]peer.TransferProgress{"sending": status.Sending, "receiving": status.Receiving} {
		sendGauge("sync_remaining_bytes", "Estimated bytes left of the backlog.", max(0, progress.TotalBytes-progress.DoneBytes),
			prometheus.Labels{"direction": direction})
	}
	var hasLostCommits int64
	if c.network.GetLoss() != nil {
		hasLostCommits = 1
	}
	sendGauge("lost_commits", "1 while the node knows that it has lost commits.", hasLostCommits, nil)
	clocks := c.network.GetClockStatus()
	sendGauge("clock_offset_seconds", "This node's wall time minus that of its servers, or 0 within a minute.", clocks.OffsetSeconds, nil)
	sendGauge("commit_clock_lead_seconds", "How far the highest commit clock is ahead of the wall time, or 0 within a minute.", clocks.LeadSeconds, nil)

	members, err := c.network.ListMembers()
	if err != nil {
		return // the scrape must still report a damaged store
	}
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("meshdb_member_"+name, help, append([]string{"member"}, labels...), nil)
	}
	lastContact := describe("last_contact_timestamp_seconds", "The member's last contact with any member, or 0.")
	behind := describe("commits_behind", "Commits of this node that the member lacked at that contact.")
	ahead := describe("commits_ahead", "Commits that the member held at that contact and this node still lacks.")
	clockOffset := describe("clock_offset_seconds", "The member's wall time minus this node's when they last connected, or 0 within a minute.")
	version := describe("info", "1, with the member's version as a label.", "version")
	outdated := describe("outdated", "1 if the member last reported an earlier release, or none before the finalization.")
	for _, member := range members {
		if member.IsSelf || member.IsRevoked {
			continue
		}
		sendValue(lastContact, max(0, member.LastContact.Unix()), member.Name)
		sendValue(behind, member.CommitsBehind, member.Name)
		sendValue(ahead, member.CommitsAhead, member.Name)
		sendValue(clockOffset, member.ClockOffsetSeconds, member.Name)
		sendValue(outdated, map[bool]int64{true: 1}[member.IsOutdated], member.Name)
		sendValue(version, 1, member.Name, member.Version)
	}
}
