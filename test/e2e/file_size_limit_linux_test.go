package e2e

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileSizeLimitRefusesOnlyOversizedCommits(t *testing.T) {
	const limitBytes, rowCount = 1 << 20, 100
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE scans (id INT AUTO_INCREMENT PRIMARY KEY, content LONGBLOB)")
	require.NoError(t, unix.Prlimit(clinic.GetProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	connection := clinic.openSQL("main")
	insertScan := func(byteCount int) error {
		content := make([]byte, byteCount)
		_, _ = rand.Read(content) // cannot fail
		_, err := connection.ExecContext(clinic.ctx, fmt.Sprintf("INSERT INTO scans (content) VALUES (X'%x')", content))
		return err
	}
	require.ErrorContains(t, insertScan(limitBytes), "Error 1021")
	for range rowCount {
		require.NoError(t, insertScan(3*limitBytes/rowCount))
	}
	clinic.killAndStart()
	require.Equal(t, fmt.Sprint(rowCount), clinic.runSQL("SELECT COUNT(*) FROM scans"))
	clinic.runCommand("verify")
}

func TestFileSizeLimitAdmitsABacklogOfSmallCommits(t *testing.T) {
	const limitBytes, rowCount = 1 << 20, 300
	group := startDisconnectedNodes(t, "CREATE TABLE scans (id INT PRIMARY KEY, content BLOB)", "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	require.NoError(t, unix.Prlimit(clinic.GetProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	connection, content := laptop.openSQL("main"), make([]byte, 1000)
	for id := range rowCount {
		_, _ = rand.Read(content) // cannot fail
		_, err := connection.ExecContext(laptop.ctx, fmt.Sprintf("INSERT INTO scans VALUES (%d, X'%x')", id, content))
		require.NoError(t, err)
	}
	laptop.syncWith(clinic)
	require.Equal(t, fmt.Sprint(rowCount), clinic.runSQL("SELECT COUNT(*) FROM scans"))
}
