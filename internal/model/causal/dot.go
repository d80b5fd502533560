// Package causal identifies commits and describes sets of them: dots, epochs, version vectors and
// the hybrid logical clock. It does no I/O.
package causal

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"meshdb/internal/base/wire"
)

// Epoch names one uninterrupted sequence of commits by one process. It is random and never zero, so
// a restored or cloned disk cannot reuse a commit ID.
type Epoch uint64

// MaxSequence bounds a sequence number, so encodings can pack flags beside it.
const MaxSequence = 1<<56 - 1

// Dot is a commit's ID. Sequence numbers start at 1; the zero Dot means "no commit".
type Dot struct {
	Epoch    Epoch
	Sequence uint64
}

// IsZero reports whether d names no commit.
func (d Dot) IsZero() bool { return d == Dot{} }

// Compare orders dots by epoch, then sequence number. The order is arbitrary but equal on every node.
func (d Dot) Compare(other Dot) int {
	return cmp.Or(cmp.Compare(d.Epoch, other.Epoch), cmp.Compare(d.Sequence, other.Sequence))
}

// String returns the commit ID that users see, such as "9f3c0a17be52d4c8-41".
func (d Dot) String() string {
	text := hex.AppendEncode(make([]byte, 0, 40), binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(d.Epoch)))
	return string(strconv.AppendUint(append(text, '-'), d.Sequence, 10))
}

// ParseDot parses the output of Dot.String.
func ParseDot(text string) (Dot, error) {
	epochText, sequenceText, _ := strings.Cut(text, "-")
	epoch, epochErr := strconv.ParseUint(epochText, 16, 64)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 56)
	if epochErr != nil || sequenceErr != nil {
		return Dot{}, fmt.Errorf("%q is not a commit ID: expected the form 9f3c0a17be52d4c8-41", text)
	}
	return Dot{Epoch(epoch), sequence}, nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Dot) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// MarshalJSON implements json.Marshaler. The zero dot, which names no commit, is null.
func (d Dot) MarshalJSON() ([]byte, error) {
	if d.IsZero() {
		return []byte("null"), nil
	}
	return []byte(`"` + d.String() + `"`), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Dot) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDot(string(text))
	return err
}

// AppendDot appends the binary encoding of dot.
func AppendDot(buffer []byte, dot Dot) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(dot.Epoch)), dot.Sequence)
}

// ReadDot reads a dot written by AppendDot.
func ReadDot(reader *wire.Reader) Dot { return Dot{Epoch(reader.ReadUint64()), reader.ReadUvarint()} }

// AppendDots appends a length-prefixed list of dots.
func AppendDots(buffer []byte, dots []Dot) []byte {
	const typicalDotBytes = 10
	buffer = binary.AppendUvarint(slices.Grow(buffer, len(dots)*typicalDotBytes), uint64(len(dots)))
	for _, dot := range dots {
		buffer = AppendDot(buffer, dot)
	}
	return buffer
}

// ReadDots reads a list written by AppendDots.
func ReadDots(reader *wire.Reader) []Dot {
	var dots []Dot
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		dots = append(dots, ReadDot(reader))
	}
	return dots
}

// Hash is a link of an epoch's hash chain: a SHA-256 truncated to 128 bits.
type Hash [16]byte

// HashPrefixBytes is how much of an epoch's hash its path lists and the digest covers. A state sync of format 4 sent no more of a pruned epoch.
const HashPrefixBytes = 2

// RunHashBytes is how much of its hash a pruned epoch takes along in a state sync: as much as its random ID has.
const RunHashBytes = 8

// Abbreviate returns the hash with zeros after HashPrefixBytes.
func (h Hash) Abbreviate() Hash {
	clear(h[HashPrefixBytes:])
	return h
}

// Matches reports whether the hashes are equal, or one is the other with zeros after HashPrefixBytes or RunHashBytes.
func (h Hash) Matches(other Hash) bool {
	length := min(h.countKnownBytes(), other.countKnownBytes())
	return bytes.Equal(h[:length], other[:length])
}

func (h Hash) countKnownBytes() int {
	var zero Hash
	for _, length := range [...]int{HashPrefixBytes, RunHashBytes} {
		if bytes.Equal(h[length:], zero[length:]) {
			return length
		}
	}
	return len(h)
}

// Xor returns the bitwise exclusive or of the hashes.
func (h Hash) Xor(other Hash) Hash {
	subtle.XORBytes(h[:], h[:], other[:])
	return h
}

// Clock is a hybrid logical clock: Unix milliseconds shifted left by ClockCounterBits, plus a counter.
type Clock uint64

// ClockCounterBits is the width of a Clock's logical counter. Overflow carries into the milliseconds.
const ClockCounterBits = 10

// MaxClock leaves two bits free in a clock, so advancing it cannot overflow.
const MaxClock Clock = 1<<62 - 1

const (
	// maxWallClock is the clock of the year 73,000.
	maxWallClock Clock = 1 << 61
	// ticksPerCommit leaves room for the ticks that dry runs and refused commits use.
	ticksPerCommit = 1 << 16
)

// GetClockLimit returns the highest clock in a valid set of commitCount commits. It grows with the set, so
// whatever clock a node accepts, its next commit has room above it.
func GetClockLimit(commitCount uint64) Clock {
	return maxWallClock + Clock(min(commitCount, uint64(MaxClock-maxWallClock)/ticksPerCommit))*ticksPerCommit
}

// GetTime returns the wall time of c, without its counter.
func (c Clock) GetTime() time.Time { return time.UnixMilli(int64(c >> ClockCounterBits)) }

// Advance returns the first clock that is above c and not behind the wall time now.
func (c Clock) Advance(now time.Time) Clock {
	return max(c+1, Clock(min(max(now.UnixMilli(), 0), int64(maxWallClock>>ClockCounterBits)))<<ClockCounterBits)
}
