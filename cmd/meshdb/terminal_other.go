//go:build !linux

package main

// disableLineMode is implemented only for Linux.
func disableLineMode(int) error { return nil }
