package e2e

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

func TestConsoleReportsUnsyncedCommits(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	laptop.syncWith(clinic)
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText("main", "is also saved on another node", "clinic Not connected here just now")
	laptop.runSQL("SET mesh_message = 'Home visit'; UPDATE patients SET phone = '222' WHERE id = 1")
	b.requireText("main", "1 commit saved only on this node", "Home visit", "1 commit behind")
	b.requireText(".sidebar", "1 commit saved only here")
	b.requireText(".closing-advice", "Sync before you take this computer offline")
	b.saveScreenshot("sync")

	b.clickElement("button", "Sync now")
	b.typeText("peer", clinic.SyncAddress)
	b.confirmDialog()
	b.requireText("main", "Synced: 1 commit sent", "is also saved on another node", "It is safe to close this computer")
	require.Equal(t, "222", clinic.runSQL("SELECT phone FROM patients WHERE id = 1"))

	laptop.stop()
	b.requireText("main", "The node does not respond, so its sync state is unknown.")
	b.clickElement(".sidebar nav a", "Tables")
	b.requireText("main", "This page could not be loaded", "Check that meshdb is running.")
}

func TestConsoleFollowsAReturnToItsEnd(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	colleague := clinic.joinNode("colleague", clinic).start()
	laptop.stop()
	laptop.runSQL("INSERT INTO scans VALUES (0, NULL)")
	clinic.insertScans()
	slowLink, err := link.Listen(clinic.SyncAddress, link.Conditions{BitsPerSecond: 250_000})
	require.NoError(t, err)
	require.NoError(t, laptop.Start(laptop.ctx, cluster.ServeOptions{Peers: []string{slowLink.GetAddress()}}))
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	for _, selector := range []string{".sidebar", ".sync-state"} {
		b.requireText(selector, "Syncing: stay connected", "Sending: done", "Receiving: about", " left of about ")
	}
	b.requireText(".closing-advice", "Keep this computer open")
	b.requireCount(".indicator.success, .notice.success", 0)
	b.saveScreenshot("syncing")

	require.NoError(t, slowLink.Close())
	b.requireText(".sync-state", "The last sync was interrupted", "Sending: done", "Receiving: not finished", "Sync before you take")
	laptop.stop()
	b = laptop.start().openConsoleAsRoot()
	b.requireText(".alerts", "The last sync was interrupted", "its tables are incomplete")
	b.requireText(".sidebar", "The last sync was interrupted")
	b.saveScreenshot("interrupted")
	laptop.syncWith(colleague)
	b.openSection("Sync")
	b.requireText("main", "colleague Not connected here just now")
	b.requireText(".sync-state", "The last sync was interrupted", "Receiving: not finished")
	laptop.syncWith(clinic)
	b.requireText(".sidebar", "Offline. Complete as of")
	b.requireCount(".alerts .notice", 0)
}

func TestConsoleSaysWhyARevokedNodeCannotSync(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	laptop.stop()
	clinic.requireResponse(200, "POST", "/members/laptop/revoke", "")
	b := laptop.start(clinic).openConsoleAsRoot()
	b.requireText(".sidebar", "Cannot sync: this node was revoked")
	b.requireText(".alerts", "An administrator must invite it again.")
	b.openSection("Sync")
	b.requireText(".sync-state", "Cannot sync: this node was revoked")
	b.saveScreenshot("revoked")
}

func TestConsoleShowsAnotherClinicsLaptop(t *testing.T) {
	nodes := newCluster(t)
	startServer := func(server testNode, peers ...string) testNode {
		require.NoError(t, server.Start(nodes.ctx, cluster.ServeOptions{Peers: peers, Advertise: true}))
		return server
	}
	north := startServer(nodes.initNode("north"))
	south, laptop := nodes.joinNode("south", north), nodes.joinNode("laptop", north)
	laptop.syncWith(north)
	b := startServer(south, north.SyncAddress).openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText("tr", "laptop Not connected here just now, with north", north.getStatus().Version)
	b.requireText(".sync-state.success", "Sync complete as of")
	b.requireCount(".closing-advice", 0)
	b.saveScreenshot("fleet")

	pollPage[bool](b, "(now) => Boolean(Date.now = () => now)", time.Now().Add(14*24*time.Hour).UnixMilli())
	b.requireText("tr", "laptop Silent 14 days ago, with north")
}

func TestConsoleWithdrawsSuccessAfterAnInterruption(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.clickElement("button", "Sync now")
	b.typeText("peer", clinic.SyncAddress)
	b.confirmDialog()
	b.requireText("main .notice.info", "Synced: ")

	clinic.insertScans()
	slowLink, err := link.Listen(clinic.SyncAddress, link.Conditions{BitsPerSecond: 250_000})
	require.NoError(t, err)
	syncError := make(chan error, 1)
	go func() {
		_, err := laptop.RunCommand(laptop.ctx, "sync", "--peer", slowLink.GetAddress())
		syncError <- err
	}()
	b.requireText(".sync-state", "Receiving: about")
	require.NoError(t, slowLink.Close())
	require.Error(t, <-syncError)
	b.requireText(".sync-state", "The last sync was interrupted", "Sending: done")
	b.requireCount("main .notice.info", 0)

	laptop.runSQL("INSERT INTO scans VALUES (0, NULL)")
	b.requireText("main", "Sending: not finished", "1 commit saved only on this node")
}

// insertScans makes 20 commits, whose download takes over two minutes at 250,000 bits a second.
func (n testNode) insertScans() {
	var script strings.Builder
	image := make([]byte, 200_000)
	for id := range 20 {
		rand.Read(image)
		fmt.Fprintf(&script, "INSERT INTO scans VALUES (%d, X'%x');\n", id+1, image)
	}
	n.runSQL(script.String())
}

func TestConsoleFollowsAStateSync(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	colleague := clinic.joinNode("colleague", clinic).start()
	laptop.stop()
	clinic.insertScans()
	colleague.syncWith(clinic)
	clinic.restartWith("--clock-offset", "720h")
	require.Positive(t, clinic.collectAll().CommitsPruned)
	slowLink, err := link.Listen(clinic.SyncAddress, link.Conditions{BitsPerSecond: 250_000})
	require.NoError(t, err)
	require.NoError(t, laptop.Start(laptop.ctx, cluster.ServeOptions{Peers: []string{slowLink.GetAddress()}}))
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText(".sync-state", "Syncing: stay connected", " so far, for ", " commits")
	b.requireCount("progress[aria-label=Receiving]", 2)
	require.NoError(t, slowLink.Close())
	b.requireText(".sync-state", "The last sync was interrupted", "Receiving: not finished")
	laptop.syncWith(clinic)
	b.requireText(".sidebar", "Offline. Complete as of")
	require.Equal(t, "20", laptop.runSQL("SELECT COUNT(*) FROM scans"))
}

func TestConsoleShowsACutUploadOnEveryServer(t *testing.T) {
	nodes := newCluster(t)
	north := nodes.initNode("north")
	require.NoError(t, north.Start(nodes.ctx, cluster.ServeOptions{Advertise: true}))
	north.runSQL("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)")
	south, laptop := nodes.joinNode("south", north), nodes.joinNode("laptop", north)
	require.NoError(t, south.Start(nodes.ctx, cluster.ServeOptions{Peers: []string{north.SyncAddress}, Advertise: true}))
	laptop.insertScans()
	slowLink, err := link.Listen(north.SyncAddress, link.Conditions{BitsPerSecond: 40_000})
	require.NoError(t, err)
	b := north.openConsoleAsRoot()
	b.openSection("Sync")
	require.NoError(t, laptop.Start(laptop.ctx, cluster.ServeOptions{Peers: []string{slowLink.GetAddress()}}))
	b.requireText("tr", "laptop Connected", "commits not received")
	require.NoError(t, laptop.Kill())
	require.NoError(t, slowLink.Close())
	b.requireText("tr", "laptop Not connected here", "commits not received")
	b.requireText(".sync-state.warning", "Commits of 1 member have not arrived", "Do not erase laptop")
	b.saveScreenshot("cut-upload")
	other := south.openConsoleAsRoot()
	other.openSection("Sync")
	other.requireText("tr", "laptop Not connected here", "with north", "commits not received")

	north.killAndStart()
	missingCount := north.runSQL("SELECT 20 - COUNT(*) FROM scans")
	require.Regexp(t, `laptop .* north +\d+ +`+missingCount+" ", north.runCommand("members"))
	laptop.syncWith(south)
	other.requireText("tr", "laptop Not connected here", "None at that contact")
	north.syncWith(south)
	require.Regexp(t, `laptop .* (north|south) +\d+ +0 `, north.runCommand("members"))
}

func TestConsoleAdvisesAgainstClosingWithAnUnconfirmedValue(t *testing.T) {
	b := newCluster(t).initNode("clinic").start().openConsole()
	formatAdvice := func(state string, valueCount int) string {
		return pollPage[string](b, `async (state, valueCount) => (await import('/console/assets/views/sync.js')).formatClosingAdvice(
			{ready: true, sync: {state, complete_as_of: '2027-01-05T14:00:00Z'}, unconfirmed_commit_count: 0, unconfirmed_value_count: valueCount})`, state, valueCount)
	}
	require.Contains(t, formatAdvice("offline", 0), "safe to close")
	require.Contains(t, formatAdvice("offline", 1), "Sync before")
	require.Contains(t, formatAdvice("complete", 1), "Keep this computer open")
}

func TestConsoleAndCommandsReportAWrongClock(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start()
	laptop.restartWith("--clock-offset", "72h")
	laptop.syncWith(east)
	require.Contains(t, laptop.runCommand("status"), "this node is 3 days ahead")
	require.Contains(t, east.runCommand("status"), "WRONG on laptop")
	require.Contains(t, east.runCommand("members"), "The clock of laptop was 3 days ahead")
	laptop.openConsoleAsRoot().requireText(".alerts", "clock differs from its server’s", "3 days ahead")
	b := east.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText("tr", "laptop", "Clock 3 days ahead")
	b.requireCount(".alerts .notice", 0)
	b.saveScreenshot("members")
}
