package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"meshdb/internal/app/node"
)

func newMetricsHandler(served *node.Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{served}, syncCollector{served.Network}, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// statusCollector derives every metric of a scrape from one node.Status.
type statusCollector struct{ node *node.Node }

// Describe sends nothing, which tells the registry to accept whatever Collect sends.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.node.GetStatus()
	var commitsToSend, commitsToReceive int64
	flagValues := map[bool]int64{true: 1}
	for _, link := range status.Links {
		commitsToSend, commitsToReceive = max(commitsToSend, link.CommitsToSend), max(commitsToReceive, link.CommitsToReceive)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	for _, metric := range []struct {
		name      string
		valueType prometheus.ValueType
		value     int64
		help      string
	}{
		{"ready", gauge, flagValues[status.IsReady], "1 if the node answers SQL."},
		{"cluster_version", gauge, int64(status.ClusterVersion), "The cluster version, which meshdb upgrade finalize raises."},
		{"damaged_files", gauge, int64(len(status.Damage)), "Damaged files that need meshdb repair."},
		{"automatic_repairs_total", counter, status.AutomaticRepairCount, "Damaged files that were repaired without loss."},
		{"disk_stalled", gauge, flagValues[status.IsDiskStalled], "1 if a disk operation has been running for over 5 seconds."},
		{"commits", gauge, int64(status.CommitCount), "Applied commits, pruned or not."},
		{"unconfirmed_commits", gauge, int64(status.UnconfirmedCommitCount), "Local commits that no other node is known to hold."},
		{"unconfirmed_values", gauge, status.UnconfirmedValueCount, "Lazy values that were written here and that no other server has confirmed."},
		{"missing_values", gauge, status.MissingValueCount, "Lazy values that this server has yet to fetch."},
		{"rows", gauge, status.RowCount, "Shown rows."},
		{"open_conflicts", gauge, status.OpenConflicts, "Open conflicts."},
		{"tombstones", gauge, status.Tombstones, "Deleted rows that still hold their last values."},
		{"sync_links", gauge, int64(len(status.Links)), "Open connections to other members."},
		{"sync_commits_to_send", gauge, commitsToSend, "Most commits that a connected member lacks."},
		{"sync_commits_to_receive", gauge, commitsToReceive, "Most commits that a connected member has and this node lacks."},
		{"sync_sent_bytes_total", counter, status.BytesSent, "Bytes sent to members."},
		{"sync_received_bytes_total", counter, status.BytesReceived, "Bytes received from members."},
		{"sync_sent_commits_total", counter, status.CommitsSent, "Commits sent to members."},
		{"sync_received_commits_total", counter, status.CommitsReceived, "Commits received from members."},
		{"sync_duplicate_commits_total", counter, status.DuplicateCommitsReceived, "Received commits that the node already held."},
	} {
		description := prometheus.NewDesc("meshdb_"+metric.name, metric.help, nil, nil)
		metrics <- prometheus.MustNewConstMetric(description, metric.valueType, float64(metric.value))
	}
}
