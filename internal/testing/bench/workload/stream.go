package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Action is what an Operation does to its row.
type Action string

// The actions. A Cascade is a deletion that the database must make because of the Delete before it.
const (
	Insert  Action = "insert"
	Update  Action = "update"
	Delete  Action = "delete"
	Cascade Action = "cascade"
)

// Cell is a value for the column at Position.
type Cell struct {
	Position int
	Value    string
}

// Operation changes one row. Cells holds every column for an Insert, the assigned columns for an Update,
// and for a Delete the reference to a parent that cascades, if any.
type Operation struct {
	Action Action
	Table  *Table
	Key    string
	Cells  []Cell
}

// Transaction is a list of operations that commit together.
type Transaction []Operation

// encodedOperation is an Operation in a stream file. Values omits an Insert's primary key.
type encodedOperation struct {
	Action Action         `json:"op"`
	Table  string         `json:"table"`
	Key    string         `json:"id"`
	Values map[string]any `json:"values,omitempty"`
}

func (w *Workload) getStreamPath(name string) string {
	return filepath.Join(w.Directory, name+".jsonl")
}

// ReadStream yields the transactions of the named stream in order, and stops after an error.
func (w *Workload) ReadStream(name string) iter.Seq2[Transaction, error] {
	return func(yield func(Transaction, error) bool) {
		file, err := os.Open(w.getStreamPath(name))
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		tables := make(map[string]*Table)
		for _, table := range w.Tables {
			tables[table.Name] = table
		}
		decoder := json.NewDecoder(file)
		decoder.UseNumber()
		for lineNumber := 1; ; lineNumber++ {
			transaction, err := decodeTransaction(decoder, tables)
			if errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				yield(nil, fmt.Errorf("%s line %d: %w", file.Name(), lineNumber, err))
				return
			}
			if !yield(transaction, nil) {
				return
			}
		}
	}
}

func decodeTransaction(decoder *json.Decoder, tables map[string]*Table) (Transaction, error) {
	var encodedOperations []encodedOperation
	if err := decoder.Decode(&encodedOperations); err != nil {
		return nil, err
	}
	transaction := make(Transaction, len(encodedOperations))
	for index, encoded := range encodedOperations {
		table := tables[encoded.Table]
		if table == nil || !slices.Contains([]Action{Insert, Update, Delete, Cascade}, encoded.Action) {
			return nil, fmt.Errorf("unknown operation %q on table %q", encoded.Action, encoded.Table)
		}
		cells, err := decodeCells(table, encoded)
		if err != nil {
			return nil, err
		}
		transaction[index] = Operation{encoded.Action, table, encoded.Key, cells}
	}
	return transaction, nil
}

func decodeCells(table *Table, encoded encodedOperation) ([]Cell, error) {
	cells := make([]Cell, 0, len(encoded.Values)+1)
	if encoded.Action == Insert {
		for position, value := range SplitKey(encoded.Key) {
			cells = append(cells, Cell{position, value})
		}
	}
	for name, value := range encoded.Values {
		position := table.GetPosition(name)
		if position < 0 {
			return nil, fmt.Errorf("table %q has no column %q", table.Name, name)
		}
		text := ""
		if value != nil {
			text = table.Columns[position].Normalize(fmt.Sprint(value))
		}
		cells = append(cells, Cell{position, text})
	}
	slices.SortFunc(cells, func(left, right Cell) int { return cmp.Compare(left.Position, right.Position) })
	return cells, nil
}

// FormatStatement returns the SQL statement that performs o, which must not be a Cascade.
func (o *Operation) FormatStatement() (statement string, arguments []any) {
	var terms []string
	addTerm := func(cell Cell, suffix string) {
		column := &o.Table.Columns[cell.Position]
		terms = append(terms, "`"+column.Name+"`"+suffix)
		arguments = append(arguments, column.toArgument(cell.Value))
	}
	switch o.Action {
	case Insert:
		for _, cell := range o.Cells {
			addTerm(cell, "")
		}
		return fmt.Sprintf("INSERT INTO `%s` (%s) VALUES (?%s)",
			o.Table.Name, strings.Join(terms, ", "), strings.Repeat(", ?", len(terms)-1)), arguments
	case Update:
		for _, cell := range o.Cells {
			addTerm(cell, " = ?")
		}
		statement, terms = fmt.Sprintf("UPDATE `%s` SET %s", o.Table.Name, strings.Join(terms, ", ")), nil
	default:
		statement = fmt.Sprintf("DELETE FROM `%s`", o.Table.Name)
	}
	for position, value := range SplitKey(o.Key) {
		addTerm(Cell{position, value}, " = ?")
	}
	return statement + " WHERE " + strings.Join(terms, " AND "), arguments
}

// toArgument gives integers their own type, as an application would.
func (c *Column) toArgument(text string) any {
	if text == "" {
		return nil
	}
	if strings.Contains(c.Type, "INT") {
		if number, err := strconv.ParseInt(text, 10, 64); err == nil {
			return number
		}
	}
	return text
}
