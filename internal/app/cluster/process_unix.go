//go:build unix

package cluster

import (
	"os"
	"syscall"
)

// getProcessGroupAttributes gives a child its own process group, so that a terminal's interrupt reaches only
// the parent, which stops the child in order.
func getProcessGroupAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func setProcessPaused(process *os.Process, isPaused bool) error {
	if isPaused {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}
