package compatibility

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

func TestUnsignedAccountsCountOnlyUntilTheUpgrade(t *testing.T) {
	t.Parallel()
	directory := copyDirectory(t, firstFixtures, "clinic")
	clinic := startNode(t, directory, node.Open)
	grant := commit.Setting{Key: `grant/{"user":"nurse","host":"%","privilege":"SUPER"}`, Value: []byte{1}}
	_, err := clinic.Store.Begin().Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: []commit.Setting{grant}})
	require.NoError(t, err)
	require.NoError(t, clinic.closeOnce())

	clinic = startNode(t, directory, node.Open)
	for _, member := range []*testNode{clinic, joinMember(clinic, t.TempDir(), "new-member")} {
		account, err := member.Engine.Authenticate("nurse", "test-password")
		require.NoError(t, err)
		require.False(t, account.IsAdministrator)
	}
}

func repairWithoutManifests(t *testing.T, directory string, options node.RepairOptions) {
	manifests, err := filepath.Glob(filepath.Join(directory, "store", "MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, node.Repair(t.Context(), node.Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)}, options,
		func(node.RepairReport) error { return nil }))
}

func TestRepairKeepsTheAccountsOfFormat1(t *testing.T) {
	t.Parallel()
	for _, hasPeer := range []bool{true, false} {
		directory, laptop := copyDirectory(t, firstFixtures, "clinic"), openCopy(t, firstFixtures, "laptop")
		options := node.RepairOptions{IsOffline: true}
		if hasPeer {
			options = node.RepairOptions{PeerAddress: laptop.address}
		}
		repairWithoutManifests(t, directory, options)

		clinic := startNode(t, directory, node.Open)
		clinic.syncWith(laptop)
		for _, member := range []*testNode{clinic, joinMember(clinic, t.TempDir(), "new-member")} {
			_, err := member.Engine.Authenticate("nurse", "test-password")
			require.NoError(t, err)
		}
	}
}

func TestPromotedMemberDoesNotSignItsAccountsOfFormat1(t *testing.T) {
	t.Parallel()
	directory := copyDirectory(t, firstFixtures, "laptop")
	// Opening only the store leaves the accounts of format 1 to be copied later.
	unopened, err := store.Open(store.Options{Directory: filepath.Join(directory, "store"), Node: "laptop", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	grant := commit.Setting{Key: `grant/{"user":"nurse","host":"%","privilege":"SUPER"}`, Value: []byte{1}}
	_, err = unopened.Begin().Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: []commit.Setting{grant}})
	require.NoError(t, errors.Join(err, unopened.Close()))

	clinic := openCopy(t, firstFixtures, "clinic")
	invitation, err := clinic.Network.GetMembers().Invite(membership.InviteOptions{Name: "laptop", IsAdministrator: true})
	require.NoError(t, err)
	laptop := startNode(t, directory, func(options node.Options) (*node.Node, error) {
		return node.Join(t.Context(), options, invitation, clinic.address)
	})
	laptop.syncWith(clinic)
	for _, member := range []*testNode{clinic, laptop} {
		account, err := member.Engine.Authenticate("nurse", "test-password")
		require.NoError(t, err)
		require.False(t, account.IsAdministrator)
	}
}

func TestAccountsOfALaptopEndIfTheAdministratorInheritedNone(t *testing.T) {
	t.Parallel()
	directory := copyDirectory(t, firstFixtures, "clinic")
	unopened, err := store.Open(store.Options{Directory: filepath.Join(directory, "store"), Node: "clinic", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, errors.Join(unopened.SetLocal("peer/inherited-accounts", []byte("[]"), true), unopened.Close()))
	clinic := startNode(t, directory, node.Open)

	directory = copyDirectory(t, firstFixtures, "laptop")
	unopened, err = store.Open(store.Options{Directory: filepath.Join(directory, "store"), Node: "laptop", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	grant := commit.Setting{Key: `grant/{"user":"nurse","host":"%","privilege":"SUPER"}`, Value: []byte{1}}
	_, err = unopened.Begin().Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: []commit.Setting{grant}})
	require.NoError(t, errors.Join(err, unopened.Close()))
	laptop := startNode(t, directory, node.Open)
	settings, err := laptop.Network.GetAccounts().ListAccountSettings()
	require.NoError(t, err)
	require.Contains(t, settings, grant.Key)

	laptop.syncWith(clinic)
	settings, err = laptop.Network.GetAccounts().ListAccountSettings()
	require.NoError(t, err)
	require.Empty(t, settings)

	vector := clinic.Store.GetGraph().GetVector()
	laptop.syncWith(clinic)
	require.Equal(t, vector, clinic.Store.GetGraph().GetVector())
}

func TestUpgradedAccountChangesItsPasswordAndRepairKeepsIt(t *testing.T) {
	runOnFormats1To3(t, func(t *testing.T, fixtures string) {
		directory := copyDirectory(t, fixtures, "laptop")
		clinic, laptop := openCopy(t, fixtures, "clinic"), startNode(t, directory, node.Open)
		laptop.syncWith(clinic)
		require.ErrorContains(t, laptop.Engine.ChangePassword(t.Context(), "nurse", "test-password", "changed"), "change it once on an administrator node")
		require.NoError(t, clinic.Engine.ChangePassword(t.Context(), "nurse", "test-password", "test-password"))
		laptop.syncWith(clinic)
		require.NoError(t, laptop.Engine.ChangePassword(t.Context(), "nurse", "test-password", "changed"))
		require.NoError(t, laptop.closeOnce())

		repairWithoutManifests(t, directory, node.RepairOptions{PeerAddress: clinic.address})
		laptop = startNode(t, directory, node.Open)
		laptop.syncWith(clinic)
		for _, member := range []*testNode{clinic, laptop} {
			_, err := member.Engine.Authenticate("nurse", "changed")
			require.NoError(t, err)
		}
	})
}
