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
		proxy.SetFilter(func(clientPort int) bool { return cluster.FindPortOwner(system, clientPort, otherSide) >= 0 })
		defer proxy.SetFilter(nil)
	}
	i.waitRandomly()
	i.waitRandomly()
	return nil
}
