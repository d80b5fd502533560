package valuestore

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pin is an empty file in pinDirectoryName, named by its key and Pin.formatSuffix.
const pinDirectoryName = "pins"

// PinState says who else holds the value of a pin. If a crash has left two names of a pin, the lower state counts.
type PinState int

const (
	// PinUnconfirmed is the state after each write to the node.
	PinUnconfirmed PinState = iota
	// PinUnneeded follows a server's answer that it neither holds nor references the value. A branch can still need this only copy.
	// It is also the state of Lease.PinCopies.
	PinUnneeded
	// PinConfirmed follows a server's answer that it holds the value.
	PinConfirmed
	// PinOfBranch is the state of a value that only branches have written, or show. No peer learns of it.
	PinOfBranch
)

// pinSuffixes is indexed by PinState.
var pinSuffixes = []string{".write", ".unneeded", ".confirmed", ".branch"}

// Pin records that this node wrote a reference to a value.
type Pin struct {
	Key Key
	// Number is higher for a later write or withdrawal in this process.
	Number uint64
	State  PinState
	// tag is GetWriteID under PinUnconfirmed, and the hash of the server's name under PinConfirmed. It is zero in a pin of format 4.
	tag uint64
	// storedSuffix is that of the pin's file.
	storedSuffix string
}

// GetWriteID returns a random number that changes whenever an earlier confirmation of an unconfirmed pin ceases to apply.
func (p Pin) GetWriteID() uint64 { return p.tag }

// IsConfirmedBy reports whether server has confirmed the pin.
func (p Pin) IsConfirmedBy(server string) bool {
	return p.State == PinConfirmed && p.tag == xxhash.Sum64String(server)
}

// HasUnknownHolder reports whether the pin was confirmed under format 4, which did not record by whom.
func (p Pin) HasUnknownHolder() bool { return p.State == PinConfirmed && p.tag == 0 }

func (p Pin) withNewWriteID() Pin {
	p.State, p.tag = PinUnconfirmed, max(1, rand.Uint64())
	return p
}

func (p Pin) formatSuffix() string {
	if p.tag == 0 {
		return pinSuffixes[p.State]
	}
	return fmt.Sprintf("%s-%x", pinSuffixes[p.State], p.tag)
}

// parsePin takes an unknown suffix, and the empty one of format 4, for that of an unconfirmed pin.
func parsePin(key Key, suffix string) Pin {
	stateSuffix, tagText, _ := strings.Cut(suffix, "-")
	tag, _ := strconv.ParseUint(tagText, 16, 64) // zero without a tag
	return Pin{Key: key, State: PinState(max(0, slices.Index(pinSuffixes, stateSuffix))), tag: tag, storedSuffix: suffix}
}

func (s *Store) getPinDirectory() string { return s.fileSystem.PathJoin(s.directory, pinDirectoryName) }

func (s *Store) getPinPath(key Key, suffix string) string {
	return s.fileSystem.PathJoin(s.getPinDirectory(), key.String()+suffix)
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
	slices.Sort(names)
	for _, name := range names {
		key, suffix, isValid := parseFileName(name)
		if !isValid {
			continue
		}
		pin := parsePin(key, suffix)
		if other, isLoaded := s.pins[key]; isLoaded && err == nil {
			if other.State <= pin.State {
				pin, other = other, pin
			}
			_ = s.fileSystem.Remove(s.getPinPath(key, other.storedSuffix)) // the next Open repeats it
		}
		if pin.State != PinOfBranch {
			s.lastNumber++
			pin.Number = s.lastNumber
		}
		s.recordPinLocked(pin)
	}
	return err
}

func (s *Store) recordPinLocked(pin Pin) {
	s.forgetPinLocked(pin.Key)
	if s.pins[pin.Key] = pin; pin.State == PinUnconfirmed {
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
	return isPinned && pin.State == PinUnconfirmed
}

// isOnlyCopyLocked reports whether key is pinned, and no server is known to hold it.
func (s *Store) isOnlyCopyLocked(key Key) bool {
	pin, isPinned := s.pins[key]
	return isPinned && pin.State != PinConfirmed
}

// writePinLocked creates or renames the file of pin, and does not sync its directory.
func (s *Store) writePinLocked(pin Pin) (err error) {
	pin.storedSuffix = pin.formatSuffix()
	if previous, isPinned := s.pins[pin.Key]; !isPinned {
		var file vfs.File
		if file, err = s.fileSystem.Create(s.getPinPath(pin.Key, pin.storedSuffix), vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	} else if previous.storedSuffix != pin.storedSuffix {
		err = s.fileSystem.Rename(s.getPinPath(pin.Key, previous.storedSuffix), s.getPinPath(pin.Key, pin.storedSuffix))
	}
	if err == nil {
		s.recordPinLocked(pin)
		s.cache.remove(pin.Key)
	}
	return err
}

func (s *Store) addWriter(key Key) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The number 0 and the new write ID void the answers to earlier questions, which did not cover the writer's commit.
	if err := s.writePinLocked(Pin{Key: key}.withNewWriteID()); err != nil {
		return err
	}
	s.writerCounts[key]++
	return nil
}

// addPin leaves an existing pin as it is, except that another state replaces PinOfBranch.
func (s *Store) addPin(key Key, state PinState) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pin, isPinned := s.pins[key]; isPinned && (pin.State != PinOfBranch || state == PinOfBranch) {
		return nil
	}
	err := s.writePinLocked(Pin{Key: key, State: state})
	if err == nil && state != PinOfBranch {
		s.publishPinLocked(key)
	}
	return err
}

func (s *Store) removeWriterLocked(key Key) {
	if decrementCount(s.writerCounts, key); s.writerCounts[key] == 0 {
		s.publishPinLocked(key)
	}
}

// publishPinLocked gives the pin of key the next Number, so that each link offers it.
func (s *Store) publishPinLocked(key Key) {
	if pin, isPinned := s.pins[key]; isPinned {
		s.lastNumber++
		pin.Number = s.lastNumber
		s.pins[key] = pin
		close(s.pinsChanged)
		s.pinsChanged = make(chan struct{})
	}
}

// ListPins returns the pins with a Number above afterNumber in ascending order, and a channel that is closed once there
// are others. The commits that wrote them are shown, or have failed. It omits those of PinOfBranch.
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

// FindPin returns the pin of key.
func (s *Store) FindPin(key Key) (_ Pin, isPinned bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pin, isPinned := s.pins[key]
	return pin, isPinned
}

// changePin replaces a pin that ListPins returned by the result of change, unless its Number has changed since.
func (s *Store) changePin(listed Pin, change func(current Pin) Pin) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.pins[listed.Key]; current.Number == listed.Number {
		return s.writePinLocked(change(current))
	}
	return nil
}

// Confirm records that server holds the value of a pin that ListPins returned, unless that has been written again since. A pin keeps
// its first holder. A crash can undo the change.
func (s *Store) Confirm(pin Pin, server string) error {
	return s.changePin(pin, func(current Pin) Pin {
		if current.State != PinConfirmed || current.HasUnknownHolder() {
			current.State, current.tag = PinConfirmed, xxhash.Sum64String(server)
		}
		return current
	})
}

// MarkUnneeded is Confirm for a server that neither holds nor references the value.
func (s *Store) MarkUnneeded(pin Pin) error {
	return s.changePin(pin, func(current Pin) Pin {
		current.State, current.tag = PinUnneeded, 0
		return current
	})
}

// WithdrawAnswers durably makes pins of ListPins unconfirmed, and voids all answers about those that were not. After an error they are
// unconfirmed until the process ends.
func (s *Store) WithdrawAnswers(pins ...Pin) (err error) {
	hasChanged := false
	s.mutex.Lock()
	for _, listed := range pins {
		if current := s.pins[listed.Key]; current.Number == listed.Number && current.State != PinUnconfirmed {
			withdrawn := current.withNewWriteID()
			if writeErr := s.writePinLocked(withdrawn); writeErr != nil {
				s.recordPinLocked(withdrawn)
				err = cmp.Or(err, writeErr)
			}
			s.publishPinLocked(listed.Key)
			hasChanged = true
		}
	}
	s.mutex.Unlock()
	if !hasChanged {
		return nil
	}
	return errors.Join(err, s.syncPins())
}

// ListUnconfirmed returns the keys of the unconfirmed pins of ListPins.
func (s *Store) ListUnconfirmed() (keys []Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unconfirmed.Count == 0 {
		return nil
	}
	for key, pin := range s.pins {
		if pin.State == PinUnconfirmed && pin.Number > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// GetUnconfirmed returns the totals of the unconfirmed pins.
func (s *Store) GetUnconfirmed() Totals {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unconfirmed
}
