package cluster

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
)

// FindPortOwner returns the index of the node that has a socket with a local TCP port, or -1. Every node dials from the
// same address and TLS hides its certificate, so only the kernel can tell a link who its client is. A
// process that cannot be read has exited, and owns nothing.
func FindPortOwner(system procfs.FS, port int, nodes []*Node) int {
	sockets, _ := system.NetTCP()
	var targets []string
	for _, socket := range sockets {
		if socket.LocalPort == uint64(port) {
			targets = append(targets, fmt.Sprintf("socket:[%d]", socket.Inode))
		}
	}
	return slices.IndexFunc(nodes, func(node *Node) bool {
		process, err := system.Proc(node.GetProcessID())
		if err != nil {
			return false
		}
		descriptors, _ := process.FileDescriptorTargets()
		return slices.ContainsFunc(descriptors, func(descriptor string) bool { return slices.Contains(targets, descriptor) })
	})
}
