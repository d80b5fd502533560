package history

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// LoadRowValue returns the content of the lazy value whose SHA-256 is hashText, and fetches it if necessary. The value must be a shown,
// competing or superseded version of the row; see readNamedRow. With isCheckOnly, it only checks that, and returns no content.
func LoadRowValue(ctx context.Context, view *store.View, selector RowSelector, hashText string, isCheckOnly bool) (content []byte, err error) {
	hash, err := hex.DecodeString(hashText)
	if err != nil || len(hash) != sha256.Size {
		return nil, NewError(ErrInvalidInput, "the SHA-256 %.70q is not %d hexadecimal digits", hashText, 2*sha256.Size)
	}
	err = readNamedRow(view, selector, func(index *rowIndex) error {
		version, err := index.findReference(ctx, [sha256.Size]byte(hash))
		if err != nil {
			return err
		} else if version == nil {
			return NewError(ErrNotFound, "row %s of table %s has no retained lazy value with the SHA-256 %s", selector.Key, index.table.Name, hashText)
		} else if isCheckOnly {
			return nil
		}
		loaded, err := view.LoadValue(ctx, index.table, index.key, merge.FindColumn(index.table, version.Column), version.Value)
		if err == nil {
			content = loaded.GetPayload()
		}
		return DescribeMissingValue(view, err)
	})
	return content, err
}

// findReference returns nil if no version of the record references hash.
func (r *rowIndex) findReference(ctx context.Context, hash [sha256.Size]byte) (found *merge.Version, err error) {
	searchVersions := func(versions []merge.Version) {
		for _, version := range versions {
			if found == nil && version.Value.IsReference() && version.Value.GetReference().Hash == hash && merge.FindColumn(r.table, version.Column) != nil {
				found = &merge.Version{Column: version.Column, Value: version.Value.GetReference().Encode()}
			}
		}
	}
	if searchVersions(r.row.Versions); found != nil {
		return found, nil
	}
	err = r.rows.ScanHistory(r.key, r.row, func(_ []byte, records []merge.Supersession) error {
		for _, record := range records {
			searchVersions(record.Versions)
		}
		return ctx.Err()
	})
	return found, err
}
