package reconcile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/aging"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

// storeDirectoryName is the part of a data directory that holds the commits and rows, and not the node's identity.
const storeDirectoryName = "store"

func (f *Fixture) prepareNodes(ctx context.Context, programs Programs, source *workload.Workload) error {
	nodes, err := cluster.New(cluster.Options{Binary: programs.Binary, Directory: f.directory})
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := f.addNodes(nodes); err != nil {
		return err
	}
	server, members := nodes.ListNodes()[0], nodes.ListNodes()[1:]
	laptops, fullMembers := members[:len(f.LaptopNames)], members
	if f.Specification.HasScopedLaptops {
		fullMembers = members[len(laptops):]
	}
	// Thirty first copies of 30,000,000 rows would take 40 minutes and 150 GB. So with clinics only one full node makes one, and
	// the others join the empty cluster and get hard links to its store.
	copyCount := len(fullMembers)
	if source.Scope != nil {
		copyCount = min(copyCount, 1)
	}
	writer := backlogWriter{source: source, authorCount: f.Specification.AuthorCount}
	serverOptions := cluster.ServeOptions{Flags: f.listCacheFlags()}
	for _, step := range []func() error{
		func() error { return server.Init(ctx) },
		func() error { return server.StartOnFreePorts(ctx, serverOptions) },
		func() error { return joinNodes(ctx, server, fullMembers[copyCount:]) },
		func() error { return source.ImportBase(ctx, server) },
		func() error { return writer.createAuthors(ctx, server) },
		func() error { return ageNode(ctx, server, serverOptions, programs.Aging, f.Specification.Age) },
		func() error { return joinNodes(ctx, server, fullMembers[:copyCount]) },
		func() error { return shareStore(ctx, members[0], fullMembers[copyCount:]) },
		func() error {
			if !f.Specification.HasScopedLaptops {
				return nil
			}
			return joinScopedLaptops(ctx, server, laptops, source)
		},
		func() error {
			return cluster.ForEach(ctx, members, func(ctx context.Context, node *cluster.Node) error {
				return node.StartOnFreePorts(ctx, cluster.ServeOptions{})
			})
		},
		func() error { return writer.writeBacklogs(ctx, server, laptops) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	if f.Specification.HasLinkedServer {
		if _, err := members[len(members)-1].RunCommand(ctx, "sync", "--peer", server.SyncAddress); err != nil {
			return err
		}
	}
	return cluster.ForEach(ctx, nodes.ListNodes(), stopAfterCompactions)
}

func stopAfterCompactions(ctx context.Context, node *cluster.Node) error {
	return errors.Join(measure.WaitForCompactions(ctx, node.GetProcessID()), node.Stop(ctx))
}

func joinNodes(ctx context.Context, server *cluster.Node, nodes []*cluster.Node, inviteFlags ...string) error {
	if len(nodes) > 0 {
		defer logDuration("joined nodes", "count", len(nodes))()
	}
	for _, node := range nodes {
		if err := node.Enrol(ctx, server, server, inviteFlags...); err != nil {
			return err
		}
	}
	return nil
}

// shareStore replaces the stores of recipients with that of source, which has written no commit. All are stopped.
func shareStore(ctx context.Context, source *cluster.Node, recipients []*cluster.Node) error {
	if len(recipients) == 0 {
		return nil
	}
	// Each recipient would otherwise repeat the compactions that follow a first copy, into files of its own.
	if err := source.StartOnFreePorts(ctx, cluster.ServeOptions{}); err != nil {
		return err
	}
	if err := stopAfterCompactions(ctx, source); err != nil {
		return err
	}
	return cluster.ForEach(ctx, recipients, func(_ context.Context, node *cluster.Node) error {
		store := filepath.Join(node.Directory, storeDirectoryName)
		return errors.Join(os.RemoveAll(store), cluster.CopyDirectory(filepath.Join(source.Directory, storeDirectoryName), store))
	})
}

// ageNode restarts a running node with the members and epochs of age.
func ageNode(ctx context.Context, node *cluster.Node, options cluster.ServeOptions, program string, age aging.Options) error {
	if age == (aging.Options{}) {
		return nil
	}
	defer logDuration("added the members and epochs")()
	if err := node.Stop(ctx); err != nil {
		return err
	}
	if program == "" {
		if err := aging.AgeNode(ctx, node.Directory, age); err != nil {
			return err
		}
	} else if output, err := exec.CommandContext(ctx, program, node.Directory, strconv.Itoa(age.MemberCount), strconv.Itoa(age.EpochCount)).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	if err := node.StartOnFreePorts(ctx, options); err != nil {
		return fmt.Errorf("start the aged node (a meshdb of another disk format needs its own aging program): %w", err)
	}
	return nil
}
