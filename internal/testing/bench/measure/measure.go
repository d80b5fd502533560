// Package measure holds the benchmarks' instruments: an open-loop schedule, percentiles and the resource
// use of a process.
package measure

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/disk"
)

// RunOpenLoop calls request rate times a second until ctx ends, then waits for the calls in progress. Each
// call has its own goroutine, so a slow one delays no other. Latency must be counted from scheduled, which
// includes any time that a request was queued.
func RunOpenLoop(ctx context.Context, rate float64, request func(index int, scheduled time.Time)) {
	var group sync.WaitGroup
	defer group.Wait()
	start := time.Now()
	for index := 0; rate > 0; index++ {
		scheduled := start.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		if concurrent.Sleep(ctx, time.Until(scheduled)) != nil {
			return
		}
		group.Go(func() { request(index, scheduled) })
	}
}

// Latency summarizes durations, in milliseconds.
type Latency struct {
	Count   int     `json:"count"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Maximum float64 `json:"max_ms"`
}

// GetPercentile returns a nearest-rank percentile of sorted, which is not empty.
func GetPercentile[T any](sorted []T, percent float64) T {
	return sorted[int(math.Ceil(percent*float64(len(sorted))/100))-1]
}

// SummarizeLatency returns nearest-rank percentiles of samples.
func SummarizeLatency(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	sorted := slices.Sorted(slices.Values(samples))
	getPercentile := func(percent float64) float64 {
		return float64(GetPercentile(sorted, percent)) / float64(time.Millisecond)
	}
	return Latency{len(sorted), getPercentile(50), getPercentile(99), getPercentile(100)}
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)", l.P50, l.P99, l.Maximum, l.Count)
}

// Usage is the resource use of a process since it started. Memory is the resident set, in 10^6 bytes.
type Usage struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	Megabytes     float64 `json:"memory_mb"`
	PeakMegabytes float64 `json:"peak_memory_mb"`
	// The transfers between the page cache and the disk, without the writes that a deletion cancelled.
	ReadMegabytes    float64 `json:"read_mb"`
	WrittenMegabytes float64 `json:"written_mb"`
}

// AddEarlierProcess adds the use of the process that this one replaced.
func (u *Usage) AddEarlierProcess(earlier Usage) {
	u.CPUSeconds += earlier.CPUSeconds
	u.PeakMegabytes = max(u.PeakMegabytes, earlier.PeakMegabytes)
	u.ReadMegabytes += earlier.ReadMegabytes
	u.WrittenMegabytes += earlier.WrittenMegabytes
}

// ReadUsage returns the resource use of a running process. It is zero on systems other than Linux.
func ReadUsage(processID int) (Usage, error) {
	if runtime.GOOS != "linux" {
		return Usage{}, nil
	}
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, fmt.Errorf("read the resource use of process %d: %w", processID, err)
	}
	statistics, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	transfers, err := process.IO()
	return Usage{
		statistics.CPUTime(), float64(status.VmRSS) / 1e6, float64(status.VmHWM) / 1e6,
		float64(transfers.ReadBytes) / 1e6, float64(int64(transfers.WriteBytes)-transfers.CancelledWriteBytes) / 1e6,
	}, err
}

// CompactionDelay is the time from a node's last commit until its idle compactions have started. Its last writes follow that
// commit: it seals the log, and records arrivals and confirmations.
const CompactionDelay = 4*time.Second + disk.WriteIdleDelay

// WaitForCompactions is WaitUntilIdle after CompactionDelay.
func WaitForCompactions(ctx context.Context, processID int) error {
	if err := concurrent.Sleep(ctx, CompactionDelay); err != nil {
		return err
	}
	return WaitUntilIdle(ctx, processID)
}

// WaitUntilIdle waits until a process uses under a tenth of a core, as it does once its compactions end.
func WaitUntilIdle(ctx context.Context, processID int) error {
	const interval, idleShare = 300 * time.Millisecond, 0.1
	for previous := math.Inf(-1); ; {
		usage, err := ReadUsage(processID)
		if err != nil || usage.CPUSeconds-previous < idleShare*interval.Seconds() {
			return err
		}
		previous = usage.CPUSeconds
		if err := concurrent.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
