package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestResetForgetsTheListingsAndCommitsOfTheConnection(t *testing.T) {
	node, _ := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 1", "UPDATE p SET phone = 2")
	id, client := node.root.findConflict("TRUE"), connectPacketClient(t, node)
	runAs := func(user, statement string) []byte {
		client.sendCommand(mysql.ComResetConnection)
		client.sendCommand(mysql.ComQuery, []byte("SET mesh_user = '"+user+"'"))
		return client.sendCommand(mysql.ComQuery, []byte(statement))
	}
	require.EqualValues(t, mysql.OKPacket, runAs("ada", "SET @id = (SELECT id FROM mesh_conflicts)")[0])
	require.EqualValues(t, mysql.OKPacket, runAs("bo", "UPDATE p SET phone = 3")[0])
	require.Contains(t, string(runAs("ada", "CALL mesh_resolve('"+id+"', 'keep')")), "has changed since it was listed")
}
