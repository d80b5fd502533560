// Package changeset turns a change that was made against an older state, such as a revert or a branch's
// work, into the operations of one commit. The rules for a single row are in package merge. This package
// applies them to many rows in parallel, and keeps a parent from being deleted under a shown child.
package changeset

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// chunkRowCount is large enough to amortize a chunk's iterators, and small enough to balance workers.
const chunkRowCount = 2048

// Row is a row that some commits wrote.
type Row struct {
	Key []byte
	// Operations is in the order of the commits.
	Operations []EncodedOperation
}

// EncodedOperation is one commit's operation on a Row.
type EncodedOperation struct {
	Header   *commit.Header
	key      []byte
	body     []byte // from the operation on
	position int
	// Separated replaces the operation if that was on the record from which the row has been separated.
	Separated *merge.Effect
}

// Decode decodes the operation into decoded, reusing its slices.
func (o *EncodedOperation) Decode(decoded *commit.Operation) error {
	reader := wire.NewReader(o.body)
	return decoded.Read(&reader)
}

// Chunk is rows of one table, in ascending key order.
type Chunk struct {
	Table commit.TableID
	Rows  []Row
}

// GroupByRow returns the rows that commits wrote, ordered by table ID and key. They alias commits.
func GroupByRow(commits []commit.Commit) (chunks []Chunk) {
	operationsByTable := map[commit.TableID][]EncodedOperation{}
	for position := range commits {
		for reader := wire.NewReader(commits[position].Body); len(reader.Remaining()) > 0; {
			body := reader.Remaining()
			table, key, _ := commit.ReadEnvelope(&reader)
			operationsByTable[table] = append(operationsByTable[table], EncodedOperation{&commits[position].Header, key, body, position, nil})
		}
	}
	for _, table := range slices.Sorted(maps.Keys(operationsByTable)) {
		operations := operationsByTable[table]
		slices.SortFunc(operations, func(left, right EncodedOperation) int {
			return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.position, right.position))
		})
		rows := make([]Row, 0, len(operations))
		for start, end := 0, 0; start < len(operations); start = end {
			for end++; end < len(operations) && bytes.Equal(operations[start].key, operations[end].key); {
				end++
			}
			rows = append(rows, Row{operations[start].key, operations[start:end]})
		}
		for part := range slices.Chunk(rows, chunkRowCount) {
			chunks = append(chunks, Chunk{table, part})
		}
	}
	return chunks
}

// VisitWrites calls visit with the versions that each operation in chunks adds. They are valid during the call.
func VisitWrites(chunks []Chunk, visit func(table commit.TableID, key []byte, dot causal.Dot, written *merge.Record)) error {
	var operation commit.Operation
	var written merge.Record
	for _, chunk := range chunks {
		for _, row := range chunk.Rows {
			for _, encoded := range row.Operations {
				if err := encoded.Decode(&operation); err != nil {
					return err
				}
				written.Reset()
				written.Apply(&commit.Operation{Writes: operation.Writes}, merge.GetStamp(encoded.Header))
				visit(chunk.Table, row.Key, encoded.Header.Dot, &written)
			}
		}
	}
	return nil
}

// ReadTimeline returns the row at key with its history. It is valid until the next read.
func ReadTimeline(rows *store.RowReader, key []byte) (merge.Timeline, error) {
	row, err := rows.GetRow(key)
	if err != nil {
		return merge.Timeline{}, err
	}
	records, err := rows.GetHistory(key, row)
	return merge.NewTimeline(row, records), err
}

// ListSchemaChanges returns the schema changes of commits, in order.
func ListSchemaChanges(commits []commit.Commit) (changes []schema.Change, err error) {
	for index := range commits {
		if encoded := commits[index].Schema; len(encoded) > 0 {
			decoded, err := schema.DecodeChanges(encoded)
			if err != nil {
				return nil, err
			}
			changes = append(changes, decoded...)
		}
	}
	return changes, nil
}
