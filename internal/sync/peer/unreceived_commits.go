package peer

import (
	"fmt"
	"strings"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// This file keeps the commits that a member announced and did not deliver, so that a cut upload does not look complete.

// unreceivedKeyPrefix, with a member's name, is the local key of contact.unreceived.
const unreceivedKeyPrefix = "peer/unreceived/"

func (n *Network) saveUnreceived(member string, unreceived []causal.Dot) error {
	return n.store.SetLocal(unreceivedKeyPrefix+member, causal.AppendDots(nil, unreceived), false)
}

// loadUnreceived completes the loaded contacts.
func (n *Network) loadUnreceived() error {
	stored, err := n.store.ListLocal(unreceivedKeyPrefix)
	for key, encoded := range stored {
		member, reader := strings.TrimPrefix(key, unreceivedKeyPrefix), wire.NewReader(encoded)
		if known, hasContact := n.contacts[member]; hasContact {
			known.unreceived = causal.ReadDots(&reader)
			if err := reader.Finish(); err != nil {
				return fmt.Errorf("%w: %s: %w", kv.ErrCorrupt, key, err)
			}
			n.contacts[member] = known
		}
	}
	return err
}

// countUnreceived counts the commits up to each of dots that have not arrived by any route.
func countUnreceived(graph *causal.Graph, dots []causal.Dot) (commitCount int64) {
	for _, dot := range dots {
		record, _ := graph.GetRecord(dot.Epoch)
		commitCount += int64(dot.Sequence - min(dot.Sequence, record.Last))
	}
	return commitCount
}
