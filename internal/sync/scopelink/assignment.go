package scopelink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/model/scope"
	"meshdb/internal/sync/membership"
)

// An assignment names the certificates that it is for. Downloads, bundles and the index know a member by its name, so a name has a scope only
// while all its unrevoked scoped certificates have the same.

func getCredential(certificate *membership.Certificate) scope.Credential {
	return scope.Credential{InvitationKey: certificate.InvitationKey, NeedsOwnAssignment: certificate.NeedsOwnAssignment}
}

// assignMembers returns the scope of each enrolled name, which can be empty, and why a name has none although its assignments have arrived.
func assignMembers(roster *membership.Roster, definitions *scope.Definitions) (scopes, disputes map[string]string) {
	scopes, disputes = map[string]string{}, map[string]string{}
	certificates := map[string][]*membership.Certificate{}
	for _, certificate := range roster.ListScopedCertificates() {
		certificates[certificate.Name] = append(certificates[certificate.Name], certificate)
	}
	for member, enrolled := range certificates {
		names := map[string]bool{}
		for _, certificate := range enrolled {
			name, dispute := definitions.FindAssignment(member, getCredential(certificate))
			if names[name] = true; dispute != "" {
				disputes[member] = dispute
			}
		}
		if scopes[member] = ""; len(names) == 1 {
			scopes[member] = slices.Collect(maps.Keys(names))[0]
		} else if !names[""] {
			disputes[member] = fmt.Sprintf("several nodes named %s have different scopes, so they have none until mesh_assign_scope sets one", member)
		}
	}
	return scopes, disputes
}

// FindAssignment returns the scope of a scoped member.
func (a *Authority) FindAssignment(roster *membership.Roster, member string) (string, error) {
	current := a.getDecisions(roster)
	if name := current.definitions.Assignments[member]; name != "" {
		return name, nil
	} else if dispute := current.disputes[member]; dispute != "" {
		return "", errors.New(dispute)
	}
	return "", a.newMissingAssignmentError(member)
}

func (a *Authority) newMissingAssignmentError(member string) error {
	if a.members.GetIdentity().IsScoped() {
		return fmt.Errorf("it does not know %s as a member of its scope; sync it with a server first", member)
	}
	return fmt.Errorf("it lacks the assignment of %s to a scope; sync it with the administrator that made the invitation, "+
		"or if a restore has lost that, invite %[1]s again and run `meshdb join` in its directory before `meshdb repair --peer`", member)
}

// CheckAssignment fails unless certificate, which roster can lack, has the scope of its name.
func (a *Authority) CheckAssignment(roster *membership.Roster, certificate *membership.Certificate) error {
	expected, err := a.FindAssignment(roster, certificate.Name)
	if name, _ := a.getDecisions(roster).definitions.FindAssignment(certificate.Name, getCredential(certificate)); err == nil && name != expected {
		return a.newMissingAssignmentError(certificate.Name)
	}
	return err
}

func (a *Authority) checkAssignee(roster *membership.Roster, member string) error {
	switch enrolled := roster.Newest[member]; {
	case enrolled != nil && !enrolled.GetLeaf().IsScoped && !roster.IsRevoked(member):
		return fmt.Errorf("%w: %s is a full node; to give it a scope, invite it with --scope and join in an empty directory", membership.ErrInvalidName, member)
	case enrolled == nil && a.getDecisions(roster).definitions.ListAssignments(member) == nil:
		return fmt.Errorf("%w %q", membership.ErrUnknownMember, member)
	}
	return nil
}

// listInvitationKeys returns those of every certificate and invitation of member that this node knows.
func (a *Authority) listInvitationKeys(roster *membership.Roster, member string) (keys [][]byte) {
	for _, change := range a.getDecisions(roster).definitions.ListAssignments(member) {
		keys = append(keys, change.Assignment.InvitationKeys...)
	}
	for _, certificate := range roster.ListScopedCertificates() {
		if certificate.Name == member {
			keys = append(keys, certificate.InvitationKey)
		}
	}
	slices.SortFunc(keys, slices.Compare)
	return slices.CompactFunc(keys, slices.Equal)
}

// Invite returns an invitation for a scoped member, and commits its assignment to the scope with scopeName.
func (a *Authority) Invite(ctx context.Context, options membership.InviteOptions, scopeName, author string) (string, error) {
	roster, err := a.members.GetRosterAsAdministrator()
	if err != nil {
		return "", err
	}
	definitions := a.getDecisions(roster).definitions
	if err := definitions.CheckScope(scopeName); err != nil {
		return "", err
	}
	if present := definitions.Assignments[options.Name]; present != "" && present != scopeName && roster.IsScoped(options.Name) && !roster.IsRevoked(options.Name) {
		return "", fmt.Errorf("%w: %s is a member in the scope %s; revoke it first, move it with mesh_assign_scope, or choose another name",
			membership.ErrInvalidName, options.Name, present)
	}
	options.IsScoped = true
	invitation, err := a.members.Invite(options)
	if err != nil {
		return "", err
	}
	key, err := membership.ReadInvitationKey(invitation)
	if err != nil {
		return "", err
	}
	change := scope.Change{Assignment: &scope.Assignment{Member: options.Name, Scope: scopeName, InvitationKeys: [][]byte{key}, IsOfInvitation: true}}
	change.SeenClocks = definitions.ListSeenClocks(change.GetKey())
	_, err = a.commitRecord(ctx, membership.CategoryScope, change, author, fmt.Sprintf("Assign %s to scope %s", options.Name, scopeName))
	return invitation, err
}
