package storetest

import (
	"context"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/password"
	"meshdb/internal/storage/store"
)

// UnsignedAccounts is a engine.AccountRegistry for tests without member identities. Any node can change accounts.
type UnsignedAccounts struct{ Store *store.Store }

// GetAccountGeneration returns the store's settings generation.
func (a UnsignedAccounts) GetAccountGeneration() uint64 { return a.Store.GetSettingsGeneration() }

// ListAccountSettings returns all settings.
func (a UnsignedAccounts) ListAccountSettings() (map[string][]byte, error) {
	view := a.Store.AcquireView()
	defer view.Release()
	return view.ListSettings("")
}

// CommitPasswordChange commits change.Next without a proof.
func (a UnsignedAccounts) CommitPasswordChange(ctx context.Context, change password.Change, options store.CommitOptions) (store.CommitResult, error) {
	options.Settings = []commit.Setting{{Key: password.KeyPrefix + change.CredentialsKey, Value: change.Next.Encode()}}
	return a.Store.Begin().Commit(ctx, options)
}

// CommitAccountChange commits transaction with options.Settings as they are.
func (UnsignedAccounts) CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error) {
	return transaction.Commit(ctx, options)
}
