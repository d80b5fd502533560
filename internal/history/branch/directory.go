package branch

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/damage"
)

// The branch directory holds, for each branch, a manifest and the store that it names:
//
//	branch-NAME.json  NAME is in lower case, and the prefix avoids the names that Windows reserves
//	store-ID/         it has a copy of the manifest, which is written after the manifest and removed before it
//
// Writing, replacing or removing the manifest is what creates, refreshes or deletes a branch. A store that
// no manifest names is left over from a crash, unless its copy shows that the manifest was lost.
const (
	manifestPrefix   = "branch-"
	manifestSuffix   = ".json"
	manifestCopyName = "branch.json"
	storePrefix      = "store-"

	manifestVersion = 1
)

// maxNameLength keeps "main@NAME" within the 64 characters of a MySQL database name.
const maxNameLength = 48

var namePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,%d}$`, maxNameLength-1))

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return history.NewError(history.ErrInvalidInput,
			"invalid branch name %.80q: expected 1 to %d ASCII letters, digits, '_', '.' or '-', not starting with '.' or '-'", name, maxNameLength)
	}
	if strings.EqualFold(name, "main") {
		return history.NewError(history.ErrInvalidInput, "invalid branch name %q: it is reserved for the node's own data, which syncs", name)
	}
	return nil
}

// manifest describes a branch. A refresh makes a new one.
type manifest struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Creator is the name of the account that created the branch, if one did.
	Creator string `json:"creator,omitempty"`
	// ID is random, and names the store.
	ID       string       `json:"id"`
	BaseTime time.Time    `json:"base_time"`
	Base     []causal.Dot `json:"base"`
	// FirstID is the ID that the branch had before its first refresh, if it had one.
	FirstID string `json:"first_id,omitempty"`
	// CarriedTips has the last commit of each epoch whose unmerged work the refresh has carried into this store.
	CarriedTips []causal.Dot `json:"carried_tips,omitempty"`
	// Carrier is the commit that holds that work.
	Carrier causal.Dot `json:"carrier,omitzero"`
	// FirstCarrier is as in history.MergedOrigins.
	FirstCarrier causal.Dot `json:"first_carrier,omitzero"`
	// AwaitedCommits is set if a repair has copied a node that lacked these commits of the branch's earlier base.
	AwaitedCommits []causal.Dot `json:"awaited_commits,omitempty"`
	// FormerNodeName is set if the node had this name when the branch was created or refreshed.
	FormerNodeName string `json:"former_node_name,omitempty"`
	// Checksum is the CRC-32 of the encoding without it. Format 1 has none.
	Checksum uint32 `json:"checksum,omitzero"`

	// isUnreadable marks the substitute of a manifest that is damaged and has no copy. Its ID names no store.
	isUnreadable bool
}

func (m manifest) computeChecksum() uint32 {
	m.Checksum = 0
	return crc32.ChecksumIEEE(history.EncodeJSON(m))
}

func (m manifest) encode() []byte {
	m.Checksum = m.computeChecksum()
	return history.EncodeJSON(m)
}

func newManifest(name string, now time.Time) manifest {
	return manifest{Version: manifestVersion, Name: name, ID: strings.ToLower(rand.Text()), BaseTime: now.UTC().Truncate(time.Millisecond)}
}

// directory is a branch directory.
type directory struct {
	fileSystem vfs.FS
	path       string
}

func (d directory) getManifestPath(name string) string {
	return d.fileSystem.PathJoin(d.path, manifestPrefix+strings.ToLower(name)+manifestSuffix)
}

func (d directory) getStorePath(described manifest) string {
	return d.fileSystem.PathJoin(d.path, storePrefix+described.ID)
}

func (d directory) getStoreDirectory(described manifest) damage.Directory {
	return damage.Directory{FileSystem: d.fileSystem, Path: d.getStorePath(described)}
}

func (d directory) create() error {
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(d.path))
}

// load returns the manifests. It restores damaged ones from their copies, and removes the files that a crash left.
func (d directory) load() (manifests []manifest, err error) {
	if err := d.restoreManifests(); err != nil {
		return nil, err
	}
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	isUsed, lacksStore := map[string]bool{}, false
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) && strings.HasSuffix(name, manifestSuffix) {
			described, err := d.readManifest(d.fileSystem.PathJoin(d.path, name))
			if err == nil {
				err = d.restoreCopy(described)
			} else if errors.Is(err, damage.ErrDamaged) {
				described, err = newManifest(strings.TrimSuffix(strings.TrimPrefix(name, manifestPrefix), manifestSuffix), time.Time{}), nil
				described.isUnreadable = true
			}
			if err != nil {
				return nil, err
			}
			_, isMissing := d.findMissingStore(described)
			lacksStore = lacksStore || isMissing
			manifests, isUsed[storePrefix+described.ID] = append(manifests, described), true
		}
	}
	for _, name := range names {
		// A store that no manifest names can be that of a damaged one.
		if strings.HasPrefix(name, storePrefix) && !isUsed[name] && !lacksStore || strings.HasSuffix(name, manifestSuffix+atomicfile.ReplacementSuffix) {
			err = errors.Join(err, d.fileSystem.RemoveAll(d.fileSystem.PathJoin(d.path, name)))
		}
	}
	return manifests, err
}

// findMissingStore returns a finding if described names no store.
func (d directory) findMissingStore(described manifest) (_ damage.Finding, isMissing bool) {
	if described.isUnreadable {
		path := "../" + d.fileSystem.PathBase(d.getManifestPath(described.Name))
		return damage.Finding{File: path, Problem: "the manifest is unreadable", Effect: damage.EffectUnreadable}, true
	}
	return damage.Finding{File: ".", Problem: damage.ProblemMissingDatabase, Effect: damage.EffectUnreadable}, d.getStoreDirectory(described).LacksDatabase()
}

func (d directory) restoreManifests() error {
	names, err := d.fileSystem.List(d.path)
	for _, name := range names {
		if described, copyErr := d.readManifest(d.fileSystem.PathJoin(d.path, name, manifestCopyName)); copyErr == nil {
			err = errors.Join(err, d.writeUnlessIntact(d.getManifestPath(described.Name), described))
		}
	}
	return err
}

// restoreCopy tolerates a missing store, which opening the branch reports.
func (d directory) restoreCopy(described manifest) error {
	err := d.getStoreDirectory(described).FinishReplacement()
	if err == nil {
		err = d.writeUnlessIntact(d.getStoreDirectory(described).GetPath(manifestCopyName), described)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d directory) writeUnlessIntact(path string, described manifest) error {
	if _, err := d.readManifest(path); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, damage.ErrDamaged) {
		return err
	}
	return atomicfile.Replace(d.fileSystem, path, described.encode())
}

func (d directory) readManifest(path string) (described manifest, err error) {
	file, err := d.fileSystem.Open(path)
	if err != nil {
		return described, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err == nil && (json.Unmarshal(encoded, &described) != nil || described.Checksum != 0 && described.Checksum != described.computeChecksum()) {
		err = damage.ErrDamaged
	}
	if err == nil && described.Version != manifestVersion {
		err = fmt.Errorf("it has format version %d, and this build reads version %d", described.Version, manifestVersion)
	}
	if err != nil {
		return described, fmt.Errorf("reading %s: %w", path, err)
	}
	return described, nil
}

// writeManifest atomically and durably creates or replaces a manifest, whose store is durable.
func (d directory) writeManifest(described manifest) error {
	if err := atomicfile.Replace(d.fileSystem, d.getManifestPath(described.Name), described.encode()); err != nil {
		return err
	}
	return d.restoreCopy(described)
}

func (d directory) removeManifest(described manifest) error {
	for _, path := range []string{d.getStoreDirectory(described).GetPath(manifestCopyName), d.getManifestPath(described.Name)} {
		err := d.fileSystem.Remove(path)
		if err == nil {
			err = atomicfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d directory) removeStore(described manifest) error {
	// A store that reappeared after a power loss could restore the manifest of a deleted branch.
	return errors.Join(d.fileSystem.RemoveAll(d.getStorePath(described)), atomicfile.SyncDirectory(d.fileSystem, d.path))
}
