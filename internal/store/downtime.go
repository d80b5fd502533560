package store

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/wire"
)

// This file counts a node's downtime toward the age of its commits. The wall clock cannot measure it, since it
// can jump. Two readings of the monotonic clock of one peer process can: their difference has really passed.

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

// uptimeObservation is a peer's reading, with this store's age when it arrived.
type uptimeObservation struct {
	UptimeReading
	age time.Duration
}

func encodeAge(age time.Duration, observations []uptimeObservation) []byte {
	numbers := []uint64{uint64(age)}
	for _, observation := range observations {
		numbers = append(numbers, observation.ProcessID, uint64(observation.Uptime), uint64(observation.age))
	}
	return encodeNumbers(numbers...)
}

func readUptimeObservation(decoder *wire.Reader) uptimeObservation {
	return uptimeObservation{UptimeReading{decoder.ReadUint64(), time.Duration(decoder.ReadUint64())}, time.Duration(decoder.ReadUint64())}
}

// ReadUptime returns a reading for a peer's ObserveUptime.
func (s *Store) ReadUptime() UptimeReading { return UptimeReading{s.age.processID, s.age.getUptime()} }

// ObserveUptime records a peer's recent reading. If that process has run for longer since its previous reading than
// this store has, the commits that had arrived by the previous reading age by the difference.
func (s *Store) ObserveUptime(reading UptimeReading) error {
	if err := s.RecordArrivals(); err != nil {
		return err
	}
	c := &s.age
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := s.database.NewBatch()
	defer batch.Close()
	age, ages, observations := c.getAge(), c.ages, slices.Clone(c.observations)
	var downtime time.Duration
	var err error
	if index := slices.IndexFunc(observations, func(other uptimeObservation) bool { return other.ProcessID == reading.ProcessID }); index >= 0 {
		previous := observations[index]
		observations = slices.Delete(observations, index, index+1)
		if downtime = max(0, reading.Uptime-previous.Uptime-(age-previous.age)-maxReadingDelay); downtime > 0 {
			// The other observations would confirm the same downtime again.
			observations = nil
			ages, err = s.postponeArrivals(batch, previous.age, downtime)
		}
	}
	observations = append(observations[max(0, len(observations)+1-maxObservationCount):], uptimeObservation{reading, age + downtime})
	if err = errors.Join(err, batch.Set(ageKey, encodeAge(age+downtime, observations), nil)); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		c.offset.Add(int64(downtime))
		c.ages, c.observations = ages, observations
	}
	return err
}

// postponeArrivals moves the arrival records from cutoff on later by downtime, and returns the keys of all records.
// Their commits can have arrived after the downtime, so they must keep their age when the store's advances.
func (s *Store) postponeArrivals(batch *pebble.Batch, cutoff, downtime time.Duration) (ages []time.Duration, err error) {
	ages = slices.Clone(s.age.ages)
	first, _ := slices.BinarySearch(ages, cutoff)
	// The latest goes first, so that no record replaces one that has yet to move.
	for index := len(ages) - 1; index >= first; index-- {
		key := getArrivalKey(ages[index])
		ages[index] += downtime
		vector, readErr := getValue(s.database, key)
		err = errors.Join(err, readErr, batch.Delete(key, nil), batch.Set(getArrivalKey(ages[index]), vector, nil))
	}
	return ages, err
}
