package membership

import "errors"

var (
	// ErrNotEnrolled reports a directory without an identity.
	ErrNotEnrolled = errors.New("the directory belongs to no cluster member")
	// ErrRevokedNode reports a password change on a node that has received its own revocation.
	ErrRevokedNode = errors.New("this node is no longer a member")
	// ErrNotAdministrator reports an invitation, revocation or account change on a node that is no administrator.
	ErrNotAdministrator = errors.New("this node is not an administrator")
	// ErrUnknownMember reports a name that this node has no record of.
	ErrUnknownMember = errors.New("unknown member")
	// ErrInvalidName reports a member name that cannot be used.
	ErrInvalidName = errors.New("invalid member name")
	// ErrInvalidInvitation reports a text that is not a whole invitation, or one for another node.
	ErrInvalidInvitation = errors.New("invalid invitation")
	// ErrRefused reports credentials that this node or its peer does not accept.
	ErrRefused = errors.New("credentials refused")
)
