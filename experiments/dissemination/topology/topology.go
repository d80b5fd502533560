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
		ringOrder, randomOrder := peer.RankServers(name, slices.Delete(slices.Clone(names), from, from+1))
		randomOrder = slices.DeleteFunc(randomOrder, func(other string) bool { return other == ringOrder[0] })
		for _, other := range append(randomOrder[:min(len(randomOrder), peer.RandomLinkCount)], ringOrder[0]) {
			if to := slices.Index(names, other); !slices.Contains(links, [2]int{to, from}) {
				links = append(links, [2]int{from, to})
			}
		}
	}
	return links
}
