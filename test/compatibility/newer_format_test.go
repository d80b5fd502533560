package compatibility

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/base/wire"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
)

const (
	firstFixtures = "testdata/version1"
	newerVersion  = 99
	// newerVersionPattern matches an error that names both the version found and the one supported.
	newerVersionPattern = `version 99\b.* version \d`
)

func TestNewerDataDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	setFileVersion := func(t *testing.T, path string) {
		content := regexp.MustCompile(`"version": ?\d+`).ReplaceAllString(readFile(t, path), `"version": 99`)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	setStoreVersion := func(t *testing.T, path string) {
		database, err := pebble.Open(path, &pebble.Options{})
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte("M\x00\x00\x00\x00\x00\x00\x00\x00format"), []byte{newerVersion}, pebble.Sync))
		require.NoError(t, database.Close())
	}
	for entry, setVersion := range map[string]func(*testing.T, string){
		"identity": setFileVersion, "branches/branch-trial.json": setFileVersion, "store": setStoreVersion,
	} {
		t.Run(entry, func(t *testing.T) {
			directory := copyDirectory(t, firstFixtures, "clinic")
			path := filepath.Join(directory, entry)
			setVersion(t, path)
			_, err := node.Open(node.Options{Directory: directory})
			require.ErrorContains(t, err, path)
			require.Regexp(t, newerVersionPattern, err.Error())
		})
	}
}

func TestNewerMessagesAreRefused(t *testing.T) {
	t.Parallel()
	setItemVersion := func(message replication.Message, getVersionByte func(item []byte) *byte) {
		if data, isData := message.(*replication.Data); isData && uint64(len(data.Bytes)) == data.Length {
			*getVersionByte(data.Bytes) = newerVersion
			data.Digest = xxhash.Sum64(data.Bytes)
		}
	}
	for name, test := range map[string]struct {
		member     string
		setVersion func(replication.Message)
	}{
		"protocol": {"laptop", func(message replication.Message) {
			if hello, isHello := message.(*replication.Hello); isHello {
				hello.Version = newerVersion
			}
		}},
		"segment": {"laptop", func(message replication.Message) {
			setItemVersion(message, func(item []byte) *byte { return &replication.SplitSegment(item).Headers[0] })
		}},
		"snapshot chunk": {"tablet", func(message replication.Message) {
			setItemVersion(message, func(item []byte) *byte { return &item[0] })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			messages := recordExchange(openCopy(t, firstFixtures, test.member), openCopy(t, firstFixtures, "clinic"))
			for index, recorded := range messages {
				message := recorded.decode(t)
				test.setVersion(message)
				messages[index].encoded = replication.AppendMessage(nil, message)
			}
			member := openCopy(t, firstFixtures, test.member)
			vector := member.Store.GetGraph().GetVector()
			end := openEndpoint(member, "clinic")
			end.replay(messages)
			require.Error(t, end.link.GetError())
			require.Regexp(t, newerVersionPattern, end.link.GetError().Error())
			require.Equal(t, vector, member.Store.GetGraph().GetVector())
		})
	}
}

func TestNewerBundleIsRefused(t *testing.T) {
	t.Parallel()
	var identity struct{ Seed []byte }
	require.NoError(t, json.Unmarshal([]byte(readFile(t, firstFixtures, "laptop", membership.IdentityFileName)), &identity))
	key, err := agessh.NewEd25519Identity(ed25519.NewKeyFromSeed(identity.Seed))
	require.NoError(t, err)
	laptop := openCopy(t, firstFixtures, "laptop")
	for _, header := range []string{`{"version": 99}`, `{"version": 2, "semantics": 99}`} {
		var file bytes.Buffer
		encryptor, err := age.Encrypt(&file, key.Recipient())
		require.NoError(t, err)
		_, err = encryptor.Write(wire.AppendBytes(nil, header))
		require.NoError(t, err)
		require.NoError(t, encryptor.Close())

		_, err = laptop.Network.ApplyBundle(t.Context(), &file)
		require.ErrorIs(t, err, bundle.ErrInvalid)
		require.Regexp(t, newerVersionPattern, err.Error())
	}
}
