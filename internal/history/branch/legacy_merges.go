package branch

import (
	"encoding/json"
	"errors"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// listMergesUnderOtherIDs returns the merges of format 1 or 2 outside held that the branch's node made of a branch with its name. A refresh
// of those formats gave a branch a new ID, so they are merges of another copy.
func (s source) listMergesUnderOtherIDs(target *store.View, held causal.Coverer) (merges []mergeRecord, err error) {
	scanErr := target.ScanSettings(settingPrefix, func(key string, version store.SettingVersion) {
		if held.Covers(version.Dot) || len(version.Value) == 0 || strings.HasPrefix(key, s.manifest.getSettingPrefix()) {
			return
		}
		record := mergeRecord{commit: version.Dot, clock: version.Clock}
		err = errors.Join(err, json.Unmarshal(version.Value, &record))
		if epoch, _ := target.Store.GetGraph().GetRecord(version.Dot.Epoch); len(record.Tips) == 0 && epoch.Node+"@"+record.Name == s.store.GetOptions().Node {
			merges = append(merges, record)
		}
	})
	return merges, errors.Join(err, scanErr)
}
