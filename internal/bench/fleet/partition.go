package fleet

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"

	"meshdb/internal/cluster"
)

// partitionNodes separates about a third of the nodes from the rest for a random time.
func (i *injector) partitionNodes() error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return fmt.Errorf("fault %s needs /proc: %w", FaultPartition, err)
	}
	var minority, majority []*cluster.Node
	var names []string
	for _, node := range i.nodes {
		if i.random.IntN(3) == 0 {
			minority, names = append(minority, node), append(names, node.Name)
		} else {
			majority = append(majority, node)
		}
	}
	defer i.recordFault("", fmt.Sprint(FaultPartition, " ", names))()
	for index, proxy := range i.links {
		otherSide := minority
		if slices.Contains(minority, i.nodes[index]) {
			otherSide = majority
		}
		proxy.SetFilter(func(clientPort int) bool { return isPortOwnedBy(system, clientPort, otherSide) })
		defer proxy.SetFilter(nil)
	}
	i.waitRandomly()
	i.waitRandomly()
	return nil
}

// isPortOwnedBy reports whether one of nodes has a socket with a local TCP port. Every node dials from the
// same address and TLS hides its certificate, so only the kernel can tell a link who its client is. A
// process that cannot be read has exited, and owns nothing.
func isPortOwnedBy(system procfs.FS, port int, nodes []*cluster.Node) bool {
	sockets, _ := system.NetTCP()
	var targets []string
	for _, socket := range sockets {
		if socket.LocalPort == uint64(port) {
			targets = append(targets, fmt.Sprintf("socket:[%d]", socket.Inode))
		}
	}
	return slices.ContainsFunc(nodes, func(node *cluster.Node) bool {
		process, err := system.Proc(node.GetProcessID())
		if err != nil {
			return false
		}
		descriptors, _ := process.FileDescriptorTargets()
		return slices.ContainsFunc(descriptors, func(descriptor string) bool { return slices.Contains(targets, descriptor) })
	})
}
