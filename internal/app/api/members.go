package api

import (
	"errors"
	"net"
	"time"

	"meshdb/internal/app/node"
	"meshdb/internal/model/causal"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
)

// SyncRequest is the body of POST /sync.
type SyncRequest struct {
	Peer string `json:"peer"`
	// WaitsForHistory delays the response until the history of rows that were sent first has arrived too.
	WaitsForHistory bool `json:"wait_for_history,omitzero"`
	// WaitsForValues delays it until each server of the two holds the lazy values too. The default is true.
	WaitsForValues *bool `json:"wait_for_values,omitzero"`
}

// SyncResult is the response of POST /sync.
type SyncResult = peer.Traffic

// InvitationRequest is the body of POST /invitations.
type InvitationRequest struct {
	Name            string `json:"name"`
	IsAdministrator bool   `json:"administrator"`
	// Scope, unless empty, is the only scope that the member holds.
	Scope    string         `json:"scope,omitempty"`
	Lifetime *node.Duration `json:"lifetime,omitzero"`
}

// Invitation is the response of POST /invitations.
type Invitation struct {
	Name string `json:"name"`
	Text string `json:"invitation"`
}

// InvitationList is the response of GET /invitations.
type InvitationList struct {
	Invitations []membership.PendingInvitation `json:"invitations"`
}

// MemberList is the response of GET /members.
type MemberList struct {
	Members []peer.Member `json:"members"`
}

// Revocation is the response of POST /members/NAME/revoke.
type Revocation struct {
	Name   string     `json:"name"`
	Commit causal.Dot `json:"commit"`
}

func (s *Server) syncWithPeer(c *call, request SyncRequest) (traffic SyncResult, err error) {
	if _, _, err := net.SplitHostPort(request.Peer); err != nil {
		return SyncResult{}, classInvalidInput.newError("peer %.200q is not a sync address of the form HOST:PORT", request.Peer)
	}
	runSync := func() (SyncResult, error) {
		options := peer.SyncOptions{WaitsForHistory: request.WaitsForHistory, WaitsForValues: request.WaitsForValues == nil || *request.WaitsForValues}
		return s.node.Network.SyncWithOptions(c.getContext(), request.Peer, options)
	}
	if traffic, err = runSync(); err == nil && s.node.RevertSalvagedCopies(c.getContext()) {
		_, err = runSync()
	}
	if err != nil {
		return traffic, classifyError(err, classSyncFailed)
	}
	return traffic, nil
}

func (s *Server) createInvitation(c *call, request InvitationRequest) (invitation Invitation, err error) {
	lifetime := membership.DefaultInvitationLifetime
	if request.Lifetime != nil {
		lifetime = time.Duration(*request.Lifetime)
	}
	if lifetime <= 0 {
		return Invitation{}, classInvalidInput.newError("lifetime %s is not positive", lifetime)
	}
	options := membership.InviteOptions{Name: request.Name, IsAdministrator: request.IsAdministrator, Lifetime: lifetime, ScopeName: request.Scope}
	if invitation.Name = request.Name; request.Scope == "" {
		invitation.Text, err = s.node.Network.GetMembers().Invite(options)
	} else {
		invitation.Text, err = s.node.Network.GetScopes().Invite(c.getContext(), options, request.Scope, c.getAuthor())
	}
	return invitation, err
}

func (s *Server) listInvitations(*call) (InvitationList, error) {
	invitations, err := s.node.Network.GetMembers().ListPendingInvitations()
	return InvitationList{invitations}, err
}

func (s *Server) listMembers(*call) (MemberList, error) {
	members, err := s.node.Network.ListMembers()
	return MemberList{Members: append([]peer.Member{}, members...)}, err
}

func (s *Server) revokeMember(c *call) (Revocation, error) {
	name := c.request.PathValue("name")
	dot, err := s.node.Network.Revoke(c.getContext(), name, c.getAuthor())
	return Revocation{Name: name, Commit: dot}, err
}

func (s *Server) writeBundle(c *call) error {
	c.beginDownload("application/octet-stream")
	report, err := s.node.Network.WriteBundle(c.getContext(), c, c.request.PathValue("name"))
	if err == nil {
		c.setTrailer(resultTrailer, report)
	}
	return classifyBundleError(err)
}

func (s *Server) applyBundle(c *call) (bundle.Report, error) {
	report, err := s.node.Network.ApplyBundle(c.getContext(), c)
	if err == nil {
		s.node.RevertSalvagedCopies(c.getContext())
	}
	return report, classifyBundleError(err)
}

// classifyBundleError is not part of classifyError, because refused credentials of a link have classSyncFailed.
func classifyBundleError(err error) error {
	if errors.Is(err, membership.ErrRefused) {
		return classifyError(err, classRefused)
	}
	return err
}

// AcceptedLoss is the response of POST /accept-loss. Loss is nil if the node knew of none.
type AcceptedLoss struct {
	Loss *readiness.Loss `json:"lost_commits"`
}

func (s *Server) acceptLoss(*call) (AcceptedLoss, error) {
	loss, err := s.node.AcceptLoss()
	return AcceptedLoss{Loss: loss}, err
}
