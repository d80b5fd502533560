package checker

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkSnapshots tests what each transaction read against the writes that its counters say it includes.
func (c *checker) checkSnapshots() {
	c.checkCounters("the final state", c.final.Counters, c.final.Mirrors)
	for _, operation := range c.operations {
		if snapshot := operation.Snapshot; snapshot != nil {
			description := "snapshot " + operation.ID + " on " + operation.Node
			c.checkCounters(description, snapshot.Counters, snapshot.Mirrors)
			if snapshot.Patient != nil {
				c.checkWriters(description, operation)
				c.checkDeletions(description, snapshot)
			}
		}
	}
}

// checkCounters requires that both tables of counters agree, and that they include whatever each session's
// last transaction had read.
func (c *checker) checkCounters(description string, counters, mirrors record.Counters) {
	c.assertThat(Causality, maps.Equal(counters, mirrors), "%s shows part of a commit: counters %v, mirrors %v", description, counters, mirrors)
	for session, sequence := range counters {
		write := c.sessionWrites[sessionPosition{session, sequence}]
		if write == nil {
			c.assertThat(Causality, false, "%s shows session %s at %d, which failed or was never requested", description, session, sequence)
			continue
		}
		missingSession := ""
		for dependency, required := range write.Snapshot.Counters {
			if counters[dependency] < required {
				missingSession = dependency
			}
		}
		c.assertThat(Causality, missingSession == "", "%s shows %s, but not session %s up to %d, which that had read",
			description, write.ID, missingSession, write.Snapshot.Counters[missingSession])
	}
}

// checkWriters requires that each value of the patient in read's snapshot comes from a write that the snapshot includes.
func (c *checker) checkWriters(description string, read *record.Operation) {
	snapshot := read.Snapshot
	for _, value := range slices.AppendSeq(slices.Clone(snapshot.Patient.Prescriptions), maps.Values(snapshot.Patient.Cells)) {
		if value == "" {
			continue
		}
		write := c.byID[value]
		isPossible := write != nil && write.Outcome != record.Failed
		if isPossible && write.Session != "" && write.Snapshot.Cohort == snapshot.Cohort && !c.mayBeIncomplete(write, read) {
			isPossible = snapshot.Counters[write.Session] >= write.Sequence
		}
		c.assertThat(Causality, isPossible, "%s shows the value %s without the rest of its commit", description, value)
	}
}

// checkDeletions requires that a snapshot includes no deletion of the patient that it shows, unless somebody
// had asked for the patient back.
func (c *checker) checkDeletions(description string, snapshot *record.Snapshot) {
	deletionID := ""
	for _, operation := range c.byPatient[snapshot.Patient.ID] {
		if c.mayRestore(operation) && operation.Start.Subtract(snapshot.Time) < maximumClockError {
			return
		}
		isIncluded := operation.Session != "" && snapshot.Counters[operation.Session] >= operation.Sequence && !c.lostCommits[operation.Commit]
		if operation.Kind == record.KindDelete && isIncluded {
			deletionID = operation.ID
		}
	}
	c.assertThat(Deletion, deletionID == "", "%s shows patient %d although it includes the deletion %s",
		description, snapshot.Patient.ID, deletionID)
}

// mayRestore reports whether operation explicitly asks for a deleted patient or prescription to return.
func (c *checker) mayRestore(operation *record.Operation) bool {
	return operation.Kind == record.KindResolve ||
		operation.Kind == record.KindRevert && c.byID[operation.Target].Kind == record.KindDelete
}
