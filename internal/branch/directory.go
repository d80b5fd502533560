package branch

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/atomicfile"
	"meshdb/internal/causal"
	"meshdb/internal/history"
)

// The branch directory holds, for each branch, a manifest and the store that it names:
//
//	branch-NAME.json  NAME is in lower case, and the prefix avoids the names that Windows reserves
//	store-ID/
//
// Writing, replacing or removing the manifest is what creates, refreshes or deletes a branch. A store that
// no manifest names is left over from a crash.
const (
	manifestPrefix  = "branch-"
	manifestSuffix  = ".json"
	temporarySuffix = ".tmp"
	storePrefix     = "store-"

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
	return nil
}

// manifest describes a branch. A refresh makes a new one.
type manifest struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Creator is the name of the account that created the branch, if one did.
	Creator string `json:"creator,omitempty"`
	// ID is random. It names the store, and the settings that record the branch's merges.
	ID       string       `json:"id"`
	BaseTime time.Time    `json:"base_time"`
	Base     []causal.Dot `json:"base"`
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

func (d directory) create() error {
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(d.path))
}

// load returns the manifests, and removes the files that a crash left.
func (d directory) load() (manifests []manifest, err error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	isUsed := map[string]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) && strings.HasSuffix(name, manifestSuffix) {
			described, err := d.readManifest(d.fileSystem.PathJoin(d.path, name))
			if err != nil {
				return nil, err
			}
			manifests, isUsed[storePrefix+described.ID] = append(manifests, described), true
		}
	}
	for _, name := range names {
		if strings.HasPrefix(name, storePrefix) && !isUsed[name] || strings.HasSuffix(name, manifestSuffix+temporarySuffix) {
			err = errors.Join(err, d.fileSystem.RemoveAll(d.fileSystem.PathJoin(d.path, name)))
		}
	}
	return manifests, err
}

func (d directory) readManifest(path string) (described manifest, err error) {
	file, err := d.fileSystem.Open(path)
	if err != nil {
		return described, err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err == nil {
		err = json.Unmarshal(encoded, &described)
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
	path := d.getManifestPath(described.Name)
	file, err := d.fileSystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(described), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fileSystem, d.path)
}

func (d directory) removeManifest(name string) error {
	if err := d.fileSystem.Remove(d.getManifestPath(name)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(d.fileSystem, d.path)
}

func (d directory) removeStore(described manifest) error {
	return d.fileSystem.RemoveAll(d.getStorePath(described))
}
