package repair

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// rewriter commits the salvaged commits of a plan again, and adds each to the plan's replacements.
type rewriter struct {
	*plan
	target targetStore
	report *Report
	// seen maps a rewritten commit to the target's commits that stand for its parents.
	seen map[causal.Dot]causal.Coverage
	// catalogAtLoss is the target's at the last lost or incomplete commit that the rewriting has passed, or nil.
	catalogAtLoss *schema.Catalog
	protected     []droppedObject
	// rewrittenSinceLoss has the commits that follow the last one with unreadable rows, and is nil before the first.
	rewrittenSinceLoss map[causal.Dot]bool
	// lastClock is the last result of assignClock.
	lastClock causal.Clock
	// isOffline is Options.IsOffline.
	isOffline bool
}

// applyPlan rewrites the salvaged commits in target, and adds the outcome for every missing commit to report.
func applyPlan(planned *plan, target targetStore, report *Report, isOffline bool) error {
	r := rewriter{plan: planned, target: target, report: report, seen: map[causal.Dot]causal.Coverage{}, isOffline: isOffline}
	report.HeldElsewhere = append(report.HeldElsewhere, planned.heldElsewhere...)
	report.MayOmitLostCommits, report.UnnamedReceivedCommitCount = planned.mayOmitLostCommits, planned.unnamedReceivedCommitCount
	sorted := sortCausally(r.salvaged)
	for index, salvaged := range sorted {
		if err := r.rewriteCommit(salvaged, sorted[index:]); err != nil {
			return fmt.Errorf("rewriting commit %s: %w", salvaged.Header.Dot, err)
		}
	}
	for _, missing := range planned.unsent {
		r.reportLostCommits(causal.Range{Epoch: missing.First.Epoch, First: missing.First.Sequence, Last: missing.Last.Sequence})
	}
	return nil
}

func (r *rewriter) reportLostCommits(missing causal.Range) {
	for dot := (causal.Dot{Epoch: missing.Epoch, Sequence: missing.First}); dot.Sequence <= missing.Last+1; dot.Sequence++ {
		if dot.Sequence > missing.Last || !r.replacements[dot].IsZero() || r.repeatedCommits[dot] {
			r.report.Lost = appendRange(r.report.Lost, dot.Epoch, missing.First, dot.Sequence-1)
			missing.First = dot.Sequence + 1
		}
	}
}

// rewriteCommit takes in later the commits that are not yet rewritten, starting with salvaged.
func (r *rewriter) rewriteCommit(salvaged *salvagedCommit, later []*salvagedCommit) error {
	if err := r.restoreLazyPolicies(salvaged); err != nil {
		return err
	} else if err := r.allowTypeMismatches(salvaged); err != nil {
		return err
	}
	header, hasOmittedChanges := &salvaged.Header, false
	transaction := r.target.Begin()
	defer transaction.Rollback()
	if predecessor := r.evidence.FindPredecessor(header.Dot); r.isLostOrIncomplete(predecessor) {
		if r.catalogAtLoss = transaction.GetCatalog(); r.mayLackRows && !r.isWhole[predecessor] {
			r.rewrittenSinceLoss = map[causal.Dot]bool{}
		}
	}
	if len(header.Schema) > 0 {
		changes, err := schema.DecodeChanges(header.Schema)
		if err != nil {
			return err
		}
		changeCount := len(changes)
		changes = slices.DeleteFunc(changes, func(change schema.Change) bool {
			// Without the signed record, which only the log entry has, the change would close a conflict and set no password.
			return change.Kind == schema.KindSetCredentials && !salvaged.HasHeader || r.protectSources(change, later)
		})
		hasOmittedChanges = len(changes) < changeCount
		r.translateDrops(changes)
		if len(changes) > 0 {
			transaction.AddSchemaChanges(changes)
		}
	}
	omissions, err := r.addOperations(transaction, salvaged, hasOmittedChanges)
	if err != nil {
		return err
	}
	r.seen[salvaged.Header.Dot] = r.translateHeads(append(slices.Clone(header.Parents), r.evidence.FindPredecessor(header.Dot)))
	settings := r.translateSettings(header.Settings)
	if transaction.HasChanges() { // a commit of which nothing is usable is listed as lost
		settings = r.addSnapshotSetting(settings, salvaged)
		if r.branch == nil {
			settings = store.AddSalvageSetting(settings, header.Dot)
		}
	}
	result, err := transaction.Commit(r.target.ctx, store.CommitOptions{
		Kind: header.Kind, Author: cmp.Or(header.Author, "repair"), Settings: settings, AllowedConflicts: store.AllConstraintConflicts,
		Message: strings.TrimSpace(fmt.Sprintf("%s (salvaged from commit %s)", header.Message, header.Dot)), IsMarked: true,
		Clock: r.assignClock(header),
	})
	r.addPartialResults(salvaged, result.RowCount, omissions.lacksTarget)
	if err == nil && !result.Commit.IsZero() {
		r.replacements[header.Dot] = result.Commit
		isComplete := salvaged.HasHeader && result.RowCount == header.OperationCount && omissions == (omittedWrites{}) && !hasOmittedChanges && !salvaged.lacksOmittedWork
		r.report.Rewritten = append(r.report.Rewritten, RewrittenCommit{header.Dot, result.Commit, result.RowCount, isComplete})
	}
	return err
}

// assignClock returns the clock for the replacement of header, or zero for a new one. The replacement ranks as the original does, and so below
// the edits of a peer that has received the original. A branch's commit needs a new clock, since it can refer to a later merge.
func (r *rewriter) assignClock(header *commit.Header) causal.Clock {
	if r.branch != nil || header.Clock == causal.MaxClock {
		return 0
	}
	r.lastClock = max(header.Clock, r.lastClock+1)
	return r.lastClock
}

// omittedWrites says why a replacement lacks writes of its commit, or may not show them.
type omittedWrites struct{ lacksTarget, isProtected, mayLackScopedRow bool }

// addOperations omits what writes to a table, column or row that was created by a commit that the target lacks. A scoped node cannot tell such
// a row from one outside its scope, so it omits no edit.
func (r *rewriter) addOperations(transaction *store.Transaction, salvaged *salvagedCommit, hasOmittedChanges bool) (omissions omittedWrites, _ error) {
	readers := transaction.GetView().NewRowReaders()
	defer readers.Close()
	for _, row := range slices.SortedFunc(maps.Keys(salvaged.Operations), func(left, right derive.RowID) int {
		return cmp.Or(cmp.Compare(left.Table, right.Table), cmp.Compare(left.Key, right.Key))
	}) {
		table := transaction.GetCatalog().Tables[row.Table]
		if err := r.checkScopedSchema(table, salvaged, row); err != nil {
			return omissions, err
		} else if table == nil {
			omissions.lacksTarget = true
			continue
		}
		stored, err := readers.GetRow(row.Table, []byte(row.Key))
		if err != nil {
			return omissions, err
		}
		operation := r.translateOperation(row, salvaged.Operations[row], stored)
		operation.Writes = slices.DeleteFunc(operation.Writes, func(write commit.Write) bool {
			lacksColumn := write.Column != commit.PresenceColumn && merge.FindRegister(table, write.Column.GetOwner()) == nil
			isProtected := hasOmittedChanges && r.isProtected(row.Table, write.Column.GetOwner()) // an erasure, or the resolution of a conflict of the drop
			omissions.lacksTarget, omissions.isProtected = omissions.lacksTarget || lacksColumn, omissions.isProtected || isProtected
			return lacksColumn || isProtected
		})
		if len(operation.Writes) == 0 {
			continue
		} else if editsMissingRow(operation, stored) && r.evidence.ScopeBase == nil {
			omissions.lacksTarget = true
			continue
		}
		// Unless the edit supersedes a version that the server has, its row can be lost, and is then shown only if another repair returns it.
		omissions.mayLackScopedRow = omissions.mayLackScopedRow || editsMissingRow(operation, stored) && !slices.ContainsFunc(operation.Supersedes, r.isInScopeBase)
		if err := transaction.AddOperations(commit.AppendOperation(nil, operation), 1); err != nil {
			return omissions, err
		}
	}
	return omissions, nil
}

// editsMissingRow reports whether operation updates a row that stored lacks, although an earlier row can hold its key.
func editsMissingRow(operation *commit.Operation, stored *merge.Record) bool {
	isOfLaterRow := func(write commit.Write) bool { return write.Generation > stored.GetGeneration() }
	return operation.Writes[0].Column != commit.PresenceColumn && (len(stored.Versions) == 0 || slices.ContainsFunc(operation.Writes, isOfLaterRow))
}

func compareReferences(left, right commit.Reference) int {
	return cmp.Or(cmp.Compare(left.Column, right.Column), left.ID.Dot.Compare(right.ID.Dot), cmp.Compare(left.ID.Ordinal, right.ID.Ordinal))
}

// listSuperseded returns what an operation on row superseded. For a branch, that includes what its merged commits had
// superseded in the same cells: a merge of formats 1 to 3 left out a cell that they changed and changed back.
func (r *rewriter) listSuperseded(row derive.RowID, salvaged *evidence.Operation) map[commit.Reference]bool {
	superseded := maps.Clone(salvaged.Supersedes)
	for queue := slices.Collect(maps.Keys(superseded)); len(queue) > 0; queue = queue[1:] {
		if merged := r.merged[queue[0].ID.Dot]; merged != nil && merged.Operations[row] != nil {
			for earlier := range merged.Operations[row].Supersedes {
				if earlier.Column == queue[0].Column && !superseded[earlier] {
					superseded[earlier], queue = true, append(queue, earlier)
				}
			}
		}
	}
	return superseded
}

func (r *rewriter) translateOperation(row derive.RowID, salvaged *evidence.Operation, stored *merge.Record) *commit.Operation {
	operation := &commit.Operation{Table: row.Table, Key: []byte(row.Key)}
	for reference := range r.listSuperseded(row, salvaged) {
		reference = r.translateReference(row, reference, salvaged, stored)
		isStored := func(version merge.Version) bool { return version.GetReference() == reference }
		// A branch's merge needs the value of each superseded version, which the node can have collected or never have had.
		if !reference.ID.Dot.IsZero() && (r.branch == nil || slices.ContainsFunc(stored.Versions, isStored)) {
			operation.Supersedes = append(append(operation.Supersedes, reference), r.listOtherCopies(stored, reference)...)
		}
	}
	slices.SortFunc(operation.Supersedes, compareReferences)
	operation.Supersedes = slices.Compact(operation.Supersedes)
	for _, reference := range slices.SortedFunc(maps.Keys(salvaged.Writes), compareReferences) {
		write := salvaged.Writes[reference]
		origin := r.translateOrigin(&write, reference.ID.Dot)
		if write.Origin.IsZero() && !origin.IsZero() {
			merge.MarkSalvaged(&write)
		}
		write.Origin = origin
		operation.Writes = append(operation.Writes, write)
	}
	return operation
}

// translateReference names the target's version for reference. That of a merged commit is its copy in the merge.
func (r *rewriter) translateReference(row derive.RowID, reference commit.Reference, operation *evidence.Operation, stored *merge.Record) commit.Reference {
	translated := reference
	translated.ID.Dot = r.translateDot(reference.ID.Dot)
	if salvaged := findSalvagedVersion(stored, reference, operation); salvaged != nil && r.evidence.ScopeBase != nil && !r.evidence.IsHeld(reference.ID.Dot) && !r.evidence.IsOwnEpoch(reference.ID.Dot.Epoch) {
		return salvaged.GetReference()
	}
	if merged := r.merged[reference.ID.Dot]; merged != nil && merged.Operations[row] != nil {
		original := merged.Operations[row].Writes[reference]
		for _, version := range stored.GetRegister(reference.Column) {
			if version.Dot == translated.ID.Dot && version.Generation == original.Generation && version.Origin == cmp.Or(original.Origin, reference.ID.Dot) {
				return version.GetReference()
			}
		}
	}
	return translated
}

// translateOrigin returns the origin for write, of the commit dot. A peer can hold a node's original commit, which is then the same
// write. Only the rewritten commits of a branch are merged.
func (r *rewriter) translateOrigin(write *commit.Write, dot causal.Dot) causal.Dot {
	switch version := (merge.Version{Column: write.Column, Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}); {
	case r.branch != nil && r.salvaged[write.Origin] != nil:
		return cmp.Or(r.translateDot(write.Origin), write.Origin)
	case r.branch != nil, write.Column == commit.PresenceColumn && write.Priority == commit.Pending && !version.IsDeletion():
		return write.Origin
	}
	return cmp.Or(write.Origin, dot)
}

// translateSettings makes each mark of a reverted commit name the commit that replaces it, unless that is a branch's merge, which
// holds other commits too.
func (r *rewriter) translateSettings(settings []commit.Setting) []commit.Setting {
	translated := slices.Clone(settings)
	for index, setting := range settings {
		if id, isRevertMark := strings.CutPrefix(setting.Key, store.RevertKeyPrefix); isRevertMark {
			if reverted, err := causal.ParseDot(id); err == nil && !r.translateDot(reverted).IsZero() && !r.isMergedCommit(reverted) {
				translated[index].Key = store.RevertKeyPrefix + r.translateDot(reverted).String()
			}
		}
	}
	return translated
}

// translateDrops makes each drop cover the rewritten commits that its author had seen.
func (r *rewriter) translateDrops(changes []schema.Change) {
	held := r.target.getCoverage()
	for _, change := range changes {
		for table, seen := range change.Seen {
			translated := causal.Coverage{}
			for epoch, sequence := range seen {
				translated.Add(causal.Dot{Epoch: epoch, Sequence: min(sequence, held[epoch])})
			}
			for _, rewritten := range slices.Concat(r.nodeHistory.Rewritten, r.report.Rewritten) {
				if seen.Covers(rewritten.Original) {
					translated.Add(rewritten.Commit)
				}
			}
			change.Seen[table] = translated
		}
	}
}
