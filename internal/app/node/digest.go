package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
)

// Digest holds digests of one snapshot. Full nodes with an equal CommitSet have equal Tables and Conflicts. So do scoped nodes of one scope without a tail.
type Digest struct {
	CommitSet string `json:"commit_set"`
	Tables    string `json:"tables"`
	Conflicts string `json:"conflicts"`
}

// ComputeDigest reads every row and conflict of the latest snapshot.
func (n *Node) ComputeDigest(ctx context.Context) (Digest, error) {
	return n.ComputeScopeDigest(ctx, "")
}

// ComputeScopeDigest returns the ComputeDigest of a node that holds the named scope, has this node's commits, and has no tail. An empty
// scopeName means all that this node holds.
func (n *Node) ComputeScopeDigest(ctx context.Context, scopeName string) (Digest, error) {
	view, definitions, err := scoping.AcquireDefinitions(n.Store, n.getScopeDefinitions)
	if err != nil {
		return Digest{}, err
	}
	defer view.Release()
	digestTables, digestConflicts := formatDigest(view.DigestTables), func(ctx context.Context) (string, error) { return conflict.ComputeDigest(ctx, view) }
	switch base := view.GetScope(); {
	case base != nil && scopeName != "" && scopeName != base.Name:
		return Digest{}, view.CheckFullNode("the digest of the scope " + scopeName)
	case base != nil:
		digestConflicts = formatDigest(func(ctx context.Context) ([sha256.Size]byte, error) { return scoping.DigestConflicts(ctx, view) })
	case scopeName != "":
		membership, err := scoping.NewMembership(view, definitions, scopeName)
		if err != nil {
			return Digest{}, err
		}
		digestTables, digestConflicts = formatDigest(membership.DigestTables), formatDigest(membership.DigestConflicts)
	}
	digest := Digest{CommitSet: formatCommitSet(view)}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		digest.Tables, err = digestTables(ctx)
		return err
	})
	group.Go(func() (err error) {
		digest.Conflicts, err = digestConflicts(ctx)
		return err
	})
	err = group.Wait()
	return digest, err
}

func formatDigest(compute func(context.Context) ([sha256.Size]byte, error)) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		digest, err := compute(ctx)
		return hex.EncodeToString(digest[:]), err
	}
}

func (n *Node) getScopeDefinitions() (*scope.Definitions, error) {
	if authority := n.Engine.GetScopeAuthority(); authority != nil {
		return authority.GetScopeDefinitions()
	}
	return scope.NewDefinitions(nil), nil
}
