package main

import "golang.org/x/sys/unix"

// disableLineMode keeps the kernel from cutting a line of pasted input at 4,095 bytes while a statement runs.
func disableLineMode(descriptor int) error {
	settings, err := unix.IoctlGetTermios(descriptor, unix.TCGETS)
	if err != nil {
		return err
	}
	settings.Lflag &^= unix.ICANON | unix.ECHO
	return unix.IoctlSetTermios(descriptor, unix.TCSETS, settings)
}
