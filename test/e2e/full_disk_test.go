package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/cluster"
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

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.addNode("clinic")
	mountPoint := mountSmallDisk(t)
	clinic.Directory = mountPoint + "/clinic"
	t.Cleanup(func() { require.NoError(t, clinic.Kill()) })
	require.NoError(t, clinic.Init(nodes.ctx))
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
