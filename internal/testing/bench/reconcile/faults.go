package reconcile

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/measure"
)

// Fault is a failure of the server during the return.
type Fault string

const (
	// FaultKill kills the server's process and starts it again at once. Its clients repeat their failed edits.
	FaultKill Fault = "kill"
	// FaultDestroy kills it permanently. The laptops and the edits move to the linked server.
	FaultDestroy Fault = "destroy"
)

// getFsyncDelayWrapper returns a command prefix that delays each flush to the disk. The process keeps its ID, and its other
// system calls are not traced.
func getFsyncDelayWrapper(delay time.Duration) []string {
	const calls = "fsync,fdatasync,sync_file_range"
	if delay == 0 {
		return nil
	}
	return []string{
		"strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", os.DevNull, "-e", "signal=none", "-e", "trace=" + calls,
		"-e", fmt.Sprintf("inject=%s:delay_enter=%dus", calls, delay.Microseconds()),
	}
}

// outage tells the server's clients whether a Fault explains an error.
type outage struct{ started, ended chan struct{} }

// waitForEnd waits for the end of an outage that has started, and otherwise returns false at once.
func (o outage) waitForEnd() bool {
	select {
	case <-o.started:
		<-o.ended
		return true
	default:
		return false
	}
}

func (r *run) injectFault(ctx context.Context) (err error) {
	if err := concurrent.Sleep(ctx, r.FaultDelay); err != nil {
		return err
	}
	if int(r.finishedLaptopCount.Load()) == len(r.laptops) {
		return fmt.Errorf("every laptop finished within the fault's delay of %v", r.FaultDelay)
	}
	if r.killedUsage, err = measure.ReadUsage(r.server.GetProcessID()); err != nil {
		return err
	}
	close(r.outage.started)
	defer close(r.outage.ended)
	if r.Fault == FaultKill {
		return errors.Join(r.server.Kill(), r.server.Restart(ctx))
	}
	r.edits.failOver(r.databases[r.linkedServer], r.spareTargets)
	return r.server.Kill()
}
