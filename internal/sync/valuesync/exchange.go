// Package valuesync moves the bytes of lazy values between nodes. A server fetches every value that it references, and a
// laptop those that it reads. A writer offers its pinned values to each server that it meets, until one confirms them.
//
// Invariants:
//   - A node receives a value from one peer at a time, so its bytes cross each link once.
//   - A server confirms a value only once its file is durable, and it has verified the hash for that write. It answers that it does not
//     need one only after a scan that began after the writer's commits.
//   - A scoped node gets only what Replica.AuthorizeRead allows, and learns no key that it has not named itself.
//   - Exchange.mutex is never held during a call of a Transport or the value store.
package valuesync

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/valuestore"
)

// Reference is a version that holds a lazy value.
type Reference struct {
	Key   valuestore.Key `json:"key"`
	Table commit.TableID `json:"table,omitzero"`
	// RowKey is the key of the stored record.
	RowKey []byte       `json:"row,omitempty"`
	Clock  causal.Clock `json:"-"`
	Commit causal.Dot   `json:"-"`
}

// Replica is the node's rows and commits.
type Replica interface {
	HeldRecords
	// HasServer reports whether the cluster has a server, as far as this node knows.
	HasServer() bool
	// IsRevoked reports whether member is revoked. It does not block.
	IsRevoked(member string) bool
	// ScanReferences visits the references of the latest view: all, or only those that a table or conflict shows.
	ScanReferences(ctx context.Context, includesHistory bool, visit func(Reference)) error
	// ScanBranchReferences visits those that a table or conflict of a branch shows.
	ScanBranchReferences(ctx context.Context, visit func(Reference)) error
	// UsesLazyValues is false if the node has no lazy column and no unconfirmed value.
	UsesLazyValues() bool
	// EvictValues is that of the node's store.
	EvictValues(ctx context.Context, keys []valuestore.Key) (valuestore.Totals, error)
	// ListOwnTips returns the last commits that this member wrote.
	ListOwnTips() []causal.Dot
	// ListTips returns the last commits of all members that this node holds.
	ListTips() []causal.Dot
	// FindWriter returns the member that wrote a commit, and whether that is applied. It can be called under Exchange.mutex.
	FindWriter(dot causal.Dot) (member string, isApplied bool)
	// WaitForCommits returns once the latest view includes dots.
	WaitForCommits(ctx context.Context, dots []causal.Dot) error
	// AuthorizeRead returns an error unless the scoped member may read the value of reference.
	AuthorizeRead(member string, reference Reference) error
	// GetCacheBytes returns the limit of a laptop's fetched values.
	GetCacheBytes() int64
}

// Options configures an Exchange.
type Options struct {
	Values  *valuestore.Store
	Replica Replica
	Logger  *slog.Logger
	Self    Member
}

// Member describes one end of a link, or the writer or recipient of a bundle.
type Member struct {
	Name               string
	IsServer, IsScoped bool
}

// Exchange is one node's transfers of values. It is safe for concurrent use.
type Exchange struct {
	values     *valuestore.Store
	replica    Replica
	logger     *slog.Logger
	self       Member
	lifetime   context.Context
	stop       context.CancelFunc
	workers    sync.WaitGroup
	generation atomic.Uint64 // see GetGeneration
	// isMarkedAsServer is set once valuestore.Store.MarkAsServer has succeeded.
	isMarkedAsServer atomic.Bool
	// confirmationMutex orders the changes of pins. It is locked before mutex.
	confirmationMutex sync.Mutex
	// scanSlot admits one scan of the references at a time.
	scanSlot chan struct{}

	mutex sync.Mutex
	// changed is closed and replaced when a condition of waitUntil may have changed.
	changed   chan struct{}
	links     []*Link
	lastID    uint64
	downloads map[valuestore.Key]*download
	missing   missingSet
	// confirmations has the answers of each server's latest process, by member.
	confirmations map[string]*confirmations
	prefetch      *PrefetchProgress
	// searchIDs has those of the latest calls of searchSuppliers.
	searchIDs []uint64
}

// NewExchange returns an exchange without links. It must be closed.
func NewExchange(options Options) *Exchange {
	e := &Exchange{
		values: options.Values, replica: options.Replica, logger: options.Logger, self: options.Self,
		scanSlot: make(chan struct{}, 1), changed: make(chan struct{}), downloads: map[valuestore.Key]*download{}, confirmations: map[string]*confirmations{},
		missing: missingSet{values: map[valuestore.Key]*missingValue{}},
	}
	e.lifetime, e.stop = context.WithCancel(context.Background())
	e.startGeneration()
	return e
}

// Close ends all transfers, and keeps what has arrived of them.
func (e *Exchange) Close() {
	e.update(e.stop)
	e.workers.Wait()
}

// update calls change under the mutex, and wakes the waiters.
func (e *Exchange) update(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	close(e.changed)
	e.changed = make(chan struct{})
}

// waitUntil returns once isSatisfied, which is called under the mutex, returns true.
func (e *Exchange) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for {
		e.mutex.Lock()
		isDone, changed := isSatisfied(), e.changed
		e.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// markAsServer precedes whatever a server stores or confirms.
func (e *Exchange) markAsServer() (err error) {
	if e.self.IsServer && !e.isMarkedAsServer.Load() {
		err = e.values.MarkAsServer()
		e.isMarkedAsServer.Store(err == nil)
	}
	return err
}

// Status describes a node's lazy values.
type Status struct {
	// The unconfirmed values were written here, and no other server has confirmed them.
	UnconfirmedValueCount int64 `json:"unconfirmed_value_count"`
	UnconfirmedValueBytes int64 `json:"unconfirmed_value_bytes"`
	// The missing values are those that a server has yet to fetch. A laptop has none.
	MissingValueCount int64 `json:"missing_value_count"`
	MissingValueBytes int64 `json:"missing_value_bytes"`
	// Prefetch is set while Prefetch runs.
	Prefetch *PrefetchProgress `json:"prefetch,omitempty"`
}

// GetUnconfirmed returns the totals of the unconfirmed values.
func (s Status) GetUnconfirmed() valuestore.Totals {
	return valuestore.Totals{Count: s.UnconfirmedValueCount, Bytes: s.UnconfirmedValueBytes}
}

// GetMissing returns the totals of the missing values.
func (s Status) GetMissing() valuestore.Totals {
	return valuestore.Totals{Count: s.MissingValueCount, Bytes: s.MissingValueBytes}
}

// GetStatus returns the current Status.
func (e *Exchange) GetStatus() Status {
	unconfirmed := e.values.GetUnconfirmed()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{unconfirmed.Count, unconfirmed.Bytes, e.missing.totals.Count, e.missing.totals.Bytes, nil}
	if e.prefetch != nil {
		status.Prefetch = new(*e.prefetch)
	}
	return status
}
