package store

import (
	"errors"
	"fmt"
)

// ErrNeedsFullNode reports a request that a scoped node refuses, because it lacks rows or history that the request can need.
var ErrNeedsFullNode = errors.New("needs a full node")

// CheckFullNode returns nil on a full node. On a scoped one it returns ErrNeedsFullNode for request, a noun phrase, and names a node where that works.
func (v *View) CheckFullNode(request string) error {
	if !v.state.IsScoped {
		return nil
	}
	held, target := "one scope", "a server"
	if state := v.GetScope(); state != nil {
		held = "the scope " + state.Name
	}
	if getName := v.Store.options.GetFullNodeName; getName != nil {
		if name := getName(); name != "" {
			target += ", such as " + name
		}
	}
	return fmt.Errorf("%s %w, and %s holds only %s; run it on %s", request, ErrNeedsFullNode, v.Store.options.Node, held, target)
}

// CheckFullNode is View.CheckFullNode for the latest view.
func (s *Store) CheckFullNode(request string) error {
	view := s.AcquireView()
	defer view.Release()
	return view.CheckFullNode(request)
}
