package fleet

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

const (
	// A photo is lazy from minPhotoBytes on.
	minPhotoBytes, maxPhotoBytes = 16 << 10, 64 << 10
	// finalPhotoTimeout bounds the wait for values that follow their commits. It expires only if one is lost.
	finalPhotoTimeout = time.Minute
)

func hashPhoto(image []byte) string { return fmt.Sprintf("%x", sha256.Sum256(image)) }

// runPhotoOperation inserts or reads a lazy value or, on a laptop, prefetches or evicts values.
func (d *driver) runPhotoOperation(ctx context.Context) {
	switch choice := mathrand.IntN(10); {
	case choice == 0 && !isServer(d.Name):
		d.postRequest(ctx, d.newOperation(record.KindPrefetchPhotos), "/prefetch", api.PrefetchRequest{MaxBytes: 8 * maxPhotoBytes})
	case choice == 1 && !isServer(d.Name):
		d.postRequest(ctx, d.newOperation(record.KindEvictPhotos), "/gc", api.CollectionRequest{EvictsValues: true})
	case choice < 6:
		image, operation := make([]byte, minPhotoBytes+mathrand.IntN(maxPhotoBytes-minPhotoBytes)), d.newOperation(record.KindAddPhoto)
		_, _ = rand.Read(image)
		operation.Photos = map[string]string{operation.ID: hashPhoto(image)}
		d.executeStatement(ctx, operation, "INSERT INTO photos VALUES (?, ?)", operation.ID, image)
	default:
		operation := d.newOperation(record.KindReadPhotos)
		d.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
			return d.readPhotos(ctx, operation, " ORDER BY RAND() LIMIT 1")
		})
	}
}

// readPhotos adds the photos that clauses select to operation, with an empty hash for each whose read fails.
func (d *driver) readPhotos(ctx context.Context, operation *record.Operation, clauses string) (err error) {
	var ids []string
	if err := client.ScanRows(ctx, d.database, "SELECT id FROM photos"+clauses, collectFirstColumn(&ids)); err != nil {
		return err
	}
	if operation.Photos == nil {
		operation.Photos = map[string]string{}
	}
	for _, id := range ids {
		if operation.Photos[id] != "" {
			continue
		}
		var image []byte
		if readErr := d.database.QueryRowContext(ctx, "SELECT image FROM photos WHERE id = ?", id).Scan(&image); readErr != nil {
			operation.Photos[id], err = "", readErr
		} else {
			operation.Photos[id] = hashPhoto(image)
		}
	}
	return err
}

func (d *driver) recordFinalPhotos(ctx context.Context) {
	operation := d.newOperation(record.KindFinalPhotos)
	retryContext, cancel := context.WithTimeout(ctx, finalPhotoTimeout)
	defer cancel()
	err := cluster.WaitUntil(retryContext, func() error { return d.readPhotos(ctx, operation, "") })
	d.recorder.RecordResponse(operation, record.Acknowledged, err)
}
