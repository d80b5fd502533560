// Package scopetest runs full and scoped nodes with SQL engines on in-memory disks, and syncs them without a network or certificates.
package scopetest

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/scopesync"
)

const changeCategory = "unsigned-scope"

// Node is a store with an engine. It is closed when the test ends.
type Node struct {
	*storetest.Node
	*Session
	t        testing.TB
	Exporter *scopesync.Exporter

	mutex       sync.Mutex
	definitions *scope.Definitions
	generation  uint64
}

// NewServer returns an empty full node.
func NewServer(t testing.TB, name string, configure ...func(*store.Options)) *Node {
	node := &Node{Node: storetest.NewNode(t, name, configure...), t: t}
	node.start()
	t.Cleanup(func() { node.stop() })
	return node
}

// NewLaptop assigns a new scoped node to the named scope, and gives it its first copy from server.
func NewLaptop(server *Node, name, scopeName string, configure ...func(*store.Options)) *Node {
	server.Run(fmt.Sprintf("CALL mesh_assign_scope('%s', '%s')", name, scopeName))
	laptop := NewServer(server.t, name, append(configure, func(options *store.Options) {
		options.IsScoped, options.GetFullNodeName = true, func() string { return server.GetOptions().Node }
	})...)
	laptop.Sync(server)
	return laptop
}

func (n *Node) start() {
	n.definitions, n.Exporter = nil, scopesync.OpenExporter(n.Store, n.GetScopeDefinitions)
	n.Session = OpenSession(n.t, n.Store, n)
}

func (n *Node) stop() {
	n.Exporter.Close()
	n.CloseSession()
}

// Restore restarts the node on disk, a result of CopyDisk.
func (n *Node) Restore(disk *vfs.MemFS) {
	n.stop()
	n.Node.Restore(disk)
	n.start()
}

// CutPower restarts the node with only the synced data.
func (n *Node) CutPower() { n.Restore(n.CopyDisk()) }

// GetScopeDefinitions implements scope.Authority.
func (n *Node) GetScopeDefinitions() (*scope.Definitions, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	view := n.AcquireView()
	defer view.Release()
	if n.definitions != nil && n.generation == view.GetSettingsGeneration() {
		return n.definitions, nil
	}
	var changes []scope.Change
	err := view.ScanSettings(commit.GetImmutablePrefix(changeCategory), func(_ string, version store.SettingVersion) {
		changes = append(changes, n.decodeChange(version.Value))
	})
	n.definitions, n.generation = scope.NewDefinitions(changes), view.GetSettingsGeneration()
	return n.definitions, err
}

func (n *Node) decodeChange(encoded []byte) (change scope.Change) {
	require.NoError(n.t, json.Unmarshal(encoded, &change))
	return change
}

// CheckScopeChange implements scope.Authority. Every test node is an administrator.
func (n *Node) CheckScopeChange(scope.Change) error { return nil }

// HasAccount implements scope.Authority, and accepts any user.
func (n *Node) HasAccount(string) (bool, error) { return true, nil }

// CommitScopeChange implements scope.Authority.
func (n *Node) CommitScopeChange(ctx context.Context, change scope.Change, author, message string) (causal.Dot, error) {
	encoded, err := json.Marshal(change)
	require.NoError(n.t, err)
	result, err := n.Begin().Commit(ctx, store.CommitOptions{
		Kind: commit.KindMembership, Author: author, Message: message, Settings: []commit.Setting{commit.NewImmutableSetting(changeCategory, encoded)},
	})
	return result.Commit, err
}
