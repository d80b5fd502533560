package peer

import (
	"errors"
	"log/slog"
	"math"
	"strings"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
)

// syncStatusKey is the local key of the last SyncStatus.
const syncStatusKey = "peer/sync-status"

// The values of SyncStatus.State.
const (
	StateComplete    = "complete"    // connected, and no link has a backlog
	StateSyncing     = "syncing"     // connected, with a backlog
	StateInterrupted = "interrupted" // not connected after a backlog, or a download is unfinished that no link continues
	StateOffline     = "offline"     // not connected
)

// The values of SyncProblem.Code.
const (
	ProblemRevoked         = "revoked"
	ProblemUpgradeThisNode = "upgrade_this_node"
	ProblemUpgradePeer     = "upgrade_peer"
	ProblemUploadOnly      = "upload_only"
	ProblemOriginalRunning = "original_running"
	ProblemFailed          = "failed"
)

// SyncStatus summarizes the working links or, if there are none, the last ones. It outlasts the process.
type SyncStatus struct {
	State string `json:"state"`
	// CompleteAsOf is the last time of which this node and its peers show all that the others did.
	CompleteAsOf time.Time `json:"complete_as_of,omitzero"`
	// LagSeconds is how long ago a connected peer announced the oldest commit that this node does not show.
	LagSeconds int64            `json:"lag_seconds"`
	Sending    TransferProgress `json:"sending"`
	Receiving  TransferProgress `json:"receiving"`
	Problem    *SyncProblem     `json:"problem,omitempty"`
}

// TransferProgress is the backlog of one direction.
type TransferProgress struct {
	RemainingCommits int64 `json:"remaining_commits"`
	DoneBytes        int64 `json:"done_bytes"`
	// TotalBytes is an estimate. It and SecondsLeft are zero if unknown.
	TotalBytes  int64 `json:"total_bytes"`
	SecondsLeft int64 `json:"seconds_left,omitempty"`
}

// SyncProblem is why the last connection that this node dialled failed, unless the network was the cause.
type SyncProblem struct {
	Code    string `json:"code"`
	Member  string `json:"member"`
	Message string `json:"message"`
}

// syncTracker is the part of a Network that maintains the SyncStatus.
type syncTracker struct {
	syncStatus                 SyncStatus
	completeAsOf               time.Duration // syncStatus.CompleteAsOf since Network.startedAt, or zero
	sendingRate, receivingRate rateMeter
	// awaited has, by member, the commits of an unfinished download. The slices are immutable.
	awaited map[string][]causal.Dot
	versionTracker
}

// rateMeter is a moving average of the growth of a byte count.
type rateMeter struct {
	sampledAt      time.Duration
	byteCount      int64
	bytes, seconds float64
}

func (r *rateMeter) addSample(now time.Duration, byteCount int64) {
	const decay = 0.9
	if r.byteCount == 0 || byteCount < r.byteCount {
		r.bytes, r.seconds = 0, 0
	} else {
		r.bytes, r.seconds = decay*r.bytes+float64(byteCount-r.byteCount), decay*r.seconds+(now-r.sampledAt).Seconds()
	}
	r.sampledAt, r.byteCount = now, byteCount
}

// summarizeBacklogs adds the bytes of several links. Their commits overlap, so it takes the largest count.
func summarizeBacklogs(backlogs []replication.Backlog, rate rateMeter) (summary TransferProgress) {
	remainingBytes, isSizeUnknown := int64(0), false
	for _, backlog := range backlogs {
		summary.RemainingCommits, summary.DoneBytes = max(summary.RemainingCommits, backlog.CommitCount), summary.DoneBytes+backlog.DoneBytes
		remainingBytes, isSizeUnknown = remainingBytes+backlog.RemainingBytes, isSizeUnknown || backlog.IsSizeUnknown
	}
	if isSizeUnknown {
		return summary
	}
	if summary.TotalBytes = summary.DoneBytes + remainingBytes; rate.bytes >= 1 {
		summary.SecondsLeft = int64(math.Ceil(float64(remainingBytes) * rate.seconds / rate.bytes))
	}
	return summary
}

// GetSyncStatus returns the current SyncStatus.
func (n *Network) GetSyncStatus() SyncStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updateSyncStatusLocked()
	status := n.syncStatus
	status.LagSeconds = int64(n.machine.GetLag(time.Since(n.startedAt)).Seconds())
	if status.State == StateSyncing && status.Problem != nil && status.Problem.Code != ProblemFailed && status.Problem.Code != ProblemUploadOnly {
		status.Problem = nil
	}
	if refusal := n.store.GetCommitRefusal(); refusal != nil {
		status.Problem = &SyncProblem{Code: ProblemOriginalRunning, Member: n.identity.GetName(), Message: refusal.Error()}
	} else if problem := n.findVersionProblemLocked(); problem != nil && (status.Problem == nil || status.Problem.Code != ProblemRevoked) {
		status.Problem = problem
	} else if status.Problem == nil {
		status.Problem = n.findRelayProblemLocked()
	}
	return status
}

// updateSyncStatusLocked must be called before an ended link leaves n.connections.
func (n *Network) updateSyncStatusLocked() {
	var working, failed []replication.Progress
	for link, c := range n.connections {
		switch {
		case !link.IsCompared() || c.obsolescence != nil: // the latter never completes
		case link.IsResponsive():
			working = append(working, link.GetProgress())
		default:
			failed = append(failed, link.GetProgress())
		}
	}
	status, previous, awaitedCount := &n.syncStatus, n.syncStatus, n.updateAwaitedLocked()
	if len(working) > 0 {
		n.summarizeLinksLocked(working)
		if status.State == StateComplete {
			status.Problem = nil
		}
	} else {
		if len(failed) > 0 {
			n.summarizeLinksLocked(failed)
		}
		status.markDisconnected()
	}
	if uploadsOnly := n.updateUploadOnlyProblemLocked(len(working) > 0); awaitedCount > 0 || uploadsOnly {
		status.CompleteAsOf, status.Receiving.RemainingCommits = previous.CompleteAsOf, max(status.Receiving.RemainingCommits, awaitedCount)
		if status.State != StateSyncing {
			status.State = StateInterrupted
		}
	}
	if len(working) > 0 && n.findVersionProblemLocked() != nil {
		if status.CompleteAsOf = previous.CompleteAsOf; status.State == StateComplete {
			status.State = StateInterrupted
		}
	}
	if status.State != previous.State {
		concurrent.Signal(n.stateChanged)
	}
}

// updateUploadOnlyProblemLocked reports whether this node only uploads, or did so on its last link, whose sync was therefore not complete.
func (n *Network) updateUploadOnlyProblemLocked(hasWorkingLink bool) bool {
	status := &n.syncStatus
	problem, isRecorded := n.findUploadOnlyProblemLocked(), status.Problem != nil && status.Problem.Code == ProblemUploadOnly
	if !hasWorkingLink {
		if isRecorded && n.scopeReplica.GetLastSource() == status.Problem.Member { // it has downloaded since, as by a bundle
			status.Problem, isRecorded = nil, false
		}
		return isRecorded
	} else if isRecorded || problem != nil && (status.Problem == nil || status.Problem.Code == ProblemFailed) {
		status.Problem = problem
	}
	return problem != nil
}

func (s *SyncStatus) markDisconnected() {
	s.Sending.SecondsLeft, s.Receiving.SecondsLeft = 0, 0
	if s.State == StateSyncing || s.State == StateInterrupted {
		s.State = StateInterrupted
	} else {
		s.State = StateOffline
	}
}

func (n *Network) summarizeLinksLocked(links []replication.Progress) {
	status, completeAsOf := &n.syncStatus, links[0].CompleteAsOf
	var sending, receiving []replication.Backlog
	status.State = StateComplete
	for _, link := range links {
		sending, receiving = append(sending, link.Sending), append(receiving, link.Receiving)
		if completeAsOf = min(completeAsOf, link.CompleteAsOf); !link.IsComplete {
			status.State = StateSyncing
		}
	}
	status.Sending, status.Receiving = summarizeBacklogs(sending, n.sendingRate), summarizeBacklogs(receiving, n.receivingRate)
	if valueState := n.getValueStateLocked(); valueState != "" {
		if status.State == StateComplete {
			status.State = valueState
		}
		return
	}
	// Converting once keeps a later sleep, during which the monotonic clock stops, from moving the time.
	if completeAsOf > n.completeAsOf {
		n.completeAsOf, status.CompleteAsOf = completeAsOf, n.wallClock.convertInstant(completeAsOf)
	}
}

// isRevocation reports whether a peer has refused this node as revoked.
func isRevocation(cause error) bool {
	return errors.Is(cause, transport.ErrRefusedByPeer) && strings.Contains(cause.Error(), "revoked;")
}

// recordProblem takes the error that ended an outbound connection or its handshake.
func (n *Network) recordProblem(member string, cause error) {
	problem := &SyncProblem{Code: ProblemFailed, Member: member, Message: cause.Error()}
	mismatch, isMismatch := errors.AsType[*transport.VersionError](cause)
	_, isPeerOutdated := errors.AsType[*outdatedPeerError](cause)
	switch {
	case isPeerOutdated:
		problem.Code = ProblemUpgradePeer
	case isMismatch:
		problem = describeMismatch(mismatch)
	case isRevocation(cause):
		problem.Code = ProblemRevoked
	case errors.Is(cause, replication.ErrClosedByPeer) && strings.Contains(problem.Message, disk.ErrFull.Error()):
	case getLogLevel(cause) == slog.LevelInfo:
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.syncStatus.Problem; previous == nil || previous.Code != problem.Code {
		concurrent.Signal(n.stateChanged)
	}
	if n.syncStatus.Problem = problem; isMismatch {
		n.recordRefusalLocked(problem)
	}
}

func (n *Network) saveSyncStatus() error {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	status := n.GetSyncStatus()
	if status.Problem != nil && status.Problem.Code == ProblemOriginalRunning {
		status.Problem = nil // the next start looks again
	}
	if status == n.savedSyncStatus {
		return nil
	}
	n.savedSyncStatus = status
	return localstate.Save(n.store, syncStatusKey, status)
}
