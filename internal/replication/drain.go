package replication

import (
	"errors"
	"time"

	"meshdb/internal/disk"
)

// drain is the state of a link that cannot receive because this node's disk is full. It still sends, since this node can have
// the only copy of its commits.
type drain struct {
	// receiveErr ends the link once the peer has what it wants.
	receiveErr      error
	lastRespondedAt time.Duration
}

// failReceiving ends link with cause: at once, or after its sending if the disk is full.
func (m *Machine) failReceiving(link *Link, cause error) {
	switch {
	case !errors.Is(cause, disk.ErrFull):
		m.Abort(link, cause)
	case link.receiveErr == nil:
		link.receiveErr, link.lastRespondedAt = cause, m.now
		m.stopTransfers(link)
	}
}

// finishDraining ends a link with a receiveErr once the peer has confirmed all commits, or has stopped requesting them.
func (l *Link) finishDraining() {
	m := l.machine
	if l.receiveErr == nil || l.isClosed {
		return
	}
	if len(l.responses) > 0 {
		l.lastRespondedAt = m.now
	} else if onlyHere, _ := l.CountDifference(); onlyHere == 0 && m.isConfirmed(l) || m.isDue(l.lastRespondedAt+drainTimeout) {
		m.Abort(l, l.receiveErr)
	}
}
