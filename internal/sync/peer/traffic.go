package peer

import (
	"slices"
	"strings"

	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
)

// Traffic counts what crossed one or all connections. Bytes are counted on the socket. CommitsReceived
// includes the duplicates.
type Traffic struct {
	BytesSent                int64 `json:"bytes_sent"`
	BytesReceived            int64 `json:"bytes_received"`
	CommitsSent              int64 `json:"commits_sent"`
	CommitsReceived          int64 `json:"commits_received"`
	DuplicateCommitsReceived int64 `json:"duplicate_commits_received"`
}

func newTraffic(bytes *transport.ByteCounts, commits replication.Counts) Traffic {
	return Traffic{bytes.Sent.Load(), bytes.Received.Load(), commits.Sent, commits.Received, commits.Duplicates}
}

func (t Traffic) add(other Traffic) Traffic {
	return Traffic{
		t.BytesSent + other.BytesSent, t.BytesReceived + other.BytesReceived, t.CommitsSent + other.CommitsSent,
		t.CommitsReceived + other.CommitsReceived, t.DuplicateCommitsReceived + other.DuplicateCommitsReceived,
	}
}

// GetTotals returns the traffic since Start.
func (n *Network) GetTotals() Traffic {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return newTraffic(&n.byteTotals, n.machine.GetTotals())
}

// Link describes an open connection.
type Link struct {
	Member     string `json:"member"`
	Address    string `json:"address"`
	IsOutbound bool   `json:"outbound"`
	Traffic
	// CommitsToSend and CommitsToReceive count the commits that only one side holds.
	CommitsToSend    int64 `json:"commits_to_send"`
	CommitsToReceive int64 `json:"commits_to_receive"`
}

func (c *connection) describeLocked() Link {
	toSend, toReceive := c.link.CountDifference()
	return Link{c.member, c.address, c.isOutbound, newTraffic(c.GetByteCounts(), c.link.GetCounts()), toSend, toReceive}
}

// ListLinks returns the open connections, ordered by member.
func (n *Network) ListLinks() []Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	links := make([]Link, 0, len(n.connections))
	for _, c := range n.connections {
		links = append(links, c.describeLocked())
	}
	slices.SortFunc(links, func(left, right Link) int { return strings.Compare(left.Member, right.Member) })
	return links
}
