package api

import (
	"cmp"
	"errors"

	"meshdb/internal/sql/engine"
)

// PasswordRequest is the body of POST /password.
type PasswordRequest struct {
	// Account defaults to the caller's. Only root can name another, and needs its current password too.
	Account         string `json:"account,omitempty"`
	CurrentPassword string `json:"current_password"`
	NewPassword     string `json:"new_password"`
}

// PasswordResult is the response of POST /password.
type PasswordResult struct {
	Account string `json:"account"`
}

func (s *Server) changePassword(c *call, request PasswordRequest) (PasswordResult, error) {
	account := cmp.Or(request.Account, c.account.Name)
	if account != c.account.Name && c.account.Name != engine.RootAccount {
		return PasswordResult{}, classForbidden.newError("%s can change only its own password", c.account.Name)
	}
	err := s.node.Engine.ChangePassword(c.getContext(), account, request.CurrentPassword, request.NewPassword)
	if errors.Is(err, engine.ErrAccessDenied) {
		err = classNotFound.newError("this node has no account %.100q that admits localhost", account)
	}
	return PasswordResult{account}, err
}
