package damage

import (
	"bytes"
	"context"
	"slices"
)

// KeyInterval has the keys above After, through Last. A nil Last is unbounded.
type KeyInterval struct{ After, Last []byte }

// UnreadableKeys encloses the keys of the entries that ScanEntries cannot read in tables.
type UnreadableKeys []KeyInterval

// Overlaps reports whether a key from first through last can have an unreadable entry.
func (u UnreadableKeys) Overlaps(first, last []byte) bool {
	return slices.ContainsFunc(u, func(interval KeyInterval) bool {
		return bytes.Compare(interval.After, last) < 0 && (interval.Last == nil || bytes.Compare(first, interval.Last) <= 0)
	})
}

// FindUnreadableKeys needs no manifest. Only findings tell it of a missing table.
func (d Directory) FindUnreadableKeys(ctx context.Context, findings []Finding) (unreadable UnreadableKeys, _ error) {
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
			isPresent[name], unreadable = true, append(unreadable, tableFile(content).listUnreadableKeys()...)
		}
	}
	if slices.ContainsFunc(findings, func(finding Finding) bool {
		return IsTable(finding.File) && !isPresent[finding.File] && finding.Effect != EffectUnverified
	}) {
		return UnreadableKeys{{}}, nil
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
			unreadable = append(unreadable, KeyInterval{lastKey, entries[0].Key})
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
