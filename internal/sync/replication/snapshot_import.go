package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/snapshot"
)

// snapshotImport is the one snapshot that a node receives at a time. It is outside the order of requests:
// it depends on none, and reserves no commit, so a slow snapshot delays no other link.
type snapshotImport struct {
	link      *Link
	requestID uint64 // zero until the request is sent
	assembly
	chunks [][]byte
	// staged has the snapshots of earlier imports. They can omit commits that a power loss or a restore has taken from this node since.
	staged    []snapshot.Progress
	isBusy    bool // a task is running
	isStopped bool // no further chunk is accepted
	// changedAt is when the current chunk began to arrive, or else when the previous one ended or the import started.
	changedAt time.Duration
}

// getWaitStart gives the sender time for its next chunk, since a scan of unchanged rows advances without sending much.
func (i *snapshotImport) getWaitStart() time.Duration {
	if i.item == nil {
		return i.changedAt + chunkTimeout
	}
	return i.changedAt
}

func (i *snapshotImport) canMoveTo(other *Link) bool {
	return other.requester.isUsable() && !other.scopeExchange.isActive() &&
		(other.requester.needsSnapshot || other.peerSet.hasUnlistedCommits() || other.machine.local.IsEmpty()) &&
		len(other.requester.listOffered()) > 0
}

func (i *snapshotImport) receiveData(data *Data) error {
	isFirstData := i.item == nil
	chunk, err := i.link.receiver.assembleItem(&i.assembly, data)
	if isFirstData || chunk != nil {
		i.changedAt = i.link.machine.now
	}
	if chunk != nil {
		i.chunks = append(i.chunks, chunk)
		i.link.receiver.addBufferedBytes(len(chunk))
	}
	return err
}

func (i *snapshotImport) isReceivingFrom(link *Link) bool {
	return i != nil && i.link == link && !i.isStopped
}

func (i *snapshotImport) stopReceiving() {
	if i.isStopped {
		return
	}
	if i.isStopped = true; i.requestID != 0 {
		i.link.receiver.keepPartialItem(&i.assembly)
		i.link.send(&Cancel{ID: i.requestID})
	}
}

// startImport requests a snapshot, unless a crash left one that only needs to be joined.
func (m *Machine) startImport(link *Link) {
	m.abandonUnanswered(link)
	m.backfill.stopReceiving()
	link.requester.startTransfer()
	started := &snapshotImport{link: link, isBusy: true, changedAt: m.now}
	m.snapshotImport, link.requester.needsSnapshot = started, true
	var staged []snapshot.Progress
	var parts []snapshot.Part
	sender := snapshot.Sender{Coverage: link.peerSet.getPeerSet(), HasPendingHistory: len(link.peerHistory.peerGaps) > 0}
	m.startTask(func(context.Context) {
		staged, parts = m.replica.ListStagedSnapshots(), m.replica.ListSnapshotParts(sender)
	}, func() {
		started.isBusy, started.staged = false, staged
		if index := slices.IndexFunc(staged, func(progress snapshot.Progress) bool { return progress.IsComplete }); index >= 0 {
			m.joinSnapshot(staged[index].ID)
		} else if !started.isStopped {
			m.lastRequestID++
			started.requestID = m.lastRequestID
			link.flushAnnouncement() // the peer exports for what it knows this node to hold
			link.send(&SnapshotRequest{
				ID: started.requestID, Staged: staged, Parts: parts, NeedsFullKeys: m.replica.NeedsFullKeys(), Resume: link.receiver.getResumePoint(&started.assembly),
			})
		}
	})
}

func (m *Machine) scheduleStaging() {
	current := m.snapshotImport
	if current == nil || current.isBusy {
		return
	}
	if len(current.chunks) == 0 {
		if current.isStopped {
			m.endImport(nil)
		}
		return
	}
	chunk := current.chunks[0]
	current.chunks, current.isBusy = slices.Delete(current.chunks, 0, 1), true
	current.link.receiver.addBufferedBytes(-len(chunk))
	var progress snapshot.Progress
	var err error
	m.startTask(func(context.Context) { progress, err = m.replica.StageSnapshotChunk(chunk) }, func() {
		current.isBusy = false
		if err != nil {
			m.endImport(err)
		} else if progress.IsComplete {
			m.joinSnapshot(progress.ID)
		}
	})
}

func (m *Machine) joinSnapshot(id snapshot.ID) {
	current := m.snapshotImport
	current.stopReceiving()
	current.isBusy = true
	isResumed := slices.ContainsFunc(current.staged, func(earlier snapshot.Progress) bool { return earlier.ID.GetTransferID() == id.GetTransferID() })
	var result snapshot.JoinResult
	var err error
	m.startTask(func(ctx context.Context) {
		if result, err = m.replica.ApplySnapshot(ctx, id); errors.Is(err, snapshot.ErrInvalid) || errors.Is(err, commit.ErrHashMismatch) {
			if errors.Is(err, snapshot.ErrKeyMismatch) || isResumed && errors.Is(err, snapshot.ErrInvalid) {
				err = nil // the link requests the rows again, with their keys or for the present commits
			}
			err = errors.Join(err, m.replica.DiscardSnapshot(id))
		}
	}, func() {
		current.link.addCounts(Counts{Received: int64(result.CommitCount)})
		for _, link := range m.links {
			link.requester.needsSnapshot = false
		}
		m.refresh()
		m.endImport(err)
	})
}

func (m *Machine) endImport(cause error) {
	ended := m.snapshotImport
	for _, chunk := range ended.chunks {
		ended.link.receiver.addBufferedBytes(-len(chunk))
	}
	if cause != nil {
		m.failReceiving(ended.link, fmt.Errorf("importing a snapshot from %s: %w", ended.link.options.Member, cause))
	}
	m.snapshotImport = nil
	for _, link := range m.links {
		link.requester.mayOffer = true
	}
}
