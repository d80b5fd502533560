// Package peer connects a store to the other members of its cluster: the choice of links, the goroutines that drive a
// replication.Machine, and what each contact with a member, by link or bundle, has shown.
//
// Creating a cluster is membership.CreateCluster, store.Open and Start. Joining one is Enrol, store.Open, Start and
// Network.Sync with the same address; every step can be repeated after a failure.
//
// Invariants:
//   - No data crosses a connection before the peer's chain is verified. Only enrolment reads a clock.
//   - Network.mutex guards the machine. Nothing waits for a socket or a write while holding it. The machine reads epoch records.
//   - A node dials only its configured peers, advertised addresses and the address given to Sync.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/scopelink"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/statesync"
	"meshdb/internal/sync/transport"
	"meshdb/internal/sync/valuesync"
)

// Options configures a Network. The wall clock and the logger are those of the store.
type Options struct {
	Store    *store.Store
	Identity *membership.Identity
	// Listener accepts other members' connections, and is closed by Network.Close. Without one, the
	// network dials only in Sync, and ignores Peers and AdvertisedAddress.
	Listener net.Listener
	// Peers are addresses to sync with continuously.
	Peers []string
	// AdvertisedAddress, if set, is published for other members to dial.
	AdvertisedAddress string
	// Version is the release of this program, which other members list.
	Version string
	// IsTemporary tells the peers that Store can be discarded, so that they count it as no copy of a commit.
	IsTemporary bool
	// Restore is set if Store is a backup that has not been served.
	Restore *readiness.RestoreProgress
	// HandleLoss, if set, is called when a Loss begins or Start finds one. It must not call the Network.
	HandleLoss func()
	// RosterChanged, if set, is signalled after a change of the members or their signed records.
	RosterChanged chan struct{}
}

// Network syncs one store with other members. It is safe for concurrent use.
type Network struct {
	store             *store.Store
	replica           *statesync.Replica
	identity          *membership.Identity
	members           *membership.Registry
	accounts          *accounts.Registry
	scopeReplica      *scopelink.Replica
	values            *valuesync.Exchange
	listener          net.Listener
	advertisedAddress string
	version           string
	isTemporary       bool
	wasCopied         bool // see readiness.WasCopied
	handleLoss        func()
	tlsConfig         *tls.Config
	logger            *slog.Logger
	getWallTime       func() time.Time
	startedAt         time.Time

	lifetime     context.Context
	stop         context.CancelFunc
	workers      sync.WaitGroup
	stateChanged chan struct{}
	byteTotals   transport.ByteCounts
	wasDialled   atomic.Bool // see dialledKey
	// readiness changes under mutex.
	readiness atomic.Pointer[readiness.State]

	rosterLoadMutex sync.Mutex // see loadCurrentRoster
	withdrawalMutex sync.Mutex // orders the calls of WithdrawEndedConfirmations

	// saveMutex orders the writes of local state, and guards the record of what they wrote.
	saveMutex          sync.Mutex
	savedLoss          atomic.Pointer[readiness.Loss]
	hasUnsavedLossMark bool
	savedSyncStatus    SyncStatus
	savedAwaited       map[string][]causal.Dot
	savedReportNumber  uint64

	mutex       sync.Mutex
	isClosed    bool
	machine     *replication.Machine
	timer       *time.Timer
	deadline    time.Duration // of timer, or zero
	connections map[*replication.Link]*connection
	contacts    map[string]contact
	waiters     []*waiter
	wallClock   wallClockHistory
	// enforced is the membership by which the connections and dialers were last checked.
	enforced *membership.Roster
	topology
	syncTracker
	reports               reportTable
	reachability          map[string]reachability // by member
	isReachabilityUnsaved bool
	lastConnectionID      uint64
	relayFault            string // see sendRelayStatusLocked
	// storedFirstCopy is the value of initialSyncHeadsKey. It does not change after Start.
	storedFirstCopy []causal.Dot
	// startupHandshakeCount counts the inbound handshakes that guardStartup waits for.
	startupHandshakeCount int
}

// Start returns a running network without waiting for any peer.
func Start(options Options) (*Network, error) {
	for _, address := range append([]string{options.AdvertisedAddress}, options.Peers...) {
		if _, _, err := net.SplitHostPort(address); address != "" && err != nil {
			return nil, fmt.Errorf("expected HOST:PORT: %w", err)
		}
	}
	if options.Identity.IsScoped() && options.AdvertisedAddress != "" {
		return nil, fmt.Errorf("%s holds only one scope, so it cannot --advertise itself as a server; use a full node, such as %s",
			options.Identity.GetName(), options.Identity.GetChain().GetIssuer().Name)
	}
	replica, err := statesync.OpenReplica(options.Store)
	if err != nil {
		return nil, err
	}
	storeOptions := options.Store.GetOptions()
	n := &Network{
		store: options.Store, replica: replica, identity: options.Identity, listener: options.Listener, advertisedAddress: options.AdvertisedAddress,
		logger: storeOptions.Logger, getWallTime: storeOptions.Now, startedAt: time.Now(),
		version: options.Version, handleLoss: options.HandleLoss,
		isTemporary: options.IsTemporary, stateChanged: make(chan struct{}, 1),
		machine:     replication.NewMachine(replica, storeOptions.WorkerCount),
		connections: map[*replication.Link]*connection{}, reachability: map[string]reachability{},
		topology: topology{peerAddresses: options.Peers, site: getSite(options), dialers: map[string]*dialer{}},
	}
	n.members = membership.NewRegistry(options.Store, options.Identity)
	n.accounts = accounts.NewRegistry(options.Store, n.members)
	n.awaited = map[string][]causal.Dot{}
	n.machine.AllowBlockingTasks()
	n.machine.SetRevocationDetector(membership.IsRevocation)
	var tlsErr, stateErr, membershipErr error
	n.tlsConfig, tlsErr = transport.NewTLSConfig(n.identity.GetPrivateKey(), n.identity.GetChain())
	stateErr = errors.Join(n.loadState(options.Restore), n.loadFirstCopy())
	members, membershipErr := n.members.GetRoster()
	dialled, dialledErr := n.store.GetLocal(dialledKey)
	if err := errors.Join(n.accounts.InheritAccountsOnce(), tlsErr, stateErr, membershipErr, dialledErr); err != nil {
		return nil, err
	}
	n.wasDialled.Store(dialled != nil)
	if err := n.openScopeReplica(); err != nil {
		return nil, err
	}
	n.lifetime, n.stop = context.WithCancel(context.Background())
	n.startValueExchange(members)
	n.WithdrawEndedConfirmations()
	n.timer = time.AfterFunc(time.Hour, n.handleTimer)
	n.step(func(time.Duration) {
		n.setMembershipLocked(members)
		n.updateClockOffsetLocked()
	})
	n.workers.Go(func() { n.watchCommits(members, options.RosterChanged) })
	n.workers.Go(n.saveStateInBackground)
	n.workers.Go(n.sampleState)
	n.workers.Go(func() { n.guardStartup(dialled != nil && n.listener != nil) })
	if n.listener != nil {
		n.workers.Go(n.acceptConnections)
		n.workers.Go(func() {
			n.WaitUntilReady(n.lifetime)
			n.maintainScopes()
		})
	}
	return n, nil
}

// Close ends every connection. It must precede closing the store, and does nothing when called again.
func (n *Network) Close() (err error) {
	wasClosed := false
	n.step(func(time.Duration) {
		wasClosed, n.isClosed = n.isClosed, true
		n.stop()
		n.machine.Shutdown(ErrClosed)
	})
	if wasClosed {
		return nil
	}
	if n.listener != nil {
		err = n.listener.Close()
	}
	n.values.Close()
	n.workers.Wait()
	n.timer.Stop()
	n.scopeReplica.Close()
	return errors.Join(err, n.saveState(), n.saveReports())
}

// handleTimer does nothing after Close, which does not wait for a timer that has fired, and after which the store can be closed.
func (n *Network) handleTimer() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.isClosed {
		n.stepLocked(func(time.Duration) { n.deadline = 0 })
	}
}

// step passes inputs to the machine, and carries out its output.
func (n *Network) step(giveInputs func(now time.Duration)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.stepLocked(giveInputs)
}

func (n *Network) stepLocked(giveInputs func(now time.Duration)) {
	now := time.Since(n.startedAt)
	n.recordWallTimeLocked(now)
	giveInputs(now)
	output := n.machine.Advance(now)
	for _, envelope := range output.Messages {
		n.connections[envelope.Link].enqueue(envelope.Message)
	}
	if output.HasLinkChanged || n.GetLoss() != nil {
		n.updateLossLocked()
		if n.GetLoss() != n.savedLoss.Load() && output.HasLinkChanged {
			concurrent.Signal(n.stateChanged)
		}
	}
	if output.HasLinkChanged {
		n.updateSyncStatusLocked()
	}
	for _, link := range output.Closed {
		n.removeConnectionLocked(n.connections[link])
	}
	for _, item := range output.ExpiredItems {
		n.workers.Go(func() { n.logPartialItemFailure(n.savePartialItem(item)) })
	}
	for _, task := range output.Tasks {
		n.workers.Go(func() {
			task.Run(n.lifetime)
			n.step(func(time.Duration) { n.machine.Complete(task) })
		})
	}
	// A timer that fires early costs one idle step, which is cheaper than moving it for every message.
	if output.Deadline != 0 && (n.deadline == 0 || output.Deadline < n.deadline) && !n.isClosed {
		n.deadline = output.Deadline
		n.timer.Reset(output.Deadline - now)
	}
	if output.HasLinkChanged {
		n.updateDialersLocked()
	}
	n.waiters = slices.DeleteFunc(n.waiters, (*waiter).notifyIfSatisfied)
}

// waiter is a condition on the state that Network.mutex guards.
type waiter struct {
	isSatisfied func() bool
	done        chan struct{}
}

func (w *waiter) notifyIfSatisfied() bool {
	if !w.isSatisfied() {
		return false
	}
	close(w.done)
	return true
}

// waitUntil returns once isSatisfied, which is called under the mutex after every step, returns true.
func (n *Network) waitUntil(ctx context.Context, isSatisfied func() bool) (err error) {
	added := &waiter{isSatisfied, make(chan struct{})}
	n.step(func(time.Duration) { n.waiters = append(n.waiters, added) })
	select {
	case <-added.done:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-n.lifetime.Done():
		err = ErrClosed
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.waiters = slices.DeleteFunc(n.waiters, func(other *waiter) bool { return other == added })
	return err
}

// watchCommits tells the machine of every new view, and enforces changes of the membership.
func (n *Network) watchCommits(members *membership.Roster, rosterChanged chan struct{}) {
	for {
		view := n.store.AcquireView()
		superseded := view.GetSuperseded()
		view.Release()
		if latest, err := n.members.GetRoster(); err != nil {
			n.logger.Error("membership changes are not enforced", "error", err)
		} else if latest != members {
			n.WithdrawEndedConfirmations()
			concurrent.Signal(rosterChanged)
			members = latest
		}
		n.step(func(time.Duration) {
			n.machine.NotifyCommit()
			n.setMembershipLocked(members)
		})
		select {
		case <-superseded:
		case <-n.lifetime.Done():
			return
		}
	}
}

func (n *Network) setMembershipLocked(members *membership.Roster) {
	if members == n.enforced {
		return
	}
	n.enforced = members
	for _, c := range n.connections {
		n.enforceMembershipLocked(c)
	}
	n.rankServers(n.identity.GetName(), members)
	n.updateDialersLocked()
}

func (n *Network) enforceMembershipLocked(c *connection) {
	c.link.SetBetweenServers(n.isBetweenServersLocked(c.member) && !c.isPeerScoped())
	n.enforceScopeLocked(c)
	// The connection can have been authorized by a newer membership than the watcher has seen.
	if n.enforced.SettingsGeneration < c.authorizedGeneration {
		return
	}
	if err := n.enforced.CheckCredentials(c.Peer); err != nil {
		n.machine.Abort(c.link, fmt.Errorf("%w: %w", membership.ErrRefused, err))
	}
}

// getLogLevel rates the cause of a link's end: links come and go, but bad data needs a person.
func getLogLevel(cause error) slog.Level {
	level := slog.LevelInfo
	for _, serious := range []error{membership.ErrRefused, replication.ErrVersionMismatch, replication.ErrProtocol, replication.ErrScopeFault, disk.ErrFull} {
		if errors.Is(cause, serious) {
			level = slog.LevelWarn
		}
	}
	for _, corruption := range []error{commit.ErrHashMismatch, derive.ErrInvalidCommit, snapshot.ErrInvalid, kv.ErrCorrupt, commit.ErrInvalidSegment} {
		if errors.Is(cause, corruption) {
			level = slog.LevelError
		}
	}
	return level
}

func (n *Network) logDisconnection(member, address string, cause error) {
	n.logger.Log(n.lifetime, getLogLevel(cause), "sync link is down", "member", member, "address", address, "error", cause)
}

// A machine finds these by type assertions.
var _ interface {
	replication.Abbreviator
	replication.SegmentStager
	replication.SegmentStreamer
} = (*statesync.Replica)(nil)
