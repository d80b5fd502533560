package cluster

import (
	"context"
	"fmt"

	"meshdb/internal/app/ports"
)

// maxStartAttemptCount bounds the starts of one StartOnFreePorts call.
const maxStartAttemptCount = 5

// StartOnFreePorts is Start for a stopped node whose addresses nobody has saved or is reading. If another program has bound
// one of the node's ports, before or during the start, the node gets new addresses.
func (n *Node) StartOnFreePorts(ctx context.Context, options ServeOptions) error {
	for attempt := 1; ; attempt++ {
		if n.GetProcessID() == 0 && !n.ports.IsUnused() {
			if err := n.replaceAddresses(); err != nil {
				return err
			}
		}
		err := n.Start(ctx, options)
		if err == nil || n.GetProcessID() != 0 || n.ports.IsUnused() || attempt == maxStartAttemptCount {
			return err
		}
		n.takeProcess() // it has exited
	}
}

func (n *Node) replaceAddresses() error {
	reserved, err := ports.ReserveBlock()
	if err != nil {
		return fmt.Errorf("another program has bound a port of node %s: %w", n.Name, err)
	}
	former := n.ports
	n.ports, n.SQLAddress, n.HTTPAddress, n.SyncAddress = reserved, reserved.GetAddress(0), reserved.GetAddress(1), reserved.GetAddress(2)
	return former.Release()
}
