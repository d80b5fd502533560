package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/history/branch"
	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/scopelink"
)

// keptDirectoryName is the entry of a data directory that holds the stores which Repair has replaced.
const keptDirectoryName = "damaged"

// RepairOptions configures Repair.
type RepairOptions struct {
	// PeerAddress, if not empty, is the sync address of a member to take missing commits from.
	PeerAddress string
	// These are those of repair.Options.
	IsOffline, AllowsPartialResults bool
}

// nodeRepair is one run of Repair.
type nodeRepair struct {
	RepairOptions
	ctx          context.Context
	fileSystem   vfs.FS
	directory    string
	identity     *membership.Identity
	storeOptions store.Options
	branches     branch.RepairOptions
	report       RepairReport
}

// Repair checks the stores of a node, and replaces the damaged ones. It fails with ErrLocked if the node is open.
//
// It passes the result to showReport, also if it fails after a replacement. Until showReport has succeeded, the node
// reports damage, and the next Repair includes the result in its own.
func Repair(ctx context.Context, options Options, repairOptions RepairOptions, showReport func(RepairReport) error) (err error) {
	if err := CheckDirectory(options.Directory); err != nil {
		return err
	}
	keys, unlock, err := openDirectory(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	r := &nodeRepair{RepairOptions: repairOptions, ctx: ctx, fileSystem: getFileSystem(keys), directory: options.Directory}
	if r.identity, err = membership.LoadIdentity(r.fileSystem, options.Directory); err != nil {
		return err
	}
	if err := markFormat1Backup(options.Directory); err != nil {
		return err
	}
	if r.report, err = loadRepairReport(r.fileSystem, options.Directory); err != nil {
		return err
	}
	r.storeOptions = getStoreOptions(options, r.fileSystem, r.identity)
	r.branches = branch.RepairOptions{
		KeptDirectory: filepath.Join(options.Directory, keptDirectoryName, time.Now().UTC().Format("20060102-150405.000")),
		IsOffline:     repairOptions.IsOffline, AllowsPartialResults: repairOptions.AllowsPartialResults, RecordReport: r.recordBranchReport,
	}
	if err = r.repairStore(); err != nil {
		return r.explainMissingCommits(err, "nothing was changed")
	}
	if err = r.explainMissingCommits(r.repairBranches(), "the branch was not changed"); err != nil && !r.report.hasProblems() {
		if version := r.report.MigratedFromFormat; version != 0 {
			return fmt.Errorf("after migrating the node from format %d: %w", version, err)
		}
		return err
	}
	removeLostPins, valueErr := r.findLostValues()
	if showErr := showReport(r.report); showErr != nil {
		return errors.Join(err, showErr)
	}
	return errors.Join(err, valueErr, removeLostPins(), removeRepairReport(options.Directory))
}

// explainMissingCommits adds the next step to repair.ErrNeedsPeer and repair.ErrPartialResult.
func (r *nodeRepair) explainMissingCommits(err error, consequence string) error {
	if errors.Is(err, repair.ErrPartialResult) {
		return fmt.Errorf("%w, so %s; name a --peer that has received it, or add --allow-partial to accept these results", err, consequence)
	} else if !errors.Is(err, repair.ErrNeedsPeer) {
		return err
	}
	remedy := "add --peer HOST:PORT, or"
	if r.PeerAddress != "" {
		remedy = fmt.Sprintf("%s lacks them, so name another --peer, or add", r.PeerAddress)
	}
	return fmt.Errorf("%w, so %s; %s --offline to salvage what is usable without them", err, consequence, remedy)
}

func (r *nodeRepair) repairStore() error {
	branchStores, err := branch.ListStores(r.fileSystem, filepath.Join(r.directory, branchesDirectoryName))
	if err != nil {
		return err
	}
	options := repair.Options{
		Store: r.storeOptions, KeptDirectory: filepath.Join(r.branches.KeptDirectory, storeDirectoryName), BranchStores: branchStores,
		IsOffline: r.IsOffline, AllowsPartialResults: r.AllowsPartialResults,
	}
	if r.PeerAddress != "" {
		options.Sync, options.QueryHeld, options.DeliverSealedCopies = r.syncWithPeer, r.queryHeld, r.deliverSealedCopies
	}
	replacement, err := repair.Prepare(r.ctx, options)
	if replacement == nil {
		return err
	}
	if err := r.finishReplacement(replacement); err != nil {
		return errors.Join(err, replacement.Discard())
	}
	return replacement.Install()
}

// finishReplacement does all that must precede the installation of replacement.
func (r *nodeRepair) finishReplacement(replacement *repair.Replacement) error {
	report, target := replacement.Report, replacement.Store
	r.branches.IsNodeIncomplete = report.IsIncomplete()
	err := r.useBranches(target, func(manager *branch.Manager) error { return manager.CheckRepairable(r.ctx, r.branches) })
	if err == nil && replacement.HasNewBase && replacement.InitialFormatVersion == 1 {
		err = accounts.RecordFormat1Commits(target, replacement.Original)
	}
	switch {
	case err != nil:
	case report.IsIncomplete() || report.MayOmitLostCommits && r.PeerAddress == "":
		var missing []causal.Dot
		for _, commits := range report.HeldElsewhere {
			missing = append(missing, commits.Last)
		}
		err = readiness.RecordLostCommits(target, "its files were damaged", missing...)
	default:
		err = readiness.WithdrawLostCommits(target, damagedLogReason)
	}
	// The salvaged cursors can be older than the keys in use.
	if err := errors.Join(err, autoincrement.AbandonRanges(target)); err != nil {
		return err
	}
	report.AddEarlier(r.report.Report)
	r.report.Report = report
	return r.report.save(r.fileSystem, r.directory)
}

func (r *nodeRepair) repairBranches() error {
	repaired, err := store.Open(r.storeOptions)
	if err != nil {
		return err
	}
	r.report.MigratedFromFormat = max(r.report.MigratedFromFormat, repaired.GetMigratedFormatVersion())
	err = r.useBranches(repaired, func(manager *branch.Manager) error {
		err := manager.Repair(r.ctx, r.branches)
		// A node that needed no repair has not synced yet.
		if r.PeerAddress != "" && (errors.Is(err, repair.ErrNeedsPeer) || errors.Is(err, commitlog.ErrHistoryPending)) {
			if err = r.syncWithPeer(repaired); err == nil {
				err = manager.Repair(r.ctx, r.branches)
			}
		}
		return err
	})
	return errors.Join(err, repaired.Close())
}

func (r *nodeRepair) useBranches(node *store.Store, use func(*branch.Manager) error) error {
	manager, err := branch.OpenManager(node, filepath.Join(r.directory, branchesDirectoryName))
	if err != nil {
		return err
	}
	return errors.Join(use(manager), manager.Close())
}

func (r *nodeRepair) recordBranchReport(name string, report repair.Report) error {
	if earlier, isListed := r.report.Branches[name]; isListed {
		report.AddEarlier(earlier)
	}
	r.report.Branches[name] = report
	return r.report.save(r.fileSystem, r.directory)
}

func (r *nodeRepair) syncWithPeer(target *store.Store) error {
	network, err := peer.Start(peer.Options{Store: target, Identity: r.identity, Version: GetVersion(), IsTemporary: true})
	if err != nil {
		return err
	}
	_, err = network.Sync(r.ctx, r.PeerAddress, nil)
	return errors.Join(err, network.Close())
}

func (r *nodeRepair) queryHeld(epochs []causal.Epoch) (held scopelink.HeldCommits, _ error) {
	err := r.useTemporaryNetwork(nil, func(network *peer.Network) (err error) {
		held, err = network.QueryHeld(r.ctx, r.PeerAddress, epochs)
		return err
	})
	return held, err
}

func (r *nodeRepair) deliverSealedCopies(localValues map[string][]byte) error {
	return r.useTemporaryNetwork(localValues, func(network *peer.Network) error { return network.DeliverSealedCopies(r.ctx, r.PeerAddress) })
}

// useTemporaryNetwork connects with a store that has only localValues, because the damaged one may not open.
func (r *nodeRepair) useTemporaryNetwork(localValues map[string][]byte, use func(*peer.Network) error) (err error) {
	options := r.storeOptions
	options.Directory, options.FileSystem = storeDirectoryName, vfs.NewMem()
	temporary, err := store.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, temporary.Close()) }()
	for key, value := range localValues {
		if err := temporary.SetLocal(key, value, false); err != nil {
			return err
		}
	}
	network, err := peer.Start(peer.Options{Store: temporary, Identity: r.identity, Version: GetVersion(), IsTemporary: true})
	if err != nil {
		return err
	}
	return errors.Join(use(network), network.Close())
}
