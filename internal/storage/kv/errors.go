package kv

import (
	"errors"
	"fmt"
)

// ErrCorrupt reports stored data that cannot be decoded.
var ErrCorrupt = errors.New("stored data is corrupt")

func MarkCorrupt(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}
