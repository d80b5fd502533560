package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// FindPortOwner returns the index of the node that has a socket with a local TCP port, or -1. Every node dials from the
// same address and TLS hides its certificate, so only the kernel can tell a link who its client is. A
// process that cannot be read has exited, and owns nothing.
func FindPortOwner(system procfs.FS, port int, nodes []*Node) int {
	// procfs.NetTCP parses every socket of the machine, which is too slow for a call on each connection.
	const localAddressField, inodeField = 1, 9
	sockets, _ := os.ReadFile("/proc/net/tcp")
	portSuffix := fmt.Sprintf(":%04X", port)
	var targets []string
	for line := range strings.Lines(string(sockets)) {
		if !strings.Contains(line, portSuffix) {
			continue
		}
		if fields := strings.Fields(line); strings.HasSuffix(fields[localAddressField], portSuffix) {
			targets = append(targets, "socket:["+fields[inodeField]+"]")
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
