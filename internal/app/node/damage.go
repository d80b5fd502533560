package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/history/branch"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

// DiskStatus describes the damage that a node knows of.
type DiskStatus struct {
	// Damage names files relative to the data directory.
	Damage []damage.Finding `json:"damage"`
	// IsStoreUnreadable means that the node's other figures are those of an empty store.
	IsStoreUnreadable    bool  `json:"store_unreadable"`
	IsDiskStalled        bool  `json:"disk_stalled"`
	AutomaticRepairCount int64 `json:"automatic_repair_count"`
}

// GetDiskStatus returns the state of the node's files, without reading any.
func (n *Node) GetDiskStatus() DiskStatus {
	status := DiskStatus{
		Damage: []damage.Finding{}, IsStoreUnreadable: n.unreadable != nil,
		IsDiskStalled: n.Store.GetDisk().IsStalled() || n.Branches.IsDiskStalled(), AutomaticRepairCount: n.Store.GetDamage().GetRepairCount(),
	}
	addFindings := func(directory string, findings ...damage.Finding) {
		for _, finding := range findings {
			finding.File = path.Join(directory, finding.File)
			status.Damage = append(status.Damage, finding)
		}
	}
	if n.unreadable != nil {
		addFindings(storeDirectoryName, *n.unreadable)
	}
	addFindings(storeDirectoryName, n.Store.GetDamage().ListFindings()...)
	addFindings(branchesDirectoryName, n.Branches.ListDamage()...)
	addFindings("", n.repairFindings...)
	addFindings("", n.listValueFindings()...)
	return status
}

// CheckHealth is CheckReady, except that it also fails while the node needs its operator.
func (n *Node) CheckHealth() error {
	switch status := n.GetDiskStatus(); {
	case len(status.Damage) > 0:
		return status.Damage[0]
	case status.IsDiskStalled:
		return fmt.Errorf("%w: its disk has stalled", readiness.ErrNotReady)
	}
	return n.CheckReady()
}

// CheckFiles verifies the checksums of the node and its branches. GetDiskStatus has the result.
func (n *Node) CheckFiles(ctx context.Context) error {
	return errors.Join(n.checkIdentity(), n.checkKeyring(), n.Store.CheckFiles(ctx), n.Branches.CheckFiles(ctx))
}

// checkIdentity writes the identity again if its file is no longer what the node has loaded.
func (n *Node) checkIdentity() error {
	stored, err := membership.LoadIdentity(n.fileSystem, n.options.Directory)
	if kv.IsResourceError(err) {
		return err
	} else if err == nil && reflect.DeepEqual(stored, n.Identity) {
		return nil
	}
	if err := n.Identity.Save(n.fileSystem, n.options.Directory); err != nil {
		return err
	}
	return n.Store.GetDamage().Resolve("../"+membership.IdentityFileName, "wrote it again from memory")
}

// countRolledBackCommits returns how many of this node's commits only its damaged files hold, at least.
func (n *Node) countRolledBackCommits() (count uint64) {
	for _, finding := range n.GetDiskStatus().Damage {
		if strings.HasPrefix(finding.File, storeDirectoryName+"/") {
			record, _ := n.Store.GetGraph().GetRecord(finding.LastCommit.Epoch)
			count = max(count, finding.LastCommit.Sequence-min(finding.LastCommit.Sequence, record.Last))
		}
	}
	return count
}

// CheckStoreOpen fails if the store is unreadable, so that the node only reports that.
func (n *Node) CheckStoreOpen() error {
	if n.unreadable != nil {
		return *n.unreadable
	}
	return nil
}

// checkOwnCommits fails while damage keeps commits of this node out of its store.
func (n *Node) checkOwnCommits() error {
	for _, finding := range n.Store.GetDamage().ListFindings() {
		if finding.Effect == damage.EffectRolledBack && !n.Store.GetGraph().Covers(finding.LastCommit) {
			return finding
		}
	}
	return n.CheckStoreOpen()
}

// recordMissingStore precedes the creation of a store in place of a lost one. A sync refills it, but only a repair
// salvages the unsent commits on which its branches are based, so a node with branches reports damage until then.
func (n *Node) recordMissingStore() error {
	directory := damage.Directory{FileSystem: n.fileSystem, Path: filepath.Join(n.options.Directory, storeDirectoryName)}
	if !directory.LacksDatabase() {
		return nil
	}
	branchStores, err := branch.ListStores(directory.FileSystem, filepath.Join(n.options.Directory, branchesDirectoryName))
	if err != nil || len(branchStores) == 0 {
		return err
	}
	registry, err := damage.OpenRegistry(directory, n.options.Logger)
	if err := errors.Join(err, n.fileSystem.MkdirAll(directory.Path, 0o700), atomicfile.SyncParent(directory.Path)); err != nil {
		return err
	}
	return registry.Record(damage.Finding{File: ".", Problem: damage.ProblemMissingDatabase, Effect: damage.EffectUnverified})
}

// openSubstituteStore gives a node whose store is unreadable an empty one in memory, and no peers, so that it can
// report the damage without changing a file.
func (n *Node) openSubstituteStore(finding damage.Finding) (err error) {
	n.options.Logger.Error("the store cannot be opened", "error", finding)
	if n.options.SyncListener != nil {
		_ = n.options.SyncListener.Close()
		n.options.SyncListener = closedListener{n.options.SyncListener}
	}
	n.unreadable, n.options.Peers = &finding, nil
	n.Store, err = store.Open(store.Options{Directory: storeDirectoryName, Node: n.Identity.GetName(), IsScoped: n.Identity.IsScoped(), FileSystem: vfs.NewMem(), Logger: n.options.Logger})
	return err
}

// restartServicesAfterDamage follows a startServices that failed on damage. It corrects the store or substitutes it.
// storeCloserCount is the number of closers through that of the store.
func (n *Node) restartServicesAfterDamage(storeCloserCount int) error {
	// Closing a part can fail on the same damage.
	closeFrom := func(index int) {
		_ = closeParts(n.closers[index:])
		n.closers = n.closers[:index]
	}
	closeFrom(storeCloserCount)
	// A Network that has started has closed the listener.
	if checkErr := n.Store.CheckFiles(n.Store.GetLifetime()); kv.IsResourceError(checkErr) {
		return checkErr
	} else if checkErr == nil && n.Network == nil {
		if err := n.startServices(); !kv.IsDamage(err) {
			return err
		}
	}
	finding, isFound := n.Store.GetDamage().Find(damage.EffectReadsFail)
	if finding.Effect = damage.EffectUnreadable; !isFound {
		finding.File, finding.Problem = ".", "the members, accounts or local settings are unreadable"
	}
	closeFrom(storeCloserCount - 1)
	if err := n.openSubstituteStore(finding); err != nil {
		return err
	}
	n.closers = append(n.closers, n.Store.Close)
	return n.startServices()
}

const damagedLogReason = "its write-ahead log is damaged, and needs `meshdb repair`"

// recordLostCommits precedes peer.Start.
func (n *Node) recordLostCommits() error {
	if n.GetDiskStatus().IsStoreUnreadable {
		return nil
	}
	err := n.checkRestore()
	for _, finding := range n.Store.GetDamage().ListFindings() {
		if finding.Effect == damage.EffectRolledBack {
			n.recordRestore(fmt.Sprint(finding.File, " ", finding.Time.UnixMicro()))
		}
	}
	if _, isRolledBack := n.Store.GetDamage().Find(damage.EffectRolledBack); isRolledBack && err == nil {
		return readiness.RecordLostCommits(n.Store, damagedLogReason)
	}
	return err
}

// closedListener is a closed listener that its owner may close again.
type closedListener struct{ net.Listener }

func (closedListener) Close() error { return nil }
