package api

import "meshdb/internal/app/node"

// AccountDetail is the response of GET /account. It lets a client offer only what the account may do.
type AccountDetail struct {
	Account
	// IsReader is true if the account can read the node's history and conflicts.
	IsReader bool `json:"reader"`
	// Procedures lists the built-in procedures that the account can call.
	Procedures []string `json:"procedures"`
}

func (s *Server) getAccount(c *call) (AccountDetail, error) {
	return AccountDetail{convertAccount(c.account), s.allowReader(c) == nil, c.privileges.ListProcedures(node.DefaultDatabase)}, nil
}
