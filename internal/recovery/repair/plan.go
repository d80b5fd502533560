package repair

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
)

// planInput is all that makePlan reads.
type planInput struct {
	evidence *evidence.Evidence
	// branch is nil for a node's store. makePlan does not use its Node.
	branch *Branch
	// nodeHistory is that of a branch's node; see historyKey.
	nodeHistory Report
	// mayOmitLostCommits is Report.MayOmitLostCommits after the scan.
	mayOmitLostCommits bool
	// mayLackRows is true if a state of a row is unreadable, and isWhole has the commits that lack none even so.
	mayLackRows bool
	isWhole     map[causal.Dot]bool
}

// plan says what becomes of each commit that the damaged store held and the target lacks.
type plan struct {
	planInput
	// salvaged holds the commits to rewrite, and merged those of a branch that its node has merged.
	salvaged, merged map[causal.Dot]*salvagedCommit
	// replacements maps a commit that the target lacks to the one that has its operations.
	replacements map[causal.Dot]causal.Dot
	// repeatedCommits is that of lostRows.
	repeatedCommits map[causal.Dot]bool
	// Each commit of unsent is lost, unless it gets a replacement or is in repeatedCommits.
	unsent, heldElsewhere      []CommitRange
	unnamedReceivedCommitCount uint64
	// needsPeer is true if salvaged can depend on commits that only other nodes hold.
	needsPeer bool
}

type salvagedCommit struct {
	evidence.Commit
	// lacksOmittedWork is true if part of what addOmittedWork adds to the commit is unreadable.
	lacksOmittedWork bool
}

// makePlan does no I/O, and does not change input.
func makePlan(input planInput) (*plan, error) {
	p := &plan{planInput: input, salvaged: map[causal.Dot]*salvagedCommit{}, replacements: map[causal.Dot]causal.Dot{}}
	for dot, read := range p.evidence.Commits {
		if dot.Sequence > p.evidence.GetLastHeldElsewhere(dot.Epoch) {
			p.salvaged[dot] = &salvagedCommit{Commit: *read}
		}
	}
	p.addBranchReplacements()
	p.classifyMissingCommits()
	return p, p.addOmittedWork()
}

func (p *plan) classifyMissingCommits() {
	held, hasUnattributedEpoch := p.evidence.GetHeldCoverage(), false
	isEveryCommitNamed := p.evidence.CommitCount > 0 && p.evidence.CountUnnamedCommits(nil) == 0
	for _, epoch := range slices.Sorted(maps.Keys(p.evidence.Epochs)) {
		known := p.evidence.Epochs[epoch]
		elsewhere := min(p.evidence.GetLastHeldElsewhere(epoch), known.LastSequence)
		if !p.nodeHistory.isReplaced(causal.Dot{Epoch: epoch, Sequence: held[epoch] + 1}) {
			p.heldElsewhere = appendRange(p.heldElsewhere, epoch, held[epoch]+1, elsewhere)
		}
		if first := max(held[epoch], elsewhere) + 1; first <= known.LastSequence {
			p.unsent = appendRange(p.unsent, epoch, first, known.LastSequence)
			hasUnattributedEpoch = hasUnattributedEpoch || p.branch == nil && !p.evidence.IsOwnUnsentEpoch(epoch)
			// Only its record names the epoch that this one continues.
			p.mayOmitLostCommits = p.mayOmitLostCommits || known.Record.Node == "" && !isEveryCommitNamed && p.evidence.ScopeBase == nil
		}
	}
	// This node's own commits are all known, unless mayOmitLostCommits is set.
	if p.branch == nil && !p.mayOmitLostCommits && p.evidence.ScopeBase == nil {
		p.unnamedReceivedCommitCount = p.evidence.CountUnnamedCommits(held)
	}
	lacksCommits := len(p.heldElsewhere) > 0 || p.branch != nil && p.branch.IsNodeIncomplete || hasUnattributedEpoch
	p.needsPeer = lacksCommits && (len(p.salvaged) > 0 || p.evidence.ScopeBase != nil)
}

// translateDot returns the target's commit for a commit of the damaged store, or the zero Dot if it has none. A
// commit must not name a version that it does not depend on.
func (p *plan) translateDot(dot causal.Dot) causal.Dot {
	if p.evidence.IsHeld(dot) {
		return dot
	}
	return p.replacements[dot]
}

// sortCausally returns commits in causal order.
func sortCausally(commits map[causal.Dot]*salvagedCommit) []*salvagedCommit {
	sorted := slices.SortedFunc(maps.Values(commits), func(left, right *salvagedCommit) int { return left.Header.Dot.Compare(right.Header.Dot) })
	// A commit that is known only from a deletion marker has no clock. It goes just before its successor.
	nextClocks := map[causal.Epoch]causal.Clock{}
	for _, salvaged := range slices.Backward(sorted) {
		header := &salvaged.Header
		if header.Clock <= merge.MaxMarkerChecksum {
			header.Clock = cmp.Or(nextClocks[header.Dot.Epoch], causal.MaxClock)
		}
		nextClocks[header.Dot.Epoch] = header.Clock
	}
	slices.SortStableFunc(sorted, func(left, right *salvagedCommit) int { return cmp.Compare(left.Header.Clock, right.Header.Clock) })
	return sorted
}
