package workload

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// ClinicOptions sizes the clinic workload. Equal options give equal files.
type ClinicOptions struct {
	Seed uint64
	// Scale multiplies the 3,000,000 base rows.
	Scale float64
	// Backlog is the number of row operations in the server's stream.
	Backlog int
	// LaptopBacklog is the number of row operations in each laptop's stream.
	LaptopBacklog int
	LaptopCount   int
	// ScopeCount, unless it is 0, divides the patients among that many clinics. The laptops belong to the one whose size is
	// nearest to the average, or to the largest if UsesLargestScope.
	ScopeCount       int
	UsesLargestScope bool
	// Collation is that of every table. Empty means BinaryCollation.
	Collation string
}

// GetCollation returns the collation of the tables.
func (o ClinicOptions) GetCollation() string { return cmp.Or(o.Collation, BinaryCollation) }

var collationName = regexp.MustCompile(`^\w*$`)

func (o ClinicOptions) validate() error {
	switch {
	case !(o.Scale >= 0.01 && o.Scale <= 10):
		return fmt.Errorf("scale must be between 0.01 and 10, got %g", o.Scale)
	case o.Backlog < 1 || o.Backlog > 10_000_000:
		return fmt.Errorf("backlog must be between 1 and 10,000,000, got %d", o.Backlog)
	case o.LaptopBacklog < 1 || o.LaptopBacklog > 1_000_000:
		return fmt.Errorf("laptop backlog must be between 1 and 1,000,000, got %d", o.LaptopBacklog)
	case o.LaptopCount < 1 || o.LaptopCount > 99:
		return fmt.Errorf("laptop count must be between 1 and 99, got %d", o.LaptopCount)
	case !collationName.MatchString(o.Collation):
		return fmt.Errorf("collation %q is not an identifier", o.Collation)
	}
	_, tables := parseClinicTables(ClinicOptions{Scale: o.Scale})
	if limit := tables[patientTableName].RowCount / minScopePatientCount; o.ScopeCount != 0 && (o.ScopeCount < 2 || o.ScopeCount > limit) {
		return fmt.Errorf("clinic count must be 0, or between 2 and %d at scale %g, got %d", limit, o.Scale, o.ScopeCount)
	}
	return nil
}

// rowIndex is an index into generator.rows. Index 0 is no row.
type rowIndex int32

// streamID identifies the writer of a row. 0 is the base.
type streamID uint16

// row is what the generator remembers of a row: its position in its patient's tree, and who may write it.
type row struct {
	parent, newestChild, olderSibling rowIndex
	patient                           int32
	// number is the row's ordinal in its table, from 1.
	number    int32
	table     uint8
	isDeleted bool
	creator   streamID
	// owner is the only stream that may write the row, so that streams overlap only where intended.
	owner streamID
}

type generator struct {
	valueSource
	options      ClinicOptions
	workload     *Workload
	tables       []*clinicTable
	tablesByName map[string]*clinicTable
	rows         []row
	// patientRows lists the rows of each patient. A base patient's index is its popularity rank.
	patientRows [][]rowIndex
	lastNumbers []int32
	// The files hold the patients whose index is clinicIndex modulo clinicCount. Lookup tables belong to the first clinic.
	clinicIndex, clinicCount int
	// streamKeyInterval separates the UUIDs of streams that give one index to different rows.
	streamKeyInterval uint64
	// scopes is nil if options.ScopeCount is 0.
	scopes *scopeModel
}

// GenerateClinic writes the clinic workload into directory: 80 tables whose rows form a tree under each
// patient, and streams in which a few patients are far busier than the rest.
func GenerateClinic(directory string, options ClinicOptions) (*Workload, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	g := newGenerator(directory, options)
	if err := g.writeBase(); err != nil {
		return nil, err
	}
	if err := g.writeStreams(); err != nil {
		return nil, err
	}
	manifest, err := json.MarshalIndent(g.workload, "", " ")
	if err != nil {
		return nil, err
	}
	return g.workload, os.WriteFile(filepath.Join(directory, manifestFileName), manifest, 0o644)
}

// newGenerator returns a generator that knows the base rows, and has written no file.
func newGenerator(directory string, options ClinicOptions) *generator {
	random := rand.New(rand.NewPCG(options.Seed, 0))
	g := &generator{
		valueSource: valueSource{random, buildVocabulary(random)},
		options:     options,
		workload:    &Workload{Directory: directory, Dialect: mysqlDialect, Streams: make(map[string]StreamSize)},
		rows:        make([]row, 1),
		clinicCount: 1,
	}
	g.tables, g.tablesByName = parseClinicTables(options)
	g.lastNumbers = make([]int32, len(g.tables))
	for _, table := range g.tables {
		g.workload.Tables = append(g.workload.Tables, table.Table)
		table.firstRow = rowIndex(len(g.rows))
		for range table.RowCount {
			var parent rowIndex
			if table.parent != nil {
				exponent := 0.0
				if table.parent.Name == patientTableName {
					exponent = 0.5
				}
				parent = table.parent.firstRow + rowIndex(DrawSkewed(g.random, table.parent.RowCount, exponent))
			}
			g.addRow(table, parent, 0)
		}
	}
	if options.ScopeCount > 0 {
		g.assignPatients()
	}
	return g
}

func (g *generator) writeBase() error {
	var schema strings.Builder
	for _, table := range g.tables {
		schema.WriteString(table.formatCreateStatement(g.options.GetCollation()))
	}
	var group errgroup.Group
	for _, table := range g.tables {
		group.Go(func() error { return g.writeTable(table) })
	}
	return errors.Join(group.Wait(), os.WriteFile(filepath.Join(g.workload.Directory, schemaFileName), []byte(schema.String()), 0o644))
}

func (g *generator) addRow(table *clinicTable, parent rowIndex, creator streamID) rowIndex {
	index := rowIndex(len(g.rows))
	g.lastNumbers[table.index]++
	added := row{parent: parent, number: g.lastNumbers[table.index], table: uint8(table.index), creator: creator, owner: creator}
	if parent != 0 {
		added.patient, added.olderSibling = g.rows[parent].patient, g.rows[parent].newestChild
		g.rows[parent].newestChild = index
		g.patientRows[added.patient] = append(g.patientRows[added.patient], index)
	} else if table.isPatientData() {
		added.patient = int32(len(g.patientRows))
		g.patientRows = append(g.patientRows, []rowIndex{index})
	}
	g.rows = append(g.rows, added)
	return index
}

func (g *generator) writeTable(table *clinicTable) error {
	file, err := os.Create(g.workload.GetCSVPath(table.Table))
	if err != nil {
		return err
	}
	source := valueSource{rand.New(rand.NewPCG(g.options.Seed, uint64(1+table.index))), g.words}
	writer := csv.NewWriter(file)
	var header []string
	for _, column := range table.Columns {
		header = append(header, column.Name)
	}
	err = writer.Write(header)
	for offset := 0; offset < table.RowCount && err == nil; offset++ {
		// Every row is drawn, because a table's rows share one sequence of random numbers.
		index := table.firstRow + rowIndex(offset)
		if values := g.drawRow(source, index); int(g.rows[index].patient)%g.clinicCount == g.clinicIndex {
			err = writer.Write(values)
		}
	}
	writer.Flush()
	return errors.Join(err, writer.Error(), file.Close())
}

func (g *generator) getTable(index rowIndex) *clinicTable { return g.tables[g.rows[index].table] }

// getKey derives a row's primary key from its index, so that the generator stores no keys.
func (g *generator) getKey(index rowIndex) string {
	number := strconv.Itoa(int(g.rows[index].number))
	switch g.getTable(index).keyStyle {
	case keyUUID:
		bits := rand.NewPCG(g.options.Seed, (uint64(g.rows[index].creator)*g.streamKeyInterval+uint64(index))*0x9e3779b97f4a7c15)
		high, low := bits.Uint64(), bits.Uint64()
		return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", high>>32, high>>16&0xffff, high&0xfff, 0x8000|low>>50, low&(1<<48-1))
	case keyComposite:
		return JoinKey([]string{g.getKey(g.rows[index].parent), number})
	}
	return number
}

func (g *generator) drawRow(source valueSource, index rowIndex) []string {
	table := g.getTable(index)
	values := SplitKey(g.getKey(index))
	for _, column := range table.Columns[len(values):] {
		switch column.Kind {
		case kindParent:
			values = append(values, g.getKey(g.rows[index].parent))
		case kindScope:
			values = append(values, g.scopes.getClinicID(&g.rows[index]))
		case KindUnique:
			// The multiplier is coprime to the modulus, so distinct rows get distinct, unordered numbers.
			values = append(values, fmt.Sprintf("%s-%09d", strings.ToUpper(table.Name[:2]), int64(g.rows[index].number)*387_420_489%1_000_000_000))
		default:
			values = append(values, g.drawMutableValue(source, column))
		}
	}
	return values
}

func (g *generator) drawMutableValue(source valueSource, column Column) string {
	if column.Kind == kindReference {
		return strconv.Itoa(1 + DrawSkewed(source.random, g.tablesByName[column.References].RowCount, 0.7))
	}
	return source.drawValue(column.Kind)
}
