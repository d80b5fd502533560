package valuestore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pin is an empty file in pinDirectoryName, named by its key and, once confirmed, confirmedSuffix.
const (
	pinDirectoryName = "pins"
	confirmedSuffix  = ".confirmed"
)

// Pin records that this node wrote a reference to a value.
type Pin struct {
	Key Key
	// Number is higher for a later write in this process.
	Number uint64
	// IsConfirmed means that a server has answered that it holds the value, or that nothing references it.
	IsConfirmed bool
}

func (s *Store) getPinDirectory() string { return s.fileSystem.PathJoin(s.directory, pinDirectoryName) }

func (s *Store) getPinPath(pin Pin) string {
	name := pin.Key.String()
	if pin.IsConfirmed {
		name += confirmedSuffix
	}
	return s.fileSystem.PathJoin(s.getPinDirectory(), name)
}

func (s *Store) loadPins() error {
	names, err := s.fileSystem.List(s.getPinDirectory())
	if err = ignoreMissing(err); err != nil {
		keys, _ := s.List() // the error below stands either way
		for _, key := range keys {
			names = append(names, key.String())
		}
		err = fmt.Errorf("the pins of lazy values are unreadable: %w", err)
	}
	slices.Sort(names) // if a crash has left both names of a pin, the unconfirmed one counts
	for _, name := range names {
		key, suffix, isValid := parseFileName(name)
		if _, isLoaded := s.pins[key]; isValid && !isLoaded {
			s.lastNumber++
			s.recordPinLocked(Pin{key, s.lastNumber, suffix == confirmedSuffix})
		}
	}
	return err
}

func (s *Store) recordPinLocked(pin Pin) {
	s.forgetPinLocked(pin.Key)
	if s.pins[pin.Key] = pin; !pin.IsConfirmed {
		s.unconfirmed.Add(pin.Key)
	}
}

func (s *Store) forgetPinLocked(key Key) {
	if s.isUnconfirmedLocked(key) {
		s.unconfirmed.Subtract(key)
	}
	delete(s.pins, key)
}

func (s *Store) isUnconfirmedLocked(key Key) bool {
	pin, isPinned := s.pins[key]
	return isPinned && !pin.IsConfirmed
}

// writePinLocked creates or renames the file of pin, and does not sync its directory.
func (s *Store) writePinLocked(pin Pin) (err error) {
	if previous, isPinned := s.pins[pin.Key]; !isPinned {
		var file vfs.File
		if file, err = s.fileSystem.Create(s.getPinPath(pin), vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	} else if previous.IsConfirmed != pin.IsConfirmed {
		err = s.fileSystem.Rename(s.getPinPath(previous), s.getPinPath(pin))
	}
	if err == nil {
		s.recordPinLocked(pin)
	}
	return err
}

func (s *Store) addWriter(key Key) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The number 0 voids the answers to earlier questions, which did not cover the writer's commit.
	if err := s.writePinLocked(Pin{Key: key}); err != nil {
		return err
	}
	s.writerCounts[key]++
	s.cache.remove(key)
	return nil
}

func (s *Store) removeWriterLocked(key Key) {
	if decrementCount(s.writerCounts, key); s.writerCounts[key] == 0 {
		s.lastNumber++
		s.recordPinLocked(Pin{Key: key, Number: s.lastNumber})
		close(s.pinsChanged)
		s.pinsChanged = make(chan struct{})
	}
}

// ListPins returns the pins with a Number above afterNumber in ascending order, and a channel that is closed once there
// are others. The commits that wrote them are shown, or have failed.
func (s *Store) ListPins(afterNumber uint64) (pins []Pin, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pin := range s.pins {
		if pin.Number > afterNumber {
			pins = append(pins, pin)
		}
	}
	slices.SortFunc(pins, func(a, b Pin) int { return cmp.Compare(a.Number, b.Number) })
	return pins, s.pinsChanged
}

// SetConfirmed changes a pin that ListPins returned, unless its value has been written again since. A crash can undo that.
func (s *Store) SetConfirmed(pin Pin, isConfirmed bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pins[pin.Key].Number != pin.Number {
		return nil
	}
	pin.IsConfirmed = isConfirmed
	return s.writePinLocked(pin)
}

// GetUnconfirmed returns the totals of the unconfirmed pins.
func (s *Store) GetUnconfirmed() Totals {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unconfirmed
}
