package fleet

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/record"
)

// Phase is a kind of load. Figures are reported for each.
type Phase string

// The phases.
const (
	// PhaseSteady runs the sessions' transactions.
	PhaseSteady Phase = "steady"
	// PhaseBurst makes every server insert rows in an open loop.
	PhaseBurst Phase = "burst"
	// PhaseMixed adds reverts, branch merges, resolutions, collection, migrations, imports and prepared statements to PhaseSteady.
	PhaseMixed Phase = "mixed"
	// PhaseIdle sends no SQL.
	PhaseIdle Phase = "idle"
)

const (
	laptopRateShare      = 0.2
	maintenanceRateShare = 0.1
	// tableRateShare applies to single rows of samples and forms, and bulkRateShare to whole batches and migrations of forms.
	tableRateShare = 0.3
	bulkRateShare  = 0.01
	// replicaCount lets a run with two lost disks still require every edit that waited for replicas.
	replicaCount = 2
	// idleFraction is the part of each digest interval without writes, which lets commit sets become equal.
	idleFraction = 0.15
	// probeDrainDuration is how long probes are still read after the last write.
	probeDrainDuration = 2 * time.Second
)

// LoadOptions configures the load. All recorders of a run must use the same values.
type LoadOptions struct {
	Seed uint64
	// Rate is the inverse of the mean delay, in seconds, between the end of one transaction on a server and
	// the start of the next. A laptop gets laptopRateShare of it.
	Rate float64
	// BurstRate is the number of edits a second on a server in PhaseBurst.
	BurstRate float64
	// CohortCount divides the sessions, because a transaction reads the counters of a whole cohort.
	CohortCount int
	// Probers are the nodes whose commits are timed until they are visible on each other node.
	Probers []string
	// DigestInterval is the time between digests in PhaseMixed, which are aligned by the wall clock.
	DigestInterval time.Duration
	// CollectionAge is the age from which PhaseMixed collects history. At 0, a node that falls behind gets a state
	// sync, and so never merges a large backlog of commits.
	CollectionAge time.Duration
	// Importers are the nodes that import batches of ImportRowCount rows in PhaseMixed.
	Importers      []string
	ImportRowCount int
}

func (o LoadOptions) validate() error {
	if !(o.Rate > 0 && o.BurstRate > 0) || o.CohortCount < 1 || o.ImportRowCount < 1 || o.DigestInterval <= 0 {
		return fmt.Errorf("rate (%g), burst rate (%g), cohort count (%d), import row count (%d) and digest interval (%v) must be positive",
			o.Rate, o.BurstRate, o.CohortCount, o.ImportRowCount, o.DigestInterval)
	}
	return nil
}

// Load drives and records one phase on each endpoint. A node that fails a request does not fail Load.
func Load(ctx context.Context, endpoints []Endpoint, recorder *record.Recorder, phase Phase, duration time.Duration, options LoadOptions) error {
	if !slices.Contains([]Phase{PhaseSteady, PhaseBurst, PhaseMixed, PhaseIdle}, phase) {
		return fmt.Errorf("unknown phase %q: expected steady, burst, mixed or idle", phase)
	}
	if err := options.validate(); err != nil {
		return err
	}
	err := runDrivers(endpoints, recorder, phase, func(d *driver) { d.runPhase(ctx, duration, options) })
	return errors.Join(err, context.Cause(ctx))
}

// runDrivers calls run concurrently with a driver for each endpoint.
func runDrivers(endpoints []Endpoint, recorder *record.Recorder, phase Phase, run func(*driver)) error {
	var group sync.WaitGroup
	defer group.Wait()
	for _, endpoint := range endpoints {
		d, err := newDriver(endpoint, recorder, phase)
		if err != nil {
			return err
		}
		group.Go(func() {
			defer d.database.Close()
			run(d)
		})
	}
	return nil
}

func (d *driver) runPhase(ctx context.Context, duration time.Duration, options LoadOptions) {
	d.recordStatus(ctx)
	defer d.recordStatus(ctx)
	if d.phase == PhaseIdle {
		_ = concurrent.Sleep(ctx, duration)
		return
	}
	readContext, cancelReads := context.WithTimeout(ctx, duration+probeDrainDuration)
	defer cancelReads()
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	run := &phaseRun{driver: d, ctx: ctx, options: options}
	defer run.group.Wait()
	run.group.Go(func() { d.watchProbes(readContext) })
	run.startReader(statusInterval, d.recordStatus)
	if slices.Contains(options.Probers, d.Name) {
		run.startWriter(func() time.Duration { return probeInterval }, d.writeProbe)
	}
	if d.phase == PhaseBurst {
		if isServer(d.Name) {
			d.insertMeasurements(ctx, options.BurstRate)
		}
		return
	}
	sessionActor := d.newActor(options, "session")
	run.startWriter(sessionActor.getDelaySource(options.Rate), sessionActor.runSessionTransaction)
	if d.phase == PhaseMixed {
		run.startMixedLoad()
		repeatAction(ctx, func() time.Duration { return getTimeUntilDigest(options) }, d.recordDigest)
	}
}

// phaseRun holds the goroutines of one phase on one node. They end with ctx.
type phaseRun struct {
	*driver
	ctx     context.Context
	options LoadOptions
	group   sync.WaitGroup
}

func (r *phaseRun) startReader(interval time.Duration, read func(context.Context)) {
	r.group.Go(func() { repeatAction(r.ctx, func() time.Duration { return interval }, read) })
}

func (r *phaseRun) startWriter(getDelay func() time.Duration, write func(context.Context)) {
	r.group.Go(func() { r.repeatWrite(getDelay, write) })
}

// repeatWrite skips the writes of PhaseMixed that are due just before a digest.
func (r *phaseRun) repeatWrite(getDelay func() time.Duration, write func(context.Context)) {
	repeatAction(r.ctx, getDelay, func(ctx context.Context) {
		if r.phase != PhaseMixed || getTimeUntilDigest(r.options).Seconds() > idleFraction*r.options.DigestInterval.Seconds() {
			write(ctx)
		}
	})
}

// startMixedLoad starts what PhaseMixed adds to PhaseSteady.
func (r *phaseRun) startMixedLoad() {
	getDelaySource := func(role string, rateShare float64) func() time.Duration {
		return r.newActor(r.options, role).getDelaySource(r.options.Rate * rateShare)
	}
	maintenanceActor := r.newActor(r.options, "maintenance")
	r.startWriter(maintenanceActor.getDelaySource(r.options.Rate*maintenanceRateShare), maintenanceActor.runMaintenance)
	r.startWriter(getDelaySource("replicas", maintenanceRateShare), r.insertReplicatedMeasurement)
	r.startWriter(getDelaySource("occupants", maintenanceRateShare), (&bedOwner{driver: r.driver}).replaceOccupant)
	r.startWriter(getDelaySource("diets", maintenanceRateShare), r.orderDiet)
	r.startWriter(getDelaySource("supplies", tableRateShare), r.dispenseSupply)
	r.startWriter(getDelaySource("photos", tableRateShare), r.runPhotoOperation)
	r.startWriter(getDelaySource("badges", tableRateShare), r.issueBadge)
	r.startWriter(getDelaySource("duplicates", tableRateShare), r.deleteDuplicateBadge)
	r.group.Go(func() {
		r.runStatements(func(write func(context.Context)) { r.repeatWrite(getDelaySource("forms", tableRateShare), write) })
	})
	if getScopeName(r.Name) != "" {
		// A scoped node makes no schema change, and holds only a part of each batch.
		r.startWriter(getDelaySource("fetches", maintenanceRateShare), r.fetchPatient)
		return
	}
	r.startWriter(getDelaySource("migrations", bulkRateShare), r.migrateForms)
	r.startReader(commitReadInterval, r.recordRewriteCommit)
	r.startReader(commitReadInterval, r.recordPastRead)
	notes := &annotator{driver: r.driver}
	r.startWriter(getDelaySource("notes", tableRateShare), notes.annotateRow)
	r.startReader(batchReadInterval, notes.recordBatches)
	if slices.Contains(r.options.Importers, r.Name) {
		getDelay := getDelaySource("batches", bulkRateShare)
		r.startWriter(getDelay, (&importer{actor: r.newActor(r.options, "imports"), rowCount: r.options.ImportRowCount, getDelay: getDelay}).runBatch)
	}
}

func repeatAction(ctx context.Context, getDelay func() time.Duration, action func(context.Context)) {
	for concurrent.Sleep(ctx, getDelay()) == nil {
		action(ctx)
	}
}

func getTimeUntilDigest(options LoadOptions) time.Duration {
	return time.Until(time.Now().Truncate(options.DigestInterval).Add(options.DigestInterval))
}

func hashText(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text))
	return hash.Sum64()
}

func (d *driver) newActor(options LoadOptions, role string) *actor {
	return &actor{
		driver: d, random: rand.New(rand.NewPCG(options.Seed, hashText(d.Name+role+string(d.phase)))),
		cohort: int(hashText(d.Name) % uint64(options.CohortCount)), cohortCount: options.CohortCount, collectionAge: options.CollectionAge,
	}
}

// getDelaySource returns exponentially distributed delays for a node whose rate on a server is serverRate.
func (a *actor) getDelaySource(serverRate float64) func() time.Duration {
	rate := serverRate
	if !isServer(a.Name) {
		rate *= laptopRateShare
	}
	return func() time.Duration { return time.Duration(a.random.ExpFloat64() / rate * float64(time.Second)) }
}

func (d *driver) insertMeasurements(ctx context.Context, rate float64) {
	measure.RunOpenLoop(ctx, rate, func(_ int, scheduled time.Time) {
		operation := d.newOperation(record.KindMeasure)
		operation.Start = record.Time(scheduled.UnixMicro())
		d.insertMeasurement(ctx, operation)
	})
}

func (d *driver) insertMeasurement(ctx context.Context, operation *record.Operation) {
	d.executeStatement(ctx, operation,
		"INSERT INTO measurements VALUES (?, ?, ?, NOW())", operation.ID, 1+rand.IntN(patientCount), float64(rand.IntN(5000))/10)
}

// insertReplicatedMeasurement uses a pool of its own, whose connections wait for replicaCount other nodes.
func (d *driver) insertReplicatedMeasurement(ctx context.Context) {
	endpoint := d.Endpoint
	endpoint.SQL = endpoint.SQL.Clone()
	endpoint.SQL.Params = map[string]string{"mesh_min_replicas": strconv.Itoa(replicaCount), "mesh_user": "'monitor'"}
	replicated, err := newDriver(endpoint, d.recorder, d.phase)
	operation := d.newOperation(record.KindMeasure)
	operation.ReplicaCount = replicaCount
	if err != nil {
		d.recorder.RecordResponse(operation, record.Failed, err)
		return
	}
	defer replicated.database.Close()
	replicated.insertMeasurement(ctx, operation)
}
