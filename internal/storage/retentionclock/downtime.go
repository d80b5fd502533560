package retentionclock

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/kv"
)

// This file counts a node's downtime toward the age of its commits. Two independent clocks measure it, and the
// smaller result counts: this node's wall clock, which can be set, and the monotonic clock of one peer process,
// which jumps if a virtual machine is cloned or migrated badly. Neither alone can make a commit expire early.

const (
	// maxObservationCount covers the servers that a laptop alternates between.
	maxObservationCount = 8
	// maxReadingDelay bounds the time from a peer's reading to its observation here. It is not counted.
	maxReadingDelay = 5 * time.Minute
)

// UptimeReading is a reading of the monotonic clock of one process.
type UptimeReading struct {
	ProcessID uint64        `json:"process"`
	Uptime    time.Duration `json:"nanoseconds"`
}

// uptimeObservation is a peer's reading, with this store's age and wall clock when it arrived.
type uptimeObservation struct {
	UptimeReading
	age      time.Duration
	wallTime time.Time
}

// measureDowntime returns the time since previous that both clocks confirm, and that the store's age lacks.
func (o uptimeObservation) measureDowntime(previous uptimeObservation) time.Duration {
	elapsed := max(0, min(o.Uptime-previous.Uptime, o.wallTime.Sub(previous.wallTime)))
	return max(0, elapsed-(o.age-previous.age)-maxReadingDelay)
}

func encodeAge(age time.Duration, observations []uptimeObservation) []byte {
	numbers := []uint64{uint64(age)}
	for _, observation := range observations {
		numbers = append(numbers,
			observation.ProcessID, uint64(observation.Uptime), uint64(observation.age), uint64(observation.wallTime.UnixMilli()))
	}
	return kv.EncodeNumbers(numbers...)
}

func readUptimeObservation(decoder *wire.Reader) uptimeObservation {
	reading := UptimeReading{decoder.ReadUint64(), time.Duration(decoder.ReadUint64())}
	return uptimeObservation{reading, time.Duration(decoder.ReadUint64()), time.UnixMilli(int64(decoder.ReadUint64()))}
}

// ReadUptime returns a reading for a peer's ObserveUptime.
func (c *Clock) ReadUptime() UptimeReading { return UptimeReading{c.processID, c.getUptime()} }

// ObserveUptime records a peer's recent reading. If that process has run for longer since its previous reading than
// this store has, the commits that had arrived by the previous reading age by the difference.
func (c *Clock) ObserveUptime(reading UptimeReading, now time.Time) error {
	if err := c.RecordArrivals(now); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := c.database.NewBatch()
	defer batch.Close()
	// Round drops the monotonic reading, which Sub would prefer, and which stops during sleep.
	observed := uptimeObservation{reading, c.GetAge(), now.Round(0)}
	ages, observations := c.ages, slices.Clone(c.observations)
	var downtime time.Duration
	var err error
	if index := slices.IndexFunc(observations, func(other uptimeObservation) bool { return other.ProcessID == reading.ProcessID }); index >= 0 {
		previous := observations[index]
		observations = slices.Delete(observations, index, index+1)
		if downtime = observed.measureDowntime(previous); downtime > 0 {
			// The other observations would confirm the same downtime again.
			observations = nil
			ages, err = c.postponeArrivals(batch, previous.age, downtime)
		}
	}
	observed.age += downtime
	observations = append(observations[max(0, len(observations)+1-maxObservationCount):], observed)
	if err = errors.Join(err, batch.Set(kv.AgeKey, encodeAge(observed.age, observations), nil)); err == nil {
		err = c.database.CommitBatch(batch)
	}
	if err == nil {
		c.offset.Add(int64(downtime))
		c.ages, c.observations = ages, observations
	}
	return err
}

// postponeArrivals moves the arrival records from cutoff on later by downtime, and returns the keys of all records.
// Their commits can have arrived after the downtime, so they must keep their age when the store's advances.
func (c *Clock) postponeArrivals(batch *pebble.Batch, cutoff, downtime time.Duration) (ages []time.Duration, err error) {
	ages = slices.Clone(c.ages)
	first, _ := slices.BinarySearch(ages, cutoff)
	// The latest goes first, so that no record replaces one that has yet to move.
	for index := len(ages) - 1; index >= first; index-- {
		key := getArrivalKey(ages[index])
		ages[index] += downtime
		vector, readErr := kv.GetValue(c.database, key)
		err = errors.Join(err, readErr, batch.Delete(key, nil), batch.Set(getArrivalKey(ages[index]), vector, nil))
	}
	return ages, err
}
