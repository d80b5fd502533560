package scopesync

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// This file lets a sealed copy use the records of a download.

// partKeys has the ascending keys of one table in a part, and whether the part has all versions of each.
type partKeys struct {
	keys    []string
	isWhole []bool
}

// FindWholeRecords returns a function that reports whether the download has all versions of the record at key.
func (d *Download) FindWholeRecords(ctx context.Context) (func(table commit.TableID, key []byte) bool, error) {
	parts := make([]map[commit.TableID]partKeys, len(d.content.parts))
	for ordinal, source := range d.content.parts {
		var err error
		if parts[ordinal], err = source.readKeys(ctx); err != nil {
			return nil, err
		}
	}
	return func(table commit.TableID, key []byte) bool {
		for _, tables := range slices.Backward(parts) {
			if index, isFound := slices.BinarySearch(tables[table].keys, string(key)); isFound {
				return tables[table].isWhole[index]
			}
		}
		return false
	}, nil
}

func (p *part) readKeys(ctx context.Context) (map[commit.TableID]partKeys, error) {
	frames, err := p.waitForFrames(ctx, math.MaxInt)
	tables := map[commit.TableID]partKeys{}
	for index := 0; index < len(frames) && err == nil; index++ {
		var frame *recordFrame
		payload, err := p.readFrame(nil, frames[index])
		if err == nil {
			frame, err = decodeRecordFrame(payload)
		}
		if err != nil {
			return nil, err
		}
		listed, isUnaltered := tables[frame.table], frames[index].isUnaltered
		err = frame.scanRecords(func(key []byte, record *merge.Record) error {
			if listed.keys, listed.isWhole = append(listed.keys, string(key)), append(listed.isWhole, record != nil && isUnaltered[0]); record != nil {
				isUnaltered = isUnaltered[1:]
			}
			return ctx.Err()
		})
		if tables[frame.table] = listed; err != nil {
			return nil, err
		}
	}
	return tables, err
}

// ReadRecords calls visit for each record of the download in source, ordered by table ID and key, until visit returns an error. The delta is reused.
func ReadRecords(source io.Reader, visit func(table commit.TableID, key []byte, delta *merge.RowDelta) error) error {
	frames := frameReader{source: source}
	h, err := frames.readHeader()
	if err != nil {
		return err
	}
	var groups []frameGroup
	if err := readGroups(&frames, &h, func(*recordFrame) {}, func(group frameGroup) error { groups = append(groups, group); return nil }); err != nil {
		return err
	}
	slices.SortStableFunc(groups, func(left, right frameGroup) int { return cmp.Compare(left.table, right.table) })
	var delta merge.RowDelta
	for index := 0; index < len(groups) && err == nil; index++ {
		err = groups[index].scanRecords(func(key []byte, record *merge.Record) error {
			if record == nil {
				return nil
			}
			delta = merge.RowDelta{Versions: record.Versions}
			return visit(groups[index].table, key, &delta)
		})
	}
	return err
}
