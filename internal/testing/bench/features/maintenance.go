package features

import (
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/store"
)

func (s *suite) measureExport() error {
	expected, err := s.readPairs(s.server, "SELECT id, parent_id FROM encounters")
	if err != nil {
		return err
	}
	path := filepath.Join(s.directory, "encounters.csv")
	checkFile := func() error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		records, err := csv.NewReader(file).ReadAll()
		if err := errors.Join(err, checkEqual("the number of records", len(records), len(expected)+1)); err != nil {
			return err
		}
		actual := map[string]string{}
		for _, record := range records[1:] {
			actual[record[0]] = record[1]
		}
		return comparePairs(path, actual, expected)
	}
	return s.measureRequest(&Result{Name: "export", Count: int64(len(expected))}, s.runCommand(new(any), "export", "encounters", path), checkFile)
}

func (s *suite) measureVerification() error {
	var report store.VerifyReport
	result := &Result{Name: "verify"}
	return s.measureRequest(result, s.runCommand(&report, "verify"), func() error {
		result.Count = report.RowCount
		return checkEqual("the number of problems", len(report.Problems), 0)
	})
}

// measureRestart kills the server when its write-ahead log holds recent edits.
func (s *suite) measureRestart() error {
	if err := s.runUnderEdits(new(Result), func() error { return concurrent.Sleep(s.ctx, tailDuration) }); err != nil {
		return err
	}
	before, err := s.server.GetClient().GetStatus(s.ctx)
	if err := errors.Join(err, s.server.Kill()); err != nil {
		return err
	}
	start := time.Now()
	if err := s.server.Restart(s.ctx); err != nil {
		return err
	}
	result := Result{Name: "restart", Seconds: time.Since(start).Seconds()}
	after, err := s.server.GetClient().GetStatus(s.ctx)
	if err := errors.Join(err, checkEqual("the commit set after the restart", after.CommitSet, before.CommitSet), s.checkDigests(s.laptop.Node)()); err != nil {
		return err
	}
	return s.report(result)
}
