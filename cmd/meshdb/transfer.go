package main

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"meshdb/internal/app/server"
	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/terminal"
)

// byteCounter is a writer that only counts.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

func (c *byteCounter) showProgress(activity string) (stop func()) {
	return terminal.ShowProgress(func() string { return activity + ": " + terminal.FormatBytes(c.Load()) })
}

// uploadFile calls send with the content of a file, or of standard input for "-", and shows progress.
func uploadFile(i *invocation, path string, send func(io.Reader) error) error {
	input, err := i.openInput(path)
	if err != nil {
		return err
	}
	defer input.Close()
	var counter byteCounter
	defer counter.showProgress("Reading " + path)()
	if err := send(io.TeeReader(input, &counter)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// downloadFile lets receive write a file that only its owner can read, and shows progress. The file appears, or
// replaces an older one, only once it is complete and durable.
func (i *invocation) downloadFile(path string, receive func(io.Writer) error) error {
	if server.IsReservedPath(path) {
		return fmt.Errorf("%s is reserved for the files of a node; name a file outside its data directory", path)
	}
	// A rename would replace a device or a link instead of writing through it.
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	if isKeyFile(path, i.command.Flags()) {
		return fmt.Errorf("%s is a key file; name another file", path)
	}
	var counter byteCounter
	defer counter.showProgress("Writing " + path)()
	return atomicfile.WriteStream(path, func(output io.Writer) error { return receive(io.MultiWriter(output, &counter)) })
}
