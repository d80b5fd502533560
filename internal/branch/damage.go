package branch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/damage"
	"meshdb/internal/repair"
)

// listFindings returns the known damage of one branch's store.
type listFindings = func() []damage.Finding

// ListDamage returns the known damage of all branches, without opening any. Files are relative to the branch directory.
func (m *Manager) ListDamage() (findings []damage.Finding) {
	for _, described := range m.listManifests() {
		if list, isKnown := m.findingsByID.Load(described.ID); isKnown {
			for _, finding := range list.(listFindings)() {
				finding.File, finding.Problem = storePrefix+described.ID+"/"+finding.File, "branch "+described.Name+": "+finding.Problem
				findings = append(findings, finding)
			}
		}
	}
	return findings
}

func (m *Manager) listManifests() (manifests []manifest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.branches)) {
		if listed := m.branches[key]; listed.exists {
			manifests = append(manifests, listed.manifest)
		}
	}
	return manifests
}

// CheckFiles is store.Store.CheckFiles for every branch. ListDamage has the result.
func (m *Manager) CheckFiles(ctx context.Context) error {
	err := m.visitBranches(func(handle *Handle) error { return handle.GetStore().CheckFiles(ctx) })
	if errors.Is(err, damage.ErrDamaged) {
		return nil
	}
	return err
}

// Repair repairs the branches, of which none is open, and moves their damaged stores into keptDirectory. It returns
// a report for each damaged one, by name.
func (m *Manager) Repair(ctx context.Context, keptDirectory string) (map[string]repair.Report, error) {
	reports, view := map[string]repair.Report{}, m.node.AcquireView()
	defer view.Release()
	for _, described := range m.listManifests() {
		records, err := described.listMerges(view)
		if err != nil {
			return reports, err
		}
		merges := map[causal.Dot]causal.Dot{}
		for _, record := range records {
			merges[record.Position] = record.commit
		}
		report, err := repair.RepairStore(ctx, repair.Options{
			Store: m.getStoreOptions(described), Branch: &repair.Branch{Node: m.node, Merges: merges}, IsOffline: true,
			KeptDirectory: m.directory.fileSystem.PathJoin(keptDirectory, manifestPrefix+strings.ToLower(described.Name)),
		})
		if err != nil {
			return reports, err
		}
		if len(report.Problems) > 0 {
			reports[described.Name] = report
		}
	}
	return reports, nil
}
