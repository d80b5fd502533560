package fleet

import (
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/procfs"

	"meshdb/internal/app/cluster"
)

// partitionNodes separates about a third of the nodes from the rest for a random time.
func (i *injector) partitionNodes() error {
	var minority []*cluster.Node
	var names []string
	for _, node := range i.nodes {
		if i.random.IntN(3) == 0 {
			minority, names = append(minority, node), append(names, node.Name)
		}
	}
	defer i.recordFault("", fmt.Sprint(FaultPartition, " ", names))()
	return i.runPartitioned(minority, func() error {
		i.waitRandomly()
		i.waitRandomly()
		return nil
	})
}

// runPartitioned calls action while side is separated from the other nodes. The partitions of other injectors stay in force.
func (i *injector) runPartitioned(side []*cluster.Node, action func() error) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return fmt.Errorf("a partition needs /proc: %w", err)
	}
	i.setPartition(system, side)
	defer i.setPartition(system, nil)
	return action()
}

func (i *injector) setPartition(system procfs.FS, side []*cluster.Node) {
	i.partitionMutex.Lock()
	defer i.partitionMutex.Unlock()
	i.partitions[i] = side
	var group sync.WaitGroup
	defer group.Wait()
	for index, proxy := range i.links {
		var refused []*cluster.Node
		for _, side := range i.partitions {
			for _, node := range i.nodes {
				if slices.Contains(side, node) != slices.Contains(side, i.nodes[index]) {
					refused = append(refused, node)
				}
			}
		}
		isRefused := func(clientPort int) bool {
			return len(refused) > 0 && cluster.FindPortOwner(system, clientPort, refused) >= 0
		}
		group.Go(func() { proxy.SetFilter(isRefused) })
	}
}
