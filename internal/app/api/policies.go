package api

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/app/node"
	"meshdb/internal/history"
	"meshdb/internal/storage/store"
)

// PolicyList is the response of GET /policies.
type PolicyList struct {
	Policies []history.ColumnPolicy `json:"policies"`
}

// PolicyRequest is the body of POST /policies.
type PolicyRequest struct {
	history.ColumnPolicy
	history.CommitOptions
}

// listPolicies lists the policies of the tables that the account can read.
func (s *Server) listPolicies(c *call) (PolicyList, error) {
	query := c.readParameters()
	branchName := query.getText("branch")
	return readView(s, query, func(view *store.View) (PolicyList, error) {
		return PolicyList{slices.DeleteFunc(history.ListPolicies(view.GetCatalog()), func(listed history.ColumnPolicy) bool {
			return !c.privileges.HasPrivilege(sql.PrivilegeType_Select, Target{listed.Database, branchName}.getSQLName(), listed.Table)
		})}, nil
	})
}

func (s *Server) setPolicy(c *call, request PolicyRequest) (history.CommitResult, error) {
	request.Author, request.Database = c.getAuthor(), cmp.Or(request.Database, node.DefaultDatabase)
	return history.SetPolicy(c.getContext(), s.node.Store, request.ColumnPolicy, request.CommitOptions)
}
