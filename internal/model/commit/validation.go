package commit

import (
	"encoding/binary"
	"errors"
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

// The bytes that Size.HeaderBytes counts for a parent and for a setting, besides the setting's contents.
// They are the sizes in memory on a 64-bit platform, and part of the format.
const (
	dotBytes     = 16
	settingBytes = 40
)

// countVariableBytes returns the header's part of Size.HeaderBytes.
func (h *Header) countVariableBytes() int {
	byteCount := len(h.Node) + len(h.Parents)*dotBytes + len(h.Author) + len(h.Message) + len(h.Schema)
	for _, setting := range h.Settings {
		byteCount += settingBytes + len(setting.Key) + len(setting.Value)
	}
	return byteCount
}

func isValidDot(dot causal.Dot) bool {
	return dot.Epoch != 0 && dot.Sequence >= 1 && dot.Sequence <= causal.MaxSequence
}

// Validate returns an error if decoding would refuse the header or the length of the body. A writer calls
// it before it acknowledges a commit, because encoding does not fail.
func (c *Commit) Validate() error {
	if c.GetBodyBytes() > MaxBodyBytes {
		return fmt.Errorf("commit %v has %d bytes of row changes, above the limit of %d", c.Dot, c.GetBodyBytes(), MaxBodyBytes)
	}
	return c.Header.Validate()
}

// Validate returns an error if decoding would refuse the header.
func (h *Header) Validate() error {
	if err := h.checkFields(); err != nil {
		return fmt.Errorf("commit %v: %w", h.Dot, err)
	}
	return nil
}

func (h *Header) checkFields() error {
	isFirst := h.Dot.Sequence == 1
	switch {
	case !isValidDot(h.Dot):
		return errors.New("the epoch is zero or the sequence number is out of range")
	case isFirst == (h.Node == ""):
		return errors.New("a node name must be set exactly on sequence number 1")
	case !h.Continues.IsZero() && (!isFirst || !isValidDot(h.Continues) || h.Continues.Epoch == h.Dot.Epoch):
		return fmt.Errorf("it cannot continue %v", h.Continues)
	case h.Kind >= KindCount:
		return fmt.Errorf("unknown kind %d", uint8(h.Kind))
	case h.Clock > causal.MaxClock:
		return fmt.Errorf("the clock %d is above the limit of %d", h.Clock, causal.MaxClock)
	case h.countVariableBytes() > MaxHeaderBytes:
		return fmt.Errorf("the header has %d bytes, above the limit of %d", h.countVariableBytes(), MaxHeaderBytes)
	}
	for index, parent := range h.Parents {
		if !isValidDot(parent) || parent.Epoch == h.Dot.Epoch && parent.Sequence >= h.Dot.Sequence {
			return fmt.Errorf("%v cannot be its parent", parent)
		}
		if index > 0 && h.Parents[index-1].Compare(parent) >= 0 {
			return fmt.Errorf("the parents are not sorted at %v", parent)
		}
	}
	return nil
}

// validate checks what Read accepts and AppendOperation preserves, but the column form cannot hold.
func (o *Operation) validate() error {
	for _, reference := range o.Supersedes {
		if reference.ID.Dot.Sequence > causal.MaxSequence {
			return fmt.Errorf("the reference to %v has a sequence number out of range", reference.ID.Dot)
		}
	}
	for _, write := range o.Writes {
		if hasPaddedVarint(write.Value) {
			return fmt.Errorf("the value of column %d is not in its canonical encoding", write.Column)
		}
	}
	return nil
}

// hasPaddedVarint reports whether the payload of v starts with a varint that is longer than necessary.
func hasPaddedVarint(v value.Value) bool {
	if tag := v[0]; tag == value.TagNull || tag == value.TagFloat || tag == value.TagUUID {
		return false
	}
	_, length := binary.Uvarint(v[1:])
	return length > 1 && v[length] == 0
}
