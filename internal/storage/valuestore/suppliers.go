package valuestore

import (
	"slices"
	"strings"

	"meshdb/internal/base/atomicfile"
)

// ListSuppliers returns the scoped members that have proved that they had the bytes of key. An unreadable list is empty.
func (s *Store) ListSuppliers(key Key) []string {
	content, _ := s.readFile(s.getPath(key, suppliersSuffix))
	return strings.Fields(string(content))
}

// AddSuppliers durably adds members to the result of ListSuppliers.
func (s *Store) AddSuppliers(key Key, members []string) error {
	if len(members) == 0 {
		return nil
	}
	s.suppliersMutex.Lock()
	defer s.suppliersMutex.Unlock()
	known := s.ListSuppliers(key)
	merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, members))))
	if slices.Equal(merged, known) {
		return nil
	}
	return atomicfile.Replace(s.fileSystem, s.getPath(key, suppliersSuffix), []byte(strings.Join(merged, "\n")))
}
