package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"meshdb/internal/model/causal"
)

// otherServers implements scopelink.Servers with the contacts and links of a Network.
type otherServers struct {
	network *Network

	mutex sync.Mutex
	// confirmed caches the expanded vector of each server's contact.
	confirmed map[string]confirmedSet
}

type confirmedSet struct {
	confirmedAt time.Duration
	commits     *causal.CommitSet
}

func (s *otherServers) GetReplicated() (*causal.CommitSet, error) {
	n := s.network
	members, err := n.members.GetRoster()
	if err != nil {
		return nil, err
	}
	servers, graph := members.ListServers(n.identity.GetName()), n.store.GetGraph()
	if len(servers) == 0 {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replicated, checkReads := graph.NewSet(nil), graph.WatchReads()
	for _, server := range servers {
		commits, err := s.loadConfirmedSet(server)
		if err != nil {
			return nil, err
		} else if commits != nil {
			replicated.Unite(commits)
		}
	}
	return replicated, checkReads()
}

// loadConfirmedSet returns nil for a server without a contact.
func (s *otherServers) loadConfirmedSet(server string) (commits *causal.CommitSet, _ error) {
	n := s.network
	n.mutex.Lock()
	known := n.getContactLocked(server)
	if known.vectors != nil && known.vectors.link != nil {
		commits = known.vectors.link.CloneConfirmed()
	}
	if n.mutex.Unlock(); commits != nil || known.confirmedCount == 0 {
		return commits, nil
	}
	if cached, isCached := s.confirmed[server]; isCached && cached.confirmedAt == known.confirmedAt {
		return cached.commits, nil
	}
	vector, err := n.loadConfirmed(server)
	if err != nil {
		return nil, err
	}
	s.confirmed[server] = confirmedSet{known.confirmedAt, n.store.GetGraph().Expand(vector)}
	return s.confirmed[server].commits, nil
}

func (s *otherServers) IsIsolated() bool {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.randomOrder) > 0 && !slices.ContainsFunc(n.listFullPeersLocked(), func(c *connection) bool { return slices.Contains(n.randomOrder, c.member) })
}

func (s *otherServers) RequestKey(ctx context.Context, envelope []byte) ([]byte, error) {
	n := s.network
	n.mutex.Lock()
	connections := n.listFullPeersLocked()
	n.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, keyRequestTimeout)
	defer cancel()
	for _, c := range connections {
		if key, err := n.callPeer(ctx, c, procedureUnwrapKey, envelope); err == nil {
			return key, nil
		}
	}
	return nil, errors.New("they are encrypted to the servers and administrators of their time, and none of those is connected")
}
