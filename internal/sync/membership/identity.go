package membership

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/model/causal"
)

// IdentityFileName is the file, in a data directory, that holds the node's keys. Its mode is 0600.
const IdentityFileName = "identity"

const identityVersion = 1

// Identity is a member's name, keys and certificate chain.
type Identity struct {
	key   ed25519.PrivateKey
	chain *Chain
	// endorsementSeed is the cluster's endorsement key, which every full node receives at enrolment.
	endorsementSeed []byte
	// firstCopy is the heads of the member that enrolled this one. The first copy is complete with them.
	firstCopy []causal.Dot
	// earlierFirstCopies has the firstCopy of each earlier join in the same directory. Any one of them is as good.
	earlierFirstCopies [][]causal.Dot
	// wasOrdinaryMember is true if an earlier identity in the same directory was not an administrator's.
	wasOrdinaryMember bool
}

type identityFile struct {
	Version            int            `json:"version"`
	Seed               []byte         `json:"seed"`
	Chain              []byte         `json:"chain"`
	EndorsementSeed    []byte         `json:"endorsement_seed"`
	FirstCopy          []causal.Dot   `json:"first_copy,omitempty"`
	EarlierFirstCopies [][]causal.Dot `json:"earlier_first_copies,omitempty"`
	WasOrdinaryMember  bool           `json:"was_ordinary_member,omitzero"`
}

// GetName returns the member's name, which is store.Options.Node.
func (i *Identity) GetName() string { return i.chain.GetLeaf().Name }

// IsAdministrator reports whether the member can invite and revoke.
func (i *Identity) IsAdministrator() bool { return i.chain.GetLeaf().IsAdministrator }

// IsScoped reports whether the member holds only one scope.
func (i *Identity) IsScoped() bool { return i.chain.GetLeaf().IsScoped }

// IsFounder reports whether the member created the cluster, and has not joined it again.
func (i *Identity) IsFounder() bool { return len(i.chain.certificates) == 0 }

// GetPublicKey returns the member's node key.
func (i *Identity) GetPublicKey() []byte { return getPublicKey(i.key) }

// GetPrivateKey returns the private half of the member's node key.
func (i *Identity) GetPrivateKey() ed25519.PrivateKey { return i.key }

// GetChain returns the member's certificate chain, which must not be modified.
func (i *Identity) GetChain() *Chain { return i.chain }

// GetFirstCopy returns the heads of the member that enrolled this one.
func (i *Identity) GetFirstCopy() []causal.Dot { return i.firstCopy }

// ListEarlierFirstCopies returns the GetFirstCopy of each earlier join in the same directory.
func (i *Identity) ListEarlierFirstCopies() [][]causal.Dot { return i.earlierFirstCopies }

// WasOrdinaryMember reports whether an earlier identity in the same directory was not an administrator's.
func (i *Identity) WasOrdinaryMember() bool { return i.wasOrdinaryMember }

// GetClusterID returns a text that is equal on all members of one cluster.
func (i *Identity) GetClusterID() string { return i.chain.getClusterID() }

// ValidateName returns an error unless name can name a member.
func ValidateName(name string) error {
	isForbidden := func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Mark, unicode.Digit) && !strings.ContainsRune("._-", character)
	}
	if name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, isForbidden) {
		return fmt.Errorf("%w %q: expected 1 to %d bytes of letters, digits, '.', '_' and '-'", ErrInvalidName, name, MaxNameBytes)
	}
	return nil
}

// ValidateNewName is ValidateName for a member that does not exist yet. It also refuses the names that the path of a
// request cannot hold, which an existing certificate can have.
func ValidateNewName(name string) error {
	if name == "." || name == ".." {
		return fmt.Errorf("%w %q: it cannot be a segment of a URL path", ErrInvalidName, name)
	}
	return ValidateName(name)
}

func generateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // documented never to fail
	return ed25519.NewKeyFromSeed(seed)
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// CreateCluster writes the identity of a new cluster's first administrator to an existing directory.
func CreateCluster(fileSystem vfs.FS, directory, name string) (*Identity, error) {
	if err := ValidateNewName(name); err != nil {
		return nil, err
	}
	if _, err := LoadIdentity(fileSystem, directory); !errors.Is(err, ErrNotEnrolled) {
		return nil, errors.Join(fmt.Errorf("%s already belongs to a cluster", directory), err)
	}
	identity := NewFounder(name)
	return identity, identity.Save(fileSystem, directory)
}

// NewFounder returns the unsaved identity of a new cluster's first administrator. name has passed ValidateNewName.
func NewFounder(name string) *Identity {
	key, endorsementKey := generateKey(), generateKey()
	return &Identity{
		key:             key,
		chain:           &Chain{founderName: name, founderKey: getPublicKey(key), endorsementKey: getPublicKey(endorsementKey)},
		endorsementSeed: endorsementKey.Seed(),
	}
}

// LoadIdentity reads the identity in directory, or fails with ErrNotEnrolled.
func LoadIdentity(fileSystem vfs.FS, directory string) (*Identity, error) {
	path := filepath.Join(directory, IdentityFileName)
	encoded, err := atomicfile.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist", ErrNotEnrolled, path)
	} else if err != nil {
		return nil, err
	}
	identity, err := decodeIdentity(encoded)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return identity, nil
}

func decodeIdentity(encoded []byte) (*Identity, error) {
	var stored identityFile
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	if stored.Version != identityVersion {
		return nil, fmt.Errorf("the file has format version %d, and this build reads version %d", stored.Version, identityVersion)
	}
	decoded, err := DecodeChain(stored.Chain)
	if err != nil {
		return nil, err
	}
	key, err := restoreKey(stored.Seed, decoded.GetLeaf().NodeKey)
	if err != nil {
		return nil, err
	}
	identity := &Identity{key, decoded, stored.EndorsementSeed, stored.FirstCopy, stored.EarlierFirstCopies, stored.WasOrdinaryMember}
	return identity, identity.validate()
}

// restoreKey returns the private key of seed, which must belong to publicKey.
func restoreKey(seed, publicKey []byte) (ed25519.PrivateKey, error) {
	if len(seed) == ed25519.SeedSize {
		if key := ed25519.NewKeyFromSeed(seed); getPublicKey(key).Equal(ed25519.PublicKey(publicKey)) {
			return key, nil
		}
	}
	return nil, errors.New("a private key does not match its certificate")
}

func (i *Identity) validate() error {
	if i.IsScoped() {
		return i.chain.verify(StageEndorsed)
	}
	_, endorsementErr := restoreKey(i.endorsementSeed, i.chain.endorsementKey)
	return errors.Join(i.chain.verify(StageEndorsed), endorsementErr)
}

// Save replaces the identity file atomically and durably.
func (i *Identity) Save(fileSystem vfs.FS, directory string) error {
	encoded, err := json.MarshalIndent(identityFile{
		identityVersion, i.key.Seed(), i.chain.Encode(), i.endorsementSeed, i.firstCopy, i.earlierFirstCopies, i.wasOrdinaryMember,
	}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteThrough(fileSystem, filepath.Join(directory, IdentityFileName), encoded)
}
