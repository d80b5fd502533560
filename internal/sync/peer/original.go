package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/transport"
)

// A served backup is a restore, and replaces its original. If the original still runs, the backup is a drill or a mistake, and must not
// act in its name. It then commits nothing, which includes its address, until a later start finds no original.

// restoreKey is the local key of a restoreRecord.
const restoreKey = "peer/restore"

// restoreRecord says whether a process looks for its original.
type restoreRecord struct {
	// IsPending is set until a serving process has recovered without meeting the original. ProcessID is of that process, which goes on looking.
	IsPending bool   `json:"pending,omitempty"`
	ProcessID uint64 `json:"process,omitempty"`
	// Evidence, unless empty, says where the original was met last.
	Evidence string `json:"evidence,omitempty"`
}

// process is the Uptime.ProcessID and IsRestoring of a greeting.
type process struct {
	ID          uint64 `json:"id"`
	IsRestoring bool   `json:"restoring,omitempty"`
}

func (g *greeting) getProcess() process { return process{g.Uptime.ProcessID, g.IsRestoring} }

// RecordBackup makes the next Start with a listener look for the original of target.
func RecordBackup(target *store.Store) error {
	return localstate.Save(target, restoreKey, restoreRecord{IsPending: true})
}

func (n *Network) refuseCommits(evidence string) {
	n.store.RefuseCommits(fmt.Sprintf("it is a backup of %s, and the original is still running (%s); to restore, stop the original and restart this node; for a drill, use `meshdb detach`",
		n.identity.GetName(), evidence))
}

// loadRestoreRefusal keeps the commands on a stopped directory from committing, if its last serving process met the original.
func (n *Network) loadRestoreRefusal() error {
	var record restoreRecord
	err := localstate.Load(n.store, restoreKey, &record)
	if record.Evidence != "" && n.listener == nil {
		n.refuseCommits(record.Evidence)
	}
	return err
}

// loadRestoreRecord returns the zero record if it is unreadable, which Start reports.
func (n *Network) loadRestoreRecord() (record restoreRecord) {
	_ = localstate.Load(n.store, restoreKey, &record)
	return record
}

func (n *Network) isLookingForOriginal() bool {
	record := n.loadRestoreRecord()
	return n.listener != nil && (record.IsPending || record.ProcessID == n.store.ReadUptime().ProcessID)
}

// recordOtherProcess takes the evidence that another process runs with this node's key.
func (n *Network) recordOtherProcess(evidence string) {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	if n.store.GetCommitRefusal() == nil && n.isLookingForOriginal() {
		n.refuseCommits(evidence)
		n.logger.Error("refusing writes", "error", errors.Join(n.store.GetCommitRefusal(), localstate.Save(n.store, restoreKey, restoreRecord{IsPending: true, Evidence: evidence})))
	}
}

// finishRestore follows the recovery of a serving node.
func (n *Network) finishRestore() {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	if n.store.GetCommitRefusal() == nil && n.isLookingForOriginal() {
		_ = localstate.Save(n.store, restoreKey, restoreRecord{ProcessID: n.store.ReadUptime().ProcessID}) // after a failure, the next start looks again
	}
}

// probeOwnAddress looks for the original at the address that the backup has for this member.
func (n *Network) probeOwnAddress() {
	address := n.members.GetLoadedRoster().Addresses[n.identity.GetName()]
	if address == "" || !n.isLookingForOriginal() {
		return
	}
	ctx, cancel := context.WithTimeout(n.lifetime, startupConnectTimeout)
	defer cancel()
	opened, err := transport.DialChannel(ctx, n.tlsConfig, address, &n.byteTotals)
	if _, isMismatch := errors.AsType[*transport.VersionError](err); (err == nil || isMismatch) && n.hasOwnKey(opened) {
		n.recordOtherProcess("it answers at " + address)
	}
	if err == nil {
		opened.Close()
	}
}

func (n *Network) hasOwnKey(c *transport.Channel) bool {
	return bytes.Equal(c.Peer.GetLeaf().NodeKey, n.identity.GetPublicKey())
}

// listProcessesLocked returns the greeting's ConnectedProcesses for the peer of c.
func (n *Network) listProcessesLocked(c *connection) (processes []process) {
	for link, other := range n.connections {
		if other.member == c.member && other.peerProcess.ID != 0 && !other.isPeerTemporary && link.IsResponsive() &&
			bytes.Equal(other.Peer.GetLeaf().NodeKey, c.Peer.GetLeaf().NodeKey) && !slices.Contains(processes, other.peerProcess) {
			processes = append(processes, other.peerProcess)
		}
	}
	return processes
}

// checkGreetingForOriginal precedes the messages of c, which can end the recovery.
func (n *Network) checkGreetingForOriginal(c *connection, received greeting) {
	// Once this node has recovered, it is itself the original of each backup that is still restoring.
	canBeOriginal := func(other process) bool {
		return other.ID != n.store.ReadUptime().ProcessID && (!other.IsRestoring || n.loadRestoreRecord().IsPending)
	}
	if n.hasOwnKey(c.Channel) && !received.IsTemporary && canBeOriginal(received.getProcess()) {
		n.recordOtherProcess("it is the peer at " + c.address)
	} else if slices.ContainsFunc(received.ConnectedProcesses, canBeOriginal) {
		n.recordOtherProcess("it is connected to " + c.member)
	}
}
