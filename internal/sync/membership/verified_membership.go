package membership

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
)

// verifiedMembershipKey is the local key of a verifiedMembership.
const verifiedMembershipKey = "peer/verified-membership"

// MinCachedSettingCount is where checking the signatures takes longer than storing the result.
const MinCachedSettingCount = 32

// verifiedMembership is the result of checking the signatures of all membership settings, which takes 0.2 ms for each member. A start
// with the same settings skips that.
type verifiedMembership struct {
	// Digest covers the cluster's root and the settings.
	Digest      []byte   `json:"digest"`
	InvalidKeys []string `json:"invalid_keys,omitempty"`
}

// readMembershipSettings returns the settings in ascending order of their keys, and their verifiedMembership.Digest.
func readMembershipSettings(view *store.View, root *Chain) (settings []settingText, digest []byte, _ error) {
	prefixes := ListSettingPrefixes()
	groups, digests := make([][]settingText, len(prefixes)), make([][]byte, len(prefixes))
	var readers errgroup.Group
	for index, prefix := range prefixes {
		readers.Go(func() (err error) {
			groups[index], digests[index], err = readSettings(view, prefix)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, nil, fmt.Errorf("reading the membership: %w", err)
	}
	combined := sha256.Sum256(root.appendRoot(slices.Concat(digests...)))
	return slices.Concat(groups...), combined[:], nil
}

// readSettings returns the settings whose keys start with prefix, and their SHA-256.
func readSettings(view *store.View, prefix string) (settings []settingText, digest []byte, err error) {
	hash, encoded := sha256.New(), []byte{}
	err = view.GetState().ScanPrefix(kv.SettingSpace, []byte(prefix), func(key, stored []byte) error {
		if value := store.DecodeSetting(stored).Value; len(value) > 0 {
			settings, encoded = append(settings, settingText{string(key), string(value)}), wire.AppendBytes(wire.AppendBytes(encoded[:0], key), value)
			hash.Write(encoded)
		}
		return nil
	})
	return settings, hash.Sum(nil), err
}

// loadVerifiedMembership returns the stored result for the settings with digest, or nil.
func (r *Registry) loadVerifiedMembership(digest []byte) (verified *verifiedMembership) {
	if localstate.Load(r.store, verifiedMembershipKey, &verified) != nil || verified == nil || !bytes.Equal(verified.Digest, digest) {
		return nil
	}
	return verified
}

// saveVerifiedMembership ignores a failure, after which the next start checks the signatures again.
func (r *Registry) saveVerifiedMembership(verified verifiedMembership) {
	encoded, _ := json.Marshal(verified) // cannot fail
	_ = r.store.SetLocal(verifiedMembershipKey, encoded, false)
}
