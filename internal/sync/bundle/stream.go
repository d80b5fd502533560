package bundle

import (
	"bufio"
	"cmp"
	"io"
)

// streamItemBytes is the size of the items of a stream.
const streamItemBytes = 256 << 10

type itemWriter struct{ bundle *Writer }

func (w itemWriter) Write(data []byte) (int, error) { return len(data), w.bundle.writeRecord(data) }

// WriteStream writes the output of write as items, and an empty record. Other items can follow.
func (w *Writer) WriteStream(write func(io.Writer) error) error {
	buffer := bufio.NewWriterSize(itemWriter{w}, streamItemBytes)
	if err := cmp.Or(write(buffer), buffer.Flush()); err != nil {
		return err
	}
	return w.writeRecord(nil)
}

// CopyStream copies what WriteStream wrote to output.
func (r *Reader) CopyStream(output io.Writer) error {
	return r.ReadItems(func(item []byte) error {
		_, err := output.Write(item)
		return err
	})
}
