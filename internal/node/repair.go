package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"meshdb/internal/atomicfile"
	"meshdb/internal/branch"
	"meshdb/internal/peer"
	"meshdb/internal/repair"
	"meshdb/internal/store"
)

// keptDirectoryName is the entry of a data directory that holds the stores which Repair has replaced.
const keptDirectoryName = "damaged"

// RepairOptions configures Repair.
type RepairOptions struct {
	// PeerAddress, if not empty, is the sync address of a member to take missing commits from.
	PeerAddress string
	// IsOffline is that of repair.Options.
	IsOffline bool
}

// RepairReport describes the repair of a node, and of each of its damaged branches.
type RepairReport struct {
	repair.Report
	Branches map[string]repair.Report `json:"branches"`
}

// Repair checks the stores of a node, and replaces the damaged ones. It fails with ErrLocked if the node is open.
func Repair(ctx context.Context, options Options, repairOptions RepairOptions) (report RepairReport, err error) {
	if err := CheckDirectory(options.Directory); err != nil {
		return report, err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	identity, err := peer.LoadIdentity(options.Directory)
	if err != nil {
		return report, err
	}
	keptDirectory := filepath.Join(options.Directory, keptDirectoryName, time.Now().UTC().Format("20060102-150405.000"))
	storeRepair := repairOptions.connectToPeer(ctx, identity)
	storeRepair.Store, storeRepair.KeptDirectory = getStoreOptions(options, identity.GetName()), filepath.Join(keptDirectory, storeDirectoryName)
	storeRepair.Store.FileSystem = atomicfile.OperatingSystem
	if report.Report, err = repair.RepairStore(ctx, storeRepair); errors.Is(err, repair.ErrNeedsPeer) {
		return report, fmt.Errorf("%w, so nothing was changed; add --peer HOST:PORT, or --offline to salvage what is usable without them", err)
	} else if err != nil {
		return report, err
	}
	repaired, err := store.Open(storeRepair.Store)
	if err != nil {
		return report, err
	}
	branches, err := branch.OpenManager(repaired, filepath.Join(options.Directory, branchesDirectoryName))
	if err == nil {
		report.Branches, err = branches.Repair(ctx, keptDirectory)
		err = errors.Join(err, branches.Close())
	}
	return report, errors.Join(err, repaired.Close())
}

// connectToPeer returns the options of a repair that concern other nodes.
func (o RepairOptions) connectToPeer(ctx context.Context, identity *peer.Identity) repair.Options {
	options := repair.Options{IsOffline: o.IsOffline, Finish: func(target *store.Store, report *repair.Report) error {
		if len(report.HeldElsewhere) > 0 || report.MayOmitLostCommits && o.PeerAddress == "" {
			return peer.RecordLostCommits(target, "its files were damaged")
		}
		return peer.WithdrawLostCommits(target, damagedLogReason)
	}}
	if o.PeerAddress != "" {
		options.Sync = func(target *store.Store) error {
			network, err := peer.Start(peer.Options{Store: target, Identity: identity, Version: GetVersion()})
			if err != nil {
				return err
			}
			_, err = network.Sync(ctx, o.PeerAddress, nil)
			return errors.Join(err, network.Close())
		}
	}
	return options
}
