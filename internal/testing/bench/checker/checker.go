// Package checker tests the history of a fleet run against the database's five promises.
//
// It does no I/O and shares no code with the database. It reports only what is certain: an unanswered
// request may excuse an observation but never obliges one, unless a session counter shows that it committed.
package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/record"
)

// Promise is one of the five promises.
type Promise int

// The promises.
const (
	Durability Promise = 1 + iota
	Convergence
	Causality
	Deletion
	ConflictVisibility
)

func (p Promise) String() string {
	return [...]string{
		Durability:         "acknowledged edits are never lost",
		Convergence:        "equal commit sets show equal tables and conflicts",
		Causality:          "commits show whole and after their dependencies",
		Deletion:           "deleted rows stay deleted",
		ConflictVisibility: "overlaps and constraint breaks are listed",
	}[p]
}

const (
	// maximumClockError bounds the difference between the clocks of two recorders.
	maximumClockError   = time.Second
	maximumExampleCount = 5
)

// Verdict is the outcome for one promise.
type Verdict struct {
	Promise Promise `json:"promise"`
	// AssertionCount shows whether the history exercised the promise.
	AssertionCount int      `json:"assertions"`
	ViolationCount int      `json:"violations"`
	Examples       []string `json:"examples,omitempty"`
}

// Report holds a Verdict for each promise, in order, or only that of Convergence if the final state was unreadable.
type Report []Verdict

// ListBroken returns the promises that have a violation.
func (r Report) ListBroken() (broken []Promise) {
	for _, verdict := range r {
		if verdict.ViolationCount > 0 {
			broken = append(broken, verdict.Promise)
		}
	}
	return broken
}

func (r Report) String() string {
	var text strings.Builder
	for _, verdict := range r {
		outcome := "kept"
		if verdict.ViolationCount > 0 {
			outcome = "BROKEN"
		}
		fmt.Fprintf(&text, "promise %d %s: %v (%d violations in %d assertions)\n",
			verdict.Promise, outcome, verdict.Promise, verdict.ViolationCount, verdict.AssertionCount)
		for _, example := range verdict.Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	return text.String()
}

type sessionPosition struct {
	session  string
	sequence int
}

type checker struct {
	report     Report
	operations []*record.Operation
	byID       map[string]*record.Operation
	// nodes holds the nodes that have a final state.
	nodes map[string]bool
	// lostCommits holds the commits that a repair reported as lost. Later commits of their sessions can be salvaged.
	lostCommits map[string]bool
	// sessionWrites holds the transactions that did not fail. A session ends at its first unanswered one, so
	// there is at most one for each position.
	sessionWrites map[sessionPosition]*record.Operation
	// byPatient holds the writes that did not fail, by start time.
	byPatient  map[int64][]*record.Operation
	reverts    map[string]*record.Operation // by target
	diskLosses map[string][]*record.Operation
	// batchWrites holds the writes of each whole batch that did not fail, in order.
	batchWrites map[string][]*record.Operation
	final       *record.State
}

// Check tests operations, which are ordered by start time. It fails if they do not include a final state.
func Check(operations []*record.Operation) (Report, error) {
	c := &checker{
		operations: operations, byID: make(map[string]*record.Operation), sessionWrites: make(map[sessionPosition]*record.Operation),
		byPatient: make(map[int64][]*record.Operation), batchWrites: make(map[string][]*record.Operation),
		reverts: make(map[string]*record.Operation), diskLosses: make(map[string][]*record.Operation),
		nodes: make(map[string]bool), lostCommits: make(map[string]bool),
	}
	for promise := Durability; promise <= ConflictVisibility; promise++ {
		c.report = append(c.report, Verdict{Promise: promise})
	}
	for _, operation := range operations {
		c.indexOperation(operation)
	}
	c.checkConvergence()
	if c.final == nil && slices.ContainsFunc(operations, isFailedFinalRead) {
		return c.report[Convergence-1 : Convergence], nil
	} else if c.final == nil {
		return nil, errors.New("the history holds no final state; record one after the load has ended")
	}
	c.checkDurability()
	c.checkSnapshots()
	c.checkFinalRows()
	c.checkConstraints()
	c.checkBatches()
	c.checkAnnotations()
	c.checkShownRewrites()
	c.checkBeds()
	c.checkMeals()
	c.checkBadges()
	c.checkScopes()
	c.checkSupplies()
	c.checkPhotos()
	c.checkRepeatedStatements()
	return c.report, nil
}

func isFailedFinalRead(operation *record.Operation) bool {
	return operation.Kind == record.KindFinal && operation.Outcome == record.Failed
}

func (c *checker) indexOperation(operation *record.Operation) {
	c.byID[operation.ID] = operation
	if operation.Outcome == record.Failed {
		return
	}
	if operation.Session != "" {
		c.sessionWrites[sessionPosition{operation.Session, operation.Sequence}] = operation
	}
	if operation.Kind == record.KindFinal {
		c.nodes[operation.Node] = true
	}
	if operation.PatientID != 0 {
		c.byPatient[operation.PatientID] = append(c.byPatient[operation.PatientID], operation)
	}
	switch {
	case operation.Kind == record.KindRevert:
		c.reverts[operation.Target] = operation
	case operation.Kind == record.KindDiskLoss:
		c.diskLosses[operation.Node] = append(c.diskLosses[operation.Node], operation)
		for _, commit := range operation.LostCommits {
			c.lostCommits[commit] = true
		}
	case operation.IsBatchWrite():
		c.batchWrites[operation.Batch] = append(c.batchWrites[operation.Batch], operation)
	case operation.State != nil && operation.Scope == "":
		c.final = operation.State
	}
}

// assertThat counts an assertion of promise, and a violation unless isTrue.
func (c *checker) assertThat(promise Promise, isTrue bool, format string, arguments ...any) {
	verdict := &c.report[promise-1]
	verdict.AssertionCount++
	if isTrue {
		return
	}
	if verdict.ViolationCount++; len(verdict.Examples) < maximumExampleCount {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf(format, arguments...))
	}
}

// mustBeFinal reports whether the final state certainly includes a write.
func (c *checker) mustBeFinal(write *record.Operation) bool {
	if write.Session != "" {
		return c.isCounted(write) && !c.lostCommits[write.Commit]
	}
	return write.Outcome == record.Acknowledged && !c.mayBeDestroyed(write)
}

// mayBeDestroyed reports whether the recorded disk losses can have destroyed every copy that write's
// acknowledgement stood for.
func (c *checker) mayBeDestroyed(write *record.Operation) bool {
	destroysCopy := func(loss *record.Operation) bool { return write.End >= loss.BackupTime && write.Start <= loss.End }
	if !slices.ContainsFunc(c.diskLosses[write.Node], func(loss *record.Operation) bool { return destroysCopy(loss) && !c.mustSurvive(write, loss) }) {
		return false
	}
	lostDiskCount := 0
	for _, losses := range c.diskLosses {
		if slices.ContainsFunc(losses, destroysCopy) {
			lostDiskCount++
		}
	}
	return lostDiskCount > write.ReplicaCount
}

// mustSurvive reports whether loss is a repair that would have listed write, and did not.
func (c *checker) mustSurvive(write, loss *record.Operation) bool {
	return loss.ListsEveryLoss && write.Node == loss.Node && write.Commit != "" && !c.lostCommits[write.Commit]
}

// mayBeFinal reports whether the final state can include a write, or a part of it.
func (c *checker) mayBeFinal(write *record.Operation) bool {
	return c.isCounted(write) || c.mayBeIncomplete(write, new(record.Operation))
}

// isCounted reports whether a write did not fail, and the final counter of its session, if it has one, includes it.
func (c *checker) isCounted(write *record.Operation) bool {
	return write.Outcome != record.Failed && (write.Session == "" || c.final.Counters[write.Session] >= write.Sequence)
}

// mayBeIncomplete reports whether a repair said that it salvaged only a part of write's commit, from damage that can have
// preceded read. An unanswered read stands for the final state. A write whose commit is unknown counts only if the damage interrupted it.
func (c *checker) mayBeIncomplete(write, read *record.Operation) bool {
	return write.Outcome != record.Failed && slices.ContainsFunc(c.diskLosses[write.Node], func(loss *record.Operation) bool {
		if !mayPrecede(loss.Start, read) {
			return false
		}
		if write.Commit != "" {
			return slices.Contains(loss.IncompleteCommits, write.Commit)
		}
		return len(loss.IncompleteCommits) > 0 && max(write.Start.Subtract(loss.Start), loss.Start.Subtract(write.End)) < maximumClockError
	})
}

// mayPrecede reports whether something that began at start can have happened before operation did. An
// unanswered request can take effect at any later time.
func mayPrecede(start record.Time, operation *record.Operation) bool {
	return operation.Outcome == record.Unanswered || start.Subtract(operation.End) < maximumClockError
}
