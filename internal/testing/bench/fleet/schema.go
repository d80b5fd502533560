package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
	"meshdb/internal/testing/bench/workload"
)

const (
	// databaseName keeps the workload's tables apart from the clinic base in main.
	databaseName = "fleet"
	patientCount = 5000
	// upperBound is the initial value of patients.high, whose patients.low starts at 0.
	upperBound     = 1 << 20
	patientColumns = "id, chart, phone, address, low, high, clinic"
)

var (
	editedColumns = []string{"phone", "address"}
	schema        = []string{
		"CREATE DATABASE " + databaseName,
		"USE " + databaseName,
		"CREATE TABLE counters (cohort INT, session_id VARCHAR(32), sequence_number INT NOT NULL, PRIMARY KEY (cohort, session_id))" + workload.BinaryTableOption,
		"CREATE TABLE mirrors (cohort INT, session_id VARCHAR(32), sequence_number INT NOT NULL, PRIMARY KEY (cohort, session_id))" + workload.BinaryTableOption,
		`CREATE TABLE patients (id BIGINT PRIMARY KEY, chart VARCHAR(32) NOT NULL, phone VARCHAR(32), address VARCHAR(32),
			low INT NOT NULL, high INT NOT NULL, clinic INT NOT NULL, UNIQUE (chart), CHECK (low <= high))` + workload.BinaryTableOption,
		`CREATE TABLE prescriptions (patient_id BIGINT, id VARCHAR(32), PRIMARY KEY (patient_id, id),
			FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE)` + workload.BinaryTableOption,
		"CREATE TABLE measurements (id VARCHAR(32) PRIMARY KEY, patient_id BIGINT NOT NULL, reading DOUBLE NOT NULL, taken_at DATETIME NOT NULL)" + workload.BinaryTableOption,
		"CREATE FULLTEXT INDEX address_words ON patients (address)",
		"CREATE VIEW charted_patients AS SELECT * FROM patients WHERE chart <> '' WITH CHECK OPTION",
		"CREATE FUNCTION copy_text(original TEXT) RETURNS TEXT RETURN original",
		"CREATE TABLE probes (node VARCHAR(64) PRIMARY KEY, sent_at BIGINT NOT NULL)" + workload.BinaryTableOption,
		`CREATE TABLE samples (id CHAR(36) PRIMARY KEY, batch VARCHAR(32) NOT NULL, ordinal INT NOT NULL, patient_id BIGINT NOT NULL,
			revision INT NOT NULL, payload TEXT NOT NULL, note VARCHAR(32), UNIQUE (batch, ordinal), INDEX (note, revision),
			FOREIGN KEY (patient_id) REFERENCES patients (id))` + workload.BinaryTableOption,
		"CREATE TABLE forms (id VARCHAR(32) PRIMARY KEY, answer VARCHAR(32) NOT NULL, score INT NOT NULL)" + workload.BinaryTableOption,
		"CREATE TABLE beds (id CHAR(36) PRIMARY KEY, label CHAR(36) NOT NULL UNIQUE, occupant VARCHAR(32) NOT NULL, diet VARCHAR(32))" + workload.BinaryTableOption,
		`CREATE TABLE meals (id VARCHAR(32) PRIMARY KEY, occupant VARCHAR(32) NOT NULL, bed_id CHAR(36), bed_label CHAR(36),
			FOREIGN KEY (bed_id) REFERENCES beds (id) ON DELETE CASCADE, FOREIGN KEY (bed_label) REFERENCES beds (label) ON DELETE CASCADE)` + workload.BinaryTableOption,
		`CREATE TRIGGER insert_meal AFTER UPDATE ON beds FOR EACH ROW BEGIN
			IF CRC32(NEW.diet) % 2 = 0 THEN INSERT INTO meals (id, occupant, bed_id) VALUES (NEW.diet, OLD.occupant, NEW.id);
			ELSE INSERT INTO meals (id, occupant, bed_label) VALUES (NEW.diet, OLD.occupant, NEW.label);
			END IF; END`,
		"CREATE TABLE supplies (name VARCHAR(32) PRIMARY KEY, dispensed INT NOT NULL COMMENT 'mesh:merge=sum')" + workload.BinaryTableOption,
		"INSERT INTO supplies VALUES ('gauze', 0), ('saline', 0)",
		"CREATE TABLE dispensings (id VARCHAR(32) PRIMARY KEY, supply VARCHAR(32) NOT NULL)" + workload.BinaryTableOption,
		"CREATE TABLE photos (id VARCHAR(32) PRIMARY KEY, image MEDIUMBLOB NOT NULL COMMENT 'mesh:merge=lazy')" + workload.BinaryTableOption,
		"CREATE TABLE badges (id VARCHAR(32) PRIMARY KEY, number BIGINT NOT NULL UNIQUE)" + workload.BinaryTableOption,
	}
)

func createTables(ctx context.Context, database *sql.DB, layout Layout) error {
	connection, err := database.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	rows := make([]string, patientCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, 'base %d', 0, %d, %d)", index+1, index+1, upperBound, index/patientClassCount%clinicCount)
	}
	statements := append(slices.Clone(schema), "INSERT INTO patients (id, chart, low, high, clinic) VALUES "+strings.Join(rows, ", "))
	if layout.ScopedLaptopCount > 0 {
		statements = append(statements, listScopeStatements()...)
	}
	for _, statement := range statements {
		if _, err := connection.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%.60s: %w", statement, err)
		}
	}
	return nil
}

// readCounters reads both tables of counters, or the rows that condition selects.
func readCounters(ctx context.Context, session client.Session, condition string, arguments ...any) (counters, mirrors record.Counters, err error) {
	readTable := func(table string, result record.Counters) error {
		return client.ScanRows(ctx, session, "SELECT session_id, sequence_number FROM "+table+condition, func(row []string) (err error) {
			result[row[0]], err = strconv.Atoi(row[1])
			return err
		}, arguments...)
	}
	counters, mirrors = make(record.Counters), make(record.Counters)
	if err := readTable("counters", counters); err != nil {
		return nil, nil, err
	}
	return counters, mirrors, readTable("mirrors", mirrors)
}

// parsePatient accepts NULL in any column but the key, so that a damaged row reaches the checker.
func parsePatient(row []string) (*record.Patient, error) {
	id, idErr := strconv.ParseInt(row[0], 10, 64)
	low, lowErr := strconv.Atoi(cmp.Or(row[4], "0"))
	high, highErr := strconv.Atoi(cmp.Or(row[5], "0"))
	cells := map[string]string{editedColumns[0]: row[2], editedColumns[1]: row[3]}
	return &record.Patient{ID: id, Chart: row[1], Clinic: row[6], Cells: cells, Low: low, High: high}, errors.Join(idErr, lowErr, highErr)
}

// readSnapshot reads a cohort's counters and the first shown patient from firstPatientID on, so that the
// busiest patient is replaced by the next when it is deleted, and is noticed at once if it returns.
func readSnapshot(ctx context.Context, transaction *sql.Tx, cohort int, firstPatientID int) (snapshot *record.Snapshot, err error) {
	snapshot = &record.Snapshot{Cohort: cohort}
	if snapshot.Counters, snapshot.Mirrors, err = readCounters(ctx, transaction, " WHERE cohort = ?", cohort); err != nil {
		return nil, err
	}
	err = client.ScanRows(ctx, transaction, "SELECT "+patientColumns+" FROM patients WHERE id >= ? ORDER BY id LIMIT 1", func(row []string) (err error) {
		snapshot.Patient, err = parsePatient(row)
		return err
	}, firstPatientID)
	if err == nil && snapshot.Patient != nil {
		err = client.ScanRows(ctx, transaction, "SELECT id FROM prescriptions WHERE patient_id = ?", func(row []string) error {
			snapshot.Patient.Prescriptions = append(snapshot.Patient.Prescriptions, row[0])
			return nil
		}, snapshot.Patient.ID)
	}
	if err != nil {
		return nil, err
	}
	snapshot.Time = record.GetTime()
	return snapshot, nil
}

// readState returns the workload's tables and the conflicts from one snapshot, and a hash of them.
func readState(ctx context.Context, database *sql.DB) (state *record.State, hash string, err error) {
	transaction, err := database.BeginTx(ctx, nil)
	if err != nil {
		return nil, "", err
	}
	defer func() { _ = transaction.Rollback() }()
	state = &record.State{
		Patients: make(map[int64]*record.Patient), Prescriptions: make(map[string]int64),
		Answers: make(map[string]string), Badges: make(map[string]string), Meals: make(map[string]record.Bed),
		Supplies: make(map[string]string), Dispensings: make(map[string]string),
	}
	if state.Counters, state.Mirrors, err = readCounters(ctx, transaction, ""); err != nil {
		return nil, "", err
	}
	if state.Batches, err = readBatches(ctx, transaction); err != nil {
		return nil, "", err
	}
	if state.Beds, err = readBeds(ctx, transaction, "ORDER BY id"); err != nil {
		return nil, "", err
	}
	if state.Conflicts, err = client.ListConflicts(ctx, transaction); err != nil {
		return nil, "", err
	}
	slices.SortFunc(state.Conflicts, func(left, right client.Conflict) int { return strings.Compare(left.ID, right.ID) })
	for query, visit := range map[string]func([]string) error{
		"SELECT " + patientColumns + " FROM patients": func(row []string) error {
			patient, err := parsePatient(row)
			state.Patients[patient.ID] = patient
			return err
		},
		"SELECT id, patient_id FROM prescriptions": func(row []string) (err error) {
			state.Prescriptions[row[0]], err = strconv.ParseInt(row[1], 10, 64)
			return err
		},
		"SELECT id, occupant, COALESCE(bed_id, bed_label) FROM meals": func(row []string) error {
			state.Meals[row[0]] = record.Bed{ID: row[2], Occupant: row[1], Diet: row[0]}
			return nil
		},
		"SELECT id, answer FROM forms":                                  collectPairs(state.Answers),
		"SELECT name, dispensed FROM supplies":                          collectPairs(state.Supplies),
		"SELECT id, supply FROM dispensings":                            collectPairs(state.Dispensings),
		"SELECT id, number FROM badges":                                 collectPairs(state.Badges),
		"SELECT note FROM samples WHERE note IS NOT NULL ORDER BY note": collectFirstColumn(&state.Notes),
		"SELECT id FROM measurements ORDER BY id":                       collectFirstColumn(&state.Measurements),
		"SHOW COLUMNS FROM patients":                                    collectFirstColumn(&state.Columns),
	} {
		if err := client.ScanRows(ctx, transaction, query, visit); err != nil {
			return nil, "", err
		}
	}
	digest := sha256.New()
	err = json.NewEncoder(digest).Encode(state)
	return state, fmt.Sprintf("%x", digest.Sum(nil)), err
}

func collectPairs(values map[string]string) func(row []string) error {
	return func(row []string) error {
		values[row[0]] = row[1]
		return nil
	}
}

func collectFirstColumn(values *[]string) func(row []string) error {
	return func(row []string) error {
		*values = append(*values, row[0])
		return nil
	}
}
