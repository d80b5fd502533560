// Package retentionclock measures how long ago commits arrived, for retention, without trusting the wall clock.
package retentionclock

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

const (
	// ArrivalInterval is the least time between two arrival records.
	ArrivalInterval = time.Second
	// AgeResolution says how late a commit can expire: by this fraction of its age. Older arrival records
	// are thinned to that, so their number grows with the logarithm of the age.
	AgeResolution = 16
)

// Clock measures how long ago commits arrived, whatever the wall clock shows. A store's age is the time for
// which it has been open, summed over its restarts, plus the downtime that peers have confirmed (downtime.go).
// It never runs ahead of real time, so a commit can expire late, but never early.
//
// An arrival record maps an age to the version vector at that age.
type Clock struct {
	database  *kv.DB
	graph     *causal.Graph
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

func (c *Clock) GetAge() time.Duration { return time.Duration(c.offset.Load()) + c.getUptime() }

// Load starts the clock at the age stored in database. graph is the live graph of its commits.
func (c *Clock) Load(database *kv.DB, graph *causal.Graph, getUptime func() time.Duration) error {
	c.database, c.graph = database, graph
	stored, err := kv.GetValue(database, kv.AgeKey)
	if err != nil {
		return err
	}
	decoder := wire.NewReader(stored)
	c.getUptime, c.processID = getUptime, rand.Uint64()
	c.offset.Store(int64(decoder.ReadUint64()) - int64(getUptime()))
	for len(decoder.Remaining()) > 0 && decoder.Err() == nil {
		c.observations = append(c.observations, readUptimeObservation(&decoder))
	}
	var last []byte
	err = kv.State{Snapshot: database}.ScanPrefix(kv.ArrivalSpace, nil, func(key, encoded []byte) error {
		c.ages, last = append(c.ages, time.Duration(binary.BigEndian.Uint64(key))), append(last[:0], encoded...)
		return nil
	})
	if err == nil && last != nil {
		c.lastVector, _, err = decodeArrival(last)
	}
	return err
}

func getArrivalKey(age time.Duration) []byte {
	return kv.ArrivalSpace.GetKey(kv.EncodeNumbers(uint64(age)))
}

// RecordArrivals stores the store's age, and that its commits have arrived by now. Losing that write only
// delays their expiry.
func (c *Clock) RecordArrivals(now time.Time) error {
	if err := c.database.Disk.CheckSpace(disk.WriterMaintenance, 0); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	vector := c.graph.GetVector()
	age, ages := c.GetAge(), c.ages
	batch := c.database.NewBatch()
	defer batch.Close()
	err := batch.Set(kv.AgeKey, encodeAge(age, c.observations), nil)
	if !slices.Equal(vector, c.lastVector) {
		ages = nil
		for index, recorded := range c.ages {
			// The commits of a deleted record count as having arrived with the next one.
			if next := index + 1; recorded == age ||
				len(ages) > 0 && next < len(c.ages) && c.ages[next]-ages[len(ages)-1] <= (age-c.ages[next])/AgeResolution {
				err = errors.Join(err, batch.Delete(getArrivalKey(recorded), nil))
			} else {
				ages = append(ages, recorded)
			}
		}
		ages, err = append(ages, age), errors.Join(err, batch.Set(getArrivalKey(age), appendArrivalTime(causal.AppendDots(nil, vector), now), nil))
	}
	if err == nil {
		err = c.database.CommitBatch(batch)
	}
	if err == nil {
		c.ages, c.lastVector = ages, vector
	}
	return err
}

// FindArrivedCommits returns commits that arrived at least olderThan ago.
func (c *Clock) FindArrivedCommits(olderThan time.Duration) (*causal.CommitSet, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cutoff := c.GetAge() - olderThan
	count := sort.Search(len(c.ages), func(index int) bool { return c.ages[index] > cutoff })
	if count == 0 {
		return c.graph.NewSet(nil), nil
	}
	encoded, err := kv.GetValue(c.database, getArrivalKey(c.ages[count-1]))
	if err != nil {
		return nil, err
	}
	vector, _, err := decodeArrival(encoded)
	return c.graph.Expand(vector), err
}
