package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleInvitesAndRevokes(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE patients (id INT PRIMARY KEY, clinic INT); INSERT INTO patients VALUES (1, 1), (2, 2);
		CALL mesh_set_scope_root('patients', 'clinic'); CALL mesh_set_scope('east', '[1]')`)
	b := clinic.openConsoleAsRoot()
	b.openSection("Members")
	createInvitation := func(name, role string) string {
		b.clickElement("button", "Invite a node")
		b.typeText("name", name)
		b.selectOption("role", role)
		b.saveScreenshot("invite")
		b.confirmDialog()
		b.requireText(".invitation", "Invitation for "+name)
		return pollPage[string](b, "() => document.querySelector('[name=invitation]').value")
	}
	joinCluster := func(invitation string) error {
		_, err := clinic.testCluster.RunCommand(clinic.ctx, nil, "join", "--data", t.TempDir(), "--invite", invitation, "--peer", clinic.SyncAddress)
		return err
	}
	scoped, unused := createInvitation("laptop", "scope:east"), createInvitation("spare", "administrator")
	b.requireText(".pending-invitations", "laptop Only scope east", "spare All data; administrator")
	require.Contains(t, clinic.runCommand("members", "invitations"), "scope east")
	require.NoError(t, joinCluster(scoped))
	b.requireText(".members", "laptop Only scope east")
	b.requireCount(".pending-invitations tbody tr", 1)
	b.saveScreenshot("members")

	b.clickElement(".pending-invitations button", "Revoke")
	b.confirmDialog("Revoke spare?")
	b.requireCount(".pending-invitations, .invitation", 0)
	require.ErrorContains(t, joinCluster(unused), "revoked")
	b.clickElement(".members button", "Revoke")
	b.confirmDialog("Revoke laptop?", "It keeps the data that it has.")
	b.requireText(".members", "laptop Revoked")
	require.True(t, clinic.getMember("laptop").IsRevoked)
	createInvitation("laptop", "full")
	b.requireText(".pending-invitations", "laptop All data")
}

func TestConsoleWarnsOfAnInvitationWithAMembersName(t *testing.T) {
	clinic, _ := startDisconnectedPair(t, stockSchema)
	clinic.runCommand("invite", "--name", "spare")
	b := clinic.openConsoleAsRoot()
	b.openSection("Members")
	b.clickElement("button", "Invite a node")
	b.selectOption("role", "full")
	b.typeText("name", "laptop")
	b.confirmDialog("A member has this name")
	b.clickElement(".pending-invitations tr:last-child button", "Revoke")
	b.confirmDialog("Revoke spare?")
	b.requireCount(".pending-invitations tbody tr", 1)
	b.requireText(".invitation", "Invitation for laptop")
	b.clickElement(".pending-invitations button", "Revoke")
	b.requireText("dialog", "laptop is also a working member", "Revoke the member too")
}
