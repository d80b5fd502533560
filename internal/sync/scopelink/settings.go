package scopelink

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/snapshot"
)

// This file is the allow-list of the settings that a scoped node receives.

// settingsCache holds the last selection of each scope.
type settingsCache struct {
	mutex   sync.Mutex
	roster  *membership.Roster
	byScope map[string][]snapshot.Setting
}

// selectSettings returns the settings of view that the nodes of a scope hold. The caller must not modify them.
func (r *Replica) selectSettings(view *store.View, scopeName string) (selected []snapshot.Setting, _ error) {
	roster, err := r.Members.GetRosterOf(view)
	if err != nil {
		return nil, err
	}
	cache := &r.settings
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.roster != roster {
		cache.roster, cache.byScope = roster, map[string][]snapshot.Setting{}
	} else if cached := cache.byScope[scopeName]; cached != nil {
		return cached, nil
	}
	isAllowed := r.listAllowedKeys(roster, scopeName)
	for _, prefix := range append(membership.ListSettingPrefixes(), autoincrement.ClaimKeyPrefix) {
		err = errors.Join(err, view.ScanSettings(prefix, func(key string, version store.SettingVersion) {
			if isAllowed[key] || prefix == autoincrement.ClaimKeyPrefix {
				setting := commit.Setting{Key: key, Value: bytes.Clone(version.Value)}
				selected = append(selected, snapshot.Setting{Dot: version.Dot, Clock: version.Clock, Setting: setting})
			}
		}))
	}
	slices.SortFunc(selected, func(left, right snapshot.Setting) int { return strings.Compare(left.Key, right.Key) })
	if err == nil {
		cache.byScope[scopeName] = selected
	}
	return selected, err
}

// listAllowedKeys returns the keys of the scope's own records, of its accounts, of the recovery keys, and of the members that its nodes can dial or write a bundle for.
func (r *Replica) listAllowedKeys(roster *membership.Roster, scopeName string) map[string]bool {
	current := r.Authority.getDecisions(roster)
	definitions := current.definitions
	keys := roster.ListSettingKeys(func(enrolled *membership.Certificate) bool {
		return enrolled.IsAdministrator || roster.Addresses[enrolled.Name] != "" || !enrolled.IsScoped && !roster.IsRevoked(enrolled.Name) ||
			definitions.Assignments[enrolled.Name] == scopeName
	})
	keys = append(keys, r.Accounts.ListRecordKeys(roster, definitions.Accounts[scopeName])...)
	for _, record := range roster.ListRecords(membership.CategoryRecovery) {
		keys = append(keys, record.Key)
	}
	for index, change := range current.changes {
		if isNeededInScope(definitions, change, scopeName) {
			keys = append(keys, current.records[index].Key)
		}
	}
	isAllowed := make(map[string]bool, len(keys))
	for _, key := range keys {
		isAllowed[key] = true
	}
	return isAllowed
}

// isNeededInScope reports whether the nodes of the named scope need change, one of definitions.
func isNeededInScope(definitions *scope.Definitions, change scope.Change, scopeName string) bool {
	switch {
	case !change.IsVisibleTo(scopeName) || change.Pin != nil && change.Pin.IsReleased:
		return false
	case change.Root != nil: // Definitions.RootClock depends on the earlier ones
		return true
	case change.Assignment != nil: // each certificate of the member can have its own
		return definitions.Assignments[change.Assignment.Member] == scopeName
	}
	return definitions.IsInForce(change)
}
