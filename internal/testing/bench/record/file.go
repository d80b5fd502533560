package record

import (
	"cmp"
	"compress/gzip"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	fileSuffix = ".history"
	// tagLength gives 40 random bits, which keep the IDs of thousands of recorders distinct.
	tagLength = 8
)

// Recorder appends to a history file of its own. It is safe for concurrent use.
type Recorder struct {
	tag        string
	lastNumber atomic.Int64

	mutex sync.Mutex
	file  *os.File
	err   error
}

// Create starts a new history file in directory.
func Create(directory string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	tag := strings.ToLower(rand.Text()[:tagLength])
	file, err := os.Create(filepath.Join(directory, tag+fileSuffix))
	return &Recorder{tag: tag, file: file}, err
}

// NewID returns an ID that no other call on any recorder returns. It is a valid branch name.
func (r *Recorder) NewID() string {
	return "x" + r.tag + strconv.FormatInt(r.lastNumber.Add(1), 10)
}

// RecordRequest must be called, and must succeed, before the request that makes operation take effect.
func (r *Recorder) RecordRequest(operation *Operation) error {
	operation.isLogged = true
	return r.writeLine(operation)
}

// RecordResponse ends operation, with cause if it was not acknowledged. Close reports a failure to write.
func (r *Recorder) RecordResponse(operation *Operation, outcome Outcome, cause error) {
	operation.End, operation.Outcome = cmp.Or(operation.End, GetTime()), outcome
	if cause != nil {
		operation.Error = cause.Error()
	}
	if operation.isLogged {
		operation = &Operation{ID: operation.ID, End: operation.End, Outcome: outcome, Error: operation.Error, Commit: operation.Commit}
	}
	_ = r.writeLine(operation)
}

func (r *Recorder) writeLine(operation *Operation) error {
	line, err := json.Marshal(operation)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err = cmp.Or(r.err, err); r.err == nil {
		_, r.err = r.file.Write(append(line, '\n'))
	}
	return r.err
}

// Close returns the first failure to write, if any.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// ReadHistory returns the operations of every history file under directory, by start time. The files may
// have been compressed with gzip.
func ReadHistory(directory string) ([]*Operation, error) {
	operations := make(map[string]*Operation)
	err := filepath.WalkDir(directory, func(path string, _ os.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(strings.TrimSuffix(path, ".gz"), fileSuffix) {
			if err := readFile(path, operations); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
		}
		return err
	})
	if err == nil && len(operations) == 0 {
		err = fmt.Errorf("no *%s file under %s holds an operation", fileSuffix, directory)
	}
	return slices.SortedFunc(maps.Values(operations), func(left, right *Operation) int {
		return cmp.Or(cmp.Compare(left.Start, right.Start), cmp.Compare(left.ID, right.ID))
	}), err
}

func readFile(path string, operations map[string]*Operation) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	for decoder := json.NewDecoder(reader); ; {
		line := new(Operation)
		// A recorder that was killed can leave part of a line, whose request was never sent.
		if err := decoder.Decode(line); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if request := operations[line.ID]; request != nil {
			request.End, request.Outcome, request.Error, request.Commit = line.End, line.Outcome, line.Error, line.Commit
		} else {
			operations[line.ID] = line
		}
	}
}
