package api

import (
	"net/http"
	"time"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
)

// CommitList is the response of GET /commits.
type CommitList struct {
	Commits []history.Commit `json:"commits"`
	// UnlistedCommitCount is that of history.CountUnlistedArrivals.
	UnlistedCommitCount uint64 `json:"unlisted_commit_count,omitempty"`
}

// RevertRequest is the body of POST /revert. It names one commit, or several to undo as one.
type RevertRequest struct {
	Commit  string   `json:"commit,omitempty"`
	Commits []string `json:"commits,omitempty"`
	history.CommitOptions
}

// ReviewMarkRequest is the body of POST /commits/ID/review.
type ReviewMarkRequest struct {
	history.ReviewMark
	Message string `json:"message,omitempty"`
}

// acquireStore returns the store of a branch, or the node's if branchName is empty.
func (s *Server) acquireStore(branchName string) (_ *store.Store, release func(), _ error) {
	if branchName == "" {
		return s.node.Store, func() {}, nil
	}
	handle, err := s.node.Branches.Acquire(branchName)
	if err != nil {
		return nil, nil, err
	}
	return handle.GetStore(), handle.Release, nil
}

// readView calls read with the latest view of the node, or of the branch that the query names, unless a
// parameter was malformed.
func readView[Result any](s *Server, query *parameters, read func(*store.View) (Result, error)) (result Result, err error) {
	if query.err != nil {
		return result, query.err
	}
	source, release, err := s.acquireStore(query.getText("branch"))
	if err != nil {
		return result, err
	}
	defer release()
	view := source.AcquireView()
	defer view.Release()
	return read(view)
}

func (s *Server) listCommits(c *call) (CommitList, error) {
	query := c.readParameters()
	filter := history.LogFilter{
		Since:   query.getTime("since"),
		Until:   query.getTime("until"),
		Author:  query.getText("author"),
		User:    query.getText("user"),
		Node:    query.getText("node"),
		Kind:    query.getText("kind"),
		Message: query.getText("message"),
		Table:   query.getText("table"),
		RowKey:  query.getText("row_key"),
		Before:  query.getText("before"),
		Limit:   query.getLimit(),
	}
	// Another node's clock can be wrong, so its commits are also searched by arrival.
	filter.IncludesArrivals = query.getBoolean("arrived") || filter.Node != "" && filter.Node != s.node.Identity.GetName()
	return readView(s, query, func(view *store.View) (CommitList, error) {
		commits, err := history.ListCommits(c.getContext(), view, filter)
		if err != nil {
			return CommitList{}, err
		}
		unlistedCount, err := history.CountUnlistedArrivals(view, filter)
		return CommitList{Commits: append([]history.Commit{}, commits...), UnlistedCommitCount: unlistedCount}, err
	})
}

func (s *Server) showCommit(c *call) (history.CommitDetail, error) {
	query := c.readParameters()
	filter := query.getChangeFilter()
	return readView(s, query, func(view *store.View) (history.CommitDetail, error) {
		return history.ShowCommit(c.getContext(), view, c.request.PathValue("id"), filter)
	})
}

func (s *Server) getReview(c *call) (history.Review, error) {
	query := c.readParameters()
	page, includesAuthors := query.getPage(), query.getBoolean("authors")
	return readView(s, query, func(view *store.View) (history.Review, error) {
		review, err := history.GetReview(c.getContext(), view, c.request.PathValue("id"), page)
		if err == nil && includesAuthors {
			err = review.DescribeAuthors(c.getContext(), view)
		}
		return review, err
	})
}

func (s *Server) diffCommits(c *call) (history.Changes, error) {
	query := c.readParameters()
	filter := query.getChangeFilter()
	return readView(s, query, func(view *store.View) (history.Changes, error) {
		return history.DiffCommits(c.getContext(), view, query.getText("from"), query.getText("to"), filter)
	})
}

// deadlineWriter fails a write that the client does not read in time, so that a response cannot hold its view forever.
type deadlineWriter struct{ *call }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.call).SetWriteDeadline(time.Now().Add(transferTimeout))
	return w.call.Write(data)
}

func (p *parameters) getRowSelector() history.RowSelector {
	return history.RowSelector{Table: p.getText("table"), Key: p.getText("row_key"), ConflictID: p.getText("conflict"), RowID: p.getText("row_id")}
}

func (s *Server) writeRowHistory(c *call) error {
	query := c.readParameters()
	allowsNoEvents := query.getBoolean("partial")
	_, err := readView(s, query, func(view *store.View) (struct{}, error) {
		c.Header().Set("Content-Type", "application/json")
		return struct{}{}, history.WriteRowHistory(c.getContext(), deadlineWriter{c}, view,
			query.getRowSelector(), allowsNoEvents)
	})
	return err
}

func (s *Server) markReviewed(c *call, request ReviewMarkRequest) (history.CommitResult, error) {
	options := history.CommitOptions{Author: c.getAuthor(), Message: request.Message}
	return history.MarkReviewed(c.getContext(), s.node.Store, c.request.PathValue("id"), request.ReviewMark, options)
}

func (s *Server) listRelatedRows(c *call) (history.RelatedRows, error) {
	query := c.readParameters()
	includesFormer := query.getBoolean("former")
	return readView(s, query, func(view *store.View) (history.RelatedRows, error) {
		return history.ListRelatedRows(c.getContext(), view, query.getRowSelector(), includesFormer)
	})
}

func (s *Server) revertCommits(c *call, request RevertRequest) (history.RevertResult, error) {
	if request.Commit != "" {
		request.Commits = append(request.Commits, request.Commit)
	}
	if len(request.Commits) == 0 {
		return history.RevertResult{}, classInvalidInput.newError(`the request needs "commit" or "commits"`)
	}
	request.Author, request.IncludesDetails = c.getAuthor(), s.allowNodeReader(c) == nil
	return history.Revert(c.getContext(), s.node.Store, request.Commits, request.CommitOptions)
}
