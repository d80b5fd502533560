package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/value"
)

// loadBatchBytes is the size of the values that pass at once from the encoding of records to their insertion.
const loadBatchBytes = 64 << 10

// encodedRecord holds a value for each column, or nil where the record's field is absent or NULL.
type encodedRecord struct {
	number int
	values []value.Value
}

// addRecords reads and encodes records while another goroutine, which alone uses the transaction, inserts
// them. It returns the error of the earliest record.
func (l *Load) addRecords(ctx *sql.Context, records iter.Seq2[Record, error]) (err error) {
	batches := make(chan []encodedRecord, 4)
	inserter, inserterContext := errgroup.WithContext(ctx)
	inserter.Go(func() error { return l.insertBatches(ctx, batches) })
	defer func() {
		close(batches)
		err = cmp.Or(inserter.Wait(), err)
	}()
	return l.encodeBatches(inserterContext, records, batches)
}

// encodeBatches sends every record that precedes the first error.
func (l *Load) encodeBatches(ctx context.Context, records iter.Seq2[Record, error], batches chan<- []encodedRecord) error {
	var batch []encodedRecord
	byteCount := 0
	sendBatch := func() error {
		select {
		case batches <- batch:
		case <-ctx.Done():
		}
		batch, byteCount = nil, 0
		return ctx.Err()
	}
	for record, err := range records {
		var encoded encodedRecord
		if err = errors.Join(err, ctx.Err()); err == nil {
			encoded, err = l.encodeRecord(record)
		}
		if err != nil {
			return cmp.Or(err, sendBatch())
		}
		batch = append(batch, encoded)
		for _, columnValue := range encoded.values {
			byteCount += max(1, len(columnValue))
		}
		if byteCount >= loadBatchBytes {
			if err := sendBatch(); err != nil {
				return err
			}
		}
	}
	return sendBatch()
}

func (l *Load) insertBatches(ctx *sql.Context, batches <-chan []encodedRecord) (err error) {
	// go-mysql-server evaluates the defaults, and the session recovers only its own goroutine's panics.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("internal error in the load of table %s: %v", l.table.definition.Name, cause)
		}
	}()
	for batch := range batches {
		for _, record := range batch {
			if column, err := l.addRecord(ctx, record); err != nil {
				return &RecordError{record.number, column, err}
			}
		}
	}
	return nil
}

func (l *Load) encodeRecord(record Record) (encodedRecord, error) {
	if len(record.Fields) != l.fieldCount {
		return encodedRecord{}, &RecordError{
			Number: record.Number, Err: fmt.Errorf("expected %d fields, found %d", l.fieldCount, len(record.Fields)),
		}
	}
	values := make([]value.Value, len(l.fieldIndexes))
	for position, fieldIndex := range l.fieldIndexes {
		if fieldIndex < 0 || record.Fields[fieldIndex].IsNull {
			continue
		}
		column, text := l.table.definition.Columns[position], record.Fields[fieldIndex].Text
		var err error
		if values[position], err = encodeValue(column, parseCommonText(column.Type.GetSQLType(), text)); err != nil {
			// go-mysql-server's own message prints long text as a list of bytes.
			return encodedRecord{}, &RecordError{record.Number, column.Name, fmt.Errorf("%.80q does not fit type %s", text, column.Type)}
		}
	}
	return encodedRecord{record.Number, values}, nil
}

// parseCommonText parses an integer or date in its usual form, and returns any other text as it is.
// go-mysql-server's conversion, which tries every form, is slower.
func parseCommonText(sqlType sql.Type, text string) (parsed any) {
	var err error
	switch {
	case types.IsInteger(sqlType):
		parsed, err = strconv.ParseInt(text, 10, 64)
	case types.IsTime(sqlType) && len(text) == len(time.DateOnly):
		parsed, err = time.Parse(time.DateOnly, text)
	case types.IsTime(sqlType):
		parsed, err = time.Parse(time.DateTime, text)
	}
	if parsed == nil || err != nil {
		return text
	}
	return parsed
}
