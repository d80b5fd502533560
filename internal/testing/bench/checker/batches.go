package checker

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/record"
)

// batchProgress maps a batch to the least number of its writes that a node is known to have applied.
type batchProgress map[string]int

// checkBatches requires that each read shows every batch exactly as one of its writes left it, and that
// neither a node nor the final state goes back to an earlier write.
func (c *checker) checkBatches() {
	byNode, required := make(map[string][]*record.Operation), make(batchProgress)
	for _, operation := range c.operations {
		if operation.Kind == record.KindBatchRead && operation.Outcome == record.Acknowledged {
			byNode[operation.Node] = append(byNode[operation.Node], operation)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		for batch, writeCount := range c.replayBatchReads(node, byNode[node]) {
			required[batch] = max(required[batch], writeCount)
		}
	}
	c.raiseProgress(required, c.mustBeFinal)
	c.checkBatchRead(&record.Operation{ID: "final", Node: "the fleet", Batches: c.final.Batches}, required)
}

// replayBatchReads checks the reads of node, and returns the progress that no disk loss has followed.
func (c *checker) replayBatchReads(node string, reads []*record.Operation) batchProgress {
	progress, previousStart := make(batchProgress), record.Time(0)
	for _, read := range reads {
		if c.hasDiskLossBetween(node, previousStart, read.End) {
			clear(progress)
		}
		c.raiseProgress(progress, func(write *record.Operation) bool {
			return write.Node == node && write.Outcome == record.Acknowledged && write.End < read.Start && !c.hasDiskLossBetween(node, write.Start, read.End)
		})
		c.checkBatchRead(read, progress)
		previousStart = read.Start
	}
	if c.hasDiskLossBetween(node, previousStart, 0) {
		return nil
	}
	return progress
}

func (c *checker) raiseProgress(progress batchProgress, isApplied func(write *record.Operation) bool) {
	for batch, writes := range c.batchWrites {
		for index, write := range writes {
			if isApplied(write) {
				progress[batch] = max(progress[batch], index+1)
			}
		}
	}
}

// checkBatchRead advances progress to the earliest writes that explain read.
func (c *checker) checkBatchRead(read *record.Operation, progress batchProgress) {
	for batch := range read.Batches {
		c.assertThat(Causality, c.batchWrites[batch] != nil, "read %s on %s shows batch %s, whose import failed", read.ID, read.Node, batch)
	}
	for batch, writes := range c.batchWrites {
		if slices.ContainsFunc(writes, func(write *record.Operation) bool { return c.mayBeIncomplete(write, read) }) {
			continue
		}
		// contents[n] is the content after n writes.
		contents, shown, appliedCount := []string{""}, read.Batches[batch], progress[batch]
		for index, write := range writes {
			if index < appliedCount || mayPrecede(write.Start, read) {
				contents = append(contents, write.Content)
			}
		}
		isWhole := slices.Contains(contents, shown)
		c.assertThat(Causality, isWhole, "read %s on %s shows batch %s as %q, which no write left", read.ID, read.Node, batch, shown)
		if !isWhole {
			continue
		}
		addedCount := slices.Index(contents[appliedCount:], shown)
		progress[batch] += max(0, addedCount)
		if appliedCount == 0 {
			continue
		}
		promise, applied := Durability, writes[appliedCount-1]
		if applied.Kind == record.KindDeleteBatch {
			promise = Deletion
		}
		c.assertThat(promise, addedCount >= 0, "read %s on %s shows batch %s as %q after the %s %s",
			read.ID, read.Node, batch, shown, applied.Kind, applied.ID)
	}
}

// checkShownRewrites requires that a node which shows a rewrite's commit has the values that a revert of it needs.
func (c *checker) checkShownRewrites() {
	for _, read := range c.operations {
		if read.Kind == record.KindShowRewrite && read.Outcome == record.Acknowledged {
			hasWrongValue := slices.ContainsFunc(read.Revisions, func(change record.RevisionChange) bool { return change.Before != change.After-1 })
			c.assertThat(Convergence, len(read.Revisions) > 0 && !hasWrongValue, "%s shows commit %s with the revisions %v, expected increments of 1",
				read.Node, read.Target, read.Revisions)
		}
	}
}

// checkAnnotations requires that each note is shown or held by a conflict, unless a deletion can have seen it.
func (c *checker) checkAnnotations() {
	notes := slices.Concat(c.final.Notes, c.listConflictValues("samples"))
	slices.Sort(notes)
	for _, annotation := range c.operations {
		if annotation.Kind != record.KindAnnotate || !c.mustBeFinal(annotation) {
			continue
		}
		if !slices.ContainsFunc(c.batchWrites[annotation.Batch], func(write *record.Operation) bool {
			return write.Kind == record.KindDeleteBatch && mayPrecede(annotation.Start, write)
		}) {
			_, isFound := slices.BinarySearch(notes, annotation.ID)
			c.assertThat(ConflictVisibility, isFound, "note %s of batch %s is neither shown nor in a conflict", annotation.ID, annotation.Batch)
		}
	}
}
