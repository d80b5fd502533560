package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
)

func TestMemberCannotRemoveEnrolmentsOrRevocationsOfFormat1(t *testing.T) {
	t.Parallel()
	for name, replacement := range map[string][]byte{"deleted": nil, "overwritten": []byte("invalid")} {
		t.Run(name, func(t *testing.T) {
			founder := createFounder(t, "founder")
			server, laptop, retired := founder.addAdministrator("server"), founder.addMember("laptop"), founder.addMember("retired")
			revoked := membership.SignRecord(founder.network.identity, membership.CategoryRevocation, revocation{Name: "retired", MinGeneration: 1})
			founder.commitUnchecked(commit.Setting{Key: revocationPrefix + "retired/1", Value: revoked.Value})
			laptop.syncWith(founder)

			view := laptop.AcquireView()
			settings, err := view.ListSettings(settingPrefix)
			view.Release()
			require.NoError(t, err)
			for key := range settings {
				laptop.commitUnchecked(commit.Setting{Key: key, Value: replacement})
			}
			laptop.syncWith(server)

			require.ErrorContains(t, retired.trySync(server.address), "revoked")
			_, err = server.network.Revoke(t.Context(), "laptop", "root")
			require.NoError(t, err)
			require.ErrorContains(t, laptop.trySync(server.address), "revoked")
		})
	}
}
