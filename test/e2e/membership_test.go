package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/sync/peer"
)

// waitForLogText waits until the node's log contains expectedText.
func (n testNode) waitForLogText(expectedText string) {
	n.t.Helper()
	require.NoError(n.t, cluster.WaitUntil(n.ctx, func() error {
		log, err := os.ReadFile(n.LogPath)
		if err == nil && !strings.Contains(string(log), expectedText) {
			return fmt.Errorf("the log of %s lacks %q", n.Name, expectedText)
		}
		return err
	}))
}

func (n testNode) getMember(name string) peer.Member {
	n.t.Helper()
	members := runJSON[api.MemberList](n, "members").Members
	index := slices.IndexFunc(members, func(member peer.Member) bool { return member.Name == name })
	require.NotEqual(n.t, -1, index, "%s does not list the member %s", n.Name, name)
	return members[index]
}

func TestMemberListShowsContactAndBacklog(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "laptop")
	clinic := group[0]
	clinic.addNote("first")
	clinic.addNote("second")
	before := clinic.getMember("laptop")
	require.EqualValues(t, 2, before.CommitsBehind)
	clinic.restartWith()
	require.EqualValues(t, 2, clinic.getMember("laptop").CommitsBehind)
	require.NotZero(t, clinic.getMember("laptop").LastContact)

	group.syncAll()
	after := clinic.getMember("laptop")
	require.Zero(t, after.CommitsBehind)
	require.True(t, after.LastContact.After(before.LastContact))
}

func TestRevokedNodeIsRefusedUntilItIsInvitedAgain(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "district", "laptop")
	clinic, district, laptop := group[0], group[1], group[2]
	laptop.stop()
	laptop.start(district).addNote("before the revocation")
	laptop.requireConverged(laptop, district)
	clinic.runCommand("members", "revoke", "laptop")
	clinic.syncWith(district)
	district.waitForLogText("revoked")
	laptop.waitForLogText("revoked")

	laptop.addNote("while revoked")
	laptop.requireFailure("revoked", "sync", "--peer", clinic.SyncAddress)
	clinic.requireFailure("revoked", "sync", "--peer", laptop.SyncAddress)
	group[:2].requireRows("SELECT body FROM notes", "before the revocation")

	laptop.stop()
	require.NoError(t, laptop.Enrol(clinic.ctx, clinic.Node, clinic.Node))
	// The district accepts the new credentials before it has heard of them.
	laptop.start().syncWith(district)
	group.syncAll()
	require.False(t, district.getMember("laptop").IsRevoked)
	group.requireRows("SELECT body FROM notes", "before the revocation", "while revoked")
	group.requireConflicts()
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	clinic := startDisconnectedNodes(t, noteSchema, "clinic")[0]
	foreign := clinic.initNode("foreign").start()
	before := clinic.getDigest()
	foreign.requireFailure("cluster", "sync", "--peer", clinic.SyncAddress)
	clinic.waitForLogText("different cluster")
	clinic.addNode("laptop").requireFailure("cluster", "join", "--invite", foreign.runCommand("invite", "--name", "laptop"), "--peer",
		clinic.SyncAddress)
	require.Equal(t, before, clinic.getDigest())
}

func TestSecondAdministratorReplacesTheFirst(t *testing.T) {
	clinic := startDisconnectedNodes(t, noteSchema, "clinic")[0]
	district := clinic.addNode("district")
	clinic.requireFailure("not positive", "invite", "--name", "late", "--expires", "0s")
	district.runCommand("join", "--invite", clinic.runCommand("invite", "--name", "district", "--admin"), "--peer", clinic.SyncAddress)
	laptop := clinic.addMembers("laptop")[1]
	require.NoError(t, clinic.Kill())

	tablet := clinic.addNode("tablet")
	require.NoError(t, tablet.Enrol(clinic.ctx, district.Node, laptop.Node))
	clinic.addNode("late").requireFailure("expired", "join", "--peer", laptop.SyncAddress,
		"--invite", district.runCommand("invite", "--name", "late", "--expires", "1ms"))
	// A revocation spares the members that its author knows the revoked administrator to have enrolled.
	district.syncWith(laptop)
	district.runCommand("members", "revoke", "clinic")
	group := nodeGroup{district.start(), laptop, tablet.start()}
	tablet.addNote("without the first administrator")
	group.syncAll()
	clinic.requireFailure("revoked", "sync", "--peer", tablet.SyncAddress)
	group.requireRows("SELECT body FROM notes", "without the first administrator")
	group.requireConflicts()
}

func TestAcknowledgementWaitsForReplicas(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "clinic", "district", "laptop")
	clinic, district, laptop := group[0], group[1], group[2]
	laptop.stop()
	laptop.start(clinic)
	laptop.runSQL("SET mesh_min_replicas = 1; INSERT INTO notes (body) VALUES ('one replica')")
	group[:1].requireRows("SELECT body FROM notes", "one replica")

	acknowledgement := make(chan error, 1)
	go func() {
		_, err := laptop.RunCommand(laptop.ctx, "sql", "SET mesh_min_replicas = 2; INSERT INTO notes (body) VALUES ('two replicas')")
		acknowledgement <- err
	}()
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error {
		return clinic.openSQL("main").QueryRow("SELECT id FROM notes WHERE body = 'two replicas'").Scan(new(int64))
	}))
	require.Empty(t, acknowledgement)
	district.stop()
	district.start(clinic)
	require.NoError(t, <-acknowledgement)
	group.requireRows("SELECT body FROM notes", "one replica", "two replicas")
}

func TestBundlesApplyTwiceAndOutOfOrder(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "district", "site")
	clinic, site := group[0], group[2]
	writeBundle := func(writer testNode, recipient string) string {
		path := filepath.Join(t.TempDir(), "bundle")
		writer.runCommand("bundle", "write", recipient, path)
		return path
	}
	clinic.runSQL("UPDATE patients SET phone = 'first' WHERE id = 1")
	first := writeBundle(clinic, "site")
	clinic.runSQL("UPDATE patients SET phone = 'second' WHERE id = 1; DELETE FROM patients WHERE id = 3")
	group[1].syncWith(clinic)
	clinic.collectAll()
	snapshot := writeBundle(clinic, "site")
	clinic.runSQL("INSERT INTO prescriptions VALUES (7, 1, 'insulin')")
	third := writeBundle(clinic, "site")
	site.runSQL("UPDATE patients SET label = 'site'")

	for _, path := range []string{snapshot, first, third, snapshot, third, first} {
		site.runCommand("bundle", "apply", path)
	}
	clinic.initNode("foreign").requireFailure("bundle", "bundle", "apply", first)
	clinic.runCommand("bundle", "apply", writeBundle(site, "clinic"))
	group[:2].syncAll()
	group.requireRows("SELECT * FROM patients", "1|site|second", "2|site|")
	group.requireRows("SELECT * FROM prescriptions", "7|1|insulin")
	group.requireConflicts("delete patients [3]")
}
