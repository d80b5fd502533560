package readiness

import (
	"cmp"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// Event is an input of State.Apply.
type Event interface{ apply(State) State }

// Apply returns the state after event.
func (s State) Apply(event Event) State { return event.apply(s) }

// PeersAsked means that every peer in reach at the start has said whether this node has lost commits.
type PeersAsked struct{}

func (PeersAsked) apply(s State) State {
	s.HasAskedPeers = true
	return s
}

// LossReported means that Member holds Commits, which this node once had and lacks.
type LossReported struct {
	Member  string
	Commits []causal.Dot
	At      time.Time
}

func (e LossReported) apply(s State) State {
	added := &Loss{Reason: e.Member + " holds commits that this node once had", Commits: e.Commits, NeedsSync: true, RecordedAt: e.At.Round(0)}
	if previous := s.Loss; previous != nil {
		added.Reason, added.NeedsWitness, added.WasEmpty = previous.Reason, previous.NeedsWitness, previous.WasEmpty
		added.IsReported, added.AskedMembers, added.HasReturnedCommits = previous.IsReported, previous.AskedMembers, previous.HasReturnedCommits
		added.Commits = slices.Concat(previous.Commits, e.Commits)
		slices.SortFunc(added.Commits, causal.Dot.Compare)
		added.Commits = slices.Compact(added.Commits)
	} else {
		added.NeedsWitness, added.WasEmpty, s.HasStartedEmpty = s.HasStartedEmpty, s.HasStartedEmpty, false
		added.IsReported = true
	}
	s.Loss = added
	return s
}

// BundleWritten starts the recovery of a backup by bundles.
type BundleWritten struct{ At time.Time }

func (e BundleWritten) apply(s State) State {
	if s.Restore != nil && s.Restore.StartedAt.IsZero() {
		s.Restore = new(*s.Restore)
		s.Restore.StartedAt = e.At.Round(0)
	}
	return s
}

// CaughtUp means that this node shows all that Member did at some time.
type CaughtUp struct {
	Member string
	// PrecedesLoss and PrecedesRestore mean that this time is before Loss.RecordedAt or RestoreProgress.StartedAt, as that of a bundle can be.
	PrecedesLoss, PrecedesRestore bool
	// HasLostCommits is State.HasLostCommits of Member.
	HasLostCommits bool
	// HasReturnedCommits means that Member has delivered commits of this node without naming them first, as a bundle does.
	HasReturnedCommits bool
	Cluster            Cluster
}

// Cluster is the membership as this node knows it. A server is a member with an advertised address.
type Cluster struct {
	IsServer bool
	// IsReplacement means that an earlier node had this one's name, and that WasCopied is false. Peers report that node's commits as lost.
	IsReplacement bool
	// IsRepair means that the store is the replacement which a repair fills. The damaged files name what it had.
	IsRepair bool
	// OtherMembers tells for each other member that is not revoked whether it is a server.
	OtherMembers map[string]bool
	// ScopedMembers has those of OtherMembers that hold only a scope.
	ScopedMembers map[string]bool
}

func (e CaughtUp) apply(s State) State {
	loss := cmp.Or(s.Loss, new(Loss))
	if s.Restore != nil && !s.Restore.HasCaughtUp && !e.PrecedesRestore {
		asked := addMember(s.Restore.AskedMembers, e.Member)
		s.Restore = &RestoreProgress{StartedAt: s.Restore.StartedAt, AskedMembers: asked, HasCaughtUp: e.isWitness(loss, asked)}
	}
	if loss.NeedsSync && !e.PrecedesLoss {
		updated := *loss
		updated.AskedMembers, updated.HasReturnedCommits = addMember(loss.AskedMembers, e.Member), loss.HasReturnedCommits || e.HasReturnedCommits
		updated.NeedsSync = (loss.NeedsWitness || loss.IsReported) && !e.isWitness(loss, updated.AskedMembers)
		if !updated.NeedsSync || len(updated.AskedMembers) > len(loss.AskedMembers) || updated.HasReturnedCommits != loss.HasReturnedCommits {
			s.Loss = &updated
		}
	}
	return s
}

// isWitness reports whether e.Member can tell this node what it did before a loss of unknown extent: it is a server that has lost
// none itself, or askedMembers are all members. Otherwise they must include each member that is required, and a peer must hold later commits.
func (e CaughtUp) isWitness(loss *Loss, askedMembers []string) bool {
	// Any full node can hold the last commits of a backup or a server. A laptop's go to the servers first.
	requiresFullNodes := (e.Cluster.IsServer || loss.NeedsWitness || !loss.IsReported) && !e.Cluster.IsRepair
	hasAskedAll, hasAskedRequired, hasOtherServer := true, true, false
	for name, isServer := range e.Cluster.OtherMembers {
		isAsked, isRequired := slices.Contains(askedMembers, name), isServer || requiresFullNodes && !e.Cluster.ScopedMembers[name]
		hasAskedAll, hasAskedRequired, hasOtherServer = hasAskedAll && isAsked, hasAskedRequired && (isAsked || !isRequired), hasOtherServer || isServer
	}
	switch {
	case hasAskedAll || e.Cluster.OtherMembers[e.Member] && !e.HasLostCommits:
		return true
	case !hasAskedRequired && (!loss.IsReported || !e.Cluster.IsReplacement):
		return false
	case loss.WasEmpty:
		// Every member holds commits that an empty store lacks. Only a server knows where its last ones went: to the other servers.
		return !e.Cluster.IsServer || !hasOtherServer
	default:
		return e.HasReturnedCommits || loss.HasReturnedCommits || len(loss.Commits) > 0 || loss.IsReported
	}
}

// addMember returns members with member. It does not modify the array of members.
func addMember(members []string, member string) []string {
	if slices.Contains(members, member) {
		return members
	}
	return append(slices.Clip(members), member)
}

// CommitsReturned means that the node holds Loss.Commits, and that no peer in reach has more to name.
type CommitsReturned struct{}

func (CommitsReturned) apply(s State) State {
	if s.Loss != nil && !s.Loss.NeedsSync {
		s.Loss = nil
	}
	return s
}

// LossAccepted is the operator's override.
type LossAccepted struct{}

func (LossAccepted) apply(s State) State {
	if s.Loss != nil {
		s.AcceptedCommits, s.Loss = slices.Concat(s.AcceptedCommits, s.Loss.Commits), nil
	}
	return s
}
