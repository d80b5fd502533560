package autoincrement

import (
	"bytes"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// This file tells a scoped node of the explicit keys that other nodes have taken from its ranges, for rows that it can lack.

// ClaimList is the claims of one settings generation. It is immutable.
type ClaimList struct {
	SettingsGeneration uint64
	byMember           map[string][]keyRange
}

// LoadClaimList returns the claims of view.
func LoadClaimList(view *store.View) (*ClaimList, error) {
	claims, err := readClaims(view)
	list := &ClaimList{view.GetSettingsGeneration(), map[string][]keyRange{}}
	for _, listed := range claims {
		list.byMember[listed.member] = append(list.byMember[listed.member], listed.keyRange)
	}
	return list, err
}

// ListTakenKeys returns the highest key that each table of view has in each range of member, unless that inserted it.
func (l *ClaimList) ListTakenKeys(view *store.View, member string) (taken []store.TakenKey, _ error) {
	for _, table := range derive.ListReplicatedTables(view.GetCatalog()) {
		indexes := append([]*schema.Index{table.Primary}, table.Indexes...)
		ordinal := slices.IndexFunc(indexes, func(index *schema.Index) bool {
			column := table.Columns[index.Positions[0]]
			return column.AutoIncrement && !column.GeneratesBigintKeys()
		})
		if ordinal < 0 || table.Drop != nil {
			continue
		}
		for _, owned := range l.byMember[member] {
			key, err := findTakenKey(view, table, indexes[ordinal], owned, member)
			if err != nil {
				return nil, err
			} else if key != 0 {
				taken = append(taken, store.TakenKey{Table: table.ID, Key: key})
			}
		}
	}
	return taken, nil
}

// findTakenKey returns zero if owned has no key for ListTakenKeys.
func findTakenKey(view *store.View, table *schema.Table, index *schema.Index, owned keyRange, member string) (_ uint64, err error) {
	encodeKey := func(key uint64) []byte {
		return table.Columns[index.Positions[0]].Type.AppendKey(nil, value.FromInteger(int64(key)))
	}
	entries := kv.NewPebbleCursor(view.GetState().Snapshot, kv.GetIndexSpace(table, index))
	defer kv.CloseCursor(entries, &err)
	if !entries.SeekBelow(store.GetPrefixRange(encodeKey(owned.end-1)).Upper) || bytes.Compare(entries.GetKey(), encodeKey(owned.start)) < 0 {
		return 0, nil
	}
	var record merge.Record
	if err := view.GetState().ReadPresence(&record, table.ID, derive.GetRowKey(table, index, entries.GetKey())); err != nil {
		return 0, err
	} else if slices.ContainsFunc(record.GetPresence(), func(version merge.Version) bool {
		return version.HasGeneratedKey() && view.GetNodeName(version.Dot) == member
	}) {
		return 0, nil
	}
	decoded, isValid := value.DecodeKey(nil, entries.GetKey()[:max(0, value.GetKeyLength(entries.GetKey()))])
	if !isValid || decoded[0] != value.TagInteger {
		return 0, nil
	}
	return uint64(value.Value(decoded).GetInteger()), nil
}

// advancePastTakenKeysLocked moves a cursor past Request.TakenKeys.
func (g *Generator) advancePastTakenKeysLocked(moved *cursor, request *Request) {
	for _, taken := range request.TakenKeys {
		for _, owned := range g.usableClaims {
			if taken.Table == request.Table && moved.getUnusedKeys(owned).overlaps(keyRange{taken.Key, taken.Key + 1}) {
				moved.claimSequence, moved.lastIntKey = owned.sequence, taken.Key
			}
		}
	}
}
