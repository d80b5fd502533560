package store

import (
	"bytes"
	"context"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// ScanConflictRange counts the conflicts of table whose derive.EncodeConflictKey starts with prefix. It calls visit for those from
// firstIndex up to endIndex, in the order of ScanConflicts, and decodes no other.
func (v *View) ScanConflictRange(
	ctx context.Context, table *schema.Table, prefix []byte, firstIndex, endIndex int, visit func(Conflict) error,
) (conflictCount int, err error) {
	parts := []conflictPart{{firstKey: prefix, conflictCount: int(v.state.Counts[table.ID].Conflicts)}}
	if parts[0].conflictCount > 0 && (prefix != nil || firstIndex > 0 && firstIndex < parts[0].conflictCount) {
		if parts, err = v.countConflictParts(ctx, table, prefix); err != nil {
			return 0, err
		}
	}
	index, startKey := 0, prefix
	for _, part := range parts {
		if conflictCount <= firstIndex {
			index, startKey = conflictCount, part.firstKey
		}
		conflictCount += part.conflictCount
	}
	if endIndex = min(endIndex, conflictCount); max(0, firstIndex) >= endIndex {
		return conflictCount, nil
	}
	conflicts := v.state.NewPrefixCursor(kv.GetConflictSpace(table.ID), prefix)
	defer kv.CloseCursor(conflicts, &err)
	for valid := conflicts.Seek(startKey); valid && index < endIndex && err == nil; valid, index = conflicts.Next(), index+1 {
		if index >= firstIndex {
			err = v.visitConflict(table, conflicts.GetKey(), conflicts.GetValue(), visit)
		}
	}
	return conflictCount, err
}

// conflictPart is conflictCount consecutive conflicts, none of which is below firstKey.
type conflictPart struct {
	firstKey      []byte
	conflictCount int
}

// maxPartConflictCount is about a millisecond of counting.
const maxPartConflictCount = 8192

// countConflictParts divides the conflicts under prefix into sorted parts. In each round, all cores count one part of each
// remaining range and bisect the rest. So the work spreads however the keys are distributed.
func (v *View) countConflictParts(ctx context.Context, table *schema.Table, prefix []byte) (parts []conflictPart, err error) {
	for ranges := []KeyRange{{Lower: prefix, Upper: kv.GetPrefixEnd(prefix)}}; len(ranges) > 0 && err == nil; {
		counted, remaining := make([]conflictPart, len(ranges)), make([][]KeyRange, len(ranges))
		err = concurrent.RunOnAllCores(ctx, len(ranges), func(index int) error {
			conflicts := kv.NewPebbleCursor(v.state.Snapshot, kv.GetConflictSpace(table.ID))
			conflicts.Keys = ranges[index]
			counted[index], remaining[index] = countFirstPart(conflicts)
			return conflicts.Close()
		})
		parts, ranges = append(parts, counted...), slices.Concat(remaining...)
	}
	slices.SortFunc(parts, func(left, right conflictPart) int { return bytes.Compare(left.firstKey, right.firstKey) })
	return parts, err
}

// countFirstPart splits the keys after the part at the middle of the first byte in which the least and the greatest differ.
func countFirstPart(conflicts *kv.PebbleCursor) (part conflictPart, remaining []KeyRange) {
	part.firstKey = conflicts.Keys.Lower
	valid := conflicts.Seek(part.firstKey)
	for ; valid && part.conflictCount < maxPartConflictCount; valid = conflicts.Next() {
		part.conflictCount++
	}
	if !valid {
		return part, nil
	}
	firstKey, upper := bytes.Clone(conflicts.GetKey()), conflicts.Keys.Upper
	if conflicts.SeekBelow(nil) {
		for index, last := range conflicts.GetKey() {
			if index < len(firstKey) && firstKey[index] != last {
				middle := append(slices.Clone(firstKey[:index]), last-(last-firstKey[index])/2)
				return part, []KeyRange{{Lower: firstKey, Upper: middle}, {Lower: middle, Upper: upper}}
			}
		}
	}
	return part, []KeyRange{{Lower: firstKey, Upper: upper}}
}

// ScanRowConflicts is ScanConflicts for the rows that have presentKey, or were deleted under it. It can visit those of other rows too.
// It takes a lookup for each such row, and each kind and subject that the table has open.
func (v *View) ScanRowConflicts(table *schema.Table, presentKey []byte, visit func(Conflict) error) (err error) {
	holders, err := v.ListKeyHolders(table.ID, presentKey)
	keys := []string{string(presentKey)}
	for _, holder := range holders {
		keys = append(keys, holder.Key)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	conflicts := v.state.NewCursor(kv.GetConflictSpace(table.ID))
	defer kv.CloseCursor(conflicts, &err)
	visitPrefix := func(prefix []byte) {
		for valid := conflicts.Seek(prefix); valid && err == nil && bytes.HasPrefix(conflicts.GetKey(), prefix); valid = conflicts.Next() {
			err = v.visitConflict(table, conflicts.GetKey(), conflicts.GetValue(), visit)
		}
	}
	for valid := conflicts.Seek(nil); valid && err == nil; {
		first := derive.DecodeConflict(table, conflicts.GetKey(), conflicts.GetValue())
		subject := first.Conflict
		switch {
		case first.IsOfIndexEntry():
			err = v.visitEntryConflict(table, subject, presentKey, visit)
		case v.state.Counts[table.ID].Marked > 0 && (first.IsOfDroppedObject() || table.Drop != nil || v.state.IsScoped):
			visitPrefix(derive.EncodeConflictKey(subject, nil, nil)) // no merge.Forwarding need lead to the row
		default:
			for _, key := range keys {
				visitPrefix(derive.EncodeConflictKey(subject, nil, []byte(key)))
			}
		}
		if subject.Subject++; subject.Subject == 0 {
			subject.Kind++
		}
		valid = conflicts.Seek(derive.EncodeConflictKey(subject, nil, nil))
	}
	return err
}

func (v *View) visitEntryConflict(table *schema.Table, subject merge.Conflict, presentKey []byte, visit func(Conflict) error) error {
	// An ID does not depend on the constraint's value.
	open, isOpen, err := v.GetConflict(derive.DecodeConflict(table, derive.EncodeConflictKey(subject, nil, presentKey), nil).ID)
	if err != nil || !isOpen {
		return err
	}
	return visit(open)
}
