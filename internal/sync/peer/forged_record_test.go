package peer

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
)

// These are the stored forms of the membership settings, as a modified program or an earlier release writes them.

const (
	settingPrefix       = "member/"
	revocationPrefix    = "member/revocation/"
	enrolmentCopyPrefix = "immutable/enrolment/"
)

type accountChange struct {
	Order         int64          `json:"order"`
	Writes        []accountWrite `json:"writes"`
	KeepsRemovals bool           `json:"keeps_removals,omitempty"`
}

type accountWrite struct {
	Key   string `json:"key"`
	Value []byte `json:"value,omitempty"`
}

type revocation struct {
	Name          string `json:"name"`
	MinGeneration uint64 `json:"min_generation"`
}

func generateKey(t testing.TB) (ed25519.PublicKey, ed25519.PrivateKey) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return publicKey, privateKey
}

// replaceSigner returns an account record that names another signer than the one whose signature it has.
func replaceSigner(t testing.TB, record commit.Setting, signer *membership.Identity) commit.Setting {
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(record.Value, &fields))
	fields["chain"], _ = json.Marshal(signer.GetChain().Encode())
	value, err := json.Marshal(fields)
	require.NoError(t, err)
	return commit.NewImmutableSetting(membership.CategoryAccount, value)
}
