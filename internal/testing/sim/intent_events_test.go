package sim

import (
	"fmt"
	"slices"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/testing/sim/intent"
)

type eventKind string

const (
	eventWrite       eventKind = "write"
	eventBranchWrite eventKind = "branch write"
	eventSchema      eventKind = "schema change"
	eventErasure     eventKind = "erasure"
	eventResolution  eventKind = "resolution"
	eventSeparation  eventKind = "separation"
	eventRevert      eventKind = "revert"
	eventMerge       eventKind = "merge"
	// eventListing is no request: a node shows something else after a sync or on another disk.
	eventListing eventKind = "listing"
)

// eventID is an index of intentHistory.events.
type eventID int

// event is one input of the oracle. Saved histories hold their events as JSON, from which a later build rebuilds the oracle.
type event struct {
	Kind          eventKind
	Before, After *listing
	// Known lists the requests that the node or branch holds afterwards, and BranchKnown those of the branch that it merged.
	Known, BranchKnown []eventID
	// CommitIDs holds the commit of a request. For work on a branch that is its merge, which a restored backup can repeat.
	CommitIDs []causal.Dot

	Script, ComputedColumn string
	ErasedTable            string

	// Resolved holds indexes of Before.Conflicts.
	Resolved                   []int
	Action                     conflict.Action
	SeparatedTag, SeparatedKey int
	// BranchWork lists the requests on the branch of a node that resolves.
	BranchWork []eventID

	// Targets lists the reverted requests. If IsUndo, they are those of the node's last commit, and the last of them made it.
	Targets []eventID
	IsUndo  bool

	request *intent.Request
}

func (h *intentHistory) listRequests(ids []eventID) (requests []*intent.Request) {
	for _, id := range ids {
		requests = append(requests, h.events[id].request)
	}
	return requests
}

func (h *intentHistory) getKnowledge(ids []eventID) intent.Knowledge {
	requests := h.listRequests(ids)
	return func(request *intent.Request) bool { return slices.Contains(requests, request) }
}

// judgeEvent gives the oracle the next of h.events, and returns what the node has lost.
func (h *intentHistory) judgeEvent(next *event) (losses []intent.Loss) {
	next.request = &intent.Request{IsOnBranch: next.Kind == eventBranchWrite}
	after, knows := h.observeListing(next.After), h.getKnowledge(next.Known)
	var groupLosses []intent.Loss
	if generator, hasKeyInGroup := h.workload.(*keyGenerator); hasKeyInGroup {
		groupLosses = generator.checkGroups(next)
	}
	if next.Kind != eventListing {
		step := intent.Step{
			Oracle: &h.oracle, Request: next.request, Before: h.observeListing(next.Before), After: after, Knows: knows,
			SwappedTable: getSwappedTable(next.Script),
		}
		if losses = h.recordRequest(next, step); next.Kind == eventBranchWrite {
			return losses
		}
		step.RecordAny()
	}
	for _, dosage := range next.After.listDosages() {
		if !h.dosages[dosage] {
			losses = append(losses, intent.Loss{Kind: "mixed group", Message: fmt.Sprintf("nobody wrote the drug and dose %v together", dosage)})
		}
	}
	return slices.Concat(h.oracle.Check(after, knows), losses, groupLosses)
}

func (h *intentHistory) recordRequest(next *event, step intent.Step) (losses []intent.Loss) {
	switch next.Kind {
	case eventWrite, eventBranchWrite:
		losses = step.CheckWrite()
		step.RecordWrite(next.ComputedColumn)
		for _, dosage := range next.After.listDosages() {
			h.dosages[dosage] = true
		}
	case eventErasure:
		step.RecordErasure(next.ErasedTable)
	case eventResolution:
		losses = h.recordResolution(next, step)
	case eventSeparation:
		collision := step.Before.Conflicts[next.Resolved[0]]
		losses = step.CheckSeparation(collision, newValue(collision.Table, "tag", next.SeparatedTag), next.SeparatedKey)
		step.RecordSeparation(collision, next.SeparatedTag, h.listKeyParentTables(collision.Table))
	case eventRevert:
		targets := h.listRequests(next.Targets)
		if next.IsUndo {
			losses = step.CheckUndo(targets[len(targets)-1])
		}
		losses = append(losses, step.CheckRevert(targets)...)
		step.RecordRevert(targets...)
	case eventMerge:
		losses = step.CheckMerge(h.getKnowledge(next.BranchKnown))
		step.RecordMerge()
	}
	return losses
}

func (h *intentHistory) recordResolution(next *event, step intent.Step) []intent.Loss {
	var resolved, decided []intent.Conflict
	for _, index := range next.Resolved {
		resolved = append(resolved, step.Before.Conflicts[index])
	}
	// The user has listed every conflict, so deleting a row decides all of that row's.
	for index, open := range step.Before.Conflicts {
		if next.Action == conflict.ActionDelete && !next.After.hasConflict(next.Before.Conflicts[index].ID) &&
			slices.ContainsFunc(resolved, func(other intent.Conflict) bool { return other.Table == open.Table && other.Key == open.Key }) {
			decided = append(decided, open)
		}
	}
	losses := step.CheckResolution(resolved)
	// The branch can hold the same deletion as the conflict, with nothing left to merge.
	step.Knows = h.getKnowledge(slices.Concat(next.Known, next.BranchWork))
	selectsValues := next.Action == conflict.ActionChoose || next.Action == conflict.ActionRestore
	var kept []intent.Cell
	// Showing a hidden duplicate, also by the deletion of a child, closes the conflicts of other rows without deciding them.
	if slices.ContainsFunc(resolved, func(open intent.Conflict) bool { return !open.IsDuplicateKey }) &&
		(resolved[0].Kind != "foreign_key" || next.Action != conflict.ActionDelete) {
		kept = h.listKeptRows(next.Before, next.After, resolved[0].Kind)
	}
	step.RecordResolution(slices.Concat(resolved, decided), kept, selectsValues)
	return losses
}
