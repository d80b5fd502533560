package api

import (
	"meshdb/internal/history"
	"meshdb/internal/history/branch"
)

// BranchName is the body of POST /branches and the response of DELETE /branches/NAME.
type BranchName struct {
	Name string `json:"name"`
}

// BranchList is the response of GET /branches.
type BranchList struct {
	Branches []ListedBranch `json:"branches"`
}

// ListedBranch is a branch with what the caller may do to it, if it may call the procedure.
type ListedBranch struct {
	branch.Info
	CanMerge bool `json:"can_merge"`
	// CanReplace covers a refresh and a deletion.
	CanReplace bool `json:"can_replace"`
}

func (s *Server) listBranches(c *call) (BranchList, error) {
	branches, err := s.node.Branches.List()
	listed := make([]ListedBranch, len(branches))
	for index, info := range branches {
		listed[index] = ListedBranch{info, c.privileges.CheckBranchMerge(info.Name) == nil, c.privileges.CheckBranchReplacement(info.Name) == nil}
	}
	return BranchList{listed}, err
}

func (s *Server) createBranch(c *call, request BranchName) (branch.Info, error) {
	return s.node.Branches.CreateAs(c.getContext(), request.Name, c.privileges.GetBranchCreator())
}

func (s *Server) refreshBranch(c *call) (branch.Info, error) {
	if err := c.privileges.CheckBranchReplacement(c.request.PathValue("name")); err != nil {
		return branch.Info{}, err
	}
	return s.node.Branches.Refresh(c.getContext(), c.request.PathValue("name"))
}

func (s *Server) deleteBranch(c *call) (BranchName, error) {
	query, name := c.readParameters(), c.request.PathValue("name")
	discardsUnmerged := query.getBoolean("force")
	if query.err != nil {
		return BranchName{}, query.err
	} else if err := c.privileges.CheckBranchReplacement(name); err != nil {
		return BranchName{}, err
	}
	return BranchName{Name: name}, s.node.Branches.Delete(c.getContext(), name, discardsUnmerged)
}

func (s *Server) diffBranch(c *call) (history.Changes, error) {
	query := c.readParameters()
	filter := query.getChangeFilter()
	if query.err != nil {
		return history.Changes{}, query.err
	}
	return s.node.Branches.Diff(c.getContext(), c.request.PathValue("name"), filter)
}

func (s *Server) mergeBranch(c *call, options history.CommitOptions) (history.CommitResult, error) {
	if err := c.privileges.CheckBranchMerge(c.request.PathValue("name")); err != nil {
		return history.CommitResult{}, err
	}
	// The details hold values of both the branch and main.
	options.Author, options.IncludesDetails = c.getAuthor(), s.allowReader(c) == nil && s.allowNodeReader(c) == nil
	return s.node.Branches.Merge(c.getContext(), c.request.PathValue("name"), options)
}
