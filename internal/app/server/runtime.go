package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"meshdb/internal/app/node"
	"meshdb/internal/base/concurrent"
)

// A serving node announces its address in runtimeFileName. The file alone proves nothing: a copy of the
// directory holds it too, together with a token that the original node accepts. So the node takes the lock
// servingLockName after it has written the file, and a command reads the file only while that lock is held.
// The directory's main lock cannot serve here, because its holder may not have replaced a stale file yet.
const (
	runtimeFileName = "runtime.json"
	servingLockName = "serving.lock"
)

type runtimeInfo struct {
	URL         string `json:"url"`
	SQLAddress  string `json:"sql_address"`
	SyncAddress string `json:"sync_address"`
	// Certificate is the DER certificate of an HTTPS listener.
	Certificate []byte `json:"certificate,omitempty"`
}

// announcement is the runtime file and its lock. Only the process that has the directory open uses one.
type announcement struct {
	path string
	lock *flock.Flock
}

func newAnnouncement(directory string) *announcement {
	return &announcement{path: filepath.Join(directory, runtimeFileName), lock: flock.New(filepath.Join(directory, servingLockName))}
}

func (a *announcement) publish(info runtimeInfo) error {
	content, err := json.Marshal(info)
	if err != nil {
		return err
	}
	if err := os.WriteFile(a.path, content, 0o600); err != nil {
		return err
	}
	// This waits only for commands that are testing the lock.
	return a.lock.Lock()
}

// withdraw leaves the file, so that a command that has just seen the lock can still read it.
func (a *announcement) withdraw() error { return a.lock.Unlock() }

// findRuntime returns the addresses of the node that is serving directory, or nil if there is none.
func findRuntime(directory string) (*runtimeInfo, error) {
	lock := flock.New(filepath.Join(directory, servingLockName), flock.SetFlag(os.O_RDONLY))
	isUnused, err := lock.TryRLock()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case isUnused:
		return nil, lock.Unlock()
	}
	content, err := os.ReadFile(filepath.Join(directory, runtimeFileName))
	if err != nil {
		return nil, err
	}
	info := new(runtimeInfo)
	if err := json.Unmarshal(content, info); err != nil {
		return nil, fmt.Errorf("read %s of the serving node: %w", runtimeFileName, err)
	}
	return info, nil
}

// WaitUntilServed returns once another process serves directory. It fails if none does within lockTimeout.
func WaitUntilServed(ctx context.Context, directory string) error {
	for start := time.Now(); time.Since(start) < lockTimeout; {
		if info, err := findRuntime(directory); err != nil || info != nil {
			return err
		} else if err := concurrent.Sleep(ctx, lockRetryInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("no node is serving %s after %s", directory, lockTimeout)
}

// CheckNotServed fails if a node is serving directory.
func CheckNotServed(directory string) error {
	info, err := findRuntime(directory)
	if err != nil || info == nil {
		return err
	}
	return fmt.Errorf("a node is already serving %s, at %s; stop it first", directory, info.URL)
}

// IsReservedPath is node.IsReservedPath, including the files of a serving process.
func IsReservedPath(path string) bool {
	return node.IsReservedPath(path, runtimeFileName, servingLockName)
}
