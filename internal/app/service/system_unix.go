//go:build unix

package service

import (
	"context"
	"io"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// GetOwner returns the account that a service of directory runs under.
func GetOwner(directory string) (string, error) {
	info, err := os.Stat(directory)
	if err != nil {
		return "", err
	}
	owner, err := user.LookupId(strconv.Itoa(int(info.Sys().(*syscall.Stat_t).Uid)))
	if err != nil {
		return "", err
	}
	return owner.Username, nil
}

// Run calls serve. systemd and launchd stop a service with a signal, and record its standard error.
func Run(ctx context.Context, serve func(ctx context.Context, log io.Writer) error) error {
	return serve(ctx, os.Stderr)
}
