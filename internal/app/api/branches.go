package api

import (
	"meshdb/internal/app/node"
	"meshdb/internal/history"
	"meshdb/internal/history/branch"
)

// BranchName is the body of POST /branches and the response of DELETE /branches/NAME.
type BranchName struct {
	Name string `json:"name"`
}

// BranchList is the response of GET /branches.
type BranchList struct {
	Branches []branch.Info `json:"branches"`
}

func (s *Server) listBranches(*call) (BranchList, error) {
	branches, err := s.node.Branches.List()
	return BranchList{Branches: append([]branch.Info{}, branches...)}, err
}

func (s *Server) createBranch(c *call, request BranchName) (branch.Info, error) {
	return s.node.Branches.CreateAs(c.getContext(), request.Name, c.privileges.GetBranchCreator())
}

func (s *Server) refreshBranch(c *call) (branch.Info, error) {
	return s.node.Branches.Refresh(c.getContext(), c.request.PathValue("name"))
}

func (s *Server) deleteBranch(c *call) (BranchName, error) {
	query, name := c.readParameters(), c.request.PathValue("name")
	discardsUnmerged := query.getBoolean("force")
	if query.err != nil {
		return BranchName{}, query.err
	} else if discardsUnmerged && !c.privileges.CanDiscardBranch(node.DefaultDatabase, name) {
		return BranchName{}, classForbidden.newError("account %s has not created the branch, so force needs DROP on `%s@%s`.*", c.account.Name, node.DefaultDatabase, name)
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
	options.Author = c.account.Name
	return s.node.Branches.Merge(c.getContext(), c.request.PathValue("name"), options)
}
