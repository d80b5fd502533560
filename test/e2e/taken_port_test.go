package e2e

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
)

func TestNodeStartsAfterAnotherProgramBindsItsPort(t *testing.T) {
	nodes := newCluster(t)
	server := nodes.initNode("server")
	for _, address := range []*string{&server.SQLAddress, &server.HTTPAddress, &server.SyncAddress} {
		listener, err := net.Listen("tcp", *address)
		require.NoError(t, err)
		defer listener.Close()
		require.NoError(t, server.StartOnFreePorts(nodes.ctx, cluster.ServeOptions{}))
		require.NotEqual(t, listener.Addr().String(), *address)
		require.NotEmpty(t, server.getDigest())
		require.NoError(t, server.Stop(nodes.ctx))
	}
}
