package kv

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/wire"
	"meshdb/internal/storage/disk"
)

// The stored copy of a lookup cache:
//
//	file  = header frame, frames, empty frame
//	frame = length (4 bytes), content, checksum (8) of the content, seeded with the previous checksum
//
// The header has lookupFileVersion and the tables whose content the copy describes.
const (
	// lookupDirectory is inside the store's directory. Its files can be deleted whenever the store is closed.
	lookupDirectory   = "lookup"
	lookupFileVersion = 1
	maxLookupFrame    = 64 << 20
)

var errLookupFileFormat = errors.New("the file has a wrong checksum or another format")

func (d *DB) getLookupPath(name string) string {
	return d.Options.FileSystem.PathJoin(d.Options.Directory, lookupDirectory, name)
}

func computeFrameChecksum(previous uint64, content []byte) uint64 {
	digest := xxhash.NewWithSeed(previous)
	_, _ = digest.Write(content) // it cannot fail
	return digest.Sum64()
}

// writeFile replaces a stored copy of about byteCount bytes with the frames of produce, none of which is empty.
func (c *lookupCaches) writeFile(ctx context.Context, name string, tables tableSet, byteCount uint64, produce func(writeFrame func([]byte) error) error) error {
	d, fileSystem := c.database, c.database.Options.FileSystem
	if err := d.Disk.CheckSpace(disk.WriterCommit, 2*int(byteCount)); err != nil {
		return err
	}
	path := d.NewStagingPath(name)
	defer func() { _ = fileSystem.Remove(path) }() // it is gone after a success
	file, err := d.Disk.Create(path, disk.StagedWriteCategory)
	if err != nil {
		return err
	}
	output := newTableFile(file)
	var checksum uint64
	writeFrame := func(content []byte) error {
		checksum = computeFrameChecksum(checksum, content)
		return errors.Join(ctx.Err(), output.Write(binary.BigEndian.AppendUint32(nil, uint32(len(content)))), output.Write(content), output.Write(EncodeNumbers(checksum)))
	}
	if err := errors.Join(writeFrame(tables.appendTo(EncodeNumbers(lookupFileVersion))), produce(writeFrame), writeFrame(nil), output.Finish()); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(d.getLookupPath(""), 0o700); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(path, d.getLookupPath(name)),
		atomicfile.SyncDirectory(fileSystem, d.getLookupPath("")), atomicfile.SyncDirectory(fileSystem, d.Options.Directory))
}

// readFile passes each frame of a stored copy to visit, which must not keep it. What visit got is valid only if the result is.
func (c *lookupCaches) readFile(name string, visit func(tables tableSet, frame []byte) error) (tables tableSet, err error) {
	file, err := c.database.Options.FileSystem.Open(c.database.getLookupPath(name), vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	input := bufio.NewReader(file)
	var buffer []byte
	for checksum := uint64(0); err == nil; {
		var length uint32
		if err := binary.Read(input, binary.BigEndian, &length); err != nil {
			return nil, err
		} else if length > maxLookupFrame {
			return nil, errLookupFileFormat
		}
		buffer = slices.Grow(buffer[:0], int(length)+8)[:length+8]
		if _, err := io.ReadFull(input, buffer); err != nil {
			return nil, err
		}
		switch checksum = computeFrameChecksum(checksum, buffer[:length]); {
		case checksum != binary.BigEndian.Uint64(buffer[length:]):
			err = errLookupFileFormat
		case tables == nil:
			header := wire.NewReader(buffer[:length])
			if header.ReadUint64() != lookupFileVersion {
				return nil, errLookupFileFormat
			}
			tables = readTableSet(&header)
			err = header.Finish()
		case length == 0:
			return tables, nil
		default:
			err = visit(tables, buffer[:length])
		}
	}
	return nil, err
}

// acceptFile reports whether reading a stored copy has succeeded.
func (c *lookupCaches) acceptFile(name string, err error) bool {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, context.Canceled) {
		c.database.Options.Logger.Info("ignoring the stored copy of a lookup cache, which is built again", "file", name, "error", ExplainDamage(err))
	}
	return err == nil
}

// removeLookupFile durably removes a stored copy, whether or not this process has lookup caches.
func (d *DB) removeLookupFile(name string) error {
	if _, err := d.Options.FileSystem.Stat(d.getLookupPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := d.Options.FileSystem.Remove(d.getLookupPath(name)); err != nil {
		return fmt.Errorf("removing the stored copy of a lookup cache: %w", err)
	}
	return atomicfile.SyncDirectory(d.Options.FileSystem, d.getLookupPath(""))
}
