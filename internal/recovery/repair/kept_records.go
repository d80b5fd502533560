package repair

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// restoreKeptRecords adds the readable history records of the commits in kept to the target's rows. It serves a store that does not open.
func (r *historyRestoration) restoreKeptRecords(kept commitlog.RangeSet) error {
	type recordSet = map[merge.Stamp][]byte // of encoded records
	recordsByRow := map[commit.TableID]map[string]recordSet{}
	err := evidence.ScanRows(r.ctx, r.damaged, func(row derive.RowID, _ *merge.Record, _ []merge.Version, records []merge.Supersession) {
		for _, record := range records {
			if !kept[record.By.Dot.Epoch].Contains(record.By.Dot) {
				continue
			}
			if recordsByRow[row.Table] == nil {
				recordsByRow[row.Table] = map[string]recordSet{}
			}
			if recordsByRow[row.Table][row.Key] == nil {
				recordsByRow[row.Table][row.Key] = recordSet{}
			}
			var history merge.History
			if history.Add(record); history.GetSize() > len(recordsByRow[row.Table][row.Key][record.By]) {
				recordsByRow[row.Table][row.Key][record.By] = history.Append(nil)
			}
		}
	}, nil)
	for table, rows := range recordsByRow {
		err = errors.Join(err, r.target.editRows(table, slices.Sorted(maps.Keys(rows)), func(key string, row *merge.Record) {
			var encoded []byte
			received, _ := merge.DecodeHistory(nil, row.History.Append(nil)) // a peer keeps the tombstones of open conflicts
			for _, record := range received {
				delete(rows[key], record.By)
			}
			for _, by := range slices.SortedFunc(maps.Keys(rows[key]), func(left, right merge.Stamp) int { return cmp.Compare(left.Clock, right.Clock) }) {
				encoded = append(encoded, rows[key][by]...)
				for index, presence := range row.GetPresence() {
					if presence.Dot == by.Dot {
						row.Versions[index].Clock = max(presence.Clock, by.Clock) // a marker becomes a tombstone again
					}
				}
			}
			if len(row.Versions) > 0 {
				row.History.SetInline(row.History.Append(encoded))
			}
		}))
	}
	return err
}
