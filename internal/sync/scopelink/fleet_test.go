package scopelink

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication/replicationtest"
)

var localPath = replicationtest.Path{Delay: time.Millisecond}

// testFleet is real stores on a simulated network. The scope "1" has the patients of clinic 1, and "2" those of clinic 2.
type testFleet struct {
	*replicationtest.Network
	t          *testing.T
	nodes      []*testNode
	lastRowKey int
}

// testNode implements Servers with the links of its present process.
type testNode struct {
	*storetest.Node
	fleet       *testFleet
	identity    *membership.Identity
	clinic      int // zero on a server
	replica     *Replica
	driver      *replicationtest.Node
	serverLinks []*replicationtest.End
	// storedConfirmation is replicated without a link, as by a stored contact.
	storedConfirmation causal.Vector
	// clockOffset and uptimeOffset advance the store's clocks by that many nanoseconds.
	clockOffset, uptimeOffset atomic.Int64
}

// newTestFleet returns servers that have synced and have no link. The first is the administrator.
func newTestFleet(t *testing.T, serverCount int, configureFounder ...func(*store.Options)) (*testFleet, []*testNode) {
	fleet := &testFleet{Network: replicationtest.NewNetwork(xxhash.Sum64String(t.Name())), t: t}
	identity, err := membership.CreateCluster(vfs.Default, t.TempDir(), "server0")
	require.NoError(t, err)
	founder := fleet.addNode(identity, 0, configureFounder...)
	founder.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, note LONGTEXT)")
	patients := founder.GetTable("patients")
	founder.changeScope(scope.Change{Root: &scope.Root{Table: scope.NewTableReference(patients), Column: schema.ColumnReference{Name: "clinic", ID: patients.Columns[1].ID}}})
	for clinic := range int64(2) {
		founder.changeScope(scope.Change{Values: &scope.Values{Scope: fmt.Sprint(clinic + 1), Values: []value.Value{value.FromInteger(clinic + 1)}}})
	}
	for index := 1; index < serverCount; index++ {
		fleet.joinNode(fmt.Sprint("server", index), 0)
	}
	for _, server := range fleet.nodes[1:] {
		server.syncWith(founder, localPath)
	}
	return fleet, slices.Clone(fleet.nodes)
}

func (f *testFleet) addNode(identity *membership.Identity, clinic int, configure ...func(*store.Options)) *testNode {
	node, startedAt := &testNode{fleet: f, identity: identity, clinic: clinic}, time.Now()
	node.Node = storetest.NewNode(f.t, identity.GetName(), append(configure, func(options *store.Options) {
		options.IsScoped = identity.IsScoped()
		options.Now = func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) }
		options.GetUptime = func() time.Duration { return time.Since(startedAt) + time.Duration(node.uptimeOffset.Load()) }
	})...)
	f.nodes = append(f.nodes, node)
	node.start()
	f.t.Cleanup(node.stop)
	return node
}

// joinNode enrols a node through the administrator, and makes its first copy.
func (f *testFleet) joinNode(name string, clinic int, configure ...func(*store.Options)) *testNode {
	founder, options := f.nodes[0], membership.InviteOptions{Name: name}
	invitation, err := founder.replica.Members.Invite(options)
	settings := []commit.Setting{membership.DescribeAddress(name, name), membership.DescribeAddress("server0", "server0")}
	if clinic != 0 {
		invitation, err = founder.replica.Authority.Invite(f.t.Context(), options, fmt.Sprint(clinic), "root")
		settings = nil
	}
	require.NoError(f.t, err)
	identity, err := membership.RedeemInvitation(vfs.Default, f.t.TempDir(), invitation, "", func(_ ed25519.PrivateKey, accepted *membership.Chain) (*membership.Admission, bool, error) {
		_, err := founder.replica.Members.CommitSettings(f.t.Context(), "root", "", append(membership.DescribeEnrolment(accepted), settings...)...)
		return founder.identity.Admit(accepted, nil), true, err
	})
	require.NoError(f.t, err)
	node := f.addNode(identity, clinic, configure...)
	node.syncWith(founder, localPath)
	return node
}

func (n *testNode) start() {
	members := membership.NewRegistry(n.Store, n.identity)
	registry := accounts.NewRegistry(n.Store, members)
	var err error
	n.replica, err = OpenReplica(Options{Store: n.Store, Snapshots: n.Replica, Members: members, Accounts: registry, Authority: NewAuthority(n.Store, members, registry), Servers: n})
	require.NoError(n.fleet.t, err)
	n.driver, n.serverLinks = n.fleet.AddNode(n.identity.GetName(), n.Replica), nil
	n.driver.MaxTaskDelay = time.Millisecond
	n.driver.EnableScopes(n.replica)
}

func (n *testNode) stop() {
	if n.replica != nil {
		n.driver.Step(func() { n.driver.Machine.Shutdown(errors.New("stopped")) })
		n.fleet.Run(time.Second)
		n.replica.Close()
		n.replica = nil
	}
}

func (n *testNode) restart() {
	n.stop()
	n.Restart()
	n.start()
}

func (n *testNode) GetReplicated() (*causal.CommitSet, error) {
	replicated := n.GetGraph().Expand(n.storedConfirmation)
	for _, end := range n.serverLinks {
		if end.Link.IsCompared() {
			replicated.Unite(end.Link.CloneConfirmed())
		}
	}
	return replicated, nil
}

func (*testNode) IsIsolated() bool { return false }

func (*testNode) RequestKey(context.Context, []byte) ([]byte, error) {
	return nil, errors.New("every server of the test is a recipient")
}

func (n *testNode) changeScope(change scope.Change) {
	_, err := n.replica.Authority.CommitScopeChange(n.fleet.t.Context(), change, "root", "")
	require.NoError(n.fleet.t, err)
	n.driver.NotifyCommit()
}

func (n *testNode) connect(other *testNode, path replicationtest.Path, isOneShot bool) *replicationtest.End {
	end := n.fleet.Connect(n.driver, other.driver, path, isOneShot)
	if n.clinic == 0 && other.clinic == 0 {
		end.Link.SetBetweenServers(true)
		end.Peer.Link.SetBetweenServers(true)
		n.serverLinks, other.serverLinks = append(n.serverLinks, end), append(other.serverLinks, end.Peer)
	}
	return end
}

func (f *testFleet) requireCompletion(end *replicationtest.End) *replicationtest.End {
	f.t.Helper()
	require.True(f.t, f.RunUntil(time.Hour, end.IsClosed))
	require.NoError(f.t, end.Link.GetError())
	return end
}

func (n *testNode) syncWith(other *testNode, path replicationtest.Path) *replicationtest.End {
	n.fleet.t.Helper()
	return n.fleet.requireCompletion(n.connect(other, path, true))
}

// insertPatients commits patients whose notes have noteBytes that do not compress.
func (n *testNode) insertPatients(clinic, rowCount, noteBytes int) causal.Dot {
	defer n.driver.NotifyCommit()
	return n.Write(func(writer *storetest.Writer) {
		for range rowCount {
			var note strings.Builder
			for range noteBytes / 8 {
				fmt.Fprintf(&note, "%016x", n.fleet.Random.Uint64())
			}
			n.fleet.lastRowKey++
			writer.Insert("patients", n.fleet.lastRowKey, clinic, note.String())
		}
	})
}

// requireScopeOf requires that the laptop has the server's commits, and shows its patients of one clinic.
func (n *testNode) requireScopeOf(server *testNode) {
	n.fleet.t.Helper()
	expected := slices.DeleteFunc(server.ListRows("patients"), func(row string) bool { return strings.Split(row, "|")[1] != fmt.Sprint(n.clinic) })
	require.Equal(n.fleet.t, strings.Join(expected, "\n"), strings.Join(n.ListRows("patients"), "\n"))
	view := server.AcquireView()
	defer view.Release()
	require.Equal(n.fleet.t, view.GetCommitSet(), n.replica.GetScopeBase().Digest)
	require.Empty(n.fleet.t, n.replica.ListTail())
}
