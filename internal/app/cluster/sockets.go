package cluster

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// socketTable is the last listing of the machine's sockets.
var socketTable struct {
	mutex     sync.Mutex
	startedAt time.Time
	sockets   procfs.NetTCP
}

// listSockets returns a listing that started after the call. Concurrent callers share one, because the kernel scans
// its whole hash table for each.
func listSockets(system procfs.FS) procfs.NetTCP {
	calledAt := time.Now()
	socketTable.mutex.Lock()
	defer socketTable.mutex.Unlock()
	if !socketTable.startedAt.After(calledAt) {
		socketTable.startedAt = time.Now()
		socketTable.sockets, _ = system.NetTCP()
	}
	return socketTable.sockets
}

// FindPortOwner returns the index of the node that has a socket with a local TCP port, or -1. Every node dials from the
// same address and TLS hides its certificate, so only the kernel can tell a link who its client is. A
// process that cannot be read has exited, and owns nothing.
func FindPortOwner(system procfs.FS, port int, nodes []*Node) int {
	var targets []string
	for _, socket := range listSockets(system) {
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
