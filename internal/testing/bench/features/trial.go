package features

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/testing/bench/workload"
)

// subjectShare is the number of a bulk commit's rows for each subject of a trial.
const subjectShare = 10

// trial is a table of subjects and one of their samples, which a measure creates, with the expected samples.
type trial struct {
	subjects, samples string
	// notes holds the expected note of each sample, by its number.
	notes map[string]string
}

func formatRandomKey(number int) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, number)))[:32]
}

// createTrial creates the tables, imports the subjects, and writes a CSV file of sampleCount samples.
func (s *suite) createTrial(name string, sampleCount int) (created trial, samplePath string, err error) {
	created = trial{name + "_subjects", name + "_samples", map[string]string{}}
	subjectCount := s.bulkRowCount / subjectShare
	subjects, samples := []string{"id,label"}, []string{"id,subject_id,number,note"}
	for number := range subjectCount {
		subjects = append(subjects, fmt.Sprintf("%s,Subject %d", formatRandomKey(number), number))
	}
	for number := range sampleCount {
		note := fmt.Sprint("Sample taken at visit ", number)
		created.notes[fmt.Sprint(number)] = note
		samples = append(samples, fmt.Sprintf("%s,%s,%d,%s", formatRandomKey(-number), formatRandomKey(number%subjectCount), number, note))
	}
	subjectPath, samplePath := filepath.Join(s.directory, "subjects.csv"), filepath.Join(s.directory, "samples.csv")
	return created, samplePath, runSteps(
		func() error { return os.WriteFile(subjectPath, []byte(strings.Join(subjects, "\n")), 0o600) },
		func() error { return os.WriteFile(samplePath, []byte(strings.Join(samples, "\n")), 0o600) },
		s.execute(s.server, "CREATE TABLE "+created.subjects+" (id CHAR(32) PRIMARY KEY, label VARCHAR(40) NOT NULL)"+workload.BinaryTableOption,
			"CREATE TABLE "+created.samples+" (id CHAR(32) PRIMARY KEY, subject_id CHAR(32) NOT NULL, number INT NOT NULL, note VARCHAR(100), "+
				"FOREIGN KEY (subject_id) REFERENCES "+created.subjects+" (id) ON DELETE CASCADE)"+workload.BinaryTableOption),
		s.runCommand(new(any), "import", created.subjects, subjectPath))
}

func (t trial) formatQuery() string { return "SELECT number, note FROM " + t.samples }

// formatEdit returns a statement that edits the samples from first until end, and adds them to expected.
func (t trial) formatEdit(first, end int, expected map[string]string) string {
	for number := first; number < end; number++ {
		expected[fmt.Sprint(number)] = "edited"
	}
	return fmt.Sprintf("UPDATE %s SET note = 'edited' WHERE number >= %d AND number < %d", t.samples, first, end)
}

func (s *suite) measureImportAndInsertRevert() error {
	created, path, err := s.createTrial("inserted", s.bulkRowCount)
	if err != nil {
		return err
	}
	var imported history.CommitResult
	editedCount := s.bulkRowCount / editedShare
	// The laptop's edits arrive after the revert has deleted their rows, so only the server's stay shown.
	shown := map[string]string{}
	return runSteps(
		func() error {
			return s.measureRequest(&Result{Name: "import", Count: int64(s.bulkRowCount)},
				s.runCommand(&imported, "import", created.samples, path), s.checkPairs(created.formatQuery(), created.notes))
		},
		s.execute(s.server, created.formatEdit(0, editedCount, shown)),
		s.execute(s.laptop, created.formatEdit(editedCount, 2*editedCount, map[string]string{})),
		func() error {
			return s.measureRevert("revert_insert", imported.Commit.String(), s.bulkRowCount, s.checkPairs(created.formatQuery(), shown),
				s.checkConflictCount("kind = 'delete' AND table_name = '"+created.samples+"'", 2*editedCount))
		})
}

func (s *suite) measureCascadeRevert() error {
	created, path, err := s.createTrial("deleted", s.bulkRowCount-s.bulkRowCount/subjectShare)
	if err != nil {
		return err
	}
	var mistake string
	editedCount := 2 * s.bulkRowCount / editedShare
	err = runSteps(s.runCommand(new(any), "import", created.samples, path), s.syncLaptop,
		s.commitStatement("DELETE FROM "+created.subjects, &mistake), s.execute(s.laptop, created.formatEdit(0, editedCount, created.notes)))
	if err != nil {
		return err
	}
	err = s.measureRevert("revert_cascade", mistake, s.bulkRowCount, s.checkPairs(created.formatQuery(), created.notes),
		s.checkConflictCount("table_name IN ('"+created.subjects+"', '"+created.samples+"')", editedCount))
	if err != nil {
		return err
	}
	return s.measureRelatedRows(created)
}
