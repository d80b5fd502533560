// Package topology gives simulated servers the links that internal/sync/peer would open.
package topology

import (
	"fmt"
	"slices"

	"meshdb/internal/sync/peer"
)

// ListServerLinks returns the dialling and the accepting index of each link between serverCount servers.
func ListServerLinks(serverCount int) (links [][2]int) {
	var names []string
	for index := range serverCount {
		names = append(names, fmt.Sprintf("node-%d", index))
	}
	for from, name := range names {
		var dialled []string
		for _, order := range peer.ListRingOrders(name, slices.Delete(slices.Clone(names), from, from+1)) {
			if order = slices.DeleteFunc(order, func(other string) bool { return slices.Contains(dialled, other) }); len(order) == 0 {
				continue
			}
			dialled = append(dialled, order[0])
			if to := slices.Index(names, order[0]); !slices.Contains(links, [2]int{to, from}) {
				links = append(links, [2]int{from, to})
			}
		}
	}
	return links
}
