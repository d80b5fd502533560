package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

// NodeResult is the resource use of one node in a run.
type NodeResult struct {
	Name string `json:"name"`
	// CPUSeconds covers the sync, and TailCPUSeconds the compactions and edits after it.
	CPUSeconds     float64 `json:"cpu_seconds"`
	TailCPUSeconds float64 `json:"tail_cpu_seconds"`
	PeakMegabytes  float64 `json:"peak_memory_mb"`
	// ReadMegabytes covers the sync, and WrittenMegabytes the tail too.
	ReadMegabytes    float64 `json:"read_mb"`
	WrittenMegabytes float64 `json:"written_mb"`
}

// Result holds the figures of a run whose answer was right.
type Result struct {
	Seconds float64 `json:"seconds"`
	// MedianSyncSeconds and MaxSyncSeconds count from each laptop's own link-up. They are zero with one laptop.
	MedianSyncSeconds float64 `json:"median_sync_seconds,omitempty"`
	MaxSyncSeconds    float64 `json:"max_sync_seconds,omitempty"`
	// OperationsUp is the total of the laptops' backlogs; each laptop receives OperationsDown.
	OperationsUp      int     `json:"operations_up"`
	OperationsDown    int     `json:"operations_down"`
	BytesUp           int64   `json:"bytes_up"`
	BytesDown         int64   `json:"bytes_down"`
	BytesPerOperation float64 `json:"bytes_per_operation"`
	// LinkUtilization is the share of the downlinks' bandwidth that was used.
	LinkUtilization float64 `json:"link_utilization,omitempty"`
	// UplinkUtilization is the same for the uplinks.
	UplinkUtilization float64 `json:"uplink_utilization,omitempty"`
	// Scope is nil unless the patients are divided among clinics.
	Scope *workload.Scope `json:"scope,omitempty"`
	// WaitSeconds is the time until every scoped laptop and the server durably show what the other held at link-up.
	WaitSeconds float64 `json:"wait_seconds,omitempty"`
	// ServerStartSeconds is the part of Seconds and WaitSeconds before a cold server answers.
	ServerStartSeconds float64 `json:"server_start_seconds,omitempty"`
	// PrescriptionSeconds is the time until the prescription that follows the photos is shown.
	PrescriptionSeconds float64 `json:"prescription_seconds,omitempty"`
	Fault               Fault   `json:"fault,omitempty"`
	FaultSeconds        float64 `json:"fault_seconds,omitempty"`
	CutCount            int     `json:"cuts,omitempty"`
	// RepeatedByteShare is the traffic beyond that of a run without cuts or a fault, as a share of the latter.
	RepeatedByteShare float64 `json:"repeated_byte_share,omitempty"`

	// Acknowledgement covers the sync and the tail.
	Acknowledgement           measure.Latency `json:"acknowledgement"`
	AcknowledgementDuringSync measure.Latency `json:"acknowledgement_during_sync"`
	AcknowledgementDuringWait measure.Latency `json:"acknowledgement_during_wait,omitzero"`
	Nodes                     []NodeResult    `json:"nodes"`

	Timeline *Timeline `json:"timeline,omitempty"`

	CheckedRows      int            `json:"checked_rows"`
	CheckedConflicts map[string]int `json:"checked_conflicts"`
}

func (r *Result) addTransfers(transfers []transfer, duration time.Duration, conditions link.Conditions) {
	r.Seconds = duration.Seconds()
	var syncSeconds []float64
	for index := range transfers {
		transfer := &transfers[index]
		syncSeconds = append(syncSeconds, transfer.duration.Seconds())
		r.BytesUp += transfer.bytesUp
		r.BytesDown += transfer.bytesDown
		r.CutCount += transfer.cutCount
	}
	if slices.Sort(syncSeconds); len(syncSeconds) > 1 {
		r.MedianSyncSeconds, r.MaxSyncSeconds = syncSeconds[len(syncSeconds)/2], slices.Max(syncSeconds)
	}
	r.BytesPerOperation = float64(r.BytesUp+r.BytesDown) / float64(r.OperationsUp+len(transfers)*r.OperationsDown)
	if conditions.BitsPerSecond > 0 {
		r.LinkUtilization = float64(8*r.BytesDown) / (conditions.BitsPerSecond * r.Seconds * float64(len(transfers)))
	}
	if uplink := cmp.Or(conditions.UplinkBitsPerSecond, conditions.BitsPerSecond); uplink > 0 {
		r.UplinkUtilization = float64(8*r.BytesUp) / (uplink * r.Seconds * float64(len(transfers)))
	}
}

// CompareWithUndisturbed sets RepeatedByteShare from a run of the same fixture without cuts or a fault.
func (r *Result) CompareWithUndisturbed(undisturbed Result) {
	r.RepeatedByteShare = float64(r.BytesUp+r.BytesDown)/float64(undisturbed.BytesUp+undisturbed.BytesDown) - 1
}

// GetHalfDuration returns the default Options.FaultDelay for a run that differs from this one by its fault.
func (r Result) GetHalfDuration() time.Duration {
	return time.Duration(cmp.Or(r.WaitSeconds, r.Seconds) * float64(time.Second) / 2)
}

func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "reconciled in %.2f s: %d operations up, %d down\n", r.Seconds, r.OperationsUp, r.OperationsDown)
	fmt.Fprintf(&text, "  bytes            %d up, %d down, %.1f per operation\n", r.BytesUp, r.BytesDown, r.BytesPerOperation)
	if r.Scope != nil {
		fmt.Fprintf(&text, "  scope            %d rows, %d of the operations down\n", r.Scope.RowCount, r.Scope.MissedOperationCount)
	}
	if r.WaitSeconds > 0 {
		fmt.Fprintf(&text, "  wait             %.2f s\n", r.WaitSeconds)
	}
	if r.MaxSyncSeconds > 0 {
		fmt.Fprintf(&text, "  a laptop's sync  median %.2f s, max %.2f s\n", r.MedianSyncSeconds, r.MaxSyncSeconds)
	}
	if r.ServerStartSeconds > 0 {
		fmt.Fprintf(&text, "  server's start   %.2f s of that\n", r.ServerStartSeconds)
	}
	if r.LinkUtilization > 0 {
		fmt.Fprintf(&text, "  link             %.1f%% busy\n", 100*r.LinkUtilization)
	}
	if r.UplinkUtilization > 0 {
		fmt.Fprintf(&text, "  uplink           %.1f%% busy\n", 100*r.UplinkUtilization)
	}
	if r.PrescriptionSeconds > 0 {
		fmt.Fprintf(&text, "  prescription     shown after %.2f s\n", r.PrescriptionSeconds)
	}
	if r.Fault != "" {
		fmt.Fprintf(&text, "  fault            %s after %.2f s, %.1f%% more bytes than without\n", r.Fault, r.FaultSeconds, 100*r.RepeatedByteShare)
	}
	if r.CutCount > 0 {
		fmt.Fprintf(&text, "  cuts             %d, %.1f%% more bytes than without\n", r.CutCount, 100*r.RepeatedByteShare)
	}
	fmt.Fprintf(&text, "  acknowledgement  %v\n    during sync    %v\n", r.Acknowledgement, r.AcknowledgementDuringSync)
	if r.WaitSeconds > 0 {
		fmt.Fprintf(&text, "    during wait    %v\n", r.AcknowledgementDuringWait)
	}
	for _, node := range r.Nodes {
		fmt.Fprintf(&text, "  %-16s %.2f CPU s (%.2f in the tail), peak memory %.0f MB, read %.0f MB, wrote %.0f MB\n",
			node.Name, node.CPUSeconds, node.TailCPUSeconds, node.PeakMegabytes, node.ReadMegabytes, node.WrittenMegabytes)
	}
	if r.Timeline != nil {
		text.WriteString(r.Timeline.String())
	}
	fmt.Fprintf(&text, "  correct          %d rows, conflicts %v\n", r.CheckedRows, r.CheckedConflicts)
	return text.String()
}
