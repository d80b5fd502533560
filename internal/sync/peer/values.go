package peer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/valuesync"
)

// This file connects the valuesync.Exchange to the links.

// GetValues returns the exchange of lazy values.
func (n *Network) GetValues() *valuesync.Exchange { return n.values }

// startValueExchange precedes the first link. A command on a stopped server's directory is a server too.
func (n *Network) startValueExchange(members *membership.Roster) {
	self := valuesync.Member{Name: n.identity.GetName(), IsScoped: n.identity.IsScoped()}
	self.IsServer = !n.isTemporary && (n.advertisedAddress != "" || n.listener == nil && members.Addresses[self.Name] != "")
	n.values = valuesync.NewExchange(valuesync.Options{Values: n.store.GetValues(), Replica: valueReplica{n}, Logger: n.logger, Self: self})
	n.forgetRevokedServers(members) // the previous process can have ended between a revocation and this
	n.store.SetValueFetcher(n.fetchValue)
	n.store.SetLossDetector(func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.hasLostCommitsLocked()
	})
	if self.IsServer {
		addReference := func(lazy store.LazyValue) { n.values.AddReferences([]valuesync.Reference{convertLazyValue(lazy)}) }
		_ = n.store.SetLazyValueWatcher(n.lifetime, addReference) // fails only once the context has ended
	}
	if self.IsServer && n.listener != nil {
		n.workers.Go(func() { n.values.WatchLocalWrites(n.lifetime) })
	} else if n.listener != nil {
		n.workers.Go(n.keepBranchValuesPeriodically)
	}
}

// keepBranchValues is valuesync.Exchange.KeepBranchValues. A failure is logged.
func (n *Network) keepBranchValues() (hasSucceeded bool) {
	if !n.usesLazyValues() {
		return true
	}
	err := n.values.KeepBranchValues(n.lifetime)
	if err != nil && n.lifetime.Err() == nil {
		n.logger.Warn("fetching the lazy values of branches failed", "error", err)
	}
	return err == nil
}

// keepBranchValuesPeriodically calls keepBranchValues whenever its interval has passed and a lasting link has caught up.
func (n *Network) keepBranchValuesPeriodically() {
	hasCaughtUp := func() bool {
		for link, c := range n.connections {
			if !c.isOneShot && c.values != nil && link.HasCaughtUp() {
				return true
			}
		}
		return false
	}
	for n.waitUntil(n.lifetime, hasCaughtUp) == nil {
		interval := branchValueRetryInterval
		if n.keepBranchValues() {
			interval = branchValueInterval
		}
		if concurrent.Sleep(n.lifetime, interval) != nil {
			return
		}
	}
}

// valueTransport implements valuesync.Transport.
type valueTransport struct {
	network *Network
	link    *replication.Link
}

func (t valueTransport) SendMessage(message replication.ValueMessage) {
	t.network.step(func(time.Duration) { t.link.SendNotice(message) })
}

func (t valueTransport) SendValue(value *replication.OutgoingValue) {
	t.network.step(func(time.Duration) { t.link.SendValue(value) })
}

func (t valueTransport) IsResponsive() bool {
	t.network.mutex.Lock()
	defer t.network.mutex.Unlock()
	return t.link.IsResponsive()
}

// connectValuesLocked is called when the link of c has been compared.
func (n *Network) connectValuesLocked(c *connection, received greeting) {
	peer := valuesync.Member{Name: c.member, IsScoped: c.isPeerScoped()}
	peer.IsServer = received.ValueGeneration != 0 && !peer.IsScoped && c.member != n.identity.GetName()
	if peer.IsServer {
		c.link.SetValueUploadCheck(func() bool { return n.store.GetValues().GetUnconfirmed().Count > 0 })
	}
	c.values = n.values.Connect(peer, received.ValueGeneration, valueTransport{n, c.link})
}

// getValueStateLocked returns the SyncStatus.State that replaces StateComplete while values are arriving or are only on this node, or else "".
func (n *Network) getValueStateLocked() string {
	if n.values.IsReceiving() {
		return StateSyncing
	} else if len(n.randomOrder) == 0 || n.store.GetValues().GetUnconfirmed().Count == 0 {
		return ""
	}
	if n.hasServerLinkLocked() {
		return StateSyncing
	}
	return StateInterrupted
}

// fetchValue gets a value that a statement awaits. After a failure, the next bundles request it.
func (n *Network) fetchValue(ctx context.Context, lazy store.LazyValue) error {
	reference := convertLazyValue(lazy)
	defer n.acquireValueLink(ctx)()
	err := n.values.Fetch(ctx, reference)
	if errors.Is(err, valuesync.ErrUnavailable) {
		err = errors.Join(err, n.recordFailedRead(reference))
	}
	return err
}

// connectForValues adds a link to address, unless that is empty, until disconnect is called.
func (n *Network) connectForValues(ctx context.Context, address string) (disconnect func(), _ error) {
	if address == "" {
		return n.acquireValueLink(ctx), nil
	}
	c, err := n.dialForCalls(ctx, address)
	return func() { n.disconnect(c, errLinkReplaced) }, err
}

// PrefetchValues makes maxBytes, unless zero, the size of the cache, and fills that with the newest values. It uses the present
// links, and one to address unless that is empty.
func (n *Network) PrefetchValues(ctx context.Context, address string, maxBytes int64) (progress valuesync.PrefetchProgress, _ error) {
	disconnect, err := n.connectForValues(ctx, address)
	if err != nil {
		return progress, err
	}
	defer disconnect()
	maxBytes = cmp.Or(maxBytes, valueReplica{n}.GetCacheBytes())
	if err := localstate.Save(n.store, valueCacheBytesKey, maxBytes); err != nil {
		return progress, err
	}
	return n.values.Prefetch(ctx, maxBytes)
}

// EvictValues is valuesync.Exchange.EvictValues, after a wait for the links that are being dialled.
func (n *Network) EvictValues(ctx context.Context) (valuesync.Eviction, error) {
	defer n.acquireValueLink(ctx)()
	return n.values.EvictValues(ctx)
}
