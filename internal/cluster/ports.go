package cluster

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

// portBlock is portsPerNode consecutive TCP ports. Holding the UDP port with the first one's number keeps
// other clusters, in any process, off the block while no node listens on it.
type portBlock struct {
	first       int
	reservation net.PacketConn
}

func reservePorts() (portBlock, error) {
	offset := rand.IntN(blockCount)
	for index := range blockCount {
		block := portBlock{first: firstPort + (offset+index)%blockCount*portsPerNode}
		var err error
		if block.reservation, err = net.ListenPacket("udp", block.getAddress(0)); err != nil {
			continue
		}
		if block.isUnused() {
			return block, nil
		}
		if err := block.release(); err != nil {
			return portBlock{}, err
		}
	}
	return portBlock{}, fmt.Errorf("no %d consecutive loopback ports can be bound between %d and %d", portsPerNode, firstPort, lastPort)
}

func (b portBlock) getAddress(index int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(b.first+index))
}

func (b portBlock) isUnused() bool {
	for index := range portsPerNode {
		listener, err := net.Listen("tcp", b.getAddress(index))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func (b portBlock) release() error { return b.reservation.Close() }
