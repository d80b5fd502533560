package node

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/keyring"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
)

func TestJoinResumesAfterCrashWhileWritingIdentity(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	clinic, err := Init(t.Context(), Options{Directory: t.TempDir(), SyncListener: listener}, "clinic")
	require.NoError(t, err)
	defer func() { require.NoError(t, clinic.Close()) }()
	invitation, err := clinic.Network.GetMembers().Invite(membership.InviteOptions{Name: "laptop"})
	require.NoError(t, err)

	// The first attempt ends just before the identity's temporary file is renamed.
	directory := t.TempDir()
	_, err = peer.Enrol(t.Context(), vfs.Default, directory, invitation, listener.Addr().String())
	require.NoError(t, err)
	temporaryPath := filepath.Join(directory, ".identity.1345836627")
	require.NoError(t, os.Rename(filepath.Join(directory, membership.IdentityFileName), temporaryPath))

	laptop, err := Join(t.Context(), Options{Directory: directory}, invitation, listener.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, laptop.Close()) }()
	require.NoFileExists(t, temporaryPath, "it holds a private key")
	_, err = laptop.Network.Sync(t.Context(), listener.Addr().String(), nil)
	require.NoError(t, err)
	require.NoError(t, laptop.WaitUntilReady(t.Context()))
}

func TestJoinWithAKeyRefusesAPlainDirectory(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "laptop")}
	created, err := Init(t.Context(), options, "laptop")
	require.NoError(t, err)
	require.NoError(t, created.Close())
	options.CreateSecret = func() (*keyring.Secret, error) { return nil, errors.New("no secret is needed") }
	_, err = Join(t.Context(), options, "", "")
	require.ErrorContains(t, err, "run `meshdb encrypt` first")
}
