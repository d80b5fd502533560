package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/causal"
	"meshdb/internal/recovery/repair"
	"meshdb/internal/storage/damage"
)

// RepairOptions configures Manager.Repair.
type RepairOptions struct {
	// KeptDirectory receives the damaged stores.
	KeptDirectory string
	// IsOffline and AllowsPartialResults are those of repair.Options, and IsNodeIncomplete is that of repair.Branch.
	IsOffline, AllowsPartialResults, IsNodeIncomplete bool
	// RecordReport is called for each damaged branch, before its files change.
	RecordReport func(name string, report repair.Report) error
}

// ListStores returns the stores in the branch directory at path, which need not exist.
func ListStores(fileSystem vfs.FS, path string) (stores []damage.Directory, _ error) {
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		// The name of an unfinished replacement has a suffix.
		if strings.HasPrefix(name, storePrefix) && !strings.Contains(name, ".") {
			stores = append(stores, damage.Directory{FileSystem: fileSystem, Path: fileSystem.PathJoin(path, name)})
		}
	}
	return stores, err
}

// CheckRepairable returns the error of a missing commit with which Repair would fail, and changes no branch.
func (m *Manager) CheckRepairable(ctx context.Context, options RepairOptions) error {
	for _, described := range m.listManifests() {
		if options.IsOffline || !options.IsNodeIncomplete && !described.isUnreadable && described.hasBaseIn(m.node) {
			continue
		}
		described, _, err := m.recoverManifest(ctx, described)
		if err != nil {
			return err
		}
		replacement, err := m.prepareRepair(ctx, described, options)
		if replacement != nil {
			err = replacement.Discard()
		}
		if err != nil {
			return fmt.Errorf("branch %s: %w", described.Name, err)
		}
	}
	return nil
}

// Repair repairs the branches, of which none is open.
func (m *Manager) Repair(ctx context.Context, options RepairOptions) error {
	for _, described := range m.listManifests() {
		repaired, err := m.reserve(ctx, described.Name)
		if err == nil {
			err = m.repairBranch(ctx, repaired, options)
			m.endReservation(repaired)
		}
		if err != nil {
			return fmt.Errorf("branch %s: %w", described.Name, err)
		}
	}
	return nil
}

func (m *Manager) repairBranch(ctx context.Context, repaired *branch, options RepairOptions) error {
	described, isRecovered, err := m.recoverManifest(ctx, repaired.manifest)
	if err != nil {
		return err
	}
	if isRecovered {
		report := repair.NewReport()
		report.Problems = append(report.Problems, "its manifest was written again from its store, without the account that created it")
		if err := options.RecordReport(described.Name, report); err != nil {
			return err
		}
		if err := m.directory.writeManifest(described); err != nil {
			return err
		}
		m.setManifest(repaired, described, true)
	}
	replacement, err := m.prepareRepair(ctx, described, options)
	switch {
	case err != nil, replacement == nil:
	case replacement.HasNewBase:
		err = m.refreshFromReplacement(ctx, repaired, replacement, options)
	default:
		if err := options.RecordReport(described.Name, replacement.Report); err != nil {
			return errors.Join(err, replacement.Discard())
		}
		err = replacement.Install()
	}
	if err == nil {
		m.findingsByID.Delete(described.ID)
		m.saveOpenFailure(described, nil)
	}
	return err
}

func (m *Manager) prepareRepair(ctx context.Context, described manifest, options RepairOptions) (*repair.Replacement, error) {
	view := m.node.AcquireView()
	defer view.Release()
	records, err := described.listMerges(view)
	if err != nil {
		return nil, err
	}
	merges := map[causal.Dot]causal.Vector{}
	slices.SortFunc(records, func(left, right mergeRecord) int { return cmp.Compare(left.clock, right.clock) })
	merged, unmergedTips := causal.Coverage{}, slices.Clone(described.CarriedTips)
	for _, record := range records {
		merges[record.commit] = append(record.Tips, record.Position)
		for _, tip := range merges[record.commit] {
			merged.Add(tip)
		}
		// No record lists the carrier, which is merged with the last of the commits that it stands for.
		if len(unmergedTips) > 0 && !described.Carrier.IsZero() {
			if unmergedTips = slices.DeleteFunc(unmergedTips, merged.Covers); len(unmergedTips) == 0 {
				merges[record.commit] = append(merges[record.commit], described.Carrier)
			}
		}
	}
	return repair.Prepare(ctx, repair.Options{
		Store: m.getStoreOptions(described), IsOffline: options.IsOffline, AllowsPartialResults: options.AllowsPartialResults,
		Branch:        &repair.Branch{Node: m.node, IsNodeIncomplete: options.IsNodeIncomplete, Base: described.Base, Merges: merges},
		KeptDirectory: m.directory.fileSystem.PathJoin(options.KeptDirectory, manifestPrefix+strings.ToLower(described.Name)),
	})
}

// refreshFromReplacement gives a branch the unmerged work of replacement, which it discards. The replacement cannot
// become the branch: a merge would take the node's later commits in it for ones that the branch's authors had seen.
func (m *Manager) refreshFromReplacement(ctx context.Context, repaired *branch, replacement *repair.Replacement, options RepairOptions) error {
	previous, report := repaired.manifest, replacement.Report
	rebuilt := source{manifest: previous, store: replacement.Store, original: replacement.Original, keepsLocalRows: true}
	rebuilt.manifest.Base = slices.DeleteFunc(slices.Clone(previous.Base), func(head causal.Dot) bool { return !m.node.GetGraph().Covers(head) })
	described, carrier, err := m.createRefreshedStore(ctx, rebuilt)
	if err = errors.Join(err, replacement.Discard()); err != nil {
		return err
	}
	// A backup of the branch knows its commits by their original IDs, and has those that were lost.
	tips := causal.Coverage{}
	isLossless := report.IsLossless()
	for index := range report.Rewritten {
		if report.Rewritten[index].Commit = carrier; isLossless {
			tips.Add(report.Rewritten[index].Original)
		}
	}
	described.CarriedTips = append(described.CarriedTips, tips.ListTips()...)
	for _, missing := range report.HeldElsewhere {
		described.AwaitedCommits = append(described.AwaitedCommits, missing.Last)
	}
	if err := errors.Join(options.RecordReport(previous.Name, report), m.directory.getStoreDirectory(previous).KeepCopy(report.KeptDirectory)); err != nil {
		return errors.Join(err, m.directory.removeStore(described))
	}
	if err := m.directory.writeManifest(described); err != nil {
		return err
	}
	m.setManifest(repaired, described, true)
	return m.directory.removeStore(previous)
}

// refreshIfBaseReturned refreshes an unused branch once its node holds the AwaitedCommits. After a failure, the next call tries again.
func (m *Manager) refreshIfBaseReturned(name string) {
	m.mutex.Lock()
	var awaited []causal.Dot
	if found := m.branches[strings.ToLower(name)]; found != nil && found.handleCount == 0 && !found.isReserved {
		awaited = found.manifest.AwaitedCommits
	}
	m.mutex.Unlock()
	if len(awaited) == 0 || len(m.node.GetGaps()) > 0 || slices.ContainsFunc(awaited, func(dot causal.Dot) bool { return !m.node.GetGraph().Covers(dot) }) {
		return
	}
	if _, err := m.refreshBranch(m.node.GetLifetime(), name, true); err != nil {
		m.node.GetOptions().Logger.Error("refreshing a repaired branch failed", "branch", name, "error", err)
	}
}
