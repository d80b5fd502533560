package peer

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
)

// GetMembers returns the registry of the cluster's members.
func (n *Network) GetMembers() *membership.Registry { return n.members }

// GetAccounts returns the registry of the SQL accounts.
func (n *Network) GetAccounts() *accounts.Registry { return n.accounts }

// Revoke revokes a member, and keeps the records that it is known to have signed. author is recorded in the commit.
func (n *Network) Revoke(ctx context.Context, name, author string) (causal.Dot, error) {
	return n.members.Revoke(ctx, name, author, func(members *membership.Roster) []string {
		return slices.Sorted(slices.Values(slices.Concat(
			n.accounts.ListSignedChangeIDs(members, name), n.GetScopes().ListSignedRecordIDs(members, name), members.ListRecoveryRecordIDs(name))))
	})
}

// publishInheritedAccounts precedes each transfer of commits to another node. Until the first one, an upgrade leaves
// the commit set as it was. After a failure, which must not prevent a sync, the next transfer tries again.
func (n *Network) publishInheritedAccounts() {
	err := errors.Join(n.accounts.InheritRepairedAccounts(), n.accounts.SignInheritedAccounts(n.lifetime), n.members.CommitMissingCopies(n.lifetime))
	if definitions, _ := n.GetScopes().GetScopeDefinitions(); err == nil && definitions != nil && len(definitions.Accounts) > 0 {
		err = n.accounts.SplitRecords(n.lifetime)
	}
	if err != nil && !errors.Is(err, membership.ErrNotAdministrator) {
		n.logger.Error("publishing the accounts and membership of format 1 failed", "error", err)
	}
	n.confirmPasswordChanges() // for an administrator that is open only during commands
}

// watchPasswordChanges confirms each password change when it arrives, after which the replaced password proves nothing.
func (n *Network) watchPasswordChanges() {
	for isRunning := true; isRunning; {
		generation := n.store.GetSettingsGeneration()
		n.confirmPasswordChanges()
		isRunning = n.waitUntil(n.lifetime, func() bool { return n.enforced.SettingsGeneration > generation && n.GetLoss() == nil }) == nil
	}
}

func (n *Network) confirmPasswordChanges() {
	if n.GetLoss() != nil {
		return
	}
	if err := n.accounts.ConfirmPasswordChanges(n.lifetime); err != nil && !errors.Is(err, membership.ErrNotAdministrator) && n.lifetime.Err() == nil {
		n.logger.Error("confirming password changes failed", "error", err)
	}
}
