package api

import (
	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/store"
)

// BulkResolveRequest is the body of POST /conflicts/resolve. It has IDs, or else a filter or All.
type BulkResolveRequest struct {
	conflict.Filter
	IDs []string `json:"ids,omitempty"`
	All bool     `json:"all"`
	conflict.Request
}

func (s *Server) listConflicts(c *call) (conflict.Listing, error) {
	query := c.readParameters()
	filter := conflict.Filter{
		Table: query.getText("table"), Kind: query.getText("kind"), Commit: query.getText("commit"),
		RowKey: query.getText("row_key"), DuplicatesOf: query.getText("duplicates_of"),
	}
	page, isPoll := query.getPage(), query.getBoolean("poll")
	return readView(s, query, func(view *store.View) (conflict.Listing, error) {
		listing, err := conflict.List(c.getContext(), view, filter, page)
		if err != nil || isPoll {
			return listing, err
		}
		return listing, listing.RecordShown(view, conflict.Viewer{Account: c.account.Name})
	})
}

func (s *Server) getConflict(c *call) (conflict.Conflict, error) {
	return readView(s, c.readParameters(), func(view *store.View) (conflict.Conflict, error) {
		open, err := conflict.Get(view, c.request.PathValue("id"))
		if err != nil {
			return open, err
		}
		return open, conflict.Viewer{Account: c.account.Name}.RecordShown(view, []string{open.ID})
	})
}

func (s *Server) resolveConflict(c *call, request conflict.Request) (conflict.Result, error) {
	request.Author, request.IsFromClient, request.GenerateKey = c.account.Name, true, s.node.Engine.GenerateKey
	return conflict.Resolve(c.getContext(), s.node.Store, c.request.PathValue("id"), request)
}

func (s *Server) resolveConflicts(c *call, request BulkResolveRequest) (conflict.Result, error) {
	// Listed conflicts could be resolved one at a time, so either privilege covers them.
	if err := allowCaller("mesh_resolve_all")(c); err != nil && (len(request.IDs) == 0 || allowCaller("mesh_resolve")(c) != nil) {
		return conflict.Result{}, err
	}
	if hasFilter := request.Filter != (conflict.Filter{}) || request.All; hasFilter == (len(request.IDs) > 0) {
		return conflict.Result{}, classInvalidInput.newError(`the request needs "table", "kind", "commit" or "all", or only "ids"`)
	}
	request.Author, request.IsFromClient, request.GenerateKey = c.account.Name, true, s.node.Engine.GenerateKey
	if len(request.IDs) > 0 {
		return conflict.ResolveListed(c.getContext(), s.node.Store, request.IDs, request.Request)
	}
	return conflict.ResolveAll(c.getContext(), s.node.Store, request.Filter, request.Request)
}
