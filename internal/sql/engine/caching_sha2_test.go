package engine

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

// MySQL 9's client library has no mysql_native_password, so it answers the greeting for caching_sha2_password, without data.
func TestRootLogsInWithoutNativePlugin(t *testing.T) {
	address := newTestNode(t).listen()
	for password, expected := range map[string]byte{testPassword: mysql.CachingSha2FastAuth, "incorrect": mysql.CachingSha2FullAuth} {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		client := packetClient{t, socket}
		client.readPacket()
		const capabilities = mysql.CapabilityClientProtocol41 | mysql.CapabilityClientSecureConnection | mysql.CapabilityClientPluginAuth
		client.writePacket(1, binary.LittleEndian.AppendUint32(nil, capabilities), make([]byte, 28), []byte(RootAccount+"\x00\x00"+mysql.CachingSha2Password+"\x00"))
		request := client.readPacket()
		nameEnd := slices.Index(request, 0)
		require.EqualValues(t, mysql.CachingSha2Password, request[1:nameEnd])
		client.writePacket(3, mysql.ScrambleCachingSha2Password(request[nameEnd+1:][:saltBytes], []byte(password)))
		require.Equal(t, []byte{mysql.AuthMoreDataPacket, expected}, client.readPacket())
		if password == testPassword {
			require.EqualValues(t, mysql.OKPacket, client.readPacket()[0])
			require.EqualValues(t, mysql.OKPacket, client.sendCommand(mysql.ComQuery, []byte("CREATE DATABASE lab"))[0])
		} else {
			client.writePacket(5, []byte(password))
			require.EqualValues(t, mysql.ErrPacket, client.readPacket()[0])
		}
		require.NoError(t, socket.Close())
	}
}
