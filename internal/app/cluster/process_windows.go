package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

func getProcessGroupAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

func setProcessPaused(*os.Process, bool) error {
	return fmt.Errorf("pause a process on Windows: %w", errors.ErrUnsupported)
}
