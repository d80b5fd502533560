package derive

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/kv"
)

// recoverSuperseded precedes the replay of the updater's operation on row. A state sync can have removed a version that it supersedes, without the
// record of the pruned commit that did so too. The version returns from State.BeforeJoin, so that the operation records it and can be reverted.
func (u *RowUpdater) recoverSuperseded(row *merge.Record) error {
	missing := slices.DeleteFunc(slices.Clone(u.operation.Supersedes), func(reference commit.Reference) bool { return hasValue(row.Versions, reference) })
	if len(missing) == 0 {
		return nil
	}
	err := ScanRecords(u.base, u.Table.ID, u.operation.Key, row, func(_ []byte, records []merge.Supersession) error {
		for _, record := range records {
			missing = slices.DeleteFunc(missing, func(reference commit.Reference) bool { return hasValue(record.Versions, reference) })
		}
		return nil
	})
	if err != nil || len(missing) == 0 {
		return err
	}
	stored, err := u.base.BeforeJoin.Get(kv.GetRowSpace(u.Table.ID), u.operation.Key)
	if err != nil || stored == nil {
		return err
	}
	var earlier merge.Record
	if err := DecodeRow(&earlier, u.base.BeforeJoin, u.Table.ID, u.operation.Key, bytes.Clone(stored), SelectAllValues); err != nil {
		return err
	}
	for _, version := range earlier.Versions {
		if slices.Contains(missing, version.GetReference()) {
			row.AddVersion(version)
		}
	}
	return nil
}

func hasValue(versions []merge.Version, reference commit.Reference) bool {
	return slices.ContainsFunc(versions, func(version merge.Version) bool {
		return version.Value != nil && !version.IsLastValue() && version.GetReference() == reference
	})
}
