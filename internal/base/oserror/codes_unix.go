//go:build !windows

package oserror

import "syscall"

var (
	mediaErrors    = []error{syscall.EIO}
	resourceErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	resetErrors    = []error{syscall.ECONNRESET, syscall.EPIPE}
)
