package branch

import (
	"context"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// recoverManifest returns described if it names a store. Otherwise it looks for the branch's store among those that no
// manifest names, and returns a manifest for that.
func (m *Manager) recoverManifest(ctx context.Context, described manifest) (_ manifest, isRecovered bool, _ error) {
	if _, isMissing := m.directory.findMissingStore(described); !isMissing {
		return described, false, nil
	}
	stores, err := ListStores(m.directory.fileSystem, m.directory.path)
	if err != nil {
		return described, false, err
	}
	best, bestCommitCount := described, int64(-1)
	for _, candidate := range stores {
		if slices.ContainsFunc(m.listManifests(), func(other manifest) bool { return m.directory.getStorePath(other) == candidate.Path }) {
			continue
		}
		recovered, commitCount, err := m.describeStore(ctx, candidate, described)
		if err != nil {
			return described, false, err
		} else if commitCount > bestCommitCount {
			best, bestCommitCount = recovered, commitCount
		}
	}
	best.isUnreadable = false
	return best, described.isUnreadable || bestCommitCount >= 0, nil
}

// describeStore returns the manifest that candidate has as the store of described, and the number of the branch's own
// commits in it. That is -1 if it is the store of another branch.
func (m *Manager) describeStore(ctx context.Context, candidate damage.Directory, described manifest) (_ manifest, commitCount int64, _ error) {
	records := causal.Records{}
	err := kv.ScanDamaged(ctx, candidate, func(target kv.Space, key, value []byte) {
		if target != kv.EpochSpace {
			return
		}
		if record, err := epochstore.DecodeRecord(key, value); err == nil && record.Last > records[record.Epoch].Last {
			records[record.Epoch] = record.EpochRecord
		}
	})
	if err != nil {
		return described, -1, err
	}
	own := causal.Coverage{}
	for epoch, record := range records {
		if _, name, isOwn := strings.Cut(record.Node, "@"); isOwn && !strings.EqualFold(name, described.Name) {
			return described, -1, nil
		} else if isOwn {
			described.Name, own[epoch], commitCount = name, record.Last, commitCount+int64(record.Last)
			delete(records, epoch)
		}
	}
	described.ID, described.Base = strings.TrimPrefix(m.directory.fileSystem.PathBase(candidate.Path), storePrefix), records.GetVector()
	if described.BaseTime.IsZero() {
		described.BaseTime = newManifest(described.Name, m.node.GetOptions().Now()).BaseTime
	}
	view := m.node.AcquireView()
	defer view.Release()
	err = view.ScanSettings(settingPrefix, func(key string, _ store.SettingVersion) {
		firstID, id, _ := strings.Cut(strings.TrimPrefix(key, settingPrefix), "/")
		if position, err := causal.ParseDot(id); err == nil && own[position.Epoch] > 0 && firstID != described.ID {
			described.FirstID = firstID
		}
	})
	return described, commitCount, err
}
