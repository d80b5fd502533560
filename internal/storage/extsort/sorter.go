package extsort

import "slices"

const sorterBlockBytes = 256 << 10

// Sorter sorts any number of keys and values in bounded memory. Records with equal keys keep their order. It must be closed.
type Sorter struct {
	file     *File
	maxBytes int
	recent   Run
	runs     []*StoredRun
}

// NewSorter returns a sorter that holds about maxBytes of records in memory.
func NewSorter(directory Directory, maxBytes int) *Sorter {
	return &Sorter{file: (&File{Directory: directory}).Retain(), maxBytes: maxBytes}
}

// AddRecord copies a record.
func (s *Sorter) AddRecord(key, value []byte) error {
	length := len(key) + len(value)
	if len(s.recent.Entries) > 0 && s.recent.Measure()+length > s.maxBytes {
		if err := s.storeRecent(); err != nil {
			return err
		}
	}
	if data := s.recent.Data; length > cap(data)-len(data) && 2*len(data) > s.maxBytes { // Add would double it
		s.recent.Data = slices.Grow(data, s.maxBytes-len(data))
	}
	s.recent.Add(key, value)
	return nil
}

func (s *Sorter) iterateRecent(yield func(key, value []byte) bool) {
	entries := s.recent.Entries
	order := make([]Keyed[uint32], len(entries))
	for index, entry := range entries {
		order[index] = Keyed[uint32]{entry.prefix, uint32(index)}
	}
	SortByKey(order, func(index uint32) []byte { return s.recent.GetKey(entries[index]) })
	for _, sorted := range order {
		if entry := entries[sorted.Item]; !yield(s.recent.GetKey(entry), s.recent.GetValue(entry)) {
			return
		}
	}
}

func (s *Sorter) storeRecent() error {
	stored, err := s.file.StoreRun(s.iterateRecent, sorterBlockBytes, false)
	if err == nil {
		s.runs = append(s.runs, stored)
		s.recent.Reset()
	}
	return err
}

// ScanRecords calls visit for each record in order, until visit returns an error. It can be called once. The arguments
// are valid during the call.
func (s *Sorter) ScanRecords(visit func(key, value []byte) error) error {
	records := s.iterateRecent
	if len(s.runs) > 0 {
		if err := s.storeRecent(); err != nil {
			return err
		}
		var inputs []Input
		for _, stored := range s.runs {
			inputs = append(inputs, stored.NewInput(true))
		}
		s.recent, records = Run{}, Merge(inputs)
	}
	for key, value := range records {
		if s.file.Err() != nil {
			break
		} else if err := visit(key, value); err != nil {
			return err
		}
	}
	return s.file.Err()
}

// Close frees the records and removes the file. It can be called again.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Release()
	}
	*s = Sorter{}
}
