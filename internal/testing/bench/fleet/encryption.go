package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/keyring"
)

// maximumKeyChangeDuration is about twice what a change of key takes on a node of the fleet.
const maximumKeyChangeDuration = 400 * time.Millisecond

// chooseEncryptedNodes gives a third of nodes an empty key file, so that they join encrypted.
func chooseEncryptedNodes(nodes []*cluster.Node, seed uint64) (err error) {
	random := rand.New(rand.NewPCG(seed, ^seed))
	for _, node := range nodes {
		if random.IntN(3) == 0 {
			err = errors.Join(err, os.WriteFile(node.GetKeyPath(), nil, 0o600))
		}
	}
	return err
}

func (i *injector) changeKey(ctx context.Context, node *cluster.Node) error {
	if err := errors.Join(node.Kill(), node.Encrypt(ctx)); err != nil {
		return err
	}
	// The data key changes although the key file does not, so the node opens wherever the command is killed.
	killed, cancel := context.WithTimeout(ctx, time.Duration(i.random.Int64N(int64(maximumKeyChangeDuration))))
	defer cancel()
	if _, err := node.RunCommand(killed, "key", "change", "--new-key-file", node.GetKeyPath()); err != nil && killed.Err() == nil {
		return err
	}
	return i.startNode(ctx, node)
}

// readContent returns the decrypted content of a file of a stopped node.
func readContent(node *cluster.Node, path string) ([]byte, error) {
	fileSystem := atomicfile.OperatingSystem
	keys, err := keyring.Open(keyring.Directory{FileSystem: fileSystem, Path: node.Directory}, &keyring.Credentials{KeyFile: node.GetKeyPath()})
	if err != nil {
		return nil, err
	} else if keys != nil {
		fileSystem = keys.NewFileSystem(fileSystem)
	}
	return atomicfile.ReadFile(fileSystem, path)
}
