// Package workload generates and reads workload directories: a schema, base rows and one stream of
// transactions for each node.
//
// A directory holds schema.sql (one statement a line, parents first), TABLE.csv for each table,
// STREAM.jsonl (one transaction a line) for each stream, and manifest.json. Every stream starts from the
// base rows and satisfies every constraint by itself. Values are MySQL's text, and "" is NULL.
package workload

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ServerStream is the name of the stream that the laptops missed.
const ServerStream = "fleet"

// Every benchmark's tables name their collation, so that two builds with different defaults do equal work.
const (
	BinaryCollation = "utf8mb4_0900_bin"
	// MySQLCollation is MySQL's default.
	MySQLCollation = "utf8mb4_0900_ai_ci"
	// BinaryTableOption ends a CREATE TABLE statement.
	BinaryTableOption = " COLLATE=" + BinaryCollation
)

const (
	manifestFileName = "manifest.json"
	schemaFileName   = "schema.sql"
	mysqlDialect     = "mysql"
	keySeparator     = "/"
)

// The column kinds that have a meaning outside the generator.
const (
	KindPrimaryKey = "primary_key"
	KindUnique     = "unique"
	KindText       = "text"
)

// Column describes one column of a Table.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
	Kind string `json:"kind"`
	// References names the table whose single-column primary key this column refers to.
	References string `json:"references,omitempty"`
	Cascades   bool   `json:"cascades,omitempty"`
	// AtLeast names a column of the same row that a CHECK constraint keeps at or below this one.
	AtLeast string `json:"at_least,omitempty"`
}

// Normalize returns the canonical spelling of text, so that equal values are equal strings.
func (c *Column) Normalize(text string) string {
	if c.Type == "REAL" {
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			return strconv.FormatFloat(number, 'f', -1, 64)
		}
	}
	return text
}

// Table describes one table. The primary key's columns come first.
type Table struct {
	Name     string   `json:"name"`
	RowCount int      `json:"row_count"`
	Columns  []Column `json:"columns"`
}

// getKeyLength returns the number of primary key columns.
func (t *Table) getKeyLength() int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Kind != KindPrimaryKey })
}

// GetPosition returns the index of the named column, or -1.
func (t *Table) GetPosition(name string) int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name })
}

// GetKey returns the primary key of row.
func (t *Table) GetKey(row []string) string { return JoinKey(row[:t.getKeyLength()]) }

// JoinKey returns the one-string form of a primary key.
func JoinKey(values []string) string { return strings.Join(values, keySeparator) }

// SplitKey is the inverse of JoinKey.
func SplitKey(key string) []string { return strings.Split(key, keySeparator) }

// StreamSize counts the content of a stream. Deletes includes rows deleted by a cascade.
type StreamSize struct {
	Transactions int `json:"transactions"`
	Inserts      int `json:"insert"`
	Updates      int `json:"update"`
	Deletes      int `json:"delete"`
}

// CountOperations returns the number of row operations.
func (s StreamSize) CountOperations() int { return s.Inserts + s.Updates + s.Deletes }

// Workload is an open workload directory.
type Workload struct {
	Directory string `json:"-"`
	// Dialect is the dialect of schema.sql: "mysql", or empty for SQLite's.
	Dialect string                `json:"dialect"`
	Streams map[string]StreamSize `json:"streams"`
	Tables  []*Table              `json:"tables"`
	// Phases, if set, orders whole streams by the clocks of their commits.
	Phases map[string]int `json:"phases,omitempty"`
	// LaterLaptops names the laptops whose streams follow those of the other laptops, with which they overlap.
	LaterLaptops []string `json:"later_laptops,omitempty"`
	// Scope, if not nil, holds every row that a laptop writes.
	Scope *Scope `json:"scope,omitempty"`
	// IsPartial means that the database also holds other rows, which no stream writes and no constraint relates to these.
	IsPartial bool `json:"-"`
}

// Open reads the manifest of a workload directory.
func Open(directory string) (*Workload, error) {
	content, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err != nil {
		return nil, fmt.Errorf("open workload: %w", err)
	}
	workload := &Workload{Directory: directory}
	if err := json.Unmarshal(content, workload); err != nil {
		return nil, fmt.Errorf("parse %s in %s: %w", manifestFileName, directory, err)
	}
	if workload.Streams[ServerStream].Transactions == 0 || len(workload.GetLaptopStreams()) == 0 {
		return nil, fmt.Errorf("workload %s: expected the stream %q and at least one laptop stream", directory, ServerStream)
	}
	return workload, nil
}

// GetLaptopStreams returns the names of the laptops' streams, sorted.
func (w *Workload) GetLaptopStreams() []string {
	var names []string
	for name := range w.Streams {
		if strings.HasPrefix(name, "laptop") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

var (
	sqliteKeyColumn = regexp.MustCompile(`\b(id|\w+_id) TEXT`)
	tableCollation  = regexp.MustCompile(`(?i)\b(COLLATE|CHARSET|CHARACTER SET)\b[^)]*$`)
)

// ReadSchema returns the statements that create the tables, in MySQL's dialect. A table that names no collation gets BinaryCollation.
func (w *Workload) ReadSchema() ([]string, error) {
	content, err := os.ReadFile(filepath.Join(w.Directory, schemaFileName))
	if err != nil {
		return nil, err
	}
	var statements []string
	for line := range strings.Lines(string(content)) {
		if w.Dialect != mysqlDialect {
			// MySQL indexes each foreign key by itself, and cannot index TEXT.
			if strings.HasPrefix(line, "CREATE INDEX") {
				continue
			}
			line = strings.ReplaceAll(sqliteKeyColumn.ReplaceAllString(line, "$1 VARCHAR(36)"), " TEXT", " VARCHAR(750)")
		}
		if line = strings.TrimRight(line, ";\n"); strings.HasPrefix(line, "CREATE TABLE") && !tableCollation.MatchString(line) {
			line += BinaryTableOption
		}
		statements = append(statements, line)
	}
	return statements, nil
}

// GetCSVPath returns the path of the file that holds the base rows of table.
func (w *Workload) GetCSVPath(table *Table) string {
	return filepath.Join(w.Directory, table.Name+".csv")
}

// ScanBaseRows calls visit for each base row of table. The slice is reused between calls.
func (w *Workload) ScanBaseRows(table *Table, visit func(row []string)) error {
	file, err := os.Open(w.GetCSVPath(table))
	if err != nil {
		return err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.ReuseRecord, reader.FieldsPerRecord = true, len(table.Columns)
	for isHeader := true; ; isHeader = false {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", file.Name(), err)
		}
		if !isHeader {
			table.NormalizeRow(row)
			visit(row)
		}
	}
}

// NormalizeRow applies Column.Normalize to each value of row.
func (t *Table) NormalizeRow(row []string) {
	for position := range row {
		row[position] = t.Columns[position].Normalize(row[position])
	}
}

// IsQuantity reports whether the column is a number whose concurrent updates conflict even if they are equal.
func (c *Column) IsQuantity() bool {
	return slices.Contains([]string{kindCount, "integer", "real", "money"}, c.Kind)
}
