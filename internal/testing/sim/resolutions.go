package sim

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/history/historytest"
	"meshdb/internal/storage/store"
)

func (r *replica) listConflicts() []conflict.Conflict {
	view := r.AcquireView()
	defer view.Release()
	listing, err := conflict.List(context.Background(), view, conflict.Filter{}, history.Page{})
	require.NoError(r.t, err)
	r.checkAuthorFilter(view, listing.Conflicts)
	return listing.Conflicts
}

// checkAuthorFilter compares the filters by the authors of one conflict with the commits of all.
func (r *replica) checkAuthorFilter(view *store.View, all []conflict.Conflict) {
	if len(all) == 0 {
		return
	}
	for _, sample := range all[len(all)/2].Commits {
		filter := history.AuthorFilter{Account: sample.Author}
		if sample.Author == "" {
			filter.Node = sample.Node
		}
		expected := slices.DeleteFunc(slices.Clone(all), func(open conflict.Conflict) bool {
			return !slices.ContainsFunc(open.Commits, func(other history.Commit) bool {
				return (filter.Account == "" || other.Author == filter.Account) && (filter.Node == "" || other.Node == filter.Node)
			})
		})
		listing, err := conflict.List(context.Background(), view, conflict.Filter{AuthorFilter: filter}, history.Page{})
		require.NoError(r.t, err)
		require.Equal(r.t, expected, listing.Conflicts, "the conflicts of %+v", filter)
	}
}

// conflictDetail is the part of a conflict's detail that histories and scenarios read.
type conflictDetail struct {
	Constraint, Statement, Reason string
	Versions                      []struct {
		ID, Column, Node, Priority string
		Value                      json.RawMessage
	}
	Deletions []struct {
		Node    string
		Pending bool
	}
}

func (c *cluster) decodeDetail(open conflict.Conflict) (detail conflictDetail) {
	require.NoError(c.t, json.Unmarshal(open.Detail, &detail))
	return detail
}

// resolveRandomConflict requires that a resolution is refused, or closes its conflict.
func (r *replica) resolveRandomConflict() {
	open := r.listConflicts()
	if len(open) == 0 {
		return
	}
	resolved, held := chooseItem(r.random, open...), r.durable
	request := conflict.Request{Action: chooseItem(r.random, historytest.ListCandidateActions(resolved)...)}
	if request.Action == conflict.ActionChoose || request.Action == conflict.ActionSeparate && resolved.Kind == "update" {
		request.Version = chooseItem(r.random, r.decodeDetail(resolved).Versions...).ID
	}
	if request.Action == conflict.ActionSeparate {
		request.Key = r.chooseOtherKey(resolved.Key)
	}
	states := r.readConflictStates([]conflict.Conflict{resolved})
	result, err := conflict.Resolve(context.Background(), r.Store, resolved.ID, request)
	r.logStep("%s %s of %s conflict of %s%s %s: %v",
		request.Action, request.Version, resolved.Kind, resolved.Table, resolved.Key, resolved.Detail, err)
	r.checkState()
	if r.isRefusal(err) {
		r.paths["refused resolution"]++
		return
	}
	r.paths["resolution of "+resolved.Kind+" by "+string(request.Action)]++
	if !r.recordRace(result.Commit, held) {
		r.requireClosed(states, request)
	}
}

// chooseOtherKey returns key with a random number as its last value. Another row can have the result.
func (c *cluster) chooseOtherKey(key json.RawMessage) json.RawMessage {
	var values []any
	require.NoError(c.t, json.Unmarshal(key, &values))
	values[len(values)-1] = c.random.IntN(20)
	return history.EncodeJSON(values)
}

// resolveConflictsInBulk requires that resolving all conflicts of a kind is refused, or closes them all.
func (r *replica) resolveConflictsInBulk() {
	open, held := r.listConflicts(), r.durable
	if len(open) == 0 {
		return
	}
	sample := chooseItem(r.random, open...)
	action := chooseItem(r.random, slices.DeleteFunc(slices.Clone(historytest.ListCandidateActions(sample)), func(action conflict.Action) bool {
		return action == conflict.ActionChoose || action == conflict.ActionSeparate
	})...)
	states := r.readConflictStates(slices.DeleteFunc(open, func(other conflict.Conflict) bool { return other.Kind != sample.Kind }))
	result, err := conflict.ResolveAll(context.Background(), r.Store, conflict.Filter{Kind: sample.Kind}, conflict.Request{Action: action})
	r.logStep("%s of all %s conflicts: %v", action, sample.Kind, err)
	r.checkState()
	if !r.isRefusal(err) && !r.recordRace(result.Commit, held) {
		r.paths["resolution in bulk"]++
		r.requireClosed(states, conflict.Request{Action: action})
	}
}

func (r *replica) readConflictStates(conflicts []conflict.Conflict) (states []historytest.ConflictState) {
	for _, open := range conflicts {
		states = append(states, historytest.ReadConflictState(r.t, r.Store, open))
	}
	return states
}

func (r *replica) requireClosed(resolved []historytest.ConflictState, request conflict.Request) {
	for _, remaining := range r.listConflicts() {
		state := historytest.ReadConflictState(r.t, r.Store, remaining)
		isResolved := slices.ContainsFunc(resolved, func(other historytest.ConflictState) bool { return state.IsUnresolved(other, request) })
		require.False(r.t, isResolved, "the %s conflict of %s %s is open after its resolution: %s",
			remaining.Kind, remaining.Table, remaining.Key, remaining.Detail)
	}
}
