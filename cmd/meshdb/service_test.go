package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/storage/keyring"
)

func TestServiceOfAnEncryptedNodeGetsItsKeyFile(t *testing.T) {
	directory, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	createSecret := func() (*keyring.Secret, error) { return keyring.ReadOrCreateKeyFile(keyPath) }
	created, err := node.Init(t.Context(), node.Options{Directory: directory, CreateSecret: createSecret}, "clinic")
	require.NoError(t, err)
	require.NoError(t, created.Close())
	listArguments := func(variable string, arguments ...string) ([]string, error) {
		t.Setenv(keyFileVariable, variable)
		flags := newServeCommand().Flags()
		require.NoError(t, flags.Parse(append(arguments, "--data", directory)))
		definition, err := defineService("meshdb", flags)
		return definition.Arguments, err
	}

	_, err = listArguments("")
	require.ErrorContains(t, err, "add --key-file PATH")
	_, err = listArguments(keyPath + ".absent")
	require.ErrorContains(t, err, "read the key file")
	for variable, arguments := range map[string][]string{keyPath: nil, "": {"--key-file", keyPath}} {
		actual, err := listArguments(variable, arguments...)
		require.NoError(t, err)
		require.Equal(t, []string{"serve", "--data=" + directory, "--key-file=" + keyPath}, actual)
	}
}
