package api

// RecoveryKey is the body and the response of POST /recovery-key.
type RecoveryKey struct {
	// PublicKey is an age recipient.
	PublicKey string `json:"public_key"`
}

func (s *Server) setRecoveryKey(c *call, request RecoveryKey) (RecoveryKey, error) {
	return request, s.node.SetRecoveryKey(c.getContext(), c.account.Name, request.PublicKey)
}
