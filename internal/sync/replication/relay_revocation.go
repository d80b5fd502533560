package replication

import (
	"slices"

	"meshdb/internal/model/commit"
)

// A revocation is enforced only once it is merged, and can name any neighbour. From the decoding of its header until then, this
// node therefore relays no further segment.

// revocationGuard tracks the received segments that contain a revocation.
type revocationGuard struct {
	isRevocation       func(commit.Setting) bool // nil if no setting is one
	revocationSegments []*pendingSegment
}

// SetRevocationDetector sets the predicate that identifies a revocation. It precedes the first link, and tasks call isRevocation.
func (m *Machine) SetRevocationDetector(isRevocation func(commit.Setting) bool) {
	m.isRevocation = isRevocation
}

func (g *revocationGuard) containsRevocation(headers []commit.Header) bool {
	return g.isRevocation != nil && slices.ContainsFunc(headers, func(header commit.Header) bool { return slices.ContainsFunc(header.Settings, g.isRevocation) })
}

// suspendRelaying takes a segment that contains a revocation, and withdraws the unmerged segments that came from a log.
func (m *Machine) suspendRelaying(arrived *pendingSegment) {
	m.revocationSegments = append(m.revocationSegments, arrived)
	for _, pending := range m.requests {
		for _, segment := range pending.segments {
			if segment.relayed != nil && segment.relayed.request == nil {
				m.withdrawRelayed(segment.relayed)
			}
		}
	}
}

// pruneRevocationSegments forgets the segments that are merged or dropped.
func (m *Machine) pruneRevocationSegments() {
	m.revocationSegments = slices.DeleteFunc(m.revocationSegments, func(segment *pendingSegment) bool {
		return !slices.Contains(m.requests, segment.request) || !slices.Contains(segment.request.segments, segment)
	})
}

func (g *revocationGuard) hasUnmergedRevocation() bool { return len(g.revocationSegments) > 0 }
