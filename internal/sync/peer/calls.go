package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopelink"
	"meshdb/internal/sync/transport"
)

// This file runs procedures on a connected peer.

const (
	// procedureFetchRow takes a scopelink.FetchRequest from a scoped node.
	procedureFetchRow = "fetch_row"
	// procedureFindHeld takes a list of epochs from a scoped node.
	procedureFindHeld = "find_held"
	// procedureStageCopies takes a chunk of the sealed copies of a scoped node that is being repaired.
	procedureStageCopies = "stage_copies"
	// procedureUnwrapKey takes the envelope of a sealed copy from a full node.
	procedureUnwrapKey = "unwrap_key"

	// maxRunningCallCount bounds the calls of one connection that run at once.
	maxRunningCallCount = 32
	keyRequestTimeout   = 10 * time.Second
	// fetchLinkTimeout is how long mesh_fetch_row waits for a link that is being dialled.
	fetchLinkTimeout = 3 * time.Second
)

// callPeer returns the result of a procedure on the peer of c.
func (n *Network) callPeer(ctx context.Context, c *connection, procedure string, argument []byte) ([]byte, error) {
	var id uint64
	n.step(func(time.Duration) {
		c.lastCallID++
		id, c.callResults[c.lastCallID] = c.lastCallID, nil
		c.link.SendNotice(&replication.Call{ID: id, Procedure: procedure, Argument: argument})
	})
	err := n.waitUntil(ctx, func() bool { return c.callResults[id] != nil || c.isEnded() })
	n.mutex.Lock()
	result, linkErr := c.callResults[id], c.link.GetError()
	delete(c.callResults, id)
	n.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case result == nil:
		return nil, fmt.Errorf("the link to %s has ended: %w", c.member, cmp.Or(linkErr, errLinkReplaced))
	case result.Error != "":
		return nil, fmt.Errorf("%s answers: %s", c.member, result.Error)
	}
	return result.Result, nil
}

func (c *connection) receiveCallResultLocked(result *replication.CallResult) {
	if _, isAwaited := c.callResults[result.ID]; isAwaited {
		c.callResults[result.ID] = result
	}
}

func (n *Network) receiveCallLocked(c *connection, call *replication.Call) {
	if c.runningCallCount == maxRunningCallCount || c.isEnded() {
		c.link.SendNotice(&replication.CallResult{ID: call.ID, Error: fmt.Sprintf("%d calls are running, which is the limit", maxRunningCallCount)})
		return
	}
	c.runningCallCount++
	n.workers.Go(func() {
		result, err := n.runProcedure(c, call)
		answer := &replication.CallResult{ID: call.ID, Result: result}
		if err != nil {
			answer.Error = err.Error()
		}
		n.step(func(time.Duration) {
			c.runningCallCount--
			c.link.SendNotice(answer)
		})
	})
}

func (n *Network) runProcedure(c *connection, call *replication.Call) ([]byte, error) {
	var request scopelink.FetchRequest
	var epochs []causal.Epoch
	switch {
	case n.identity.IsScoped():
	case call.Procedure == procedureFetchRow && c.obsolescence != nil:
		return nil, c.obsolescence
	case call.Procedure == procedureFindHeld && json.Unmarshal(call.Argument, &epochs) == nil:
		held, err := n.scopeReplica.FindHeldCommits(epochs)
		encoded, _ := json.Marshal(held) // cannot fail
		return encoded, err
	case call.Procedure == procedureStageCopies && c.isPeerScoped():
		return nil, n.scopeReplica.ReceiveSealedCopies(n.lifetime, c.member, call.Argument)
	case call.Procedure == procedureUnwrapKey && !c.isPeerScoped():
		return n.scopeReplica.UnwrapKey(call.Argument)
	case call.Procedure == procedureFetchRow && c.isPeerScoped() && json.Unmarshal(call.Argument, &request) == nil:
		return nil, n.scopeReplica.PinForMember(n.lifetime, c.member, request)
	}
	return nil, fmt.Errorf("%s cannot call the procedure %.64q", c.member, call.Procedure)
}

// listFullPeersLocked returns the working connections to full nodes.
func (n *Network) listFullPeersLocked() (connections []*connection) {
	for link, c := range n.connections {
		if !c.isPeerScoped() && link.IsCompared() && link.IsResponsive() {
			connections = append(connections, c)
		}
	}
	return connections
}

// dialForCalls returns a compared connection to the full node at address. The caller disconnects it.
func (n *Network) dialForCalls(ctx context.Context, address string) (*connection, error) {
	opened, err := transport.DialChannel(ctx, n.tlsConfig, address, &n.byteTotals)
	if err != nil {
		return nil, err
	} else if leaf := opened.Peer.GetLeaf(); leaf.IsScoped {
		opened.Close()
		return nil, fmt.Errorf("%s is a scoped node; name a server", leaf.Name)
	}
	c, err := n.startConnection(&connection{Channel: opened, address: address, isOutbound: true, isForCalls: true})
	if err != nil {
		return nil, err
	}
	var linkErr error
	err = n.waitUntil(ctx, func() bool {
		linkErr = c.link.GetError()
		return linkErr != nil || c.link.IsCompared()
	})
	if err != nil || linkErr != nil {
		n.disconnect(c, errLinkReplaced)
		return nil, cmp.Or(err, linkErr)
	}
	return c, nil
}

// QueryHeld asks the full node at address which commits of epochs it holds.
func (n *Network) QueryHeld(ctx context.Context, address string, epochs []causal.Epoch) (held scopelink.HeldCommits, _ error) {
	c, err := n.dialForCalls(ctx, address)
	if err != nil {
		return held, err
	}
	defer n.disconnect(c, errLinkReplaced)
	argument, _ := json.Marshal(epochs) // cannot fail
	result, err := n.callPeer(ctx, c, procedureFindHeld, argument)
	if err == nil {
		err = json.Unmarshal(result, &held)
	}
	return held, err
}

// DeliverSealedCopies sends this scoped node's sealed copies to the full node at address, unless that holds their commits.
func (n *Network) DeliverSealedCopies(ctx context.Context, address string) error {
	tips := n.scopeReplica.ListSealedTips()
	if len(tips) == 0 {
		return nil
	}
	var epochs []causal.Epoch
	for _, tip := range tips {
		epochs = append(epochs, tip.Epoch)
	}
	held, err := n.QueryHeld(ctx, address, epochs)
	if err != nil || !slices.ContainsFunc(tips, func(tip causal.Dot) bool { return !held.Commits.Covers(tip) }) {
		return err
	}
	c, err := n.dialForCalls(ctx, address)
	if err != nil {
		return err
	}
	defer n.disconnect(c, errLinkReplaced)
	copies, err := n.scopeReplica.OpenExport(ctx, replication.ScopeExportOptions{Member: c.member})
	if err != nil {
		return err
	}
	defer copies.Close()
	for isLast := false; !isLast && err == nil; {
		var chunk []byte
		if chunk, isLast, err = copies.ReadChunk(ctx); err == nil {
			_, err = n.callPeer(ctx, c, procedureStageCopies, chunk)
		}
	}
	return err
}

// FetchRow makes a connected full node pin a root row to this node's scope, and returns once the row is shown here.
func (n *Network) FetchRow(ctx context.Context, database, table, column, value string) error {
	if !n.identity.IsScoped() {
		return errors.New("mesh_fetch_row runs on a scoped node; this node holds every row")
	}
	c := n.waitForFullPeer(ctx)
	if c == nil {
		return errors.New("mesh_fetch_row needs a link to a server, and this node has none")
	}
	argument, _ := json.Marshal(scopelink.FetchRequest{Database: database, Table: table, Column: column, Value: []byte(value)}) // cannot fail
	if _, err := n.callPeer(ctx, c, procedureFetchRow, argument); err != nil {
		return err
	}
	var round uint64
	var isShown bool
	n.step(func(time.Duration) { round = c.link.RequestRows() })
	err := n.waitUntil(ctx, func() bool {
		isShown = c.link.HasDownloaded(round)
		return isShown || c.isEnded() || c.link.GetScopeFault() != ""
	})
	if err == nil && !isShown {
		err = fmt.Errorf("%s has added the row to the scope, but its download failed; the row arrives with the next sync", c.member)
	}
	return err
}

// waitForFullPeer returns a lasting connection that delivers downloads, preferably that of the last one, or nil.
func (n *Network) waitForFullPeer(ctx context.Context) (selected *connection) {
	ctx, cancel := context.WithTimeout(ctx, fetchLinkTimeout)
	defer cancel()
	source := n.scopeReplica.GetScopeBase().Source
	_ = n.waitUntil(ctx, func() bool {
		for _, c := range n.listFullPeersLocked() {
			if !c.isOneShot && c.link.GetScopeFault() == "" && (selected == nil || c.member == source) {
				selected = c
			}
		}
		return selected != nil || len(n.dialers) == 0
	})
	return selected
}
