package scoped

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/scopelink"
	"meshdb/internal/sync/scopesync/scopetest"
)

// fleet is three servers, of which the first is the administrator, and three laptops. The scope "N" has the patients of clinic N.
type fleet struct {
	*replicationtest.Network
	t                *testing.T
	getTime          func() time.Time
	servers, laptops []*node
	stepBytes        int
	// ordersEpochsByNode makes the epochs of two nodes compare equally in both fleets of a fleetPair, whose nodes read different counts of random bytes.
	ordersEpochsByNode bool
}

// prefixedReader starts each epoch that it yields with the first bytes of prefix.
type prefixedReader struct {
	io.Reader
	prefix [sha256.Size]byte
}

func (r prefixedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count == binary.Size(causal.Epoch(0)) {
		copy(buffer, r.prefix[:3])
	}
	return count, err
}

// node implements scopelink.Servers with the links of its present process.
type node struct {
	*storetest.Node
	*scopetest.Session
	fleet       *fleet
	identity    *membership.Identity
	clinic      string // empty on a server
	replica     *scopelink.Replica
	driver      *replicationtest.Node
	serverLinks []*replicationtest.End
	// checkedCommitSet is that of the last check.
	checkedCommitSet causal.Hash
	// watchedRecords is the last result of logWatchedRecords.
	watchedRecords []string
	// lastStatement is the last argument of beginStatement, and lastError the last error of one.
	lastStatement string
	lastError     error
}

// newFleet returns a fleet that has synced. Unless isScoped is true, its laptops are full nodes.
func newFleet(t *testing.T, seed uint64, isScoped, ordersEpochsByNode bool, getTime func() time.Time) *fleet {
	f := &fleet{Network: replicationtest.NewNetwork(seed), t: t, getTime: getTime, ordersEpochsByNode: ordersEpochsByNode, stepBytes: getStepBytes(seed)}
	identity, err := membership.CreateCluster(vfs.NewMem(), "/", "server0")
	require.NoError(t, err)
	f.servers = []*node{f.addNode(identity, "")}
	f.servers[0].Run(clinicSchema)
	f.servers = append(f.servers, f.joinNode("server1", "", false), f.joinNode("server2", "", false))
	for index, clinic := range []string{"1", "1", "2"} {
		f.laptops = append(f.laptops, f.joinNode(fmt.Sprint("laptop", index), clinic, isScoped))
	}
	f.syncAll()
	return f
}

func (f *fleet) listNodes() []*node { return slices.Concat(f.servers, f.laptops) }

func (f *fleet) addNode(identity *membership.Identity, clinic string) *node {
	return f.openNode(identity, clinic, vfs.NewCrashableMem())
}

func (f *fleet) openNode(identity *membership.Identity, clinic string, disk *vfs.MemFS) *node {
	n := &node{fleet: f, identity: identity, clinic: clinic}
	n.Node = storetest.OpenNode(f.t, identity.GetName(), disk, func(options *store.Options) {
		options.IsScoped, options.Now, options.Logger = identity.IsScoped(), f.getTime, slog.New(slog.DiscardHandler)
		if options.StepBytes = f.stepBytes; f.ordersEpochsByNode {
			options.Random = prefixedReader{options.Random, sha256.Sum256([]byte(f.t.Name() + identity.GetName()))}
		}
	})
	n.startProcess()
	f.t.Cleanup(n.stopProcess)
	return n
}

func (f *fleet) joinNode(name, clinic string, isScoped bool) *node {
	founder, options := f.servers[0], membership.InviteOptions{Name: name}
	invitation, err := founder.replica.Members.Invite(options)
	var addresses []commit.Setting
	if isScoped {
		invitation, err = founder.replica.Authority.Invite(f.t.Context(), options, clinic, "root")
	} else if clinic == "" {
		addresses = []commit.Setting{membership.DescribeAddress(name, name), membership.DescribeAddress("server0", "server0")}
	}
	require.NoError(f.t, err)
	identity, err := membership.RedeemInvitation(vfs.NewMem(), "/", invitation, "", func(_ ed25519.PrivateKey, accepted *membership.Chain) (*membership.Admission, bool, error) {
		_, err := founder.replica.Members.CommitSettings(f.t.Context(), "root", "", append(membership.DescribeEnrolment(accepted), addresses...)...)
		return founder.identity.Admit(accepted, nil), true, err
	})
	require.NoError(f.t, err)
	joined := f.addNode(identity, clinic)
	joined.syncWith(founder)
	return joined
}

func (n *node) String() string { return n.identity.GetName() }

func (n *node) startProcess() {
	members := membership.NewRegistry(n.Store, n.identity)
	registry := accounts.NewRegistry(n.Store, members)
	authority := scopelink.NewAuthority(n.Store, members, registry)
	var err error
	n.replica, err = scopelink.OpenReplica(scopelink.Options{Store: n.Store, Snapshots: n.Replica, Members: members, Accounts: registry, Authority: authority, Servers: n})
	require.NoError(n.fleet.t, err)
	n.Session, n.driver, n.serverLinks = scopetest.OpenSession(n.fleet.t, n.Store, authority), n.fleet.AddNode(n.String(), n.Replica), nil
	n.driver.MaxTaskDelay = time.Millisecond
	n.driver.EnableScopes(n.replica)
}

func (n *node) stopProcess() {
	if n.replica != nil {
		n.driver.Step(func() { n.driver.Machine.Shutdown(errors.New("stopped")) })
		n.fleet.Run(time.Second)
		n.CloseSession()
		n.replica.Close()
		n.replica = nil
	}
}

func (n *node) restartOn(disk *vfs.MemFS) {
	n.stopProcess()
	n.Restore(disk)
	n.startProcess()
}

func (n *node) GetReplicated() (*causal.CommitSet, error) {
	replicated := n.GetGraph().NewSet(nil)
	for _, end := range n.serverLinks {
		if end.Link.IsCompared() {
			replicated.Unite(end.Link.CloneConfirmed())
		}
	}
	return replicated, nil
}

func (*node) IsIsolated() bool { return false }

func (*node) RequestKey(context.Context, []byte) ([]byte, error) {
	return nil, errors.New("every server of the fleet is a recipient")
}

func (n *node) openLink(other *node, path replicationtest.Path, isOneShot bool) *replicationtest.End {
	end := n.fleet.Connect(n.driver, other.driver, path, isOneShot)
	if n.clinic == "" && other.clinic == "" {
		end.Link.SetBetweenServers(true)
		end.Peer.Link.SetBetweenServers(true)
		n.serverLinks, other.serverLinks = append(n.serverLinks, end), append(other.serverLinks, end.Peer)
	}
	return end
}

func (n *node) syncWith(other *node) {
	end := n.openLink(other, replicationtest.Path{Delay: time.Millisecond}, true)
	require.True(n.fleet.t, n.fleet.RunUntil(time.Hour, end.IsClosed), "the sync of %s with %s does not end", n, other)
	require.NoError(n.fleet.t, end.Link.GetError(), "the sync of %s with %s", n, other)
}

func (f *fleet) syncServers() {
	for _, server := range slices.Repeat(f.servers[1:], 2) {
		server.syncWith(f.servers[0])
	}
}

func (f *fleet) syncAll() {
	for range 2 {
		f.syncServers()
		for _, laptop := range f.laptops {
			laptop.syncWith(f.servers[0])
		}
	}
}
