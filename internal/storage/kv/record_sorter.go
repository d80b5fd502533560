package kv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/disk"
)

const (
	sortBufferBytes   = 256 << 10
	recordLengthBytes = 4
)

// RecordSorter sorts any number of keys and values in bounded memory, through a file in the staging directory. Records
// with equal keys keep their order. It must be closed.
//
//	record = length (4 bytes), key (bytes), value
type RecordSorter struct {
	database *DB
	maxBytes int
	records  []byte
	offsets  []Keyed[uint32] // into records

	path    string
	file    vfs.File
	runEnds []int64 // offsets in file
}

// NewRecordSorter returns a sorter that holds about maxBytes of records in memory.
func (d *DB) NewRecordSorter(maxBytes int) *RecordSorter {
	return &RecordSorter{database: d, maxBytes: maxBytes, runEnds: []int64{0}}
}

// AddRecord copies a record.
func (s *RecordSorter) AddRecord(key, value []byte) error {
	length := recordLengthBytes + binary.MaxVarintLen32 + len(key) + len(value)
	if len(s.records) > 0 && len(s.records)+length > s.maxBytes {
		if err := s.writeRun(); err != nil {
			return disk.MarkFull(err)
		}
	}
	start := len(s.records)
	if length > cap(s.records)-start {
		s.records = slices.Grow(s.records, max(length, min(start, s.maxBytes-start)))
	}
	s.offsets = append(s.offsets, Keyed[uint32]{GetSortPrefix(key), uint32(start)})
	s.records = append(wire.AppendBytes(s.records[:start+recordLengthBytes], key), value...)
	binary.BigEndian.PutUint32(s.records[start:], uint32(len(s.records)-start-recordLengthBytes))
	return nil
}

func splitRecord(record []byte) (key, value []byte) {
	reader := wire.NewReader(record[recordLengthBytes:])
	return reader.ReadBytes(), reader.Remaining()
}

func (s *RecordSorter) getRecord(offset uint32) []byte {
	return s.records[offset:][:recordLengthBytes+binary.BigEndian.Uint32(s.records[offset:])]
}

// takeSorted removes the records in memory, and passes them to visit in order.
func (s *RecordSorter) takeSorted(visit func(record []byte) error) error {
	SortByKey(s.offsets, func(offset uint32) []byte {
		key, _ := splitRecord(s.getRecord(offset))
		return key
	})
	for _, sorted := range s.offsets {
		if err := visit(s.getRecord(sorted.Item)); err != nil {
			return err
		}
	}
	s.records, s.offsets = s.records[:0], s.offsets[:0]
	return nil
}

func (s *RecordSorter) writeRun() (err error) {
	if s.file == nil {
		s.path = s.database.NewStagingPath("sort")
		if s.file, err = s.database.Disk.Create(s.path, disk.StagedWriteCategory); err != nil {
			return err
		}
	}
	s.runEnds = append(s.runEnds, s.runEnds[len(s.runEnds)-1]+int64(len(s.records)))
	writer := bufio.NewWriterSize(s.file, sortBufferBytes)
	err = s.takeSorted(func(record []byte) error {
		_, err := writer.Write(record)
		return err
	})
	return cmp.Or(err, writer.Flush())
}

type sortedRunReader struct {
	*bufio.Reader
	index              int
	record, key, value []byte
}

func (r *sortedRunReader) readRecord() (isValid bool, _ error) {
	prefix, err := r.Peek(recordLengthBytes)
	if len(prefix) == 0 && errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	length := recordLengthBytes + int(binary.BigEndian.Uint32(prefix))
	r.record = slices.Grow(r.record[:0], length)[:length]
	_, err = io.ReadFull(r, r.record)
	r.key, r.value = splitRecord(r.record)
	return err == nil, err
}

func (r *sortedRunReader) isBefore(other *sortedRunReader) bool {
	return cmp.Or(bytes.Compare(r.key, other.key), r.index-other.index) < 0
}

// ScanRecords calls visit for each record in order, until visit returns an error. It can be called once. The arguments
// are valid during the call.
func (s *RecordSorter) ScanRecords(visit func(key, value []byte) error) error {
	if s.file == nil {
		return s.takeSorted(func(record []byte) error { return visit(splitRecord(record)) })
	}
	if err := s.writeRun(); err != nil {
		return disk.MarkFull(err)
	}
	s.records, s.offsets = nil, nil
	var readers []*sortedRunReader
	for index, end := range s.runEnds[1:] {
		section := io.NewSectionReader(s.file, s.runEnds[index], end-s.runEnds[index])
		reader := &sortedRunReader{Reader: bufio.NewReaderSize(section, sortBufferBytes), index: index}
		if isValid, err := reader.readRecord(); err != nil {
			return err
		} else if isValid {
			readers = append(readers, reader)
		}
	}
	for ordered := NewMergeHeap(readers, (*sortedRunReader).isBefore); !ordered.IsEmpty(); {
		first := ordered.GetFirst()
		if err := visit(first.key, first.value); err != nil {
			return err
		}
		isValid, err := first.readRecord()
		if err != nil {
			return err
		}
		ordered.UpdateFirst(isValid)
	}
	return nil
}

// Close frees the records and removes the file. It can be called again.
func (s *RecordSorter) Close() {
	if s.file != nil {
		_, _ = s.file.Close(), s.database.Options.FileSystem.Remove(s.path) // Open empties the staging directory
	}
	s.records, s.offsets, s.file = nil, nil, nil
}
