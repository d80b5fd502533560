package peer

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

var errClockChanged = errors.New("the wall clock has changed, so the nodes compare their clocks again")

// ClockStatus reports the wall clocks that are off by more than maxClockError. It is empty if there is none.
type ClockStatus struct {
	// OffsetSeconds is this node's wall time minus that of the servers; see updateClockOffsetLocked.
	OffsetSeconds int64 `json:"clock_offset_seconds"`
	// LeadSeconds is how far the highest clock of the commits is ahead of this node's wall time.
	LeadSeconds int64 `json:"commit_clock_lead_seconds"`
	// OffsetMembers names the unrevoked members with a Member.ClockOffsetSeconds, unless OffsetSeconds explains that.
	OffsetMembers []string `json:"members_with_wrong_clock"`
}

// roundClockError returns difference in whole seconds, or zero if it is within maxClockError.
func roundClockError(difference time.Duration) int64 {
	if difference.Abs() <= maxClockError {
		return 0
	}
	return int64(difference.Round(time.Second) / time.Second)
}

// GetClockStatus returns the current ClockStatus.
func (n *Network) GetClockStatus() ClockStatus {
	status := ClockStatus{LeadSeconds: roundClockError(n.store.GetClockLead()), OffsetMembers: []string{}}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if status.OffsetSeconds = n.updateClockOffsetLocked(); status.OffsetSeconds != 0 {
		return status
	}
	for _, member := range slices.Sorted(maps.Keys(n.contacts)) {
		if roundClockError(n.contacts[member].clockSkew) != 0 && !n.enforced.IsRevoked(member) {
			status.OffsetMembers = append(status.OffsetMembers, member)
		}
	}
	return status
}

// updateClockOffsetLocked compares the wall clock with the nearest one among the connected servers, or else with that of the server
// of the last contact. It passes the offset to the store, and returns it in seconds.
func (n *Network) updateClockOffsetLocked() int64 {
	n.correctFutureTimesLocked()
	var skews []time.Duration
	for _, c := range n.connections {
		if known, isKnown := n.contacts[c.member]; isKnown && n.enforced.Addresses[c.member] != "" {
			skews = append(skews, known.clockSkew)
		}
	}
	var reference contact
	if len(skews) > 0 {
		reference.clockSkew = slices.MinFunc(skews, func(left, right time.Duration) int { return cmp.Compare(left.Abs(), right.Abs()) })
	} else {
		for member := range n.enforced.Addresses {
			if known := n.contacts[member]; known.contactedAt.After(reference.contactedAt) {
				reference = known
			}
		}
	}
	offsetSeconds := -roundClockError(reference.clockSkew)
	n.store.SetClockOffset(time.Duration(offsetSeconds) * time.Second)
	return offsetSeconds
}

// recordWallTimeLocked reads the wall clock at the instant now. Only a greeting measures a skew, so a jump ends the lasting links.
func (n *Network) recordWallTimeLocked(now time.Duration) {
	previousOrigin := n.wallClock.origin
	if n.wallClock.recordReading(now, n.getWallTime()); roundClockError(n.wallClock.origin.Sub(previousOrigin)) == 0 {
		return
	}
	for link, c := range n.connections {
		if !c.isOneShot {
			n.machine.Abort(link, errClockChanged)
		}
	}
}
