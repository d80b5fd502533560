package storetest

import (
	"context"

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

// CommitAccountChange commits transaction with options.Settings as they are.
func (UnsignedAccounts) CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error) {
	return transaction.Commit(ctx, options)
}
