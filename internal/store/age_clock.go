package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/concurrent"
	"meshdb/internal/wire"
)

const (
	// arrivalInterval is the least time between two arrival records.
	arrivalInterval = time.Second
	// idleAgeInterval bounds the running time that a crash takes off an idle node's age.
	idleAgeInterval = time.Hour
	// ageResolution says how late a commit can expire: by this fraction of its age. Older arrival records
	// are thinned to that, so their number grows with the logarithm of the age.
	ageResolution = 16
)

// ageClock measures how long ago commits arrived, whatever the wall clock shows. A store's age is the time for
// which it has been open, summed over its restarts, plus the downtime that peers have confirmed (downtime.go).
// It never runs ahead of real time, so a commit can expire late, but never early.
//
// An arrival record maps an age to the version vector at that age.
type ageClock struct {
	getUptime func() time.Duration
	// processID tells the readings of getUptime from those of every other process.
	processID uint64
	// offset is the time.Duration from the uptime to the age. It changes only under mutex.
	offset atomic.Int64

	mutex sync.Mutex
	// observations lists the latest reading of each of a few peer processes, oldest first.
	observations []uptimeObservation
	// ages lists the keys of the arrival records in ascending order. lastVector is the value of the last.
	ages       []time.Duration
	lastVector causal.Vector
}

func (c *ageClock) getAge() time.Duration { return time.Duration(c.offset.Load()) + c.getUptime() }

func (c *ageClock) load(source state, getUptime func() time.Duration) error {
	stored, err := getValue(source.snapshot, ageKey)
	if err != nil {
		return err
	}
	decoder := wire.NewReader(stored)
	c.getUptime, c.processID = getUptime, rand.Uint64()
	c.offset.Store(int64(decoder.ReadUint64()) - int64(getUptime()))
	for len(decoder.Remaining()) > 0 && decoder.Err() == nil {
		c.observations = append(c.observations, readUptimeObservation(&decoder))
	}
	return source.scanPrefix(arrivalSpace, nil, func(key, encoded []byte) (err error) {
		c.ages = append(c.ages, time.Duration(binary.BigEndian.Uint64(key)))
		c.lastVector, err = decodeVector(encoded)
		return err
	})
}

func decodeVector(encoded []byte) (causal.Vector, error) {
	decoder := wire.NewReader(encoded)
	vector := causal.ReadDots(&decoder)
	return vector, markCorrupt(decoder.Finish())
}

func getArrivalKey(age time.Duration) []byte { return arrivalSpace.getKey(encodeNumbers(uint64(age))) }

// RecordArrivals stores the store's age, and that its commits have arrived by now. Losing that write only
// delays their expiry. The store calls it by itself unless Options.DisableBackgroundWork is set.
func (s *Store) RecordArrivals() error {
	if err := s.disk.checkSpace(writerMaintenance, 0); err != nil {
		return err
	}
	c := &s.age
	c.mutex.Lock()
	defer c.mutex.Unlock()
	vector := s.graph.GetVector()
	age, ages := c.getAge(), c.ages
	batch := s.database.NewBatch()
	defer batch.Close()
	err := batch.Set(ageKey, encodeAge(age, c.observations), nil)
	if !slices.Equal(vector, c.lastVector) {
		ages = nil
		for index, recorded := range c.ages {
			// The commits of a deleted record count as having arrived with the next one.
			if next := index + 1; recorded == age ||
				len(ages) > 0 && next < len(c.ages) && c.ages[next]-ages[len(ages)-1] <= (age-c.ages[next])/ageResolution {
				err = errors.Join(err, batch.Delete(getArrivalKey(recorded), nil))
			} else {
				ages = append(ages, recorded)
			}
		}
		ages, err = append(ages, age), errors.Join(err, batch.Set(getArrivalKey(age), causal.AppendDots(nil, vector), nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		c.ages, c.lastVector = ages, vector
	}
	return err
}

// findArrivedCommits returns commits that arrived at least olderThan ago.
func (s *Store) findArrivedCommits(olderThan time.Duration) (causal.Coverage, error) {
	c := &s.age
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cutoff := c.getAge() - olderThan
	count := sort.Search(len(c.ages), func(index int) bool { return c.ages[index] > cutoff })
	if count == 0 {
		return causal.Coverage{}, nil
	}
	encoded, err := getValue(s.database, getArrivalKey(c.ages[count-1]))
	if err != nil {
		return nil, err
	}
	vector, err := decodeVector(encoded)
	return s.graph.Expand(vector), err
}

// runAgeClock records arrivals soon after each change and when ctx ends. Otherwise it wakes once an hour.
func (s *Store) runAgeClock(ctx context.Context) {
	for isClosing := false; !isClosing; {
		view := s.AcquireView()
		superseded := view.GetSuperseded()
		view.Release()
		isClosing = concurrent.Sleep(ctx, arrivalInterval) != nil
		if err := s.RecordArrivals(); err != nil && !errors.Is(err, ErrDiskFull) {
			s.options.Logger.Error("recording the age of commits failed", "error", err)
		}
		select {
		case <-superseded:
		case <-time.After(idleAgeInterval):
		case <-ctx.Done():
		}
	}
}
