package autoincrement

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/store"
)

const ownershipKey = "keys/owner"

// ownership says which claims a data directory may use. A copy must not use those of its original, so it takes a new, random owner.
type ownership struct {
	owner             uint64
	directoryIdentity string
}

// getInitialOwner returns the owner of a member's enrolment claim, or of the founder's range.
func getInitialOwner(nodeKey []byte) uint64 { return xxhash.Sum64(nodeKey) }

func (o ownership) save(node *store.Store) error {
	return node.SetLocal(ownershipKey, append(binary.AppendUvarint(nil, o.owner), o.directoryIdentity...), true)
}

// loadOwnership returns the stored ownership if it is that of this directory, and otherwise a new one.
func loadOwnership(node *store.Store, options Options) (loaded ownership, err error) {
	loaded, isStored, err := readOwnership(node)
	switch {
	case err != nil:
	case !isStored && options.IsFirstStart:
		loaded.owner = getInitialOwner(options.NodeKey)
	case options.DirectoryIdentity == "" || options.DirectoryIdentity != loaded.directoryIdentity:
		loaded.owner, err = readRandomNumber(node)
	}
	return loaded, err
}

// IsCopy reports whether node has recorded another Options.DirectoryIdentity. It precedes Open.
func IsCopy(node *store.Store, directoryIdentity string) (bool, error) {
	recorded, _, err := readOwnership(node)
	return recorded.directoryIdentity != "" && recorded.directoryIdentity != directoryIdentity, err
}

func readOwnership(node *store.Store) (_ ownership, isStored bool, _ error) {
	encoded, err := node.GetLocal(ownershipKey)
	reader := wire.NewReader(encoded)
	return ownership{reader.ReadUvarint(), string(reader.Remaining())}, encoded != nil, err
}

// AbandonRanges is Generator.AbandonRanges for a store that has no open Generator.
func AbandonRanges(node *store.Store) error { return ownership{}.save(node) }

// AbandonRanges makes the node claim new ranges, because it may have generated keys above its cursors.
func (g *Generator) AbandonRanges() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.needsNewOwner, g.isOwnershipSaved = true, false
	g.trySaveOwnershipLocked()
}

// trySaveOwnershipLocked lets a node with a full disk run. It generates no INT key until saveOwnershipLocked has succeeded.
func (g *Generator) trySaveOwnershipLocked() {
	if err := g.saveOwnershipLocked(); err != nil {
		g.node.GetOptions().Logger.Warn("recording the owner of the AUTO_INCREMENT ranges failed", "error", err)
	}
}

func (g *Generator) saveOwnershipLocked() (err error) {
	if g.isOwnershipSaved {
		return nil
	}
	if g.needsNewOwner {
		if g.owner, err = readRandomNumber(g.node); err != nil {
			return err
		}
		g.needsNewOwner, g.areClaimsLoaded = false, false
	}
	if g.options.RenewDirectoryIdentity != nil {
		if g.directoryIdentity, err = g.options.RenewDirectoryIdentity(); err != nil {
			return err
		}
	}
	err = g.save(g.node)
	g.isOwnershipSaved = err == nil
	return err
}

func (g *Generator) ownsFounderRangeLocked() bool {
	return g.options.IsFounder && !g.needsNewOwner && g.owner == getInitialOwner(g.options.NodeKey)
}
