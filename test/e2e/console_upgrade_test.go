package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/test/harness"
)

func TestConsoleListsOutdatedMembersAndFinalizes(t *testing.T) {
	c := newCluster(t)
	clinic, laptop := c.addNode("clinic"), c.addNode("laptop")
	oldBinary := harness.BuildRelease(t, commit.OldestClusterVersion)
	clinic.Binary, laptop.Binary = oldBinary, oldBinary
	require.NoError(t, clinic.Init(c.ctx))
	clinic.Binary = binaryPath
	require.NoError(t, laptop.Enrol(c.ctx, clinic.startServer().Node, clinic.Node))

	b := clinic.openConsoleAsRoot()
	b.openSection("Members")
	b.requireText(".upgrade", "the cluster is at version 5. 0 servers and 1 laptop last reported the previous release")
	b.requireText(".members", "laptop Needs an upgrade")
	b.saveScreenshot("upgrade")
	b.clickElement(".upgrade button", "Finalize")
	b.confirmDialog("Finalize the upgrade?", "cannot be undone")
	b.requireText("main", "receive nothing until they are upgraded")
	require.EqualValues(t, commit.LatestClusterVersion, clinic.getStatus().ClusterVersion)
}
