// Package memory adapts the garbage collector to a process whose live heap is a few megabytes when it
// serves SQL and a few hundred when it merges. It also returns memory to the operating system when the
// process is idle.
package memory

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// The heap grows by defaultHeadroomBytes between collections, or by minGrowthPercent if that is more. Go's
	// default of 100% collects a small heap hundreds of times a second under SQL load, and doubles the peak
	// of a merge, whose pointer-free buffers cost the collector almost nothing.
	defaultHeadroomBytes = 64 << 20
	minGrowthPercent     = 20
	maxGrowthPercent     = 400
	// A scoped laptop has half the memory of a full one.
	scopedHeadroomBytes = 24 << 20

	// A process is idle if it allocates less than idleAllocationBytes in idlePeriod.
	idlePeriod          = 10 * time.Second
	idleAllocationBytes = 4 << 20
)

// configuredHeadroomBytes replaces defaultHeadroomBytes, unless it is zero.
var configuredHeadroomBytes atomic.Uint64

// ConfigureScopedLaptop makes the heap grow less between collections.
func ConfigureScopedLaptop() { configuredHeadroomBytes.Store(scopedHeadroomBytes) }

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func getGrowthPercent(liveBytes uint64) int {
	return int(min(max(100*cmp.Or(configuredHeadroomBytes.Load(), defaultHeadroomBytes)/max(liveBytes, 1), minGrowthPercent), maxGrowthPercent))
}

// TuneCollector sets the heap's growth after every collection, for the life of the process. It leaves an
// explicit GOGC alone.
func TuneCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(getGrowthPercent(readMetric("/gc/heap/live:bytes")))
	// The next collection finds this object unreachable.
	runtime.AddCleanup(new([32]byte), func(struct{}) { TuneCollector() }, struct{}{})
}

// ReleaseFreeMemory returns free memory and pooled buffers to the operating system.
func ReleaseFreeMemory() {
	// The first collection moves pooled buffers to the pools' victim caches, and the second frees them.
	runtime.GC()
	debug.FreeOSMemory()
	trimCHeap()
}

// ReleaseWhenIdle calls dropCaches and returns free memory to the operating system each time the process
// becomes idle, until ctx ends.
func ReleaseWhenIdle(ctx context.Context, dropCaches func(context.Context)) {
	limitFreeCHeap()
	ticker := time.NewTicker(idlePeriod)
	defer ticker.Stop()
	var allocatedAtTick, allocatedAtRelease uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		allocated := readMetric("/gc/heap/allocs:bytes")
		if allocated-allocatedAtTick < idleAllocationBytes && allocated-allocatedAtRelease >= idleAllocationBytes {
			dropCaches(ctx)
			ReleaseFreeMemory()
			allocatedAtRelease = allocated
		}
		allocatedAtTick = allocated
	}
}
