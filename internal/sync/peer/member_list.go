package peer

import (
	"maps"
	"time"

	"meshdb/internal/model/causal"
)

// Member describes a member as this node knows it.
type Member struct {
	Name            string `json:"name"`
	IsAdministrator bool   `json:"administrator"`
	IsRevoked       bool   `json:"revoked"`
	IsSelf          bool   `json:"self"`
	IsConnected     bool   `json:"connected"`         // to this node
	Address         string `json:"address,omitempty"` // advertised
	Scope           string `json:"scope,omitempty"`   // empty for a full node
	// LastContact is the member's last known connection or bundle with any member, which is LastContactWith.
	LastContact       time.Time `json:"last_contact,omitzero"`
	LastContactWith   string    `json:"last_contact_with,omitempty"`
	LastDirectContact time.Time `json:"last_direct_contact,omitzero"` // with this node
	// CommitsBehind counts this node's commits that the member lacked at that contact. It is an estimate unless the
	// contact was with this node.
	CommitsBehind int64 `json:"commits_behind"`
	// CommitsAhead counts the commits that the member held at that contact and this node still lacks, as after a cut upload.
	CommitsAhead int64 `json:"commits_ahead"`
	// MissingValueCount counts the lazy values that the member wrote and this node, a server, still lacks.
	MissingValueCount int64  `json:"missing_value_count"`
	Version           string `json:"version,omitempty"`
	// IsOutdated means that the member last reported a release before this one, or none before the finalization.
	IsOutdated bool `json:"outdated"`
	// ClockOffsetSeconds is the member's wall time minus this node's when they last connected, or zero if that was within maxClockError.
	ClockOffsetSeconds int64 `json:"clock_offset_seconds"`
}

// ListMembers returns the members, ordered by name.
func (n *Network) ListMembers() ([]Member, error) {
	members, err := n.members.GetRoster()
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	for _, c := range n.connections {
		n.recordContactLocked(c)
	}
	n.correctFutureTimesLocked()
	n.updateReachabilityLocked()
	links, contacts, reports, reached := n.findWorkingLinksLocked(true), maps.Clone(n.contacts), n.reports.listAfter(0), maps.Clone(n.reachability)
	isCurrent := map[string]bool{}
	for name, link := range links {
		isCurrent[name] = n.connections[link].obsolescence == nil && !link.IsWithoutDownloads() && link.GetScopeFault() == "" && !link.IsPeerBehind()
	}
	n.mutex.Unlock()

	self, graph := n.identity.GetName(), n.store.GetGraph()
	commitCount := int64(graph.GetPaths().CountCommits())
	missingValueCounts := n.values.CountMissingByWriter()
	listed, byName := make([]Member, len(members.Newest)), map[string]*Member{}
	for index, name := range members.ListNames() {
		member := &listed[index]
		*member = Member{
			Name: name, IsAdministrator: members.Newest[name].GetLeaf().IsAdministrator, IsRevoked: members.IsRevoked(name),
			IsSelf: name == self, IsConnected: links[name] != nil, Address: members.Addresses[name], Version: n.version,
		}
		if members.IsScoped(name) {
			member.Scope, _ = n.GetScopes().FindAssignment(members, name)
		}
		if member.IsSelf {
			continue
		}
		byName[name], member.MissingValueCount = member, missingValueCounts[name]
		member.LastContact, member.CommitsBehind = contacts[name].contactedAt, commitCount
		member.CommitsAhead, member.ClockOffsetSeconds = countUnreceived(graph, contacts[name].unreceived), roundClockError(contacts[name].clockSkew)
		if !member.LastContact.IsZero() {
			member.LastContactWith, member.LastDirectContact = self, member.LastContact
		}
		commonCount := contacts[name].confirmedCount
		if contacts[name].isAhead { // more of its commits can have arrived since
			confirmed, err := n.loadConfirmed(name)
			if err != nil {
				return nil, err
			}
			commonCount, _ = countCommon(graph, confirmed)
		}
		if member.CommitsBehind = max(0, commitCount-commonCount); member.Scope != "" && isCurrent[name] {
			member.CommitsBehind = 0 // its base advances only with the changes of its scope
		}
	}
	applyReports(graph, byName, reports, reached, commitCount)
	return listed, n.describeVersions(listed)
}

// applyReports replaces the members' contacts by later ones in reports.
func applyReports(graph *causal.Graph, members map[string]*Member, reports []*contactReport, reached map[string]reachability, commitCount int64) {
	for _, report := range reports {
		member, contactedAt := members[report.Member], report.getLastContact(reached)
		if members[report.Observer] != nil && member != nil && !member.IsConnected && contactedAt.After(member.LastContact) {
			member.LastContact, member.LastContactWith = contactedAt, report.Observer
			member.CommitsBehind = max(0, commitCount-report.estimateCommitCount(reached))
			member.CommitsAhead = max(member.CommitsAhead, countUnreceived(graph, report.Unreceived))
		}
	}
}
