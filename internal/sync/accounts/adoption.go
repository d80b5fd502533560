package accounts

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// AdoptAccounts signs settings, the ListAccountSettings of the cluster from which the store was detached. They include the accounts of format 1.
func (r *Registry) AdoptAccounts(ctx context.Context, settings map[string][]byte) error {
	if err := r.saveInheritedAccounts(nil); err != nil || len(settings) == 0 {
		return err
	}
	options := store.CommitOptions{Author: r.members.GetIdentity().GetName(), Message: "Sign the accounts of the detached copy"}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		options.Settings = append(options.Settings, commit.Setting{Key: key, Value: settings[key]})
	}
	_, err := r.CommitAccountChange(ctx, r.store.Begin(), options)
	return err
}
