package history

import (
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// ListRevertSettings returns the settings by which a merge into target records the reverts among commits, which are a
// branch's, oldest first. base holds the commits that the branch has from its node.
func ListRevertSettings(target *store.View, commits []commit.Commit, base causal.Coverer) (settings []commit.Setting, _ error) {
	values := map[string][]byte{}
	for index := range commits {
		for _, setting := range commits[index].Settings {
			if previous, isSet := values[setting.Key]; isSet && (len(previous) == 0) != (len(setting.Value) == 0) {
				delete(values, setting.Key) // the branch has undone its own revert
			} else if isRevertSetting(setting) {
				values[setting.Key] = setting.Value
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		reverted, err := causal.ParseDot(strings.TrimPrefix(key, RevertKeyPrefix))
		if err != nil {
			return nil, err
		}
		revert, err := findRevert(target, reverted)
		if err != nil {
			return nil, err
		}
		if base.Covers(reverted) && revert.IsZero() != (len(values[key]) == 0) {
			settings = append(settings, commit.Setting{Key: key, Value: values[key]})
		}
	}
	return settings, nil
}

func isRevertSetting(setting commit.Setting) bool {
	return strings.HasPrefix(setting.Key, RevertKeyPrefix)
}
