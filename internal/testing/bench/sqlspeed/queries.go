package sqlspeed

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/workload"
)

// sampleCount is the number of patients whose queries are compared and timed.
const sampleCount = 500

// query is a timed SELECT. Its ORDER BY, if it has one, matters only to its LIMIT.
type query struct {
	name string
	// parameter is the column of patients whose value replaces the placeholder, or "" if there is none.
	parameter string
	text      string
}

var queries = []query{
	{"point: primary key", "id", "SELECT * FROM patients WHERE id = ?"},
	{"point: unique index", "chart_number", "SELECT id, full_name FROM patients WHERE chart_number = ?"},
	{"point: OR of two indexes", "chart_number", "SELECT id, full_name FROM patients WHERE chart_number = ? OR id = 'none'"},
	{"patient: last encounters", "id", "SELECT id, began_at, complaint FROM encounters WHERE parent_id = ? ORDER BY began_at DESC, id LIMIT 10"},
	{"patient: prescriptions, 4 tables", "chart_number", `SELECT r.id, d.name, c.full_name, r.quantity FROM patients p JOIN prescriptions r ON r.parent_id = p.id
		JOIN drugs d ON d.id = r.drug_id JOIN clinicians c ON c.id = r.clinician_id WHERE p.chart_number = ?`},
	{"patient: lab values, outer joins", "id", `SELECT e.id, q.id, v.id, v.unit FROM encounters e LEFT JOIN lab_requests q ON q.parent_id = e.id
		LEFT JOIN lab_values v ON v.parent_id = q.id WHERE e.parent_id = ?`},
	{"patient: subqueries", "id", `SELECT e.id, (SELECT COUNT(*) FROM measurements m WHERE m.parent_id = e.id) FROM encounters e
		WHERE e.parent_id = ? AND EXISTS (SELECT 1 FROM vitals v WHERE v.parent_id = e.id)`},
	{"analysis: filtered scan", "", "SELECT COUNT(*), MAX(taken_at) FROM measurements WHERE reading > 50"},
	{"analysis: group", "", "SELECT clinic_id, state, COUNT(*), SUM(minutes) FROM encounters GROUP BY clinic_id, state"},
	{"analysis: join of 2 tables", "", `SELECT d.code, SUM(r.quantity) AS total FROM prescriptions r JOIN drugs d ON d.id = r.drug_id
		GROUP BY d.code ORDER BY total DESC, d.code LIMIT 20`},
	{"analysis: join of 3 tables", "", `SELECT p.clinic_id, COUNT(*), MAX(v.systolic) FROM patients p JOIN encounters e ON e.parent_id = p.id
		JOIN vitals v ON v.parent_id = e.id GROUP BY p.clinic_id`},
	{
		"analysis: one clinic", "",
		"SELECT r.state, COUNT(*) FROM patients p JOIN prescriptions r ON r.parent_id = p.id WHERE p.clinic_id = 7 GROUP BY r.state",
	},
	{"analysis: NOT EXISTS", "", "SELECT COUNT(*) FROM patients p WHERE NOT EXISTS (SELECT 1 FROM prescriptions r WHERE r.parent_id = p.id)"},
	{"analysis: window", "", `SELECT state, COUNT(*) FROM (SELECT state, ROW_NUMBER() OVER (PARTITION BY parent_id ORDER BY began_at DESC, id) AS position
		FROM encounters) latest WHERE position = 1 GROUP BY state`},
}

func listQueryCases(source *workload.Workload, seed uint64) (cases []benchmarkCase, _ error) {
	patients := source.Tables[slices.IndexFunc(source.Tables, func(table *workload.Table) bool { return table.Name == "patients" })]
	var rows [][]string
	if err := source.ScanBaseRows(patients, func(row []string) { rows = append(rows, slices.Clone(row)) }); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, timed := range queries {
		argumentLists := [][]any{nil}
		if timed.parameter != "" {
			argumentLists = make([][]any, sampleCount)
			for index := range argumentLists {
				argumentLists[index] = []any{rows[random.IntN(len(rows))][patients.GetPosition(timed.parameter)]}
			}
		}
		cases = append(cases, newQueryCase(timed, argumentLists))
	}
	return cases, nil
}

func newQueryCase(timed query, argumentLists [][]any) benchmarkCase {
	readAnswers := func(ctx context.Context, target *server) (lines []string, _ error) {
		for _, arguments := range argumentLists {
			err := client.ScanRows(ctx, target.pool, timed.text, func(row []string) error {
				lines = append(lines, strings.Join(row, "|"))
				return nil
			}, arguments...)
			if err != nil {
				return nil, err
			}
		}
		slices.Sort(lines)
		return lines, nil
	}
	runRound := func(ctx context.Context, target *server, duration time.Duration) (float64, error) {
		_, rate, err := runClosedLoop(ctx, 1, duration, func(ctx context.Context, callIndex int) error {
			return client.ScanRows(ctx, target.pool, timed.text, func([]string) error {
				return nil
			}, argumentLists[callIndex%len(argumentLists)]...)
		})
		return rate, err
	}
	return benchmarkCase{timed.name, readAnswers, runRound}
}
