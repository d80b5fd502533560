package damage

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
)

// KeyInterval has the keys above After, through Last. A nil Last is unbounded.
type KeyInterval struct {
	After, Last []byte
	// fileNumber is that of the damaged table, and tables has each that a manifest lists.
	fileNumber uint64
	tables     map[uint64]tableRange
}

func (i KeyInterval) overlaps(first, last []byte) bool {
	return bytes.Compare(i.After, last) < 0 && (i.Last == nil || bytes.Compare(first, i.Last) <= 0)
}

// EntryPosition has the highest sequence number among readable entries of one key, and the highest file number among those that have one.
// unnumberedFileNumber is the highest among the others.
type EntryPosition struct{ SequenceNumber, fileNumber, unnumberedFileNumber uint64 }

// Add includes an entry of Directory.ScanEntries.
func (p *EntryPosition) Add(entry Entry) {
	if entry.SequenceNumber > 0 {
		p.SequenceNumber, p.fileNumber = max(p.SequenceNumber, entry.SequenceNumber), max(p.fileNumber, parseFileNumber(entry.FileName))
	} else if IsTable(entry.FileName) {
		p.unnumberedFileNumber = max(p.unnumberedFileNumber, parseFileNumber(entry.FileName))
	}
}

// parseFileNumber returns the number of a table or log file, or zero for another name.
func parseFileNumber(name string) uint64 {
	digits, _, _ := strings.Cut(name, ".")
	number, _ := strconv.ParseUint(digits, 10, 63)
	return number
}

// precedes reports whether each entry of the damaged table for key is older than position. A compaction can reset sequence numbers to zero, and an
// obsolete file can outlive it. Such a table therefore precedes only the entries of later files.
func (i KeyInterval) precedes(key []byte, position EntryPosition) bool {
	damaged, isListed := i.tables[i.fileNumber]
	isOlderThan := func(sequenceNumber, fileNumber uint64) bool {
		return damaged.largest < sequenceNumber && (damaged.smallest > 0 || i.fileNumber < fileNumber)
	}
	// The manifest has the one sequence number of an ingested table's entries.
	ingested := i.tables[position.unnumberedFileNumber]
	return isListed && (damaged.excludesKey(key) || isOlderThan(position.SequenceNumber, position.fileNumber) ||
		ingested.smallest == ingested.largest && isOlderThan(ingested.smallest, position.unnumberedFileNumber))
}

// UnreadableKeys encloses the keys of the entries that ScanEntries cannot read in tables.
type UnreadableKeys []KeyInterval

// Overlaps reports whether a key from first through last can have an unreadable entry.
func (u UnreadableKeys) Overlaps(first, last []byte) bool {
	return slices.ContainsFunc(u, func(interval KeyInterval) bool { return interval.overlaps(first, last) })
}

// ListTableBounds returns the first and last keys that the manifests have for the damaged tables.
func (u UnreadableKeys) ListTableBounds() (keys [][]byte) {
	for _, interval := range u {
		damaged := interval.tables[interval.fileNumber]
		keys = append(keys, damaged.firstKey, damaged.lastKey)
	}
	return keys
}

// MayReplace reports whether key can have an unreadable entry that is newer than position.
func (u UnreadableKeys) MayReplace(key []byte, position EntryPosition) bool {
	return slices.ContainsFunc(u, func(interval KeyInterval) bool {
		return interval.overlaps(key, key) && !interval.precedes(key, position)
	})
}

// FindUnreadableKeys needs no manifest. Only findings tell it of a missing table.
func (d Directory) FindUnreadableKeys(ctx context.Context, findings []Finding) (unreadable UnreadableKeys, _ error) {
	ranges, err := d.readSequenceRanges()
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Effect == EffectRolledBack }) {
		clear(ranges) // a rollback assigns sequence numbers again
	}
	addIntervals := func(name string, intervals ...KeyInterval) {
		for _, interval := range intervals {
			interval.fileNumber, interval.tables = parseFileNumber(name), ranges
			unreadable = append(unreadable, interval)
		}
	}
	isPresent := map[string]bool{}
	for _, directory := range []Directory{d, d.getPreserved()} {
		names, err := directory.listFiles()
		if err != nil {
			return nil, err
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !IsTable(name) || isPresent[name] }) {
			content, err := directory.readFile(name)
			if err != nil {
				return nil, err
			} else if err := ctx.Err(); err != nil {
				return nil, err
			}
			isPresent[name] = true
			addIntervals(name, tableFile(content).listUnreadableKeys()...)
		}
	}
	for _, finding := range findings {
		if IsTable(finding.File) && !isPresent[finding.File] && finding.Effect != EffectUnverified {
			addIntervals(finding.File, KeyInterval{})
		}
	}
	return unreadable, nil
}

// listUnreadableKeys includes the key that follows a damaged block, because the newest entry of a key comes first.
func (t tableFile) listUnreadableKeys() (unreadable UnreadableKeys) {
	layout, err := t.readLayout()
	if err != nil {
		layout.data = t.findLeadingBlocks()
	} else if !slices.ContainsFunc(layout.data, func(region checkedRegion) bool { return !region.isValid(t) }) {
		return nil
	}
	var lastKey []byte
	followsDamage := false
	for _, region := range layout.data {
		entries := t.decodeBlock(region)
		if len(entries) == 0 {
			followsDamage = true
			continue
		} else if followsDamage {
			unreadable = append(unreadable, KeyInterval{After: lastKey, Last: entries[0].Key})
		}
		lastKey, followsDamage = entries[len(entries)-1].Key, false
	}
	if followsDamage || err != nil {
		unreadable = append(unreadable, KeyInterval{After: lastKey})
	}
	return unreadable
}

// ReadLocalWriteCount returns the last localWriteCount of Tracker.SetCounts, or zero if the watermark is lost.
func (d Directory) ReadLocalWriteCount() (uint64, error) {
	stored, err := d.readWatermark()
	return stored.localWriteCount, err
}
