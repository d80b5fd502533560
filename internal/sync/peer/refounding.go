package peer

import (
	"context"
	"fmt"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/scopelink"
)

// memberStatePrefixes start the local keys that describe other members, or this node's exchanges with them.
var memberStatePrefixes = []string{"peer/", "scope/", valueManifestKeyPrefix}

// Refound makes founder the only member of a full store that was that of previous, and has no Network. The signed records of the old cluster
// are invalid in the new one, so founder signs again what they have decided: accounts, scopes, the recovery key and the cluster version.
func Refound(ctx context.Context, target *store.Store, previous, founder *membership.Identity) error {
	oldMembers := membership.NewRegistry(target, previous)
	oldAccounts := accounts.NewRegistry(target, oldMembers)
	if err := oldAccounts.InheritAccountsOnce(); err != nil {
		return err
	}
	accountSettings, err := oldAccounts.ListAccountSettings()
	if err != nil {
		return err
	}
	definitions, err := scopelink.NewAuthority(target, oldMembers, oldAccounts).GetScopeDefinitions()
	if err != nil {
		return err
	}
	settings, err := oldMembers.DescribeRefounding(founder)
	if err != nil {
		return err
	}
	for _, change := range definitions.ListEquivalentChanges() {
		if change.Assignment == nil {
			settings = append(settings, membership.SignRecord(founder, membership.CategoryScope, change))
		}
	}
	if err := deleteMemberState(target); err != nil {
		return err
	}
	options := store.CommitOptions{Kind: commit.KindMembership, Author: founder.GetName(), Message: fmt.Sprint("Detach from cluster ", previous.GetClusterID()), Settings: settings}
	if _, err := target.Begin().Commit(ctx, options); err != nil {
		return err
	}
	if err := accounts.NewRegistry(target, membership.NewRegistry(target, founder)).AdoptAccounts(ctx, accountSettings); err != nil {
		return err
	}
	return target.GetValues().MarkAsServer() // no other node has its lazy values, so none may be evicted
}

func deleteMemberState(target *store.Store) error {
	for _, prefix := range memberStatePrefixes {
		values, err := target.ListLocal(prefix)
		for key := range values {
			if err == nil {
				err = target.SetLocal(key, nil, false)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
