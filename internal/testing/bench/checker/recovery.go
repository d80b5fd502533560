package checker

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkRecovery requires that a node which knows of its disk loss answers only after it has caught up with some peer.
// The peer is unknown, so the first snapshot of each cohort must include what at least one other node had shown.
func (c *checker) checkRecovery(snapshotsByNode map[string][]*record.Operation) {
	for _, loss := range c.operations {
		if !loss.IsKnownToNode {
			continue
		}
		isChecked := make(map[int]bool)
		for _, read := range snapshotsByNode[loss.Node] {
			if read.Start <= loss.End || isChecked[read.Snapshot.Cohort] || c.hasDiskLossBetween(loss.Node, loss.End+1, read.Snapshot.Time) {
				continue
			}
			isChecked[read.Snapshot.Cohort] = true
			hasCaughtUp := slices.ContainsFunc(slices.Collect(maps.Keys(c.nodes)), func(peer string) bool {
				return peer != loss.Node && includesCounters(read.Snapshot.Counters, c.findHeldCounters(snapshotsByNode[peer], loss.End, read.Snapshot))
			})
			c.assertThat(Durability, hasCaughtUp, "%s answered %s after the disk loss %s, before it had caught up with any peer", loss.Node, read.ID, loss.ID)
		}
	}
}

// findHeldCounters returns counters of later's cohort that the node of reads held throughout from start until later.
func (c *checker) findHeldCounters(reads []*record.Operation, start record.Time, later *record.Snapshot) record.Counters {
	for _, read := range slices.Backward(reads) {
		isReleased := slices.ContainsFunc(c.diskLosses[read.Node], func(loss *record.Operation) bool {
			return loss.BackupTime <= read.Snapshot.Time && loss.End >= read.Start && loss.Start.Subtract(later.Time) < maximumClockError
		})
		if read.Snapshot.Cohort == later.Cohort && start.Subtract(read.Snapshot.Time) > maximumClockError && !isReleased {
			return read.Snapshot.Counters
		}
	}
	return nil
}

func includesCounters(counters, required record.Counters) bool {
	for session, sequence := range required {
		if counters[session] < sequence {
			return false
		}
	}
	return true
}

// hasDiskLossBetween treats an end of 0 as unbounded.
func (c *checker) hasDiskLossBetween(node string, start, end record.Time) bool {
	return slices.ContainsFunc(c.diskLosses[node], func(loss *record.Operation) bool {
		return loss.End >= start && (end == 0 || loss.Start <= end)
	})
}
