package disk

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// WriteIdleDelay is the time without a write after which L0 is compacted from idleSublevelCount sublevels.
	WriteIdleDelay    = 3 * time.Second
	idleSublevelCount = 2
	// The large merges of a series are less than mergeSeriesGap apart.
	mergeSeriesGap = 300 * time.Millisecond
	// For catchUpDuration after a large merge, L0 may grow catchUpFactor times as deep. Each such merge adds two sublevels, its tables
	// and the memtable that they flush, and a compaction of four of them already rewrites every level.
	catchUpDuration = time.Minute
	catchUpFactor   = 2
	// maxDeepL0Duration bounds the time for which merges keep maxSublevelCount sublevels or more. Each slows every later merge
	// and read, so on a node that is behind they would otherwise postpone the compaction for ever longer.
	maxDeepL0Duration = 15 * time.Second
)

// compactionPolicy decides when the compaction that Pebble has picked is postponed.
//
// Each sublevel of L0 slows every read, but each compaction of L0 rewrites the next level. So L0 grows to
// maxSublevelCount while writes continue, and is compacted once they end. Pebble's threshold is constant, so Pebble has
// the lower one. The first maxSublevelCount merges of a series postpone every compaction, so that they get the cores, but
// for no more than maxDeepL0Duration once L0 is that deep.
type compactionPolicy struct {
	maxSublevelCount, maxTableCount int

	manualCount            int // of the pending manual compactions
	isMerging              bool
	mergeCount             int // of the series
	seriesEnd, lastWriteAt time.Time
	deepSince              time.Time // zero while L0 has under maxSublevelCount sublevels
	writtenBytes           uint64
}

// newCompactionPolicy takes over the L0 thresholds of options, and lowers Pebble's, which is twice a number of sublevels.
func newCompactionPolicy(options *pebble.Options) compactionPolicy {
	policy := compactionPolicy{maxSublevelCount: options.L0CompactionThreshold / 2, maxTableCount: options.L0CompactionFileThreshold}
	options.L0CompactionThreshold = min(options.L0CompactionThreshold, 2*idleSublevelCount)
	return policy
}

func (p *compactionPolicy) setMerging(now time.Time, isMerging bool) {
	if !p.isMerging && now.After(p.seriesEnd) {
		p.mergeCount = 0
	}
	if isMerging {
		p.mergeCount++
	}
	p.isMerging, p.seriesEnd = isMerging, now.Add(mergeSeriesGap)
}

func (p *compactionPolicy) isPostponed(now time.Time, metrics *pebble.Metrics) bool {
	isInSeries := p.isMerging || now.Before(p.seriesEnd)
	// An ingestion also commits a batch.
	if isInSeries || metrics.WAL.BytesIn != p.writtenBytes || p.lastWriteAt.IsZero() {
		p.writtenBytes, p.lastWriteAt = metrics.WAL.BytesIn, now
	}
	top, factor := &metrics.Levels[0], 1
	if int(top.Sublevels) < p.maxSublevelCount {
		p.deepSince = time.Time{}
	} else if p.deepSince.IsZero() {
		p.deepSince = now
	} else if now.Sub(p.deepSince) >= maxDeepL0Duration {
		return false
	}
	if isInSeries && p.mergeCount <= p.maxSublevelCount {
		return true
	}
	if p.isMerging || now.Before(p.seriesEnd.Add(catchUpDuration)) {
		factor = catchUpFactor
	}
	return p.manualCount == 0 && now.Sub(p.lastWriteAt) < WriteIdleDelay &&
		top.Sublevels >= idleSublevelCount && int(top.Sublevels) < factor*p.maxSublevelCount && int(top.TablesCount) < factor*p.maxTableCount &&
		!slices.ContainsFunc(metrics.Levels[1:len(metrics.Levels)-1], func(level pebble.LevelMetrics) bool { return level.Score > 0 })
}
