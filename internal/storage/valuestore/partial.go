package valuestore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Partial is a value that is arriving. It is not safe for concurrent use, and ends with Finish or Close.
type Partial struct {
	store  *Store
	key    Key
	file   vfs.File
	hash   hash.Hash
	offset int64
}

// OpenPartial continues the partial file of key, or starts one. A value has one open Partial at most.
// mayUseReserve is for a value that a statement reads. If it needs the reserve, TrimCache removes it once it is not leased.
func (s *Store) OpenPartial(key Key, mayUseReserve bool) (*Partial, error) {
	err := s.prepareWrite(key.Length)
	usesReserve := err != nil && mayUseReserve && s.checkReserve != nil && s.checkReserve(int(key.Length)) == nil
	if usesReserve {
		err = s.createDirectories()
	}
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	if usesReserve {
		s.cache.inReserve = append(s.cache.inReserve, key)
	}
	isOpen := s.openPartials[key]
	s.openPartials[key] = true
	s.mutex.Unlock()
	if isOpen {
		return nil, fmt.Errorf("the value %s is already being received", key)
	}
	partial := &Partial{store: s, key: key}
	err = partial.openFile()
	if err != nil && s.fileSystem.Remove(s.getPath(key, partialSuffix)) == nil {
		err = partial.openFile()
	}
	if err != nil {
		partial.unregister()
		return nil, err
	}
	return partial, nil
}

func (p *Partial) openFile() (err error) {
	if p.file, err = p.store.fileSystem.OpenReadWrite(p.store.getPath(p.key, partialSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	p.hash = sha256.New()
	if p.offset, err = io.Copy(p.hash, io.NewSectionReader(p.file, 0, p.key.Length+1)); err == nil && p.offset > p.key.Length {
		err = ErrHashMismatch
	}
	if err != nil {
		return errors.Join(err, p.file.Close())
	}
	return nil
}

func (p *Partial) unregister() {
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	delete(p.store.openPartials, p.key)
}

// GetOffset returns the number of bytes that have arrived.
func (p *Partial) GetOffset() int64 { return p.offset }

// Append adds the next bytes. It may modify block.
func (p *Partial) Append(block []byte) error {
	p.hash.Write(block)
	_, err := p.file.WriteAt(block, p.offset)
	p.offset += int64(len(block))
	return err
}

// Close keeps what has arrived for the next OpenPartial.
func (p *Partial) Close() error {
	defer p.unregister()
	if p.offset == 0 {
		return errors.Join(p.file.Close(), p.store.fileSystem.Remove(p.store.getPath(p.key, partialSuffix)))
	}
	return p.file.Close()
}

// Finish durably stores the value and its suppliers. If the bytes do not match the key, it discards them and returns ErrHashMismatch.
func (p *Partial) Finish(suppliers ...string) error {
	defer p.unregister()
	path := p.store.getPath(p.key, partialSuffix)
	if (Key{[sha256.Size]byte(p.hash.Sum(nil)), p.offset}) != p.key {
		return errors.Join(ErrHashMismatch, p.file.Close(), p.store.fileSystem.Remove(path))
	}
	if err := errors.Join(p.file.Sync(), p.file.Close()); err != nil {
		// After a failed fsync, the file can read as intact although it is not on the disk.
		return errors.Join(err, p.store.fileSystem.Remove(path))
	}
	if err := p.store.AddSuppliers(p.key, suppliers); err != nil {
		return err
	}
	return p.store.installFile(path, p.key)
}
