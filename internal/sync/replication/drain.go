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
	link *Link

	// receiveErr ends the link once the peer holds drainTarget, the commit set of failedAt. It is cleared after receiveRetryDelay.
	receiveErr                error
	drainTarget               *causal.CommitSet
	failedAt, lastRespondedAt time.Duration
}

// failReceiving ends link with cause: at once, or after its sending if the disk is full.
func (m *Machine) failReceiving(link *Link, cause error) {
	switch {
	case !errors.Is(cause, disk.ErrFull) || link.scopeExchange.isServer(): // a scoped peer keeps no commit safe
		m.Abort(link, cause)
	case link.drain.receiveErr == nil:
		link.drain = drain{link: link, receiveErr: cause, drainTarget: m.local, failedAt: m.now, lastRespondedAt: m.now}
		m.stopTransfers(link)
	}
}

// finishDraining ends a link with a receiveErr once the peer has confirmed drainTarget and this node's lazy values, or has stopped
// requesting them. During a longer upload, the link tries to receive again.
func (d *drain) finishDraining() {
	m := d.link.machine
	if d.receiveErr == nil || d.link.isClosed {
		return
	}
	isSending := len(d.link.responder.responses) > 0 || len(d.link.responder.values) > 0
	if isSending {
		d.lastRespondedAt = m.now
	}
	switch {
	case !isSending && (d.hasConfirmedDrainTarget() && !d.link.isAwaitingValueUpload() || m.isDue(d.lastRespondedAt+drainTimeout)):
		m.Abort(d.link, d.receiveErr)
	case m.isDue(d.failedAt + receiveRetryDelay):
		*d, d.link.requester.mayOffer = drain{link: d.link}, true
	}
}

func (d *drain) hasConfirmedDrainTarget() bool {
	return d.drainTarget.CountMissing(d.link.peerSet.common) == 0 && d.link.machine.isConfirmed(d.link)
}

// SetValueUploadCheck sets the predicate that reports whether this node has lazy values that the peer should fetch. Advance calls it.
func (l *Link) SetValueUploadCheck(hasValuesToUpload func() bool) {
	l.hasValuesToUpload = hasValuesToUpload
}

func (l *Link) isAwaitingValueUpload() bool {
	return l.hasValuesToUpload != nil && l.hasValuesToUpload()
}
