package cluster

import (
	"context"
	"os"
)

// GetKeyPath returns the key file that the node's commands use if it exists. If it is empty, Init and Join write a key to it.
func (n *Node) GetKeyPath() string { return n.Directory + ".key" }

// ListDirectoryFlags returns the flags that let a command open the node's directory.
func (n *Node) ListDirectoryFlags() []string {
	if _, err := os.Stat(n.GetKeyPath()); err != nil {
		return []string{"--data", n.Directory}
	}
	return []string{"--data", n.Directory, "--key-file", n.GetKeyPath()}
}

// Encrypt encrypts the directory of the stopped node, unless it already is.
func (n *Node) Encrypt(ctx context.Context) error {
	_, err := n.RunCommand(ctx, "encrypt", "--key-file", n.GetKeyPath())
	return err
}
