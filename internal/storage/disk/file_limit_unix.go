//go:build unix

package disk

import (
	"math"
	"syscall"
)

// GetOpenFileLimit returns how many file descriptors the process can have.
func GetOpenFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an invalid argument
	return int(min(limit.Cur, math.MaxInt32))
}

// getFileSizeLimit returns the size in bytes up to which the process can write a file.
func getFileSizeLimit() int64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit) // it fails only for an invalid argument
	return int64(min(limit.Cur, math.MaxInt64))
}
