package api

import (
	"errors"
	"slices"

	"meshdb/internal/app/node"
	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/scoping"
)

const fetchProcedure = "mesh_fetch_row"

// FetchResult is the response of POST /scopes/fetch. Scope is empty on a full node.
type FetchResult struct {
	Scope string `json:"scope"`
}

func (s *Server) addScopeRoutes() {
	s.addRoute("GET "+Prefix+"/scopes", allowAccount, s.requireReady(respond(s.describeScopes)))
	s.addRoute("POST "+Prefix+"/scopes/fetch", allowCaller(fetchProcedure), s.requireReady(respondToBody(s.fetchRow)))
	for _, operation := range scopeadmin.Operations {
		applyChange := func(c *call, request scopeadmin.Request) (scopeadmin.Result, error) {
			request.Author = c.getAuthor()
			result, err := operation.ApplyChange(c.getContext(), s.node.Store, s.node.Engine.GetScopeAuthority(), request)
			return result, classifyScopeError(err)
		}
		s.addRoute("POST "+Prefix+"/scopes/"+operation.Name, allowCaller(operation.Procedure), s.requireReady(respondToBody(applyChange)))
	}
}

// classifyScopeError is not part of classifyError, because the same errors of a SQL statement have classSQL.
func classifyScopeError(err error) error {
	isCause := func(sentinel error) bool { return errors.Is(err, sentinel) }
	switch {
	case slices.ContainsFunc([]error{schema.ErrUnknownTable, schema.ErrUnknownColumn, scoping.ErrRowNotFound}, isCause):
		return classNotFound.newError("%v", err)
	case slices.ContainsFunc([]error{scopeadmin.ErrInvalidArgument, scoping.ErrInvalidPin}, isCause):
		return classInvalidInput.newError("%v", err)
	}
	return err
}

// describeScopes gives an account that is no reader only the root, which a fetch must name.
func (s *Server) describeScopes(c *call) (scopeadmin.Description, error) {
	refusal := s.allowNodeReader(c)
	if refusal != nil && !c.privileges.CanCall(node.DefaultDatabase, fetchProcedure) {
		return scopeadmin.Description{}, refusal
	}
	description, err := scopeadmin.DescribeScopes(s.node.Store, s.node.Engine.GetScopeAuthority())
	if refusal != nil {
		description.Tables, description.Scopes, description.Warnings = []scopeadmin.TableRule{}, []scopeadmin.Scope{}, nil
	}
	return description, err
}

func (s *Server) fetchRow(c *call, request scopeadmin.Request) (FetchResult, error) {
	if request.DryRun || request.Table == "" || request.Column == "" {
		return FetchResult{}, classInvalidInput.newError(`a fetch needs "table_name" and "column_name", and has no "dry_run"`)
	}
	name, err := s.node.Engine.FetchRow(c.getContext(), request)
	if err != nil {
		return FetchResult{}, classifyError(err, classSyncFailed)
	}
	return FetchResult{name}, nil
}
