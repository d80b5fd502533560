package membership

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
)

// JoinSeedFileName is the file, in a data directory, from which an unfinished join derives its node key. A member can enrol that
// key although its reply never arrives, so a repeated join must present the same one.
const JoinSeedFileName = "join-seed"

type joinSeed struct {
	secret []byte
	isNew  bool // no earlier join has used it
}

func loadOrCreateJoinSeed(fileSystem vfs.FS, directory string) (joinSeed, error) {
	path := filepath.Join(directory, JoinSeedFileName)
	secret, err := atomicfile.ReadFile(fileSystem, path)
	if !errors.Is(err, fs.ErrNotExist) {
		return joinSeed{secret: secret}, err
	}
	secret = generateKey().Seed()
	return joinSeed{secret: secret, isNew: true}, atomicfile.WriteThrough(fileSystem, path, secret)
}

// deriveNodeKey returns another key for each invitation.
func (s joinSeed) deriveNodeKey(granted *Certificate) ed25519.PrivateKey {
	digest := sha256.Sum256(slices.Concat(s.secret, granted.InvitationKey))
	return ed25519.NewKeyFromSeed(digest[:])
}

func removeJoinSeed(fileSystem vfs.FS, directory string) error {
	return fileSystem.RemoveAll(filepath.Join(directory, JoinSeedFileName))
}
