package measure

import (
	"fmt"

	"github.com/prometheus/procfs"
)

// Activity is what a process does at one instant.
type Activity byte

// The activities, in descending priority.
const (
	// ActivityCompute means that a thread runs, or waits for a core.
	ActivityCompute Activity = 'c'
	// ActivityDisk means that a thread is in uninterruptible sleep.
	ActivityDisk    Activity = 'd'
	ActivityNetwork Activity = 'n'
	ActivityWait    Activity = '.'
)

// ReadActivity samples the thread states of a process on Linux. isTransferring says whether its links carry data.
func ReadActivity(processID int, isTransferring bool) (Activity, error) {
	threads, err := procfs.AllThreads(processID)
	if err != nil {
		return 0, fmt.Errorf("list the threads of process %d: %w", processID, err)
	}
	activity := ActivityWait
	if isTransferring {
		activity = ActivityNetwork
	}
	for _, thread := range threads {
		switch statistics, _ := thread.Stat(); statistics.State { // a thread that has exited has no state
		case "R":
			return ActivityCompute, nil
		case "D":
			activity = ActivityDisk
		}
	}
	return activity, nil
}
