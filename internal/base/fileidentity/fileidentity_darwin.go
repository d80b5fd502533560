package fileidentity

import (
	"os"
	"syscall"
	"unsafe"
)

func readInodeAndBirthTime(file *os.File) (inode uint64, birthTime int64, err error) {
	var status syscall.Stat_t
	err = syscall.Fstat(int(file.Fd()), &status)
	return status.Ino, status.Birthtimespec.Nano(), err
}

// readMachineID returns the hardware UUID, or zeros if gethostuuid(2) fails. Without cgo, that call has no wrapper.
func readMachineID() string {
	var uuid [16]byte
	timeout := syscall.Timespec{Sec: 5}
	_, _, _ = syscall.Syscall(syscall.SYS_GETHOSTUUID, uintptr(unsafe.Pointer(&uuid)), uintptr(unsafe.Pointer(&timeout)), 0)
	return string(uuid[:])
}
