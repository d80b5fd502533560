package workload

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

const (
	clinicTableName = "clinics"
	// ClinicColumnName is the column of patients that assigns them to scopes.
	ClinicColumnName = "clinic_id"
	// ScopeName names the scope of the laptops' clinic.
	ScopeName = "clinic"
	// scopeSkewExponent makes the largest of 100 scopes about 3.4 times the average.
	scopeSkewExponent = 0.4
	// mobilePatientInterval selects the 2% of patients that have a second clinic. They visit it and move to it in turn.
	mobilePatientInterval = 50
	// minScopePatientCount is the least average size of a scope.
	minScopePatientCount = 5
	// targetAttemptsPerWriter bounds the search for a row that a stream may write.
	targetAttemptsPerWriter = 4
)

// Scope describes the patients of the laptops' clinic: those that it has before or after a transfer, and its visitors.
type Scope struct {
	ClinicID int `json:"clinic_id"`
	// VisitorKeys names the patients of other clinics that this one treats too.
	VisitorKeys []string `json:"visitor_keys"`
	// RowCount counts the base rows of the patients, and MissedOperationCount their operations in ServerStream.
	RowCount             int `json:"row_count"`
	MissedOperationCount int `json:"missed_operation_count"`
}

// HasPatient reports whether the scope holds the patient with key while that patient belongs to clinicID.
func (s *Scope) HasPatient(key, clinicID string) bool {
	return clinicID == strconv.Itoa(s.ClinicID) || slices.Contains(s.VisitorKeys, key)
}

// GetOwnerPosition returns the index of the column that leads to the row's patient, or -1.
func (t *Table) GetOwnerPosition() int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Cascades })
}

// IsShared reports whether the table's rows belong to no patient, and so to every scope.
func (t *Table) IsShared() bool { return t.Name != patientTableName && t.GetOwnerPosition() < 0 }

// ListScopeStatements returns the calls that define w.Scope, which must not be nil, as ScopeName.
func (w *Workload) ListScopeStatements() []string {
	statements := []string{fmt.Sprintf("CALL mesh_set_scope_root('%s', '%s')", patientTableName, ClinicColumnName)}
	for _, table := range w.Tables {
		if table.IsShared() {
			statements = append(statements, fmt.Sprintf("CALL mesh_set_scope_table('%s', 'shared')", table.Name))
		}
	}
	statements = append(statements, fmt.Sprintf("CALL mesh_set_scope('%s', '[%d]')", ScopeName, w.Scope.ClinicID))
	for _, key := range w.Scope.VisitorKeys {
		statements = append(statements, fmt.Sprintf("CALL mesh_pin_row('%s', '%s', 'id', '%s')", ScopeName, patientTableName, key))
	}
	return statements
}

// scopeModel divides the patients among clinics. A clinic's index is its ID minus 1.
type scopeModel struct {
	Scope
	homeClinic int
	// patientClinics holds the clinic of each base patient before any transfer.
	patientClinics []int
	// treatedPatients lists, by clinic and popularity, the patients whose rows the clinic writes.
	treatedPatients [][]int
	// treatedRows lists the base rows of the home clinic's treatedPatients.
	treatedRows []rowIndex
	// visitedClinics and destinationClinics hold the second clinic of a visitor and of a transferred patient.
	visitedClinics, destinationClinics map[int]int
	// writingClinic is the clinic of the transaction that is being generated.
	writingClinic int
}

// assignPatients gives every clinic at least one patient.
func (g *generator) assignPatients() {
	clinicCount := g.options.ScopeCount
	m := &scopeModel{treatedPatients: make([][]int, clinicCount), visitedClinics: map[int]int{}, destinationClinics: map[int]int{}}
	rowCounts := make([]int, clinicCount)
	for patient, rows := range g.patientRows {
		clinic := patient
		if patient >= clinicCount {
			clinic = DrawSkewed(g.random, clinicCount, scopeSkewExponent)
		}
		m.patientClinics, m.treatedPatients[clinic] = append(m.patientClinics, clinic), append(m.treatedPatients[clinic], patient)
		if rowCounts[clinic] += len(rows); (patient+1)%mobilePatientInterval != 0 {
			continue
		}
		second := (clinic + 1 + g.random.IntN(clinicCount-1)) % clinicCount
		if patient/mobilePatientInterval%2 == 0 {
			m.visitedClinics[patient], m.treatedPatients[second] = second, append(m.treatedPatients[second], patient)
		} else {
			m.destinationClinics[patient] = second
		}
	}
	targetRowCount := len(g.rows) / clinicCount
	if g.options.UsesLargestScope {
		targetRowCount = slices.Max(rowCounts)
	}
	for clinic, rowCount := range rowCounts {
		if math.Abs(float64(rowCount-targetRowCount)) < math.Abs(float64(rowCounts[m.homeClinic]-targetRowCount)) {
			m.homeClinic = clinic
		}
	}
	m.ClinicID, m.writingClinic = m.homeClinic+1, m.homeClinic
	for patient, rows := range g.patientRows {
		if m.isInHomeScope(patient) {
			m.RowCount += len(rows)
		}
		if visited, isVisitor := m.visitedClinics[patient]; isVisitor && visited == m.homeClinic {
			m.VisitorKeys = append(m.VisitorKeys, g.getKey(rows[0]))
		}
	}
	for _, patient := range m.treatedPatients[m.homeClinic] {
		m.treatedRows = append(m.treatedRows, g.patientRows[patient]...)
	}
	g.scopes, g.workload.Scope = m, &m.Scope
}

func (m *scopeModel) isInHomeScope(patient int) bool {
	second, hasSecond := m.visitedClinics[patient]
	if !hasSecond {
		second, hasSecond = m.destinationClinics[patient]
	}
	return m.patientClinics[patient] == m.homeClinic || hasSecond && second == m.homeClinic
}

// getClinicID returns the clinic_id of a patient or an encounter. Half of a visitor's base encounters are at the second clinic.
func (m *scopeModel) getClinicID(target *row) string {
	clinic := m.writingClinic
	if visited, isVisitor := m.visitedClinics[int(target.patient)]; target.creator == 0 {
		if clinic = m.patientClinics[target.patient]; isVisitor && target.parent != 0 && target.number%2 == 0 {
			clinic = visited
		}
	}
	return strconv.Itoa(clinic + 1)
}

// createTransfers returns a transaction for each transfer. The first laptop makes every second one that leaves its clinic.
func (g *generator) createTransfers() (laptop, server []encodedTransaction) {
	m, departureCount := g.scopes, 0
	for patient, clinic := range m.patientClinics {
		destination, isTransferred := m.destinationClinics[patient]
		if !isTransferred || !g.claimRow(overlapStreamID, g.patientRows[patient][0]) {
			continue
		}
		transfer := g.createOperation(Update, g.patientRows[patient][0])
		if transfer.Values[ClinicColumnName] = strconv.Itoa(destination + 1); clinic == m.homeClinic {
			if departureCount++; departureCount%2 == 1 {
				laptop = append(laptop, encodedTransaction{transfer})
				continue
			}
		}
		if server = append(server, encodedTransaction{transfer}); m.isInHomeScope(patient) {
			m.MissedOperationCount++
		}
	}
	return laptop, server
}

// drawScopedPatient returns the patient of a stream's next size operations, which are the first of remainingCount. The home
// scope gets one clinic's share of the server's stream, overlaps and transfers included.
func (g *generator) drawScopedPatient(stream streamID, size, remainingCount int) int {
	m, clinicCount := g.scopes, g.options.ScopeCount
	m.writingClinic = m.homeClinic
	if stream == serverStreamID && g.random.IntN(remainingCount) >= g.options.Backlog/clinicCount-m.MissedOperationCount {
		m.writingClinic = (m.homeClinic + 1 + g.random.IntN(clinicCount-1)) % clinicCount
	}
	patients := m.treatedPatients[m.writingClinic]
	patient := patients[DrawSkewed(g.random, len(patients), patientSkewExponent)]
	if stream == serverStreamID && m.isInHomeScope(patient) {
		m.MissedOperationCount += size
	}
	return patient
}

// drawTarget returns one of a patient's rows. The home scope's rows are dealt among its writers, or the first laptops would
// claim them all and leave the others only inserts.
func (g *generator) drawTarget(stream streamID, rows []rowIndex) rowIndex {
	target := rows[g.random.IntN(len(rows))]
	if g.scopes == nil || g.scopes.writingClinic != g.scopes.homeClinic {
		return target
	}
	writerCount := g.options.LaptopCount + 1
	for range targetAttemptsPerWriter * writerCount {
		if owner := g.rows[target].owner; owner == stream || owner == 0 && int(target)%writerCount == int(stream-serverStreamID) {
			break
		}
		target = rows[g.random.IntN(len(rows))]
	}
	return target
}

// findOverlapPartner returns the index of the laptop whose edits overlap those of laptop, or -1 for the server. In one scope the
// server has too few operations for every laptop's overlaps, so the laptops after the first form pairs.
func (g *generator) findOverlapPartner(laptop int) int {
	if partner := 1 + ((laptop - 1) ^ 1); g.scopes != nil && laptop > 0 && partner < g.options.LaptopCount {
		return partner
	}
	return -1
}
