package conflict

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// Action is a way to resolve a conflict.
type Action string

// The actions.
const (
	ActionKeep    Action = "keep"    // what the tables show stands
	ActionChoose  Action = "choose"  // the version named by Request.Version wins
	ActionRestore Action = "restore" // the deleted row, missing parent, or dropped table or column returns
	ActionDelete  Action = "delete"  // the listed row is deleted
	// ActionSeparate makes the insert that wrote Request.Version a row of its own, under Request.Key.
	ActionSeparate Action = "separate"
	// ActionCombine gives a JSON or text cell the changes of all its versions.
	ActionCombine Action = "combine"
)

// IsKnown reports whether a is one of the actions.
func (a Action) IsKnown() bool {
	return slices.Contains([]Action{ActionKeep, ActionChoose, ActionRestore, ActionDelete, ActionSeparate, ActionCombine}, a)
}

// Request says how to resolve conflicts.
type Request struct {
	Action Action `json:"action"`
	// Version is an ID from detail.versions[].id. In bulk it is a commit ID, and defaults to Filter.Commit.
	Version string `json:"version"`
	// Key is a JSON array: the primary key of the row that ActionSeparate makes. It is optional if the table generates its keys.
	Key json.RawMessage `json:"key,omitempty"`
	// Revisions holds, by ID, the Conflict.Revision that the caller decided on. The request is refused if
	// one of these conflicts has changed since. For the others, the author's last listing stands in; see Viewer.
	Revisions map[string]string `json:"revisions,omitempty"`
	// ExpectedCount, unless zero, refuses the request if it selects another number of conflicts.
	ExpectedCount int `json:"expected_count,omitempty"`
	// SkipsChanged leaves open, instead of refusing the request, each conflict that has changed since its listing on this node;
	// see also checkBulkDecision.
	SkipsChanged bool `json:"skip_changed,omitempty"`
	history.CommitOptions
	// Connection is as in Viewer.
	Connection *ConnectionListings `json:"-"`
	// IsFromClient is true if the IDs can come from a listing on another node. It is false for a caller that has read them from the store.
	IsFromClient bool `json:"-"`
	// IsLimitedToOwn confines the request to the conflicts of its Author; see ownership.go.
	IsLimitedToOwn bool `json:"-"`
	// CanSelect reports whether the Author may read a table. It is required with IsLimitedToOwn; see disclosure.go.
	CanSelect func(database, table string) bool `json:"-"`
	// GenerateKey, if set, returns the next AUTO_INCREMENT key of table for a request without a Key.
	GenerateKey func(context.Context, *store.Transaction, *schema.Table) (uint64, error) `json:"-"`

	generatedKey uint64
	filter       *Filter // nil unless it selects the conflicts
}

func (r *Request) getViewer() Viewer { return Viewer{r.getOwner().Account, r.Connection} }

func (r *Request) isPreviewed() bool { return r.DryRun || r.PreviewToken != "" }

// isCountedByPreview is false if the request states the count of a listing: an equal count can be that of other conflicts.
func (r *Request) isCountedByPreview() bool { return r.isPreviewed() && r.ExpectedCount == 0 }

// Result describes a resolution or its dry run.
type Result struct {
	history.CommitResult
	ResolvedCount int `json:"resolved_count"`
	// SeparatedKey and SharedEdits are set by ActionSeparate.
	SeparatedKey json.RawMessage `json:"key,omitempty"`
	SharedEdits  []SharedEdit    `json:"shared_edits,omitempty"`
	// SkippedCount counts the conflicts that Request.SkipsChanged left open, and SkippedRows names the rows of the first.
	SkippedCount int               `json:"skipped_count,omitempty"`
	SkippedRows  []history.RowName `json:"skipped_rows,omitempty"`
	// JoinedCount counts the rows whose concurrent inserts the resolution declares one entity, and JoinedRows names the first.
	// Both need IncludesDetails.
	JoinedCount int               `json:"joined_count,omitempty"`
	JoinedRows  []history.RowName `json:"joined_rows,omitempty"`
}

// Resolve resolves the conflict with the given ID.
func Resolve(ctx context.Context, target *store.Store, id string, request Request) (Result, error) {
	request.Message = cmp.Or(request.Message, fmt.Sprintf("Resolve conflict %s: %s", id, request.Action))
	return ResolveListed(ctx, target, []string{id}, request)
}

// ResolveListed resolves the conflicts with the given IDs, as one commit. If one of them is not open, or the
// action is refused for it, none is resolved.
func ResolveListed(ctx context.Context, target *store.Store, ids []string, request Request) (Result, error) {
	request.Message = cmp.Or(request.Message, fmt.Sprintf("Resolve conflicts: %s", request.Action))
	if len(ids) == 1 {
		if err := request.generateKey(ctx, target, ids[0]); err != nil {
			return Result{}, err
		}
	}
	return resolveSelected(ctx, target, request, func(conflicts *reader) (selected []selectedConflict, _ error) {
		isSelected := map[string]bool{}
		for _, id := range ids {
			open, err := conflicts.find(id)
			if err != nil {
				return nil, err
			}
			if !isSelected[open.getID()] {
				isSelected[open.getID()], selected = true, append(selected, selectedConflict{open.Conflict, open.change})
			}
		}
		return selected, nil
	})
}

// ResolveAll resolves every conflict that passes filter, as one commit. If the action is refused for one
// of them, none is resolved. If there are none, the result has no Commit.
func ResolveAll(ctx context.Context, target *store.Store, filter Filter, request Request) (Result, error) {
	request.Message = cmp.Or(request.Message, fmt.Sprintf("Resolve conflicts: %s", request.Action))
	if err := request.limitFilter(&filter.AuthorFilter); err != nil {
		return Result{}, err
	}
	request.excludeViewGrants(target)
	request.Version, request.filter = cmp.Or(request.Version, filter.Commit), &filter
	return resolveSelected(ctx, target, request, func(conflicts *reader) (selected []selectedConflict, err error) {
		memory := history.NewMemoryCharge(conflicts.view, fewerConflictsAdvice)
		err = conflicts.scan(ctx, filter, func(open *openConflict) error {
			if request.searchesUnreadableRow(open) {
				return nil
			}
			selected = append(selected, selectedConflict{open.Conflict, open.change})
			return memory.AddBytes(selectedConflictBytes + len(open.ConstraintValue) + len(open.RowKey))
		})
		return selected, err
	})
}

func (r *resolution) resolveConflicts(selected []*openConflict) error {
	if err := r.checkOwnership(selected); err != nil {
		return err
	}
	for _, open := range selected {
		r.selectedIDs[open.getID()] = true
	}
	for _, r.current = range selected {
		if err := cmp.Or(r.ctx.Err(), r.checkRevision(r.current), r.checkAction(r.current)); err != nil {
			return err
		}
		if err := cmp.Or(r.skipUnshownIdentity(r.current), r.resolveConflict(r.current)); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.checkUnshownChildren(), r.checkChosenKeys(selected), r.settleSuppressedRows(), r.runRestoration(), r.keepUniqueHolders(selected)); err != nil {
		return err
	} else if err := r.checkOwnedEffects(); err != nil {
		return err
	} else if err := r.checkSeen(selected); err != nil {
		return err
	}
	var operation commit.Operation
	for _, row := range r.keptRows {
		// Only the first affirmation of a row finds it unchanged.
		if !row.draft.BuildOperation(&operation) && row.stored.IsVisible() {
			r.affirmedRowCount++
		}
		row.selectDraft().Affirm()
	}
	return nil
}

func (r *resolution) checkRevision(open *openConflict) error {
	expected, isExpected := r.request.Revisions[open.getID()]
	if !isExpected {
		return nil
	}
	current, err := r.describe(open)
	if err != nil {
		return err
	}
	revision, err := r.computeRevision(open, &current)
	if r.request.Action != ActionDelete { // no other action discards the rest of the row
		revision, _, _ = strings.Cut(revision, revisionSeparator)
		expected, _, _ = strings.Cut(expected, revisionSeparator)
	}
	if err == nil && revision != expected {
		return history.NewError(history.ErrRefused, "conflict %s has changed since it was listed: another value or edit has arrived; list it again", open.getID())
	}
	return err
}

func (r *resolution) checkAction(open *openConflict) error {
	if open.Kind == merge.ConflictForeignKey {
		if err := r.loadDetailUnlessOrphaned(open); err != nil {
			return err
		}
	} else if r.request.Action == ActionSeparate || r.request.Action == ActionCombine || open.Kind == merge.ConflictCheck && r.request.Action == ActionKeep {
		if err := r.loadDetail(open); err != nil {
			return err
		}
	}
	actions := open.listActions()
	if slices.Contains(actions, r.request.Action) {
		return nil
	}
	reason := "does not fit its kind"
	switch r.request.Action {
	case ActionKeep:
		reason = "would leave the constraint broken"
	case ActionCombine:
		reason = "needs edits of one JSON object, or of a text with several lines, that is in no key or group"
	}
	return history.NewError(history.ErrRefused, "conflict %s is of kind %s, and %s %s; use %s, or change the rows with SQL",
		open.getID(), open.Kind, r.request.Action, reason, strings.Trim(strings.ReplaceAll(fmt.Sprint(actions), " ", " or "), "[]"))
}

// loadDetailUnlessOrphaned skips a foreign_key conflict whose parent is missing, because its actions need no detail.
func (r *resolution) loadDetailUnlessOrphaned(open *openConflict) error {
	if key := getForeignKey(&open.Conflict); cascade.RefersToPrimaryKey(key) {
		if parents, err := r.rows.ListKeyHolders(key.Parent.ID, open.ConstraintValue); len(parents) == 0 {
			return err
		}
	}
	return r.loadDetail(open)
}

func (r *resolution) resolveConflict(open *openConflict) error {
	action := r.request.Action
	if open.Kind == merge.ConflictSchema && action != ActionDelete {
		return r.resolveSchemaConflict(open)
	}
	row, err := r.loadConflictRow(open)
	if err == nil && len(row.stored.GetSeparatedTags()) > 0 {
		r.discardListedStrays(open, row)
	}
	if err == nil && open.Kind == merge.ConflictForeignKey && action == ActionDelete {
		err = r.skipUndecidedChild(open)
	}
	if err == nil && row.stored.HasVerdict(merge.VerdictPartial) { // the commit need not write that row; it can rewrite an earlier row's deletion
		err = r.view.CheckFullNode(fmt.Sprintf("a resolution that involves a row of table %s outside the scope", open.Table.Name))
	} else if err == nil && open.Kind == merge.ConflictForeignKey {
		err = r.checkKnownOrphan(open, row.stored)
	}
	switch {
	case err != nil:
		return err
	case action == ActionSeparate:
		return r.separate(open, row)
	case action == ActionCombine:
		return r.combineVersions(open, row)
	case open.Kind == merge.ConflictForeignKey && action == ActionRestore:
		r.restoration.AddParent(getForeignKey(&open.Conflict), string(open.ConstraintValue), row.id)
		return r.checkParentInScope(open)
	case action == ActionDelete && open.Table.Drop != nil:
		row.selectDraft().Discard()
		return cmp.Or(r.deleteSuppressedCopies(row), r.acceptDrop(open.Table.Drop, schema.AcceptDrop(open.Table.ID, 0)))
	case row.stored.IsSuppressed && open.Kind == merge.ConflictDelete:
		return r.resolveSuppressedRow(row)
	case action == ActionDelete && (open.Kind != merge.ConflictDelete || !row.stored.HasOnlyEarlierDeletions() || !row.selectDraft().GetRow().IsShown()):
		return r.deleteRow(open, row) // the resolution of another conflict can have deleted the row already
	case open.Kind == merge.ConflictForeignKey:
		return cmp.Or(r.skipUndecidedChild(open), r.acceptParent(getForeignKey(&open.Conflict), open.ConstraintValue, row))
	case open.Kind == merge.ConflictUpdate:
		return cmp.Or(r.chooseVersion(open, row), r.keepDuplicateHidden(open, row))
	case open.Kind == merge.ConflictCheck:
		row.selectDraft().KeepBound(open.getColumn())
	case open.Kind == merge.ConflictUnique:
		row.selectDraft().ClaimKey()
		r.allowedConflicts = append(r.allowedConflicts, merge.ConflictForeignKey) // the children of the other row lose their parent
	case row.stored.IsShown():
		return r.keepLiveRow(row)
	case action == ActionRestore && row.stored.IsVacated():
		return row.refuse(vacatedRowProblem)
	case action == ActionKeep || isOnlyMoved(row.stored):
		return r.confirmDeletion(open, row)
	default:
		r.restoration.AddRow(row.table, row.id)
	}
	return nil
}

// checkKnownOrphan fails if the parent of child, the row of open, can merely have left the scope.
func (r *resolution) checkKnownOrphan(open *openConflict, child *merge.Row) error {
	if isKnown, err := r.rows.IsKnownOrphan(getForeignKey(&open.Conflict), child, open.ConstraintValue); isKnown || err != nil {
		return err
	}
	return r.view.CheckFullNode("resolving a reference whose parent can have left the scope, before a server has checked it,")
}

// checkParentInScope fails if a scoped node has only the presence of a row that was inserted under the reference of open, a foreign_key conflict.
func (r *resolution) checkParentInScope(open *openConflict) error {
	key := getForeignKey(&open.Conflict)
	if !r.view.GetState().IsScoped || !cascade.RefersToPrimaryKey(key) {
		return nil
	}
	record, err := r.rows.GetRow(key.Parent.ID, open.ConstraintValue)
	if err != nil || record.ListVerdictGenerations(merge.VerdictOutside) == nil {
		return err
	}
	return r.view.CheckFullNode("restoring a parent outside the scope")
}

// keepLiveRow discards the pending deletions of row. A hidden duplicate stays hidden.
func (r *resolution) keepLiveRow(row *draftRow) error {
	holders, err := r.rows.ListKeyHolders(row.table.ID, row.stored.GetKey(row.record.BirthKey))
	if slices.Index(holders, row.id) <= 0 || row.stored.HasKeyVersion() {
		row.selectDraft().KeepRow(commit.Direct)
		return err
	}
	row.selectDraft().KeepRow(commit.Pending)
	return r.defendKey(row.table, holders[0])
}

// keepDuplicateHidden follows the resolution of an update conflict. Deciding for the key that a hidden duplicate has does not show that row.
func (r *resolution) keepDuplicateHidden(open *openConflict, row *draftRow) error {
	key := row.stored.GetKey(row.record.BirthKey)
	if open.getColumn().IsStored || !slices.Equal(key, row.getKey()) {
		return nil
	}
	holders, err := r.rows.ListKeyHolders(row.table.ID, key)
	if slices.Index(holders, row.id) <= 0 {
		return err
	}
	row.selectDraft().YieldKey()
	return r.defendKey(row.table, holders[0])
}

// defendKey keeps the row id shown above the pending claim of a hidden duplicate.
func (r *resolution) defendKey(table *schema.Table, id merge.RowID) error {
	shown, err := r.loadRow(table, id)
	if err == nil && shown.selectDraft().GetRow().GetKeyRank().Priority == commit.Pending {
		shown.selectDraft().ClaimKey()
	}
	return err
}

// isOnlyMoved reports whether a deleted row's conflict is between primary key updates and deletions alone. The row
// is then under a new key, and there is nothing to restore under this one.
func isOnlyMoved(row *merge.Row) bool {
	return !slices.ContainsFunc(row.Versions, func(version merge.Version) bool {
		return version.Column != commit.PresenceColumn || !version.IsDeletion()
	})
}

// addOperations adds the drafts to the transaction, and returns the size of their operations. It reports each loaded row to visit.
func (r *resolution) addOperations(visit func(table commit.TableID, key []byte, isWritten bool)) (byteCount int, _ error) {
	body, operationCount := []byte(nil), 0
	var operation commit.Operation
	for _, loaded := range r.loadedRecords {
		isWritten := loaded.draft.BuildOperation(&operation)
		if visit(loaded.table.ID, loaded.record.BirthKey, isWritten); !isWritten {
			continue
		}
		operation.Table, operation.Key = loaded.table.ID, loaded.record.BirthKey
		body, operationCount = commit.AppendOperation(body, &operation), operationCount+1
		if err := r.transaction.LockFingerprint(loaded.table.ID, operation.Key, loaded.record.GetFingerprint()); err != nil {
			return 0, err
		}
	}
	if err := r.transaction.AddOperations(body, operationCount); err != nil {
		return 0, history.NewError(history.ErrRefused, "%w; resolve fewer conflicts at once", err)
	}
	return len(body), nil
}
