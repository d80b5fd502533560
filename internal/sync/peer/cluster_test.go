package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/ports"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

const (
	testTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

// testNode is a store and its network on loopback.
type testNode struct {
	*storetest.Node
	t           testing.TB
	name        string
	directory   string
	address     string
	isReachable bool // its listener appears not to be on loopback
	network     *Network
	clockOffset atomic.Int64
	log         logBuffer
}

// wildcardListener is a loopback listener that reports the unspecified address.
type wildcardListener struct{ net.Listener }

func (l wildcardListener) Addr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4zero, Port: l.Listener.Addr().(*net.TCPAddr).Port}
}

type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// newTestNode returns a node with an empty store and no identity.
func newTestNode(t testing.TB, name string, configure ...func(*store.Options)) *testNode {
	reserved, err := ports.ReserveBlock()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reserved.Release()) })
	node := &testNode{t: t, name: name, directory: t.TempDir(), address: reserved.GetAddress(0)}
	node.Node = storetest.NewNode(t, name, append(configure, func(options *store.Options) {
		options.Random = nil // several nodes of a test can have one name
		options.Logger = slog.New(slog.NewTextHandler(&node.log, nil))
		options.Now = func() time.Time { return time.Now().Add(time.Duration(node.clockOffset.Load())) }
	})...)
	t.Cleanup(func() {
		if node.stop(); t.Failed() {
			t.Logf("log of %s:\n%s", name, &node.log)
		}
	})
	return node
}

// createFounder returns the running first node of a new cluster with a table of notes.
func createFounder(t testing.TB, name string, configure ...func(*store.Options)) *testNode {
	node := newTestNode(t, name, configure...)
	_, err := membership.CreateCluster(vfs.Default, node.directory, name)
	require.NoError(t, err)
	node.ChangeSchema("CREATE TABLE notes (id VARCHAR(80) PRIMARY KEY, body LONGTEXT)")
	node.start(Options{})
	return node
}

// start runs the network on the node's address. An AdvertisedAddress of "self" is that address.
func (n *testNode) start(options Options) {
	n.t.Helper()
	n.stop()
	listener, err := net.Listen("tcp", n.address)
	require.NoError(n.t, err)
	options.Store, options.Listener = n.Store, listener
	if n.isReachable {
		options.Listener = wildcardListener{listener}
	}
	if options.AdvertisedAddress == "self" {
		options.AdvertisedAddress = n.address
	}
	options.Identity, err = membership.LoadIdentity(vfs.Default, n.directory)
	require.NoError(n.t, err)
	n.network, err = Start(options)
	require.NoError(n.t, err)
}

func (n *testNode) stop() {
	if n.network != nil {
		require.NoError(n.t, n.network.Close())
	}
}

func (n *testNode) invite(options membership.InviteOptions) string {
	n.t.Helper()
	invitation, err := n.network.members.Invite(options)
	require.NoError(n.t, err)
	return invitation
}

// join enrols the node, starts it and makes its first copy.
func (n *testNode) join(invitation, address string) error {
	if _, err := Enrol(n.t.Context(), vfs.Default, n.directory, invitation, address); err != nil {
		return err
	}
	n.start(Options{})
	return n.trySync(address)
}

// addMember invites and joins a new node through n.
func (n *testNode) addMember(name string) *testNode {
	n.t.Helper()
	added := newTestNode(n.t, name)
	require.NoError(n.t, added.join(n.invite(membership.InviteOptions{Name: name}), n.address))
	return added
}

func (n *testNode) trySync(address string) error {
	_, err := n.network.Sync(n.getContext(), address, nil)
	return err
}

func (n *testNode) syncWith(other *testNode) Traffic {
	n.t.Helper()
	traffic, err := n.network.Sync(n.getContext(), other.address, nil)
	require.NoError(n.t, err)
	return traffic
}

func (n *testNode) getContext() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	n.t.Cleanup(cancel)
	return ctx
}

// writeNote commits a row with about bodyBytes that do not compress.
func (n *testNode) writeNote(bodyBytes int) causal.Dot {
	var body strings.Builder
	for range (bodyBytes + 7) / 8 {
		fmt.Fprintf(&body, "%016x", rand.Uint64())
	}
	return n.Write(func(writer *storetest.Writer) {
		writer.Insert("notes", fmt.Sprintf("%s-%x", n.name, rand.Uint64()), body.String())
	})
}

func (n *testNode) writeNotes(count int) {
	for range count {
		n.writeNote(8)
	}
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	require.Eventually(t, isSatisfied, testTimeout, pollInterval, description)
}

func (n *testNode) waitForLog(text string) {
	n.t.Helper()
	waitUntil(n.t, n.name+" logs "+text, func() bool { return strings.Contains(n.log.String(), text) })
}

func (n *testNode) isReady() bool { return n.network.CheckReady(readiness.StoreCondition{}) == nil }

func (n *testNode) listLinkedMembers() (members []string) {
	for _, link := range n.network.ListLinks() {
		members = append(members, link.Member)
	}
	return members
}

func (n *testNode) getCommitSet() causal.Hash {
	view := n.AcquireView()
	defer view.Release()
	return view.GetCommitSet()
}

func requireConverged(nodes ...*testNode) {
	nodes[0].t.Helper()
	for _, other := range nodes[1:] {
		storetest.RequireConverged(nodes[0].Node, other.Node)
	}
}

func waitForConvergence(nodes ...*testNode) {
	nodes[0].t.Helper()
	waitUntil(nodes[0].t, "equal commit sets", func() bool {
		for _, other := range nodes[1:] {
			if other.getCommitSet() != nodes[0].getCommitSet() {
				return false
			}
		}
		return true
	})
	requireConverged(nodes...)
}

// testProxy forwards loopback connections to a target. Its limits apply to the bytes from the target.
type testProxy struct {
	address string
	// cutAfterBytes, if not zero, closes each connection after that many bytes.
	cutAfterBytes atomic.Int64
	// closesGracefully delivers all forwarded bytes before a close. Otherwise unread requests reset the connection, which can discard some.
	closesGracefully atomic.Bool
	// pauseAfterBytes, if not zero, holds a connection's bytes after that many, until it is zero again.
	pauseAfterBytes atomic.Int64
	// corruptAtByte, if not zero, inverts that byte of each connection.
	corruptAtByte atomic.Int64
	// silentConnectionCount is the number of next connections that lose all their bytes.
	silentConnectionCount atomic.Int64
	// cutConnectionCount is the number of next connections that are closed at once.
	cutConnectionCount atomic.Int64
	forwardedBytes     atomic.Int64
}

func startProxy(t testing.TB, target string) *testProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &testProxy{address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.forward(t.Context(), client, target)
		}
	}()
	return proxy
}

func (p *testProxy) forward(ctx context.Context, client net.Conn, target string) {
	defer client.Close()
	if p.silentConnectionCount.Add(-1) >= 0 {
		_, _ = io.Copy(io.Discard, client)
		return
	}
	if p.cutConnectionCount.Add(-1) >= 0 {
		return
	}
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer func() {
		if _ = server.Close(); p.closesGracefully.Load() {
			_ = client.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, client)
		}
	}()
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.(*net.TCPConn).CloseWrite()
	}()
	buffer := make([]byte, 1024)
	for total := int64(0); total < p.cutAfterBytes.Load() || p.cutAfterBytes.Load() == 0; {
		byteCount, err := server.Read(buffer)
		for limit := p.pauseAfterBytes.Load(); limit != 0 && total+int64(byteCount) > limit && concurrent.Sleep(ctx, pollInterval) == nil; {
			limit = p.pauseAfterBytes.Load()
		}
		if index := p.corruptAtByte.Load() - 1 - total; index >= 0 && index < int64(byteCount) {
			buffer[index] ^= 0xff
		}
		if _, writeErr := client.Write(buffer[:byteCount]); err != nil || writeErr != nil {
			return
		}
		total += int64(byteCount)
		p.forwardedBytes.Add(int64(byteCount))
	}
}
