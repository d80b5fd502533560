package api

import (
	"slices"

	"meshdb/internal/history"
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
		RowKey: query.getText("row_key"), DuplicatesOf: query.getText("duplicates_of"), Search: query.getText("search"),
		AuthorFilter: history.AuthorFilter{Account: query.getText("author"), User: query.getText("user"), Node: query.getText("node")},
	}
	page, isPoll := query.getPage(), query.getBoolean("poll")
	return readView(s, query, func(view *store.View) (conflict.Listing, error) {
		listing, err := conflict.List(c.getContext(), view, filter, page)
		if err == nil && !isPoll {
			c.deferListing(listing.GetReceipt(view))
		}
		return listing, err
	})
}

func (s *Server) getConflict(c *call) (conflict.Conflict, error) {
	return readView(s, c.readParameters(), func(view *store.View) (conflict.Conflict, error) {
		open, err := conflict.Get(view, c.request.PathValue("id"))
		if err == nil {
			receipt := conflict.NewListingReceipt(view, false)
			receipt.ShownIDs = []string{open.ID}
			c.deferListing(receipt)
		}
		return open, err
	})
}

// authorizeResolution limits request to the caller's own conflicts, unless the caller has the privilege of one of procedures.
func authorizeResolution(c *call, request *conflict.Request, procedures ...string) error {
	request.CanSelect = c.canSelect
	canCall := func(procedure string) bool { return allowCaller(procedure)(c) == nil }
	if request.IsLimitedToOwn = !slices.ContainsFunc(procedures, canCall); request.IsLimitedToOwn && !canCall(conflict.OwnProcedure) {
		return allowCaller(procedures[0])(c)
	}
	return nil
}

// completeResolution sets the fields of request that its JSON cannot.
func (s *Server) completeResolution(c *call, request *conflict.Request) {
	request.Author, request.Connection, request.IsFromClient, request.GenerateKey = c.getAuthor(), c.listings, true, s.node.Engine.GenerateKey
	request.IncludesDetails = request.DryRun && s.allowReaderOf(c, "") == nil
}

func (s *Server) resolveConflict(c *call, request conflict.Request) (conflict.Result, error) {
	if err := authorizeResolution(c, &request, "mesh_resolve"); err != nil {
		return conflict.Result{}, err
	}
	s.completeResolution(c, &request)
	return conflict.Resolve(c.getContext(), s.node.Store, c.request.PathValue("id"), request)
}

func (s *Server) resolveConflicts(c *call, request BulkResolveRequest) (conflict.Result, error) {
	procedures := []string{"mesh_resolve_all"}
	if len(request.IDs) > 0 { // they could be resolved one at a time
		procedures = append(procedures, "mesh_resolve")
	}
	if err := authorizeResolution(c, &request.Request, procedures...); err != nil {
		return conflict.Result{}, err
	}
	if hasFilter := request.Filter != (conflict.Filter{}) || request.All; hasFilter == (len(request.IDs) > 0) {
		return conflict.Result{}, classInvalidInput.newError(`the request needs "table", "kind", "commit", "author", "user", "node", "search" or "all", or only "ids"`)
	}
	s.completeResolution(c, &request.Request)
	if len(request.IDs) > 0 {
		return conflict.ResolveListed(c.getContext(), s.node.Store, request.IDs, request.Request)
	}
	return conflict.ResolveAll(c.getContext(), s.node.Store, request.Filter, request.Request)
}
