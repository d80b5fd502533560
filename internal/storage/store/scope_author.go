package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ScopeAuthorPrefix starts the setting by which a commit says that it, and its node's later commits, were written in the scope that is the value.
// An empty value is that of a full node, which writes one only if its member had joined with a scope before.
const ScopeAuthorPrefix = "scope-author/"

// addScopeAuthorLocked gives a local commit that setting, unless the node's last one has the same value. It fails if the commit was planned in base
// under another scope, whose values it can hold.
func (s *Store) addScopeAuthorLocked(header *commit.Header, base, current *View) error {
	name := ""
	if state := current.GetScope(); state != nil {
		name = state.Name
	}
	if planned := base.GetScope(); planned != nil && planned.Name != name {
		return ErrSerialization
	} else if s.recordedScope != nil && *s.recordedScope == name || s.options.BranchName != "" {
		return nil
	}
	var last SettingVersion
	prefix := ScopeAuthorPrefix + s.options.Node + "/"
	err := current.ScanSettings(prefix, func(_ string, version SettingVersion) {
		if last.isOlderThan(version) {
			last = version
		}
	})
	if s.recordedScope = nil; err != nil {
		return err
	} else if string(last.Value) == name {
		s.recordedScope = &name
		return nil
	}
	header.Settings = slices.DeleteFunc(slices.Clone(header.Settings), func(setting commit.Setting) bool { return strings.HasPrefix(setting.Key, prefix) })
	header.Settings = append(header.Settings, commit.Setting{Key: fmt.Sprint(prefix, header.Dot), Value: []byte(name)})
	return nil
}

// FindAuthorScope returns the scope in which the commit dot was written, or "" if a full node wrote it.
func (v *View) FindAuthorScope(dot causal.Dot) (string, error) {
	var last SettingVersion
	checkReads, path := v.Store.graph.WatchReads(), v.Store.graph.Expand(causal.Vector{dot})
	err := v.ScanSettings(ScopeAuthorPrefix+v.GetNodeName(dot)+"/", func(_ string, version SettingVersion) {
		if path.Covers(version.Dot) && last.isOlderThan(version) {
			last = version
		}
	})
	return string(last.Value), cmp.Or(err, checkReads())
}
