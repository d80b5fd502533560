package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// This file enforces Request.IsLimitedToOwn. A conflict is an author's own if a filter by that author selects it.

// OwnProcedure is the SQL procedure whose privilege allows a request with Request.IsLimitedToOwn.
const OwnProcedure = "mesh_resolve_own"

func (r *Request) getOwner() history.AuthorFilter {
	account, user, generation := commit.SplitAuthorWithGeneration(r.Author)
	return history.AuthorFilter{Account: account, User: user, Generation: &generation}
}

// limitFilter narrows the filter of a bulk resolution to the conflicts that the request may resolve.
func (r *Request) limitFilter(filter *history.AuthorFilter) error {
	if !r.IsLimitedToOwn {
		return nil
	}
	owner := r.getOwner()
	filter.Account, filter.User, filter.Generation = cmp.Or(filter.Account, owner.Account), cmp.Or(filter.User, owner.User), owner.Generation
	if filter.Account != owner.Account || owner.User != "" && filter.User != owner.User {
		return newOwnershipError("the filter names another author")
	}
	return nil
}

func newOwnershipError(problem string) error {
	return history.NewError(history.ErrForbidden, "%s; %s covers only your own conflicts, so ask somebody who may resolve all", problem, OwnProcedure)
}

func (r *resolution) checkOwnership(conflicts []*openConflict) error {
	if !r.request.IsLimitedToOwn {
		return nil
	}
	commitLists := make([][]causal.Dot, len(conflicts))
	for index, open := range conflicts {
		described := *open // a bulk selection would hold all details at once
		var err error
		if commitLists[index], err = r.listCommits(&described); err != nil {
			return err
		}
	}
	matches, err := history.NewAuthorMatcher(r.view, r.request.getOwner()).MatchCommits(r.ctx, commitLists)
	if err != nil {
		return err
	} else if index := slices.Index(matches, history.AuthorDiffers); index >= 0 {
		return newOwnershipError("this decides conflict " + conflicts[index].getID() + ", which holds no edit of yours")
	} else if index := slices.Index(matches, history.AuthorIsUnknown); index >= 0 {
		return newOwnershipError("this decides conflict " + conflicts[index].getID() + ", whose authors this node does not retain")
	}
	return nil
}

// checkOwnedEffects refuses drafts that change the schema, or decide another author's conflict in a row that they write. A
// duplicate or an orphan of another author can close, as long as its row stays.
func (r *resolution) checkOwnedEffects() error {
	if !r.request.IsLimitedToOwn {
		return nil
	}
	var decided []*openConflict
	for _, row := range r.loadedRows {
		values, err := row.getValues()
		if err != nil {
			return err
		}
		drafted := row.selectDraft().GetRow()
		remaining, isDeleted := drafted.AppendConflicts(nil, row.table, values), row.stored.IsShown() && !drafted.IsShown()
		err = r.view.ScanRowConflicts(row.table, row.stored.GetKey(row.record.BirthKey), func(other store.Conflict) error {
			staysUndecided := other.Kind == merge.ConflictUnique || other.Kind == merge.ConflictForeignKey || slices.Contains(remaining, other.Conflict)
			if other.GetRowID() == row.id && !r.selectedIDs[other.ID.String()] && (isDeleted || !staysUndecided) {
				decided = append(decided, &openConflict{Conflict: other})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return r.checkOwnership(decided)
}
