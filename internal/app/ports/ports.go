// Package ports reserves loopback ports that a local node can bind again after a restart.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// The range lies below every supported system's ephemeral ports, so an outgoing connection never takes the
// port of a node that is restarting.
const (
	firstPort    = 10000
	lastPort     = 16383
	portsPerNode = 3
	blockCount   = (lastPort - firstPort + 1) / portsPerNode
)

// Block is portsPerNode consecutive TCP ports. Holding the UDP port with the first one's number keeps
// other clusters, in any process, off the block while no node listens on it.
type Block struct {
	first       int
	reservation net.PacketConn
}

// ReserveBlock returns a block that no other caller, in any process, holds.
func ReserveBlock() (Block, error) {
	offset := rand.IntN(blockCount)
	for index := range blockCount {
		block := Block{first: firstPort + (offset+index)%blockCount*portsPerNode}
		var err error
		if block.reservation, err = net.ListenPacket("udp", block.GetAddress(0)); err != nil {
			continue
		}
		if block.IsUnused() {
			return block, nil
		}
		if err := block.Release(); err != nil {
			return Block{}, err
		}
	}
	return Block{}, fmt.Errorf("no %d consecutive loopback ports can be bound between %d and %d", portsPerNode, firstPort, lastPort)
}

// GetAddress returns the host and port of the block's port at index.
func (b Block) GetAddress(index int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(b.first+index))
}

// IsUnused reports whether each TCP port of the block can be bound. The reservation does not exclude other programs.
func (b Block) IsUnused() bool {
	for index := range portsPerNode {
		listener, err := net.Listen("tcp", b.GetAddress(index))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// Release ends the reservation.
func (b Block) Release() error { return b.reservation.Close() }
