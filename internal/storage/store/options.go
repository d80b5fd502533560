package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/valuestore"
)

// Options configures a store. Only Directory and Node are required.
type Options struct {
	Directory string
	// Node is the member name recorded in this process's epochs.
	Node       string
	FileSystem vfs.FS
	Now        func() time.Time
	// GetUptime returns the monotonic time since any fixed moment. Retention uses it, and Now only as a bound.
	GetUptime func() time.Duration
	// Random supplies epochs and snapshot IDs.
	Random io.Reader
	Logger *slog.Logger
	// CacheBytes is the size of the block cache.
	CacheBytes int64
	// CacheOwner, if set, is the open store whose block cache this one uses instead.
	CacheOwner *Store
	// TimelineOwner, if set, is the open store whose timeline this one uses: that of a branch's node.
	TimelineOwner *Store
	// WorkerCount is the parallelism of a merge. It defaults to the number of usable cores, up to maxWorkerCount.
	WorkerCount int
	// BeforeCollection, if not nil, is called before a collection reads which commits are unconfirmed.
	BeforeCollection func()
	// BeforePrune is called by each collection with the commits that it is about to prune. It can wait, so
	// that connected peers still get them from the log.
	BeforePrune func(ctx context.Context, expired *causal.CommitSet)
	// BranchName is set for the store of a branch, which has the TableLocks of its node.
	BranchName string
	TableLocks *TableLocks
	// Values defaults to the directory valuestore.DirectoryName beside Directory. A branch has that of its node.
	Values *Values
	// RefusesLocalWritesAfterRollback makes writes to node-local tables fail until a repair has salvaged the rows of a damaged write-ahead log.
	RefusesLocalWritesAfterRollback bool
	// IsScoped is set for a member that holds one scope. GetFullNodeName, if not nil, returns a full node for its refusals to name, or "".
	IsScoped        bool
	GetFullNodeName func() string
	// VerifyClusterVersion returns the version in a record of commit.ClusterVersionCategory, or zero unless an administrator has signed it.
	// It is nil for a store that belongs to no cluster, which is at commit.LatestClusterVersion.
	VerifyClusterVersion func(record []byte) uint64

	// commitRefusal is set by RefuseCommits. A branch has that of its node.
	commitRefusal *atomic.Pointer[error]

	// The remaining options let tests and the simulator reach rare paths with little data.

	// MaxBatchEntryCount is the number of keys above which a merge ingests tables.
	MaxBatchEntryCount int
	// MaxGroupedRowCount is the number of rows above which a local commit runs as a merge job.
	MaxGroupedRowCount int
	// StepBytes scales the steps of a collection, a state sync and a large merge, and so their memory. It can only be
	// below the default.
	StepBytes int
	// LookupCacheBytes is that of kv.Options.
	LookupCacheBytes int64
	// MaxRequestBytes bounds the memory of one listing, resolution, revert or branch merge.
	MaxRequestBytes int
	// MinDeferredWeight is the number of operations from which a state sync over a link sends the log after the join.
	MinDeferredWeight int
	// BeforeInstall is called by each merge job between computing its writes and installing them. The
	// function can make small local commits.
	BeforeInstall func()
	// BeforePinUpdate is called each time that a collection computes which rows its open conflicts need. The function can merge.
	BeforePinUpdate func()
	// SaveChanges lets the change feed of a scoped store continue across downloads. It can be nil.
	SaveChanges ChangeSaver
	// DisableBackgroundWork leaves SealLog, RecordArrivals and MaintainLookupCaches to the caller, and all of a join to ApplySnapshot.
	DisableBackgroundWork bool
}

const (
	maxStepBytes = commit.LargeApplyBytes
	// maxWorkerCount keeps a merge within a laptop's memory limit. Each worker takes about 10 MB.
	maxWorkerCount = 10
	// maxGroupedRowCount keeps a transaction's time under the write lock to a few milliseconds.
	maxGroupedRowCount = 512
	// minDeferredWeight is about 1.7 MB of log: 7 s at 2 Mbit/s.
	minDeferredWeight = 65536
	// maxRequestBytes leaves room for the rest of a node in 2 GB.
	maxRequestBytes = 1152 << 20
)

func (o Options) withDefaults() Options {
	o.FileSystem = cmp.Or(o.FileSystem, atomicfile.OperatingSystem)
	o.Random = cmp.Or(o.Random, rand.Reader)
	o.TableLocks = cmp.Or(o.TableLocks, new(TableLocks))
	o.commitRefusal = cmp.Or(o.commitRefusal, new(atomic.Pointer[error]))
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.CacheBytes = cmp.Or(o.CacheBytes, kv.DefaultCacheBytes)
	o.WorkerCount = cmp.Or(o.WorkerCount, min(concurrent.CountCores(), maxWorkerCount))
	o.MaxBatchEntryCount = cmp.Or(o.MaxBatchEntryCount, maxBatchEntryCount)
	o.MaxGroupedRowCount = cmp.Or(o.MaxGroupedRowCount, maxGroupedRowCount)
	o.MinDeferredWeight = cmp.Or(o.MinDeferredWeight, minDeferredWeight)
	o.MaxRequestBytes = cmp.Or(o.MaxRequestBytes, maxRequestBytes)
	o.StepBytes = min(cmp.Or(o.StepBytes, maxStepBytes), maxStepBytes)
	if o.Values == nil {
		directory := o.FileSystem.PathJoin(o.FileSystem.PathDir(o.Directory), valuestore.DirectoryName)
		o.Values = new(Values)
		o.Values.files = valuestore.Open(valuestore.Options{FileSystem: o.FileSystem, Directory: directory, CheckSpace: o.Values.checkSpace, CheckReserve: o.Values.checkReserve})
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if start := time.Now(); o.GetUptime == nil {
		o.GetUptime = func() time.Duration { return time.Since(start) }
	}
	if o.BeforePrune == nil {
		o.BeforePrune = func(context.Context, *causal.CommitSet) {}
	}
	if o.BeforePinUpdate == nil {
		o.BeforePinUpdate = func() {}
	}
	if o.BeforeInstall == nil {
		o.BeforeInstall = func() {}
	}
	return o
}

func (o *Options) getCacheOwner() *kv.DB {
	if o.CacheOwner == nil {
		return nil
	}
	return o.CacheOwner.database
}
