package peer

import "errors"

var (
	// ErrClosed reports a call on a closed Network.
	ErrClosed = errors.New("the node is shutting down")
)
