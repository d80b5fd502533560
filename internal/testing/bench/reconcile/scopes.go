package reconcile

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

// serverCacheMiB is the default block cache of a server with --advertise and 16 GiB of memory.
const serverCacheMiB = "2048"

// scopeIndexDelay exceeds the time after which a started server checks its scope indexes, which a server in use has long done.
const scopeIndexDelay = 1500 * time.Millisecond

const (
	// waitPollInterval is the resolution of Result.WaitSeconds.
	waitPollInterval = 20 * time.Millisecond
	waitPollerCount  = 4
)

// errWaitEnded cancels the syncs of a run with Options.EndsAfterWait.
var errWaitEnded = errors.New("the wait has ended")

// waitUntilIdle waits for the work that follows the start of node. A server of scoped laptops is then restarted: its first start with a fixture
// can build indexes and lookup caches, which a server in use has on its disk, and would leave its caches warmer than a start does.
func (f *Fixture) waitUntilIdle(ctx context.Context, node *cluster.Node) error {
	waitForStart := func() error {
		return errors.Join(concurrent.Sleep(ctx, scopeIndexDelay), measure.WaitUntilIdle(ctx, node.GetProcessID()))
	}
	if !f.Specification.HasScopedLaptops || node.Name != serverName && node.Name != linkedServerName {
		return measure.WaitUntilIdle(ctx, node.GetProcessID())
	} else if err := waitForStart(); err != nil {
		return err
	} else if err := node.Restart(ctx); err != nil {
		return err
	}
	return waitForStart()
}

// joinScopedLaptops defines the workload's scope on server, and enrols laptops in it.
func joinScopedLaptops(ctx context.Context, server *cluster.Node, laptops []*cluster.Node, source *workload.Workload) error {
	if _, err := server.RunCommand(ctx, "sql", strings.Join(source.ListScopeStatements(), ";")); err != nil {
		return err
	}
	return joinNodes(ctx, server, laptops, "--scope", workload.ScopeName)
}

// listServerFlags makes a node count as a server for sealed copies and lazy values. unusedAddress has no listener, so a laptop cannot bypass its proxy.
func (f *Fixture) listServerFlags(unusedAddress string, hasPhotos bool) []string {
	if !f.Specification.HasScopedLaptops && !hasPhotos {
		return nil
	}
	return append(f.listCacheFlags(), "--advertise", unusedAddress)
}

// listCacheFlags gives a server of scoped laptops its cache, which also selects the block size of its tables.
func (f *Fixture) listCacheFlags() []string {
	if !f.Specification.HasScopedLaptops {
		return nil
	}
	return []string{"--cache-mib", serverCacheMiB}
}

// getScopeName returns "" for a full node.
func (r *run) getScopeName(node *cluster.Node) string {
	if r.fixture.Specification.HasScopedLaptops && node != r.server && node != r.linkedServer {
		return workload.ScopeName
	}
	return ""
}

func (r *run) getExpectation(node *cluster.Node) *oracle.Expectation {
	if r.getScopeName(node) != "" {
		return r.expectation.SelectScope()
	}
	return r.expectation
}

// isEditableOnLaptop reports whether a laptop wrote the row of target, and still holds it after its return.
func (r *run) isEditableOnLaptop(target *editTarget) bool {
	return target.row.IsWrittenByLaptop && (target.row.IsInScope || !r.fixture.Specification.HasScopedLaptops)
}

// readLastCommitIDs returns the last commit that each laptop has written, or nil unless the run is a return of scoped laptops.
func (r *run) readLastCommitIDs(ctx context.Context) (ids []string, _ error) {
	if !r.fixture.Specification.HasScopedLaptops || r.isLaterSync() {
		return nil, nil
	}
	ids = make([]string, len(r.laptops))
	for index, laptop := range r.laptops {
		err := r.databases[laptop].QueryRowContext(ctx, "SELECT id FROM mesh_commits WHERE node = ? LIMIT 1", laptop.Name).Scan(&ids[index])
		if err != nil {
			return nil, fmt.Errorf("read the last commit of %s: %w", laptop.Name, err)
		}
	}
	return ids, nil
}

// measureWait polls until each scoped laptop and the surviving server durably show what the other held at start: the laptop has installed a download
// since then, its commits are confirmed, and the server lists the last of them. A sync continues with a download that includes those commits.
func (r *run) measureWait(ctx context.Context, start time.Time) error {
	server, err := client.Open(r.listSurvivingServers()[0].GetSQLConfig(client.DatabaseName), waitPollerCount) // the edits can occupy the whole pool of databases
	if err != nil {
		return err
	}
	defer server.Close()
	waitForLaptop := func(index int) error {
		laptop := r.laptops[index]
		return cluster.PollUntil(ctx, waitPollInterval, func() error {
			status, err := laptop.GetClient().GetStatus(ctx)
			if err != nil {
				return err
			} else if status.UnconfirmedCommitCount > 0 || status.Scope.LastDownload.Before(start) {
				return fmt.Errorf("%s has not finished its upload and its first download", laptop.Name)
			}
			return r.findLastCommit(ctx, server, index)
		})
	}
	// The laptops finish together. Polling all from the start would load them, and one after another would add their round trips to the wait.
	if err := errors.Join(waitForLaptop(0), concurrent.RunOnWorkers(ctx, waitPollerCount, len(r.laptops), waitForLaptop)); err != nil {
		return err
	}
	if r.result.WaitSeconds = time.Since(start).Seconds(); r.EndsAfterWait {
		return errWaitEnded
	}
	return nil
}

// findLastCommit returns sql.ErrNoRows until server lists the last commit of the laptop.
func (r *run) findLastCommit(ctx context.Context, server *sql.DB, laptopIndex int) error {
	return server.QueryRowContext(ctx, "SELECT id FROM mesh_commits WHERE id = ?", r.lastCommitIDs[laptopIndex]).Scan(new(string))
}
