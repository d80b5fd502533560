package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

func TestEnrolmentThroughFullDiskNamesCause(t *testing.T) {
	var disk storetest.FillableDisk
	server, laptop := createFounder(t, "server", disk.Configure), newTestNode(t, "laptop")
	invitation := server.invite(InviteOptions{Name: "laptop"})
	disk.IsFull.Store(true)
	err := laptop.join(invitation, server.address)
	require.ErrorContains(t, err, store.ErrDiskFull.Error())
	require.NotErrorIs(t, err, ErrRefused)
	disk.IsFull.Store(false)
	require.NoError(t, laptop.join(invitation, server.address))
}
