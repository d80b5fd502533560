package reconcile

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

const photoByteCount = 1_500_000

var photoTable = &workload.Table{Name: "photos", Columns: []workload.Column{{Name: "id", Kind: workload.KindPrimaryKey}, {Name: "parent_id"}, {Name: "image"}}}

// prepareLaterSync completes the return without timing it, and writes the backlog of the daily sync or of the photos.
func (r *run) prepareLaterSync(ctx context.Context) error {
	defer logDuration("prepared the later sync")()
	laptop := r.laptops[0]
	if _, err := laptop.RunCommand(ctx, "sync", "--peer", r.server.SyncAddress); err != nil {
		return err
	}
	r.result.OperationsUp, r.result.OperationsDown, r.result.Scope = 0, 0, nil
	writeBacklog := r.writePhotos
	if r.DailyEditCount > 0 {
		writeBacklog = r.writeDailyEdits
	}
	if err := writeBacklog(ctx, laptop); err != nil {
		return err
	}
	if err := cluster.WaitUntilConverged(ctx, r.listSurvivingServers()...); err != nil {
		return err
	}
	return cluster.ForEach(ctx, r.nodes, func(ctx context.Context, node *cluster.Node) error {
		if err := measure.WaitForCompactions(ctx, node.GetProcessID()); err != nil || node != laptop || r.DailyEditCount == 0 {
			return err
		}
		return node.Stop(ctx)
	})
}

func (r *run) writeDailyEdits(ctx context.Context, laptop *cluster.Node) error {
	targets := r.edits.reserveTargets(r.DailyEditCount, r.isEditableOnLaptop)
	if len(targets) == 0 {
		return errors.New("the fixture has no editable row that the laptop wrote")
	}
	r.result.OperationsUp = r.DailyEditCount
	for index := range r.DailyEditCount {
		if err := targets[index%len(targets)].writeBacklogValue(ctx, r.databases[laptop], fmt.Sprintf("seen at home, visit %d", index)); err != nil {
			return err
		}
	}
	return nil
}

// writePhotos commits incompressible photos of one patient, and then the directions of that patient's prescription.
func (r *run) writePhotos(ctx context.Context, laptop *cluster.Node) error {
	targets := r.edits.reserveTargets(1, func(target *editTarget) bool {
		return r.isEditableOnLaptop(target) && target.table.Name == "prescriptions"
	})
	if len(targets) == 0 {
		return errors.New("the fixture has no editable prescription that the laptop wrote")
	}
	_, err := r.databases[r.server].ExecContext(ctx, `CREATE TABLE photos (id INT PRIMARY KEY, parent_id CHAR(36) NOT NULL, image LONGBLOB NOT NULL COMMENT 'mesh:merge=lazy',
		FOREIGN KEY (parent_id) REFERENCES patients (id) ON DELETE CASCADE) COLLATE=`+r.fixture.Specification.Clinic.GetCollation())
	if err != nil {
		return fmt.Errorf("create the table photos: %w", err)
	}
	if _, err := laptop.GetClient().SyncWith(ctx, r.server.SyncAddress); err != nil {
		return err
	}
	writer, operationCount := laptop, &r.result.OperationsUp
	if r.ServerWritesPhotos {
		writer, operationCount = r.server, &r.result.OperationsDown
	}
	r.prescription, *operationCount = targets[0], r.PhotoCount+1
	patientKey := r.prescription.row.Values[r.prescription.table.GetPosition("parent_id")]
	expected, random, image := &oracle.Table{Table: photoTable}, rand.NewChaCha8([32]byte{}), make([]byte, photoByteCount)
	for id := range r.PhotoCount {
		_, _ = random.Read(image)
		if _, err := r.databases[writer].ExecContext(ctx, "INSERT INTO photos VALUES (?, ?, ?)", id, patientKey, image); err != nil {
			return fmt.Errorf("insert photo %d: %w", id, err)
		}
		expected.ExpectRow([]string{strconv.Itoa(id), patientKey, string(image)})
	}
	r.expectation = &oracle.Expectation{Tables: append(slices.Clip(r.expectation.Tables), expected)}
	return r.prescription.writeBacklogValue(ctx, r.databases[writer], "two tablets daily, starting today")
}

// requestSync returns once the sync of laptop with address has ended, and both nodes hold the photos, if the run has any.
func (r *run) requestSync(ctx context.Context, laptop *cluster.Node, address string) error {
	_, err := laptop.GetClient().RequestSync(ctx, api.SyncRequest{Peer: address, WaitsForValues: new(r.PhotoCount > 0)})
	if err != nil || r.PhotoCount == 0 || !r.ServerWritesPhotos {
		return err
	}
	request := api.PrefetchRequest{Peer: address, MaxBytes: int64(r.PhotoCount) * photoByteCount}
	return laptop.GetClient().Call(ctx, http.MethodPost, "/prefetch", request, nil)
}

// measurePrescription polls until the laptop and the server both show the prescription.
func (r *run) measurePrescription(ctx context.Context, start time.Time) error {
	target, receiver := r.prescription, r.listSurvivingServers()[0]
	if r.ServerWritesPhotos {
		receiver = r.laptops[0]
	}
	query := fmt.Sprintf("SELECT id FROM prescriptions WHERE id = ? AND `%s` = ?", target.table.Columns[target.row.Position].Name)
	err := cluster.WaitUntil(ctx, func() error {
		return r.databases[receiver].QueryRowContext(ctx, query, target.table.GetKey(target.row.Values), target.values[0]).Scan(new(string))
	})
	r.result.PrescriptionSeconds = time.Since(start).Seconds()
	return err
}
