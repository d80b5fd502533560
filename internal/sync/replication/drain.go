package replication

import (
	"errors"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
)

// drain is the state of a link that cannot receive because this node's disk is full. It still sends, since this node can have
// the only copy of its commits.
type drain struct {
	// receiveErr ends the link once the peer holds drainTarget, the commit set of failedAt. It is cleared after receiveRetryDelay.
	receiveErr                error
	drainTarget               *causal.CommitSet
	failedAt, lastRespondedAt time.Duration
}

// failReceiving ends link with cause: at once, or after its sending if the disk is full.
func (m *Machine) failReceiving(link *Link, cause error) {
	switch {
	case !errors.Is(cause, disk.ErrFull):
		m.Abort(link, cause)
	case link.receiveErr == nil:
		link.drain = drain{receiveErr: cause, drainTarget: m.local, failedAt: m.now, lastRespondedAt: m.now}
		m.stopTransfers(link)
	}
}

// finishDraining ends a link with a receiveErr once the peer has confirmed drainTarget, or has stopped requesting commits. During
// a longer upload, the link tries to receive again.
func (l *Link) finishDraining() {
	m := l.machine
	if l.receiveErr == nil || l.isClosed {
		return
	}
	if len(l.responses) > 0 {
		l.lastRespondedAt = m.now
	}
	switch {
	case len(l.responses) == 0 && (l.hasConfirmedDrainTarget() || m.isDue(l.lastRespondedAt+drainTimeout)):
		m.Abort(l, l.receiveErr)
	case m.isDue(l.failedAt + receiveRetryDelay):
		l.drain, l.mayOffer = drain{}, true
	}
}

func (l *Link) hasConfirmedDrainTarget() bool {
	return l.drainTarget.CountMissing(l.common) == 0 && l.machine.isConfirmed(l)
}
