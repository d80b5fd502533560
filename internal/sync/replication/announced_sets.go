package replication

import (
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// announcedSets samples the peer's commit set, until this node shows each sample. They tell how far this node lags, and since each is
// causally closed, where a request can end.
type announcedSets struct {
	link *Link

	// samples is oldest first. They are at least sampleInterval apart, which doubles whenever there are maxSetSampleCount.
	samples                           []setSample
	sampleInterval, lastShownSampleAt time.Duration
}

type setSample struct {
	takenAt time.Duration
	// awaited has the commits of peerSet.ahead that this node may still lack. Unless isWhole, it omits epochs.
	awaited []causal.Dot
	// isClaimed only saves work: it can be outdated after a request was abandoned, and a later sample then covers the commits.
	isWhole, isClaimed bool
}

// addSample follows each change of what the peer has announced.
func (a *announcedSets) addSample() {
	now, peer := a.link.machine.now, &a.link.peerSet
	if len(a.samples) > 0 && now < a.samples[len(a.samples)-1].takenAt+a.sampleInterval {
		return
	}
	if a.dropShownSamples(); len(a.samples) == maxSetSampleCount {
		for index := range maxSetSampleCount / 2 {
			a.samples[index] = a.samples[2*index]
		}
		a.samples, a.sampleInterval = slices.Delete(a.samples, maxSetSampleCount/2, maxSetSampleCount), 2*a.sampleInterval
	}
	added := setSample{takenAt: now, isWhole: len(peer.ahead) <= maxSampledEpochCount && len(peer.expired) == 0}
	if added.isWhole {
		added.awaited = listDots(peer.ahead)
	} else {
		added.awaited = a.link.ListUnreceived()
	}
	a.samples = append(a.samples, added)
}

func (a *announcedSets) dropShownSamples() {
	for ; len(a.samples) > 0; a.samples = slices.Delete(a.samples, 0, 1) {
		if a.samples[0].awaited = dropSatisfied(a.samples[0].awaited, a.link.machine.local.Covers); len(a.samples[0].awaited) > 0 {
			return
		}
		if a.lastShownSampleAt = a.samples[0].takenAt; len(a.samples) <= maxSetSampleCount/4 {
			a.sampleInterval = max(a.sampleInterval/2, minSetSampleInterval)
		}
	}
}

// limitRanges cuts offered, which is all that the peer holds and nobody was asked for, down to the oldest sample that has
// commitCount of those commits. It reports whether there is one.
func (a *announcedSets) limitRanges(offered []causal.Range, commitCount int64) (_ []causal.Range, isLimited bool) {
	if causal.CountCommits(offered) <= commitCount {
		return offered, false
	}
	for index := range a.samples {
		if sample := &a.samples[index]; sample.isWhole && !sample.isClaimed {
			ranges := intersectRanges(offered, sample.awaited)
			if sample.isClaimed = len(ranges) == 0; !sample.isClaimed && causal.CountCommits(ranges) >= commitCount {
				return ranges, true
			}
		}
	}
	return offered, false
}

// intersectRanges returns the parts of ranges up to lasts. Both are ordered by epoch.
func intersectRanges(ranges []causal.Range, lasts []causal.Dot) (parts []causal.Range) {
	for _, part := range ranges {
		for len(lasts) > 0 && lasts[0].Epoch < part.Epoch {
			lasts = lasts[1:]
		}
		if len(lasts) > 0 && part.Epoch == lasts[0].Epoch && part.First <= lasts[0].Sequence {
			part.Last = min(part.Last, lasts[0].Sequence)
			parts = append(parts, part)
		}
	}
	return parts
}

// GetLag returns how long ago a connected peer announced the oldest commit that this node does not show, or zero if there is none.
func (m *Machine) GetLag(now time.Duration) (lag time.Duration) {
	for _, link := range m.links {
		if link.announcedSets.dropShownSamples(); len(link.announcedSets.samples) > 0 {
			lag = max(lag, now-link.announcedSets.samples[0].takenAt)
		} else if len(link.peerSet.ahead) > 0 {
			lag = max(lag, now-link.announcedSets.lastShownSampleAt) // the commit was announced within one interval of that
		}
	}
	return lag
}
