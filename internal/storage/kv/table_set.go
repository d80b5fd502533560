package kv

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/damage"
)

// listedTable is one of Pebble's tables.
type listedTable struct {
	pebble.SSTableInfo
	// identity hashes what the manifest records of the table. Tables are immutable, so it stands for the content.
	identity uint64
}

// tableSet lists tables. One that was decoded has only their identities and bounds.
type tableSet []listedTable

// pinTables replaces DB.SSTables, which fails if a file is missing. The files of the result exist until release is called.
func (d *DB) pinTables() (tables tableSet, release func(), _ error) {
	version := d.DebugCurrentVersion()
	// An iterator keeps the current version valid.
	holder, err := d.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	if release = func() { _ = holder.Close() }; d.DebugCurrentVersion() != version {
		release()
		return d.pinTables()
	}
	tables = tableSet{}
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			info := pebble.SSTableInfo{TableInfo: table.TableInfo(), Virtual: table.Virtual, BackingSSTNum: table.TableBacking.DiskFileNum}
			recorded := EncodeNumbers(uint64(info.FileNum), uint64(info.BackingSSTNum), info.Size, uint64(info.SmallestSeqNum), uint64(info.LargestSeqNum), uint64(table.CreationTime))
			tables = append(tables, listedTable{info, xxhash.Sum64(slices.Concat(recorded, info.Smallest.UserKey, info.Largest.UserKey))})
		}
	}
	return tables, release, nil
}

// pinCachedTables is pinTables for those that can hold rows or index entries.
func (d *DB) pinCachedTables() (_ tableSet, release func(), _ error) {
	tables, release, err := d.pinTables()
	return slices.DeleteFunc(tables, func(table listedTable) bool { return !table.canHold(KindRow) && !table.canHold(KindIndex) }), release, err
}

func (t *listedTable) canHold(kind byte) bool {
	return overlapsKind(t.Smallest.UserKey, t.Largest.UserKey, kind)
}

// selectRowTables returns the tables that can hold rows.
func (s tableSet) selectRowTables() tableSet {
	return slices.DeleteFunc(slices.Clone(s), func(table listedTable) bool { return !table.canHold(KindRow) })
}

// subtract returns the tables that other lacks.
func (s tableSet) subtract(other tableSet) tableSet {
	isListed := make(map[uint64]bool, len(other))
	for _, table := range other {
		isListed[table.identity] = true
	}
	return slices.DeleteFunc(slices.Clone(s), func(table listedTable) bool { return isListed[table.identity] })
}

func (s tableSet) measureBytes() (byteCount uint64) {
	for _, table := range s {
		byteCount += table.Size
	}
	return byteCount
}

func (s tableSet) appendTo(encoded []byte) []byte {
	for _, table := range s {
		encoded = wire.AppendBytes(wire.AppendBytes(append(encoded, EncodeNumbers(table.identity)...), table.Smallest.UserKey), table.Largest.UserKey)
	}
	return encoded
}

func readTableSet(decoder *wire.Reader) tableSet {
	tables := tableSet{}
	for len(decoder.Remaining()) > 0 && decoder.Err() == nil {
		table := listedTable{identity: decoder.ReadUint64()}
		table.Smallest.UserKey, table.Largest.UserKey = slices.Clone(decoder.ReadBytes()), slices.Clone(decoder.ReadBytes())
		tables = append(tables, table)
	}
	return tables
}

// openTable returns a reader that bypasses the block cache.
func (d *DB) openTable(path string) (*sstable.Reader, error) {
	file, err := d.Options.FileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(d.writerOptions.KeySchema)})
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return reader, nil
}

// readTable calls read with the file of a pinned table.
func (d *DB) readTable(ctx context.Context, table listedTable, read func(*sstable.Reader, *sstable.Properties) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	reader, err := d.openTable(d.Options.getDirectory().GetPath(damage.GetTableName(table.SSTableInfo)))
	if err != nil {
		return err
	}
	properties, err := reader.ReadPropertiesBlock(ctx, nil)
	if err == nil {
		err = read(reader, &properties)
	}
	return errors.Join(err, reader.Close())
}

// scanTable visits every entry, current or not, that a pinned table has for a row or an index.
func (d *DB) scanTable(ctx context.Context, table listedTable, visit func(pebble.InternalKeyKind, Space, []byte)) (hasRangeDeletions bool, err error) {
	err = d.readTable(ctx, table, func(reader *sstable.Reader, properties *sstable.Properties) error {
		hasRangeDeletions = properties.NumRangeDeletions > 0
		// The file of a virtual table has other keys too, which can be unreadable.
		lower, upper := table.Smallest.UserKey, AppendSuccessor(nil, table.Largest.UserKey)
		iterator, err := reader.NewIter(sstable.NoTransforms, lower, upper, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		for entry := iterator.SeekGE(lower, 0); entry != nil; entry = iterator.Next() {
			if target, key, isCached := splitFullKey(entry.K.UserKey); isCached {
				visit(entry.K.Kind(), target, key)
			}
		}
		return errors.Join(iterator.Error(), iterator.Close())
	})
	return hasRangeDeletions, err
}
