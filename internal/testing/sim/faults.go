package sim

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
)

// maxNodeCount bounds the machines that cloning adds to a history.
const maxNodeCount = 6

// diskImage is a disk with what it must hold.
type diskImage struct {
	disk    *vfs.MemFS
	durable causal.Coverage
	branch  branchModel
	shown   []shownState
}

// takeImage returns what a power loss would leave now.
func (n *node) takeImage() diskImage { return diskImage{n.CopyDisk(), n.durable, n.branch, n.shown} }

func (n *node) restartOn(image diskImage) {
	n.stopProcess()
	n.durable, n.branch, n.shown = image.durable, image.branch, image.shown
	n.Restore(image.disk)
	n.checkState()
}

func (n *node) restart() {
	n.logStep("restart")
	n.restartOn(diskImage{n.Disk, n.durable, n.branch, n.shown})
}

func (n *node) cutPower() {
	n.logStep("power loss")
	n.paths["power loss"]++
	n.restartOn(n.takeImage())
}

// advanceBackup takes a backup, or restores the one that it took. Commits that only the replaced disk held
// are gone with it.
func (n *node) advanceBackup() {
	if n.backup == nil {
		n.logStep("backup")
		n.backup = new(n.takeImage())
		return
	}
	n.logStep("restore of the backup")
	n.paths["restored disk"]++
	image := *n.backup
	n.backup, image.branch.isCopy = nil, true
	n.restartOn(image)
}

// replaceDisk restarts the node empty. The first node is exempt, so that one copy of the schema remains.
func (n *node) replaceDisk() {
	if n == n.nodes[0] {
		return
	}
	n.logStep("empty disk")
	n.paths["empty disk"]++
	n.restartOn(diskImage{disk: vfs.NewCrashableMem()})
}

// cloneDisk starts a second machine under the node's name.
func (n *node) cloneDisk() {
	if len(n.nodes) == maxNodeCount {
		return
	}
	image := n.takeImage()
	clone := n.addNode(n.GetOptions().Node, image.disk)
	n.logStep("cloned as %s", clone.label)
	n.paths["cloned disk"]++
	n.branch.isCopy = true
	clone.durable, clone.branch = image.durable, n.branch
	clone.checkState()
}

func (n *node) skewClock() {
	const year = 365 * 24 * time.Hour
	n.clockOffset = chooseItem(n.random, 0, time.Second, -time.Hour, 3*year, -3*year, -70*year)
	n.logStep("clock offset %s", n.clockOffset)
	n.paths["clock skew"]++
}

// collectGarbage collects all that is eligible, or what the last simulated seconds did not bring.
func (n *node) collectGarbage() {
	olderThan := chooseItem(n.random, 0, 0, 5*time.Second)
	result, err := n.CollectGarbage(context.Background(), olderThan)
	n.logStep("collection of what is older than %s: %+v", olderThan, result)
	require.NoError(n.t, err)
	n.paths["pruned commit"] += int(result.CommitsPruned)
	n.paths["collected tombstone"] += int(result.TombstonesCollected)
	n.checkState()
	n.checkRetainedStates()
}
