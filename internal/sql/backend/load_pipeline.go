package backend

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/model/value"
)

// loadBatchBytes is the size of the fields that one goroutine encodes.
const loadBatchBytes = 64 << 10

// encodedRecord holds a value for each column, or nil where the record's field is absent or NULL.
type encodedRecord struct {
	number int
	values []value.Value
}

// recordBatch is consecutive records. The other fields are set once isEncoded is closed.
type recordBatch struct {
	records   []Record
	isEncoded chan struct{}
	// encoded ends before the record that caused err.
	encoded []encodedRecord
	err     error
}

// addRecords reads records, encodes each batch of them on a goroutine of its own, and inserts them in order on
// another, which alone uses the transaction. It returns the error of the earliest record.
func (l *Load) addRecords(ctx *sql.Context, records iter.Seq2[Record, error]) (err error) {
	batches := make(chan *recordBatch, runtime.GOMAXPROCS(0))
	inserter, inserterContext := errgroup.WithContext(ctx)
	inserter.Go(func() error { return l.insertBatches(ctx, batches) })
	defer func() {
		close(batches)
		err = cmp.Or(inserter.Wait(), err)
	}()
	return l.readBatches(inserterContext, records, batches)
}

// readBatches sends every record that precedes the first error.
func (l *Load) readBatches(ctx context.Context, records iter.Seq2[Record, error], batches chan<- *recordBatch) error {
	var pending []Record
	var fields []Field
	byteCount := 0
	sendBatch := func() error {
		batch := &recordBatch{records: pending, isEncoded: make(chan struct{})}
		select {
		case batches <- batch:
			go l.encodeBatch(batch)
		case <-ctx.Done():
		}
		pending, fields, byteCount = make([]Record, 0, len(pending)*5/4), make([]Field, 0, len(fields)*5/4), 0
		return ctx.Err()
	}
	for record, err := range records {
		if err != nil {
			return cmp.Or(err, sendBatch())
		}
		fields = append(fields, record.Fields...)
		pending = append(pending, Record{record.Number, fields[len(fields)-len(record.Fields):]})
		for _, field := range record.Fields {
			byteCount += 1 + len(field.Text)
		}
		if byteCount >= loadBatchBytes {
			if err := sendBatch(); err != nil {
				return err
			}
		}
	}
	return sendBatch()
}

// recoverPanic is deferred by the load's goroutines. They run go-mysql-server's conversions and defaults, and the
// session recovers only its own goroutine's panics.
func (l *Load) recoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("internal error in the load of table %s: %v", l.table.definition.Name, cause)
	}
}

func (l *Load) encodeBatch(batch *recordBatch) {
	defer close(batch.isEncoded)
	defer l.recoverPanic(&batch.err)
	batch.encoded = make([]encodedRecord, 0, len(batch.records))
	for _, record := range batch.records {
		var encoded encodedRecord
		if encoded, batch.err = l.encodeRecord(record); batch.err != nil {
			return
		}
		batch.encoded = append(batch.encoded, encoded)
	}
}

func (l *Load) insertBatches(ctx *sql.Context, batches <-chan *recordBatch) (err error) {
	defer l.recoverPanic(&err)
	for batch := range batches {
		<-batch.isEncoded
		for _, record := range batch.encoded {
			if column, err := l.addRecord(ctx, record); err != nil {
				return &RecordError{record.number, column, err}
			}
		}
		if batch.err != nil {
			return batch.err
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
		if record.Fields[fieldIndex].IsErrorValue {
			values[position] = value.FromText("")
		} else if values[position], err = l.table.encodeValue(position, parseCommonText(column.Type.GetSQLType(), text)); err != nil {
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
