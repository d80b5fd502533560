package measure

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"

	"meshdb/internal/app/cluster"
)

// StartProfile starts a CPU profile of node. The returned function ends it and writes it to path.
//
// The endpoint takes a duration, which is not known in advance. It also ends the profile when the client
// closes the connection, and closing only the sending half leaves the response readable.
func StartProfile(node *cluster.Node, path string) (stop func() error, err error) {
	request, err := http.NewRequest(http.MethodGet, node.GetURL()+"/debug/pprof/profile?seconds=3600", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+node.GetToken())
	connection, err := net.Dial("tcp", node.HTTPAddress)
	if err != nil {
		return nil, err
	}
	if err := request.Write(connection); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return func() error {
		defer connection.Close()
		if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
			return err
		}
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		profile, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		} else if response.StatusCode != http.StatusOK {
			return fmt.Errorf("CPU profile: %s: %s", response.Status, profile)
		}
		return os.WriteFile(path, profile, 0o644)
	}, nil
}
