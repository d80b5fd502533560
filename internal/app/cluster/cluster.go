// Package cluster runs meshdb nodes as child processes on loopback, for demonstrations, tests and benchmarks.
// It drives a binary through its commands, SQL and HTTP only, so it can run any build.
//
// Invariants:
//   - A node keeps its addresses across restarts.
//   - A serving child exits when this process does, however that ends: it watches a pipe on its standard
//     input. A paused child is in its own process group, which the kernel hangs up once it is orphaned.
package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/ports"
	"meshdb/internal/base/concurrent"
)

// maxConcurrency bounds the calls that ForEach runs at once, so that thousands of nodes do not start together.
const maxConcurrency = 32

// Options configures a cluster.
type Options struct {
	// Binary is the path of the meshdb executable.
	Binary string
	// Directory holds a data directory NAME and a log NAME.log for each node. The caller deletes it.
	Directory string
}

// Cluster is a set of nodes. It is safe for concurrent use, and must be closed.
type Cluster struct {
	options Options

	mutex sync.Mutex
	nodes []*Node
}

// New returns a cluster without nodes.
func New(options Options) (*Cluster, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	return &Cluster{options: options}, nil
}

// AddNode reserves addresses for a stopped node, whose Directory the caller fills with Node.Init, Node.Join
// or a copy of another directory.
func (c *Cluster) AddNode(name string) (*Node, error) {
	reserved, err := ports.ReserveBlock()
	if err != nil {
		return nil, err
	}
	node := &Node{
		Name:        name,
		Directory:   filepath.Join(c.options.Directory, name),
		LogPath:     filepath.Join(c.options.Directory, name+".log"),
		SQLAddress:  reserved.GetAddress(0),
		HTTPAddress: reserved.GetAddress(1),
		SyncAddress: reserved.GetAddress(2),
		Binary:      c.options.Binary,
		ports:       reserved,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node, nil
}

// InitNode adds the first node, an administrator. The node is not started.
func (c *Cluster) InitNode(ctx context.Context, name string) (*Node, error) {
	node, err := c.AddNode(name)
	if err != nil {
		return nil, err
	}
	return node, node.Init(ctx)
}

// JoinNode adds a node that administrator invites and that copies its data from the running node source. The
// node is not started.
func (c *Cluster) JoinNode(ctx context.Context, name string, administrator, source *Node) (*Node, error) {
	node, err := c.AddNode(name)
	if err != nil {
		return nil, err
	}
	return node, node.Enrol(ctx, administrator, source)
}

// ListNodes returns the nodes in the order in which they were added.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// RunCommand runs the binary to completion and returns its standard output. input can be nil. The error of a
// failed command includes its standard error.
func (c *Cluster) RunCommand(ctx context.Context, input io.Reader, arguments ...string) (string, error) {
	return runCommand(ctx, c.options.Binary, input, arguments)
}

func runCommand(ctx context.Context, binary string, input io.Reader, arguments []string) (string, error) {
	var output, diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdin, command.Stdout, command.Stderr = input, &output, &diagnostics
	if err := command.Run(); err != nil {
		return output.String(), fmt.Errorf("meshdb %s: %w: %s", arguments[0], err, strings.TrimSpace(diagnostics.String()))
	}
	return output.String(), nil
}

// Close kills the running nodes and releases their addresses. Use Node.Stop first for a clean shutdown.
func (c *Cluster) Close() error {
	var errs []error
	for _, node := range c.ListNodes() {
		errs = append(errs, node.Kill(), node.ports.Release())
	}
	return errors.Join(errs...)
}

// ForEach calls action concurrently for each node, and returns the first error.
func ForEach(ctx context.Context, nodes []*Node, action func(context.Context, *Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			if err := action(ctx, node); err != nil {
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// WaitUntilConverged waits until nodes, which are running, report one commit set.
func WaitUntilConverged(ctx context.Context, nodes ...*Node) error {
	return WaitUntil(ctx, func() error {
		var expected string
		for index, node := range nodes {
			status, err := node.GetClient().GetStatus(ctx)
			if err != nil {
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
			if index == 0 {
				expected = status.CommitSet
			} else if status.CommitSet != expected {
				return fmt.Errorf("nodes %s and %s have different commit sets", nodes[0].Name, node.Name)
			}
		}
		return nil
	})
}

// WaitUntil polls check until it returns nil or ctx ends. The interval grows with the time waited, so the
// delay that it adds stays near a tenth.
func WaitUntil(ctx context.Context, check func() error) error {
	return PollUntil(ctx, 200*time.Millisecond, check)
}

// PollUntil is WaitUntil with at most maxInterval between two checks.
func PollUntil(ctx context.Context, maxInterval time.Duration, check func() error) error {
	const minInterval = 2 * time.Millisecond
	start := time.Now()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if cause := concurrent.Sleep(ctx, min(minInterval+time.Since(start)/10, maxInterval)); cause != nil {
			return fmt.Errorf("%w (last check: %w)", cause, err)
		}
	}
}
