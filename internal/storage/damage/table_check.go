package damage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// TableFault is a damaged part of a sorted table.
type TableFault struct {
	File, Problem string
	// Keys encloses the unreadable entries, and the intact entry on each side. Pebble can excise it without
	// reading the damaged part.
	Keys pebble.KeyRange
	// Correction is set if the block can be restored, and the table's fingerprint confirms the result.
	Correction *Correction
}

// GetTableName returns the name of the file that holds table.
func GetTableName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + tableSuffix }

func newTableFault(table pebble.SSTableInfo, problem string) TableFault {
	keys := pebble.KeyRange{Start: table.Smallest.UserKey, End: table.Largest.UserKey}
	if !table.Largest.IsExclusiveSentinel() {
		keys.End = getSuccessor(keys.End)
	}
	return TableFault{File: GetTableName(table), Problem: problem, Keys: keys}
}

func getSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

// HasExpectedSize reports whether the file of table exists and, as far as the manifest says, is complete.
func (d Directory) HasExpectedSize(table pebble.SSTableInfo) (bool, error) {
	info, err := d.FileSystem.Stat(d.GetPath(GetTableName(table)))
	return err == nil && (table.Virtual || uint64(info.Size()) == table.Size), ignoreMissing(err)
}

// CheckTable verifies the checksum of every block that table uses. filterPolicy is that of the database, and can be nil.
func (d Directory) CheckTable(table pebble.SSTableInfo, filterPolicy pebble.FilterPolicy) (faults []TableFault, err error) {
	var file tableFile
	if file, err = d.readFile(GetTableName(table)); err != nil {
		return nil, err
	} else if file == nil {
		return []TableFault{newTableFault(table, "the file is missing")}, nil
	}
	layout, layoutErr := file.readLayout()
	if layoutErr != nil {
		// Pebble's error can quote keys.
		faults = append(faults, newTableFault(table, "it is truncated, or its index or footer is invalid"))
	}
	blocks := layout.listBlocks()
	if !slices.ContainsFunc(blocks, func(region checkedRegion) bool { return !region.isValid(file) }) {
		return faults, nil
	}
	corrections, err := d.findCorrections(file, layout, filterPolicy)
	for index, region := range blocks {
		if region.isValid(file) {
			continue
		}
		fault := newTableFault(table, fmt.Sprintf("the block at offset %d has a wrong checksum", region.start))
		if index < len(layout.data) {
			file.narrowKeys(&fault.Keys, layout.data[:index], layout.data[index+1:])
		}
		// A virtual table uses only a part of its file.
		if bytes.Compare(fault.Keys.Start, fault.Keys.End) < 0 {
			fault.Correction = corrections[region]
			faults = append(faults, fault)
		}
	}
	return faults, err
}

// narrowKeys limits keys to the last intact entry in before and the first one in after.
func (t tableFile) narrowKeys(keys *pebble.KeyRange, before, after []checkedRegion) {
	for _, region := range slices.Backward(before) {
		if entries := t.decodeBlock(region); len(entries) > 0 {
			keys.Start = slices.MaxFunc([][]byte{keys.Start, entries[len(entries)-1].Key}, bytes.Compare)
			break
		}
	}
	for _, region := range after {
		if entries := t.decodeBlock(region); len(entries) > 0 {
			keys.End = slices.MinFunc([][]byte{keys.End, getSuccessor(entries[0].Key)}, bytes.Compare)
			break
		}
	}
}
