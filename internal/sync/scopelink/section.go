package scopelink

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"

	"meshdb/internal/sync/transport"
)

// A section is a byte stream of unknown length inside another: frames, and then an empty frame.

type sectionWriter struct{ output *bufio.Writer }

func (w sectionWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, chunkBytes) {
		if err := transport.WriteFrame(w.output, part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// writeSection writes the output of write as a section.
func writeSection(output *bufio.Writer, write func(io.Writer) error) error {
	buffer := bufio.NewWriter(sectionWriter{output})
	return cmp.Or(write(buffer), buffer.Flush(), transport.WriteFrame(output, nil))
}

type sectionReader struct {
	input    *bufio.Reader
	unread   []byte
	hasEnded bool
}

func (r *sectionReader) Read(destination []byte) (_ int, err error) {
	if len(r.unread) == 0 && !r.hasEnded {
		if r.unread, err = transport.ReadFrame(r.input, chunkBytes, nil); errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		r.hasEnded = len(r.unread) == 0
	}
	if r.hasEnded {
		return 0, io.EOF
	}
	byteCount := copy(destination, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}

// readSection passes the next section to read, and skips what that leaves.
func readSection(input *bufio.Reader, read func(io.Reader) error) error {
	section := &sectionReader{input: input}
	if err := read(section); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, section)
	return err
}
