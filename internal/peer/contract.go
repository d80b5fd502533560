// Package peer connects a store to the other members of its cluster.
//
// Creating a cluster is CreateCluster, store.Open and Start. Joining one is Enrol, store.Open, Start and
// Network.Sync with the same address; every step can be repeated after a failure.
package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/store"
)

// DefaultInvitationLifetime is the validity of an invitation unless InviteOptions.Lifetime is set.
const DefaultInvitationLifetime = 7 * 24 * time.Hour

var (
	// ErrNotEnrolled reports a directory without a complete identity.
	ErrNotEnrolled = errors.New("the directory belongs to no cluster member")
	// ErrNotAdministrator reports an invitation or revocation on a node that is no administrator.
	ErrNotAdministrator = errors.New("this node is not an administrator")
	// ErrUnknownMember reports a name that this node has no record of.
	ErrUnknownMember = errors.New("unknown member")
	// ErrInvalidName reports a member name that ValidateName refuses.
	ErrInvalidName = errors.New("invalid member name")
	// ErrRefused reports credentials that this node or its peer does not accept.
	ErrRefused = errors.New("connection refused")
	// ErrInvalidBundle reports a bundle that is damaged or belongs to another cluster.
	ErrInvalidBundle = errors.New("invalid bundle")
	// ErrBundleOutOfOrder reports a bundle that depends on commits that this node lacks.
	ErrBundleOutOfOrder = errors.New("bundle is out of order")
	// ErrClosed reports a call on a closed Network.
	ErrClosed = errors.New("the node is shutting down")
)

// IdentityFileName is the file, in a data directory, that holds the node's keys. Its mode is 0600.
const IdentityFileName = "identity"

// Identity is a member's name, keys and certificate chain.
type Identity struct{}

// ValidateName returns an error unless name can name a member.
func ValidateName(name string) error { panic("unimplemented") }

// CreateCluster writes the identity of a new cluster's first administrator to an existing directory.
func CreateCluster(directory, name string) (*Identity, error) { panic("unimplemented") }

// Enrol redeems an invitation through the member at address, and writes the identity to an existing
// directory. The directory can hold an earlier identity of the same cluster and name.
func Enrol(ctx context.Context, directory, invitationText, address string) (*Identity, error) {
	panic("unimplemented")
}

// LoadIdentity reads the identity in directory, or fails with ErrNotEnrolled.
func LoadIdentity(directory string) (*Identity, error) { panic("unimplemented") }

// GetName returns the member's name, which is store.Options.Node.
func (i *Identity) GetName() string { panic("unimplemented") }

// IsAdministrator reports whether the member can invite and revoke.
func (i *Identity) IsAdministrator() bool { panic("unimplemented") }

// GetClusterID returns a text that is equal on all members of one cluster.
func (i *Identity) GetClusterID() string { panic("unimplemented") }

// Options configures a Network. The wall clock and the logger are those of the store.
type Options struct {
	Store    *store.Store
	Identity *Identity
	// Listener accepts other members' connections, and is closed by Network.Close. Without one, the
	// network dials only in Sync, and ignores Peers and AdvertisedAddress.
	Listener net.Listener
	// Peers are addresses to sync with continuously.
	Peers []string
	// AdvertisedAddress, if set, is published for other members to dial.
	AdvertisedAddress string
}

// Network syncs one store with other members. It is safe for concurrent use.
type Network struct{}

// Start returns a running network without waiting for any peer.
func Start(options Options) (*Network, error) { panic("unimplemented") }

// Close ends every connection. It must precede closing the store.
func (n *Network) Close() error { panic("unimplemented") }

// GetReady returns a channel that is closed once the node may answer SQL: its first copy is complete, and
// no peer in reach holds commits that this node has lost.
func (n *Network) GetReady() <-chan struct{} { panic("unimplemented") }

// Traffic counts what crossed one or all connections. Bytes are counted on the socket.
type Traffic struct {
	BytesSent                int64 `json:"bytes_sent"`
	BytesReceived            int64 `json:"bytes_received"`
	CommitsSent              int64 `json:"commits_sent"`
	CommitsReceived          int64 `json:"commits_received"`
	DuplicateCommitsReceived int64 `json:"duplicate_commits_received"`
}

// GetTotals returns the traffic since Start.
func (n *Network) GetTotals() Traffic { panic("unimplemented") }

// Link describes an open connection.
type Link struct {
	Member     string `json:"member"`
	Address    string `json:"address"`
	IsOutbound bool   `json:"outbound"`
	Traffic
	// CommitsToSend and CommitsToReceive count the commits that only one side holds.
	CommitsToSend    int64 `json:"commits_to_send"`
	CommitsToReceive int64 `json:"commits_to_receive"`
}

// ListLinks returns the open connections, ordered by member.
func (n *Network) ListLinks() []Link { panic("unimplemented") }

// Sync connects to address, and returns once each side has made durable and shows all that the other held
// at the start. It calls reportProgress, if not nil, a few times a second.
func (n *Network) Sync(ctx context.Context, address string, reportProgress func(Link)) (Traffic, error) {
	panic("unimplemented")
}

// WaitForReplicas returns once replicaCount other members have confirmed that they hold dot durably.
func (n *Network) WaitForReplicas(ctx context.Context, dot causal.Dot, replicaCount int) error {
	panic("unimplemented")
}

// InviteOptions describes an invitation.
type InviteOptions struct {
	Name            string
	IsAdministrator bool
	Lifetime        time.Duration // DefaultInvitationLifetime if zero
}

// Invite returns the text of an invitation, which is a secret. It fails with ErrNotAdministrator.
func (n *Network) Invite(options InviteOptions) (string, error) { panic("unimplemented") }

// Revoke commits the revocation of every credential and invitation issued so far for a member. author is
// recorded in the commit.
func (n *Network) Revoke(ctx context.Context, name, author string) (causal.Dot, error) {
	panic("unimplemented")
}

// Member describes a member as this node knows it.
type Member struct {
	Name            string `json:"name"`
	IsAdministrator bool   `json:"administrator"`
	IsRevoked       bool   `json:"revoked"`
	IsSelf          bool   `json:"self"`
	IsConnected     bool   `json:"connected"`
	Address         string `json:"address,omitempty"` // advertised
	// LastContact is zero if this node never exchanged a message or bundle with the member.
	LastContact time.Time `json:"last_contact,omitzero"`
	// CommitsBehind counts this node's commits that the member has not confirmed to it.
	CommitsBehind int64 `json:"commits_behind"`
}

// ListMembers returns the members, ordered by name.
func (n *Network) ListMembers() ([]Member, error) { panic("unimplemented") }

// BundleReport describes a bundle that was written or applied.
type BundleReport struct {
	Writer         string `json:"writer"`
	Recipient      string `json:"recipient"`
	IsSnapshot     bool   `json:"snapshot"`
	CommitCount    int64  `json:"commit_count"`    // written, or newly applied
	DuplicateCount int64  `json:"duplicate_count"` // already held
	ByteCount      int64  `json:"byte_count"`
}

// WriteBundle writes what the named member lacks, encrypted to the cluster.
func (n *Network) WriteBundle(ctx context.Context, output io.Writer, recipient string) (BundleReport, error) {
	panic("unimplemented")
}

// ApplyBundle applies a bundle. Applying one again changes nothing.
func (n *Network) ApplyBundle(ctx context.Context, input io.Reader) (BundleReport, error) {
	panic("unimplemented")
}
