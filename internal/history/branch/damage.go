package branch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
)

// openFailurePrefix starts the node's local key of the finding with which a branch has failed to open. Its ID follows.
const openFailurePrefix = "branch/open-failure/"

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

// IsDiskStalled is disk.Guard.IsStalled for any branch.
func (m *Manager) IsDiskStalled() bool {
	return slices.ContainsFunc(m.listManifests(), func(described manifest) bool {
		guard, wasOpened := m.guardsByID.Load(described.ID)
		return wasOpened && guard.(*disk.Guard).IsStalled()
	})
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
	for _, name := range m.listNames() {
		handle, err := m.Acquire(name)
		if err == nil {
			err = handle.GetStore().CheckFiles(ctx)
			handle.Release()
		}
		if err != nil && !errors.Is(err, damage.ErrDamaged) && !errors.Is(err, history.ErrNotFound) {
			return err
		}
	}
	return nil
}

// loadFindings returns the known damage of a branch that is not open.
func (m *Manager) loadFindings(described manifest) ([]damage.Finding, error) {
	if finding, isMissing := m.directory.findMissingStore(described); isMissing {
		return []damage.Finding{finding}, nil
	}
	encoded, err := m.node.GetLocal(openFailurePrefix + described.ID)
	if err != nil {
		return nil, err
	} else if encoded != nil {
		findings := make([]damage.Finding, 1)
		return findings, json.Unmarshal(encoded, &findings[0])
	}
	return m.directory.getStoreDirectory(described).ReadFindings()
}

// saveOpenFailure stores the encoded finding of a branch that does not open, or removes it if encoded is nil.
func (m *Manager) saveOpenFailure(described manifest, encoded []byte) {
	stored, err := m.node.GetLocal(openFailurePrefix + described.ID)
	if err == nil && !bytes.Equal(stored, encoded) {
		err = m.node.SetLocal(openFailurePrefix+described.ID, encoded, true)
	}
	if err != nil {
		m.node.GetOptions().Logger.Error("recording the damage of a branch failed", "branch", described.Name, "error", err)
	}
}
