package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/disk"
	"meshdb/internal/history/historytest"
	"meshdb/internal/store/storetest"
)

func TestEnrolmentThroughFullDiskNamesCause(t *testing.T) {
	var fileSystem storetest.FillableDisk
	server, laptop := createFounder(t, "server", fileSystem.Configure), newTestNode(t, "laptop")
	invitation := server.invite(InviteOptions{Name: "laptop"})
	fileSystem.IsFull.Store(true)
	err := laptop.join(invitation, server.address)
	require.ErrorContains(t, err, disk.ErrFull.Error())
	require.NotErrorIs(t, err, ErrRefused)
	fileSystem.IsFull.Store(false)
	require.NoError(t, laptop.join(invitation, server.address))
}

func TestJoinCanBeRepeatedAfterACrashAtEachWriteOfItsEnrolment(t *testing.T) {
	var recorder historytest.CrashRecorder
	server := createFounder(t, "server", recorder.Configure)
	invitation := server.invite(InviteOptions{Name: "laptop"})
	enrol := func() {
		_, err := Enrol(t.Context(), t.TempDir(), invitation, server.address)
		require.NoError(t, err)
	}
	for _, disk := range recorder.Record(server.Node, enrol) {
		server.stop()
		server.Restore(disk)
		server.start(Options{})
		enrol()
	}
}
