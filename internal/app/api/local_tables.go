package api

import (
	"meshdb/internal/app/node"
	"meshdb/internal/history"
)

// LocalTablesRequest is the body of POST /local-tables.
type LocalTablesRequest struct {
	Tables []string `json:"tables"`
	history.CommitOptions
}

func (s *Server) setLocalTables(c *call, request LocalTablesRequest) (history.CommitResult, error) {
	request.Author = c.getAuthor()
	return history.SetLocal(c.getContext(), s.node.Store, node.DefaultDatabase, request.Tables, request.CommitOptions)
}
