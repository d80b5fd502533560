package readiness

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
)

// lossKey is the local key of a Loss.
const lossKey = "peer/lost-commits"

// acceptedLossKey is the local key of the Commits of every Loss that an operator has ended.
const acceptedLossKey = "peer/accepted-lost-commits"

// serverCheckKey is the local key of the flag of SetServerCheck.
const serverCheckKey = "peer/server-check"

// SetServerCheck durably records whether the next start with a listener must ask every server in reach for lost commits.
// That is needed by a copied directory, and after a command has ended a wait, since it dials only one peer.
func SetServerCheck(target *store.Store, isNeeded bool) error {
	return localstate.Save(target, serverCheckKey, isNeeded)
}

// copiedKey is a local key that is set once a store has been opened in another directory than its own.
const copiedKey = "peer/copied"

// MarkAsCopy durably sets that key.
func MarkAsCopy(target *store.Store) error { return localstate.Save(target, copiedKey, true) }

// WasCopied reports whether MarkAsCopy was ever called.
func WasCopied(source *store.Store) (wasCopied bool, _ error) {
	err := localstate.Load(source, copiedKey, &wasCopied)
	return wasCopied, err
}

// NeedsServerCheck returns the flag of SetServerCheck.
func NeedsServerCheck(source *store.Store) (isNeeded bool, _ error) {
	err := localstate.Load(source, serverCheckKey, &isNeeded)
	return isNeeded, err
}

// LoadAcceptedCommits returns the commits of all calls of SaveAcceptedLoss.
func LoadAcceptedCommits(source *store.Store) (commits []causal.Dot, _ error) {
	err := localstate.Load(source, acceptedLossKey, &commits)
	return commits, err
}

// LoadLoss returns the stored Loss, or nil.
func LoadLoss(source *store.Store) (loss *Loss, _ error) {
	err := localstate.Load(source, lossKey, &loss)
	return loss, err
}

// SaveLoss durably stores loss, which can be nil.
func SaveLoss(target *store.Store, loss *Loss) error { return localstate.Save(target, lossKey, loss) }

// RecordLostCommits durably records a Loss in a store whose network has not started. commits are those that it is known to lack.
func RecordLostCommits(target *store.Store, reason string, commits ...causal.Dot) error {
	return recordLoss(target, Loss{Reason: reason, Commits: commits})
}

// RecordRestore is RecordLostCommits for a backup.
func RecordRestore(target *store.Store, reason string) error {
	return recordLoss(target, Loss{Reason: reason, NeedsWitness: true})
}

func recordLoss(target *store.Store, added Loss) error {
	var loss Loss
	if err := localstate.Load(target, lossKey, &loss); err != nil {
		return err
	}
	loss.Reason, loss.NeedsSync, loss.RecordedAt = cmp.Or(loss.Reason, added.Reason), true, target.GetOptions().Now().Round(0)
	loss.Commits, loss.NeedsWitness, loss.AskedMembers = append(loss.Commits, added.Commits...), loss.NeedsWitness || added.NeedsWitness, nil
	return localstate.Save(target, lossKey, loss)
}

// WithdrawLostCommits undoes RecordLostCommits with reason, unless the Loss has another cause too.
func WithdrawLostCommits(target *store.Store, reason string) error {
	var loss Loss
	if err := localstate.Load(target, lossKey, &loss); err != nil || loss.Reason != reason || len(loss.Commits) > 0 {
		return err
	}
	return target.SetLocal(lossKey, nil, true)
}

// SaveAcceptedLoss durably records that an operator has accepted loss.
func SaveAcceptedLoss(target *store.Store, loss *Loss) error {
	commits, err := LoadAcceptedCommits(target)
	if err != nil {
		return err
	}
	return localstate.Save(target, acceptedLossKey, append(commits, loss.Commits...))
}

// IsLossAccepted reports whether an operator has accepted the loss of each of commits that source lacks.
func IsLossAccepted(source *store.Store, commits []causal.Dot) (bool, error) {
	acceptedTips, err := LoadAcceptedCommits(source)
	graph := source.GetGraph()
	accepted := graph.Expand(acceptedTips)
	return !slices.ContainsFunc(commits, func(dot causal.Dot) bool { return !graph.Covers(dot) && !accepted.Covers(dot) }), err
}
