package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

const smallDiskBytes = 128 << 20

// mountSmallDisk returns the mount point of an empty tmpfs of smallDiskBytes, or skips the test.
func mountSmallDisk(t *testing.T) string {
	mountPoint := t.TempDir()
	output, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", smallDiskBytes), "tmpfs", mountPoint).CombinedOutput()
	if err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", mountPoint).Run()) })
	return mountPoint
}

func initClinicOnSmallDisk(t *testing.T, nodes *testCluster) (clinic testNode, mountPoint string) {
	clinic = nodes.addNode("clinic")
	mountPoint = mountSmallDisk(t)
	clinic.Directory = mountPoint + "/clinic"
	t.Cleanup(func() { require.NoError(t, clinic.Kill()) })
	require.NoError(t, clinic.Init(nodes.ctx))
	return clinic, mountPoint
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	nodes := newCluster(t)
	clinic, mountPoint := initClinicOnSmallDisk(t, nodes)
	clinic.start().runSQL("CREATE TABLE scans (id INT PRIMARY KEY, image MEDIUMBLOB)")
	group := clinic.addMembers("laptop")
	fillerPath := mountPoint + "/filler"
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, smallDiskBytes/2), 0o600))

	pool, acknowledgedCount := clinic.openSQL("main"), 0
	insertScan := func() error {
		image := make([]byte, 256<<10)
		rand.Read(image)
		_, err := pool.ExecContext(nodes.ctx, "INSERT INTO scans VALUES (?, ?)", acknowledgedCount, image)
		if err == nil {
			acknowledgedCount++
		}
		return err
	}
	err := insertScan()
	for err == nil {
		err = insertScan()
	}
	require.ErrorContains(t, err, "not enough free disk space")
	require.Positive(t, acknowledgedCount)
	// A full node still reads, survives a crash, and gives its commits to a peer.
	clinic.killAndStart()
	group.syncAll()
	group.requireRows("SELECT id FROM scans", formatRange("%d", 0, acknowledgedCount)...)

	require.NoError(t, os.Remove(fillerPath))
	require.NoError(t, cluster.WaitUntil(nodes.ctx, insertScan))
	group.syncAll()
	group.requireRows("SELECT id FROM scans", formatRange("%d", 0, acknowledgedCount)...)
	group.requireConflicts()
}

// The backlog decodes to 36 MB, so it is merged in steps, through a temporary file and tables of about that size each.
func TestLargeMergeSurvivesAFullDiskAndCrashes(t *testing.T) {
	const commitCount, rowsPerCommit = 6, 3000
	nodes := newCluster(t)
	clinic, mountPoint := initClinicOnSmallDisk(t, nodes)
	clinic.start().runSQL("CREATE TABLE notes (id INT PRIMARY KEY, number INT UNIQUE, body TEXT); INSERT INTO notes (id) VALUES (-1)")
	group := clinic.addMembers("laptop")
	laptop := group[1]
	for first := 0; first < commitCount*rowsPerCommit; first += rowsPerCommit {
		laptop.importRows("notes", "id,number,body", formatRange("%[1]d,%[1]d,"+strings.Repeat("text ", 400), first, first+rowsPerCommit))
	}
	pullBacklog := func() error {
		_, err := clinic.GetClient().SyncWith(nodes.ctx, laptop.SyncAddress)
		return err
	}

	fillerPath := mountPoint + "/filler"
	for _, freeBytes := range []int{24 << 20, 64 << 20} { // too little for the temporary file, and then for the tables
		require.NoError(t, os.WriteFile(fillerPath, make([]byte, smallDiskBytes-freeBytes), 0o600))
		require.ErrorContains(t, pullBacklog(), "not enough free disk space")
		stagedFiles, err := os.ReadDir(clinic.Directory + "/store/staging")
		require.NoError(t, err)
		require.Empty(t, stagedFiles)
		clinic.runSQL(fmt.Sprintf("UPDATE notes SET number = %d WHERE id = -1", freeBytes))
	}
	require.NoError(t, os.Remove(fillerPath))

	repeatWithFault(t, pullBacklog, clinic.killAndStart, func(isAcknowledged bool) bool {
		nodeGroup{clinic}.requireRows(fmt.Sprintf("SELECT COUNT(*) %% %d, MAX(number) FROM notes", rowsPerCommit), fmt.Sprint("1|", 64<<20))
		return isAcknowledged
	})
	group.requireRows("SELECT COUNT(*) FROM notes", fmt.Sprint(commitCount*rowsPerCommit+1))
	group.requireConflicts()
}
