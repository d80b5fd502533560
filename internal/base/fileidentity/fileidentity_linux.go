package fileidentity

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readInodeAndBirthTime uses the change time, which a copy cannot set either, if the kernel or the file system has no birth time.
func readInodeAndBirthTime(file *os.File) (inode uint64, birthTime int64, err error) {
	const mask = unix.STATX_INO | unix.STATX_BTIME
	var extended unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, mask, &extended) == nil && extended.Mask&mask == mask && extended.Btime.Sec != 0 {
		return extended.Ino, time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano(), nil
	}
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	return status.Ino, status.Ctim.Nano(), err
}

// readMachineID returns an empty string on a system without an ID, such as most containers.
func readMachineID() string {
	content, _ := os.ReadFile("/etc/machine-id")
	return string(content)
}
