package features

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"

	"meshdb/internal/app/api"
	"meshdb/internal/sync/valuesync"
)

// There is one photo of photoBytes for each rowsPerPhoto rows of a bulk commit.
const photoBytes, rowsPerPhoto = 1_500_000, 1000

// measureLazyValues writes photos on the server, syncs their rows to the laptop, and prefetches them there.
func (s *suite) measureLazyValues() error {
	photoCount, hashes := int64(max(2, s.bulkRowCount/rowsPerPhoto)), map[string]string{}
	insertPhotos := func() error {
		image := make([]byte, photoBytes)
		for id := range photoCount {
			_, _ = rand.Read(image)
			hashes[fmt.Sprint(id)] = fmt.Sprintf("%x", sha256.Sum256(image))
			if _, err := s.server.database.ExecContext(s.ctx, "INSERT INTO wound_photos VALUES (?, ?)", id, image); err != nil {
				return err
			}
		}
		return nil
	}
	checkLaptop := func(query string) func() error {
		return func() error {
			actual, err := s.readPairs(s.laptop, query)
			if err != nil {
				return err
			}
			return comparePairs(query+" on "+s.laptop.Name, actual, hashes)
		}
	}
	var progress valuesync.PrefetchProgress
	prefetchPhotos := func() error {
		return s.laptop.GetClient().Call(s.ctx, http.MethodPost, "/prefetch", api.PrefetchRequest{Peer: s.server.SyncAddress}, &progress)
	}
	rowSync := &Result{Name: "lazy_sync", Count: photoCount}
	return runSteps(
		s.execute(s.server, "CREATE TABLE wound_photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('wound_photos', 'image', 'lazy')"),
		func() error { return s.measureRequest(&Result{Name: "lazy_insert", Count: photoCount}, insertPhotos) },
		func() error {
			return s.measureRequest(rowSync, s.syncWithServer(s.laptop.Node, &rowSync.WireBytes), checkLaptop("SELECT row_key->>'$[0]', sha256 FROM mesh_missing_values"))
		},
		func() error {
			return s.measureRequest(&Result{Name: "prefetch", Count: photoCount}, prefetchPhotos, checkLaptop("SELECT id, SHA2(image, 256) FROM wound_photos"),
				func() error { return checkEqual("the number of fetched values", progress.Fetched.Count, photoCount) })
		})
}
