package tabular

import (
	"fmt"
	"slices"

	"github.com/dolthub/vitess/go/sqltypes"
	"golang.org/x/sync/errgroup"
)

// backgroundBatchBytes is the size of the rows that pass to the background at once, counting a byte for each cell.
const backgroundBatchBytes = 128 << 10

// BackgroundWriter passes rows to a Writer on another goroutine, so that a query runs while its earlier rows
// are encoded. An error of that Writer is returned by a later call. It must end with Close or Wait.
type BackgroundWriter struct {
	Writer
	filling, writing rowBatch
	group            errgroup.Group
}

// rowBatch is a copy of consecutive rows.
type rowBatch struct {
	cells       []sqltypes.Value
	data        []byte
	columnCount int
}

// WriteRow implements Writer.
func (w *BackgroundWriter) WriteRow(row []sqltypes.Value) error {
	batch := &w.filling
	batch.columnCount = len(row)
	for _, cell := range row {
		if start := len(batch.data); !cell.IsNull() {
			batch.data = append(batch.data, cell.Raw()...)
			cell = sqltypes.MakeTrusted(cell.Type(), batch.data[start:])
		}
		batch.cells = append(batch.cells, cell)
	}
	if len(batch.data)+len(batch.cells) < backgroundBatchBytes {
		return nil
	}
	if err := w.Wait(); err != nil {
		return err
	}
	w.writing, w.filling = w.filling, rowBatch{cells: w.writing.cells[:0], data: w.writing.data[:0]}
	w.group.Go(func() error { return w.writeBatch(&w.writing) })
	return nil
}

func (w *BackgroundWriter) writeBatch(batch *rowBatch) (err error) {
	// The HTTP server recovers only its own goroutine's panics.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("internal error in the export: %v", cause)
		}
	}()
	for row := range slices.Chunk(batch.cells, max(1, batch.columnCount)) {
		if err := w.Writer.WriteRow(row); err != nil {
			return err
		}
	}
	return nil
}

// Wait returns once no row is being written.
func (w *BackgroundWriter) Wait() error { return w.group.Wait() }

// Close implements Writer.
func (w *BackgroundWriter) Close() error {
	if err := w.Wait(); err != nil {
		return err
	}
	if err := w.writeBatch(&w.filling); err != nil {
		return err
	}
	return w.Writer.Close()
}
