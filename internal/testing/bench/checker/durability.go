package checker

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkDurability requires that what a node acknowledged or showed stays on that node, and reaches the
// final state. Only the loss of its disk releases a node, and only from what came after the backup. A repair
// releases it from other nodes' commits, and from those of its own that the repair lists.
func (c *checker) checkDurability() {
	byNode := make(map[string][]*record.Operation)
	for _, operation := range c.operations {
		if operation.Snapshot != nil && !operation.IsOnBranch {
			byNode[operation.Node] = append(byNode[operation.Node], operation)
		}
	}
	c.checkRecovery(byNode)
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		for _, counters := range c.replayNode(node, byNode[node]) {
			for session, sequence := range counters {
				c.assertThat(Durability, c.final.Counters[session] >= sequence,
					"%s held session %s up to %d, but the final state has it up to %d", node, session, sequence, c.final.Counters[session])
			}
		}
	}
	measurements := make(map[string]bool)
	for _, id := range c.final.Measurements {
		measurements[id] = true
	}
	for _, operation := range c.operations {
		if operation.Kind == record.KindMeasure && c.mustBeFinal(operation) {
			c.assertThat(Durability, measurements[operation.ID], "%s acknowledged measurement %s, which the final state lacks",
				operation.Node, operation.ID)
		} else if operation.Kind == record.KindMigrate && c.mustBeFinal(operation) {
			c.assertThat(Durability, slices.Contains(c.final.Columns, operation.Column), "%s added column %s, which the final state lacks",
				operation.Node, operation.Column)
		}
	}
}

// durableCounters holds, by cohort, the counters that a node is known to have made durable.
type durableCounters map[int]record.Counters

func (d durableCounters) raiseCounters(cohort int, counters record.Counters) {
	if d[cohort] == nil {
		d[cohort] = make(record.Counters)
	}
	for session, sequence := range counters {
		d[cohort][session] = max(d[cohort][session], sequence)
	}
}

// selectSurvivingCounters returns, for each session, the last transaction in counters that must survive loss.
func (c *checker) selectSurvivingCounters(counters record.Counters, loss *record.Operation) record.Counters {
	surviving := make(record.Counters)
	for session, sequence := range counters {
		for ; sequence > 0 && surviving[session] == 0; sequence-- {
			if write := c.sessionWrites[sessionPosition{session, sequence}]; write != nil && c.mustSurvive(write, loss) {
				surviving[session] = sequence
			}
		}
	}
	return surviving
}

// replayNode checks that each snapshot of node includes what was durable there when it began, and returns
// what is durable there at the end.
func (c *checker) replayNode(node string, operations []*record.Operation) durableCounters {
	type event struct {
		time  record.Time
		apply func()
	}
	var events []event
	durable := make(durableCounters)
	for _, loss := range c.diskLosses[node] {
		backup := make(durableCounters)
		events = append(events, event{loss.BackupTime, func() {
			for cohort, counters := range durable {
				backup.raiseCounters(cohort, counters)
			}
		}}, event{loss.End, func() {
			for cohort, counters := range durable {
				backup.raiseCounters(cohort, c.selectSurvivingCounters(counters, loss))
			}
			durable = backup
		}})
	}
	for _, operation := range operations {
		snapshot := operation.Snapshot
		// An operation that overlaps a disk loss may have seen either disk.
		if slices.ContainsFunc(c.diskLosses[node], func(loss *record.Operation) bool {
			return operation.Start <= loss.End && max(operation.End, snapshot.Time) >= loss.Start
		}) {
			continue
		}
		// Subtracting a microsecond puts the check before the evidence that has the same time.
		events = append(events, event{operation.Start - 1, func() {
			for session, sequence := range durable[snapshot.Cohort] {
				c.assertThat(Durability, snapshot.Counters[session] >= sequence,
					"%s held session %s up to %d, but later (%s) showed it up to %d", node, session, sequence, operation.ID, snapshot.Counters[session])
			}
		}}, event{snapshot.Time, func() { durable.raiseCounters(snapshot.Cohort, snapshot.Counters) }})
		if operation.Session != "" && operation.Outcome == record.Acknowledged {
			events = append(events, event{operation.End, func() {
				durable.raiseCounters(snapshot.Cohort, record.Counters{operation.Session: operation.Sequence})
			}})
		}
	}
	slices.SortStableFunc(events, func(left, right event) int { return cmp.Compare(left.time, right.time) })
	for _, event := range events {
		event.apply()
	}
	return durable
}
