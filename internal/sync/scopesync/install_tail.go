package scopesync

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/transferfile"
)

// tailIndex has the operations of the commits that remain in the tail, by key and in causal order. Reading is safe for concurrent use.
type tailIndex struct {
	operations map[derive.RowID][]tailOperation
	directory  transferfile.Directory
	// file has the bodies that did not fit in remainingBytes of memory. It is nil until one does not.
	file           *transferfile.File
	remainingBytes int
}

// tailOperation is in encoded, or if that is nil at offset in the file.
type tailOperation struct {
	stamp          merge.Stamp
	encoded        []byte
	offset, length int64
}

// loadCommits indexes the commits in ranges, and returns them without their bodies. The caller closes the index.
func (x *tailIndex) loadCommits(ctx context.Context, view *store.View, ranges []causal.Range) (headers []commit.Commit, _ error) {
	*x = tailIndex{operations: map[derive.RowID][]tailOperation{}, directory: transferfile.Directory{Store: view.Store}, remainingBytes: view.Store.GetOptions().StepBytes / 2}
	err := view.ScanCommits(ctx, ranges, func(held *commit.Commit) error {
		headers = append(headers, commit.Commit{Header: held.Header, PreviousHash: held.PreviousHash, Hash: held.Hash})
		return x.addCommit(held)
	})
	return headers, err
}

func (x *tailIndex) addCommit(added *commit.Commit) (err error) {
	kept, offset := bytes.Clone(added.Body), int64(0) // the body shares its buffer with others
	if x.remainingBytes -= len(kept); x.remainingBytes < 0 {
		if x.file == nil {
			if x.file, err = x.directory.OpenFile(partPrefix+rand.Text(), disk.WriterScopeExport); err != nil {
				return err
			}
		}
		if offset, err = x.file.Append(kept); err != nil {
			return err
		}
	}
	for position := 0; position < len(added.Body); {
		table, key, length := commit.MeasureOperation(added.Body[position:])
		operation := tailOperation{stamp: merge.GetStamp(&added.Header), offset: offset + int64(position), length: int64(length)}
		if x.remainingBytes >= 0 {
			operation.encoded = kept[position : position+length]
		}
		id := derive.RowID{Table: table, Key: string(key)}
		x.operations[id], position = append(x.operations[id], operation), position+length
	}
	return nil
}

func (x *tailIndex) readOperation(operation tailOperation) ([]byte, error) {
	if operation.encoded != nil {
		return operation.encoded, nil
	}
	encoded := make([]byte, operation.length)
	_, err := io.ReadFull(io.NewSectionReader(x.file, operation.offset, operation.length), encoded)
	return encoded, err
}

func (x *tailIndex) close() {
	if x.file != nil {
		x.file.Close()
		x.directory.RemoveFile(x.file.Name)
	}
	*x = tailIndex{}
}
