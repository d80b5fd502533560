package membership

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func inviteLaptop(t testing.TB) (founder *Identity, invitation string) {
	founder, err := CreateCluster(vfs.Default, t.TempDir(), "founder")
	require.NoError(t, err)
	invitation, err = NewRegistry(storetest.NewNode(t, "founder").Store, founder).Invite(InviteOptions{Name: "laptop"})
	require.NoError(t, err)
	return founder, invitation
}

func enrolLaptop(t testing.TB) *Identity {
	founder, invitation := inviteLaptop(t)
	laptop, err := RedeemInvitation(vfs.Default, t.TempDir(), invitation, "founder", func(_ ed25519.PrivateKey, accepted *Chain) (*Admission, bool, error) {
		return founder.Admit(accepted, nil), true, nil
	})
	require.NoError(t, err)
	return laptop
}

func TestIdentityFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := LoadIdentity(vfs.Default, directory)
	require.ErrorIs(t, err, ErrNotEnrolled)
	_, err = CreateCluster(vfs.Default, directory, "a/b")
	require.ErrorIs(t, err, ErrInvalidName)
	created, err := CreateCluster(vfs.Default, directory, "clínica-1")
	require.NoError(t, err)
	_, err = CreateCluster(vfs.Default, directory, "second")
	require.ErrorContains(t, err, "already belongs")
	loaded, err := LoadIdentity(vfs.Default, directory)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	path := filepath.Join(directory, IdentityFileName)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, runtime.GOOS == "windows" || info.Mode().Perm() == 0o600)
	require.NoError(t, os.Truncate(path, info.Size()/2))
	_, err = LoadIdentity(vfs.Default, directory)
	require.ErrorContains(t, err, path)
}

func TestDamagedInvitationIsReported(t *testing.T) {
	t.Parallel()
	_, invitation := inviteLaptop(t)
	require.Less(t, len(invitation), 350)
	_, _, err := parseInvitation(" " + invitation[:70] + "\r\n" + invitation[70:] + "\n")
	require.NoError(t, err)
	for length := range len(invitation) {
		_, _, err := parseInvitation(invitation[:length])
		require.ErrorIs(t, err, ErrInvalidInvitation)
	}
}

func FuzzDecodeChain(f *testing.F) {
	f.Add(enrolLaptop(f).GetChain().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := DecodeChain(encoded)
		if err != nil {
			return
		}
		again, err := DecodeChain(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded.verify(StageEndorsed), again.verify(StageEndorsed))
	})
}

func TestOrdinaryMemberGrantsNoCertificate(t *testing.T) {
	t.Parallel()
	identity := enrolLaptop(t)
	granted := identity.GetChain().extend(Certificate{Name: "other", InvitationKey: getPublicKey(generateKey())})
	granted.GetLeaf().grantSignature = ed25519.Sign(identity.GetPrivateKey(), granted.getSignedText(granted.GetLeaf(), stageGranted))
	require.ErrorContains(t, granted.verify(stageGranted), "not an administrator")
}
