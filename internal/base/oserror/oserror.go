// Package oserror classifies the operating system's errors. On Windows, Go's syscall.EIO and its like match no real error.
package oserror

import (
	"errors"
	"slices"
)

// IsMediaError reports whether a read failed because the device could not return the data.
func IsMediaError(err error) bool { return isAny(err, mediaErrors) }

// IsResourceError reports whether the process lacked memory or file descriptors.
func IsResourceError(err error) bool { return isAny(err, resourceErrors) }

// IsConnectionReset reports whether a write failed because the other end had closed the connection.
func IsConnectionReset(err error) bool { return isAny(err, resetErrors) }

func isAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
