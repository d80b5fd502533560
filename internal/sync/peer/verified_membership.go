package peer

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// verifiedMembershipKey is the local key of a verifiedMembership.
const verifiedMembershipKey = "peer/verified-membership"

// minCachedSettingCount is where checking the signatures takes longer than storing the result.
const minCachedSettingCount = 32

// verifiedMembership is the result of checking the signatures of all membership settings, which takes 0.2 ms for each member. A start
// with the same settings skips that.
type verifiedMembership struct {
	// Digest covers the cluster's root and the settings.
	Digest      []byte   `json:"digest"`
	InvalidKeys []string `json:"invalid_keys,omitempty"`
}

// readMembershipSettings returns the settings in ascending order of their keys, and their verifiedMembership.Digest.
func readMembershipSettings(view *store.View, root *chain) (settings []settingText, digest []byte, _ error) {
	prefixes := []string{settingPrefix, enrolmentCopyPrefix, commit.GetImmutablePrefix(categoryRevocation), commit.GetImmutablePrefix(categoryAccount)}
	slices.Sort(prefixes)
	hash, encoded := sha256.New(), root.appendRoot(nil)
	hash.Write(encoded)
	for _, prefix := range prefixes {
		err := view.ScanSettings(prefix, func(key string, version store.SettingVersion) {
			if len(version.Value) > 0 {
				settings, encoded = append(settings, settingText{key, string(version.Value)}), wire.AppendBytes(wire.AppendBytes(encoded[:0], key), version.Value)
				hash.Write(encoded)
			}
		})
		if err != nil {
			return nil, nil, fmt.Errorf("reading the membership: %w", err)
		}
	}
	return settings, hash.Sum(nil), nil
}

// loadVerifiedMembership returns the stored result for the settings with digest, or nil.
func (n *Network) loadVerifiedMembership(digest []byte) (verified *verifiedMembership) {
	if loadLocal(n.store.Store, verifiedMembershipKey, &verified) != nil || verified == nil || !bytes.Equal(verified.Digest, digest) {
		return nil
	}
	return verified
}

// saveVerifiedMembership ignores a failure, after which the next start checks the signatures again.
func (n *Network) saveVerifiedMembership(verified verifiedMembership) {
	encoded, _ := json.Marshal(verified) // cannot fail
	_ = n.store.SetLocal(verifiedMembershipKey, encoded, false)
}
