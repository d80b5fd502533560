package arrivallog

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxGapCount bounds a Timeline. The two oldest gaps are joined to make room.
	maxGapCount = 256
	// minJump is how far the wall clock must outrun the uptime to count as having skipped the times in between.
	minJump = time.Minute
)

// gap is an interval of the wall clock, in Unix microseconds, about which the records of a node and its branches prove nothing.
type gap struct {
	Since int64 `json:"since"`
	Until int64 `json:"until"`
	// IsLoss extends the gap back to each store's last record before Since. Otherwise the clock has passed the interval twice.
	IsLoss bool `json:"loss,omitempty"`
	// ID is that of RecordRestore.
	ID string `json:"id,omitempty"`
}

// timelineState is the stored part of a Timeline.
type timelineState struct {
	Gaps []gap `json:"gaps,omitempty"`
	// The clock has run from RunStart to LastReading without a jump.
	RunStart    int64 `json:"run_start"`
	LastReading int64 `json:"last_reading"`
}

// TimelineOptions configures a Timeline.
type TimelineOptions struct {
	Now       func() time.Time
	GetUptime func() time.Duration
	// Save stores the argument of the next OpenTimeline.
	Save func(encoded []byte, isDurable bool) error
}

// Timeline reads a node's wall clock, and knows the times that name no state of the node or its branches. It is safe for concurrent use.
type Timeline struct {
	options TimelineOptions

	mutex sync.Mutex
	state timelineState
	// lastUptime is that of state.LastReading, if hasReading is set.
	lastUptime time.Duration
	hasReading bool
	// savedReading is the stored state.LastReading.
	savedReading                int64
	hasUnsavedGap, isRestoreNew bool
}

// OpenTimeline continues from encoded, which is nil for a store that has never saved one.
func OpenTimeline(encoded []byte, options TimelineOptions) *Timeline {
	t := &Timeline{options: options}
	if encoded != nil && json.Unmarshal(encoded, &t.state) != nil {
		t.state = timelineState{}
		t.addGapLocked(gap{Until: options.Now().UnixMicro(), IsLoss: true})
	}
	t.savedReading = t.state.LastReading
	return t
}

// ReadClock returns the wall time, and records a step back.
func (t *Timeline) ReadClock() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.readClockLocked()
}

func (t *Timeline) readClockLocked() time.Time {
	now, uptime, previous := t.options.Now(), t.options.GetUptime(), t.state
	reading, elapsed := now.UnixMicro(), int64(0)
	if t.hasReading {
		elapsed = (uptime - t.lastUptime).Microseconds()
	}
	if reading < previous.LastReading || !t.hasReading || reading-previous.LastReading > elapsed+minJump.Microseconds() {
		t.state.RunStart = reading
	}
	t.state.LastReading, t.lastUptime, t.hasReading = reading, uptime, true
	if reading < previous.LastReading {
		// The step can have come at any moment since the previous reading.
		t.addGapLocked(gap{Since: max(reading-elapsed, previous.RunStart), Until: previous.LastReading + elapsed})
		_ = t.saveLocked() // the next Save repeats it
	}
	return now
}

func (t *Timeline) addGapLocked(added gap) {
	gaps := append(t.state.Gaps, added)
	if len(gaps) > maxGapCount {
		joined := gap{Since: min(gaps[0].Since, gaps[1].Since), Until: max(gaps[0].Until, gaps[1].Until), IsLoss: gaps[0].IsLoss || gaps[1].IsLoss}
		gaps = slices.Replace(gaps, 0, 2, joined)
	}
	t.state.Gaps, t.hasUnsavedGap = gaps, true
}

// Save stores the present reading of the clock, and the gaps that an earlier failure has left unsaved.
func (t *Timeline) Save() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readClockLocked()
	return t.saveLocked()
}

func (t *Timeline) saveLocked() error {
	encoded, _ := json.Marshal(t.state) // cannot fail
	err := t.options.Save(encoded, t.hasUnsavedGap)
	if err == nil {
		t.savedReading, t.hasUnsavedGap = t.state.LastReading, false
	}
	return err
}

// RecordRestore durably records that each store can lack writes between its last one and now. It does nothing for a nonempty id that it has had before.
func (t *Timeline) RecordRestore(id string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if id != "" && slices.ContainsFunc(t.state.Gaps, func(known gap) bool { return known.ID == id }) {
		return nil
	}
	reading := t.readClockLocked().UnixMicro()
	t.isRestoreNew = true
	t.addGapLocked(gap{Since: reading, Until: reading, IsLoss: true, ID: id})
	return t.saveLocked()
}

// RecordLoss durably records that the stores lack writes of an unknown time, as after the restore of a disk image. They have the last
// recorded restore, so that time is later. A restore that this process has recorded explains the loss.
func (t *Timeline) RecordLoss() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRestoreNew {
		return nil
	}
	added := gap{Until: t.readClockLocked().UnixMicro(), IsLoss: true}
	for _, known := range t.state.Gaps {
		if known.IsLoss {
			added.Since = min(known.Until, added.Until)
		}
	}
	t.addGapLocked(added)
	return t.saveLocked()
}

// checkTime returns ErrUnknownTime if instant is in a gap. previous and next are the times of a store's records around it.
func (t *Timeline) checkTime(instant, previous, next int64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, known := range t.state.Gaps {
		if !known.IsLoss && known.Since <= instant && instant <= known.Until {
			return errClockSetBack
		} else if known.IsLoss && previous < instant && instant < known.Until && next >= known.Since {
			return errLostWrites
		}
	}
	if instant > t.savedReading {
		_ = t.saveLocked() // a later process must know that the clock has passed instant, but a full disk refuses no read
	}
	return nil
}

var (
	errClockSetBack = fmt.Errorf("%w: its clock was set back across that time; use a commit ID", ErrUnknownTime)
	errLostWrites   = fmt.Errorf("%w: it was restored or has lost writes, and can lack those of that time; use a commit ID", ErrUnknownTime)
)
