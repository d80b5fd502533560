package checker

import (
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkPhotos requires that a read returns the written bytes or fails, and that in the end each node can read each acknowledged photo.
func (c *checker) checkPhotos() {
	var durableWrites []*record.Operation
	for _, write := range c.operations {
		if write.Kind == record.KindAddPhoto && c.mustBeFinal(write) && !c.mayBeEvictedAndDestroyed(write) {
			durableWrites = append(durableWrites, write)
		}
	}
	for _, read := range c.operations {
		if read.Kind != record.KindReadPhotos && read.Kind != record.KindFinalPhotos {
			continue
		}
		for id, hash := range read.Photos {
			if write := c.byID[id]; hash != "" {
				c.assertThat(Causality, write != nil && write.Photos[id] == hash, "%s returned bytes for photo %s that were not written", read.Node, id)
			}
		}
		if read.Kind == record.KindFinalPhotos {
			for _, write := range durableWrites {
				c.assertThat(Durability, read.Photos[write.ID] != "", "%s acknowledged photo %s, which %s cannot read in the end: %s", write.Node, write.ID, read.Node, read.Error)
			}
		}
	}
}

// mayBeEvictedAndDestroyed reports whether the writer can have dropped a photo for the copies of two servers that then lost their disks.
func (c *checker) mayBeEvictedAndDestroyed(write *record.Operation) bool {
	const holderCount = 2
	lostDiskCount := 0
	for _, losses := range c.diskLosses {
		if slices.ContainsFunc(losses, func(loss *record.Operation) bool { return !loss.ListsEveryLoss && write.Start <= loss.End }) {
			lostDiskCount++
		}
	}
	return lostDiskCount >= holderCount && slices.ContainsFunc(c.operations, func(eviction *record.Operation) bool {
		return eviction.Kind == record.KindEvictPhotos && eviction.Node == write.Node && eviction.Outcome != record.Failed && mayPrecede(write.Start, eviction)
	})
}
