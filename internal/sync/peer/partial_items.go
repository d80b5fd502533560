package peer

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/replication"
)

// The start of an interrupted commit or chunk goes to a file when the process ends or the outage is long. The file only saves
// bytes, so it is not synced, and its failures are logged and not returned.
//
//	file = digest (8 bytes), length, XXH64 of the bytes (8 bytes), bytes

// partialItemDirectory, inside the store's directory, has a file for each member, named by the name in hexadecimal.
const partialItemDirectory = "partial-items"

func (n *Network) getPartialItemPath(fileName string) string {
	options := n.store.GetOptions()
	return options.FileSystem.PathJoin(options.Directory, partialItemDirectory, fileName)
}

func (n *Network) logPartialItemFailure(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("keeping the start of an interrupted commit failed; its peer sends it again", "error", err)
	}
}

func (n *Network) savePartialItem(item replication.PartialItem) error {
	fileSystem := n.store.GetOptions().FileSystem
	if err := errors.Join(n.store.GetDisk().CheckSpace(disk.WriterCommit, len(item.Bytes)), fileSystem.MkdirAll(n.getPartialItemPath(""), 0o700)); err != nil {
		return err
	}
	file, err := fileSystem.Create(n.getPartialItemPath(hex.EncodeToString([]byte(item.Member))), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint64(binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, item.Digest), item.Length), xxhash.Sum64(item.Bytes))
	_, headerErr := file.WriteAt(header, 0)
	_, err = file.WriteAt(item.Bytes, int64(len(header)))
	return errors.Join(headerErr, err, file.Close())
}

// restorePartialItem moves the item of member, if it has one, from its file to the machine.
func (n *Network) restorePartialItem(member string) error {
	fileSystem, path := n.store.GetOptions().FileSystem, n.getPartialItemPath(hex.EncodeToString([]byte(member)))
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	reader := wire.NewReader(content)
	item := replication.PartialItem{Member: member, Digest: reader.ReadUint64(), Length: reader.ReadUvarint()}
	checksum := reader.ReadUint64()
	if item.Bytes = reader.Remaining(); reader.Err() == nil && xxhash.Sum64(item.Bytes) == checksum {
		n.step(func(now time.Duration) { n.machine.RestorePartialItem(now, item) })
	}
	return errors.Join(err, file.Close(), fileSystem.Remove(path))
}

// removeOldPartialItems removes the files that have reached partialItemLifetime.
func (n *Network) removeOldPartialItems() error {
	fileSystem := n.store.GetOptions().FileSystem
	names, err := fileSystem.List(n.getPartialItemPath(""))
	for _, name := range names {
		if info, statErr := fileSystem.Stat(n.getPartialItemPath(name)); statErr == nil && time.Since(info.ModTime()).Abs() > partialItemLifetime {
			err = errors.Join(err, fileSystem.Remove(n.getPartialItemPath(name)))
		}
	}
	return err
}
