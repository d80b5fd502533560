package api

import (
	"errors"

	"meshdb/internal/sync/valuesync"
)

// PrefetchRequest is the body of POST /prefetch.
type PrefetchRequest struct {
	// MaxBytes defaults to the size of the cache.
	MaxBytes int64 `json:"max_bytes,omitzero"`
	// Peer is a sync address to use besides the present links.
	Peer string `json:"peer,omitempty"`
}

func (s *Server) prefetchValues(c *call, request PrefetchRequest) (progress valuesync.PrefetchProgress, err error) {
	if request.MaxBytes < 0 {
		return progress, classInvalidInput.newError("max_bytes %d is negative", request.MaxBytes)
	}
	if request.Peer != "" {
		if err := allowAdministrator(c); err != nil {
			return progress, err
		} else if _, err := s.syncWithPeer(c, SyncRequest{Peer: request.Peer, WaitsForValues: new(false)}); err != nil {
			return progress, err
		}
	}
	progress, err = s.node.Network.PrefetchValues(c.getContext(), request.Peer, request.MaxBytes)
	return progress, classifyValueError(err)
}

func classifyValueError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, valuesync.ErrPrefetchRunning), errors.Is(err, valuesync.ErrServerKeepsValues):
		return classRefused.newError("%v", err)
	}
	return classifyError(err, classSyncFailed)
}
