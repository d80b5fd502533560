package main

import (
	"bufio"
	"encoding/json"
	"fmt"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

// resultPrinter prints one statement's result as it arrives.
type resultPrinter interface {
	api.ResultHandler
	finish(api.Summary) error
}

type textPrinter struct {
	*statementRunner
	table *terminal.Table // nil without a result set
}

func (p *textPrinter) HandleColumns(columns []api.Column) error {
	p.stopProgress()
	p.table = terminal.NewTable(p.output)
	p.table.AddTextRow(listColumnNames(columns))
	return nil
}

func (p *textPrinter) HandleRow(row api.Row) error {
	p.table.AddTextRow(row.Format())
	return nil
}

func (p *textPrinter) finish(summary api.Summary) error {
	if p.table != nil {
		p.table.Flush()
	}
	switch {
	case !p.printsSummaries:
	case p.table != nil:
		p.printLine("(%s)", terminal.FormatCount(summary.RowCount, "row"))
	default:
		p.printLine("OK, %s affected", terminal.FormatCount(summary.RowCount, "row"))
	}
	for _, warning := range summary.Warnings {
		fmt.Fprintln(p.command.ErrOrStderr(), "Warning:", terminal.Escape(warning))
	}
	return nil
}

// jsonPrinter writes one line, piece by piece, so that a result set need not fit in memory.
type jsonPrinter struct {
	output  *bufio.Writer
	columns []api.Column
	hasRows bool
}

func (p *jsonPrinter) HandleColumns(columns []api.Column) error {
	p.columns = columns
	return p.writeJSON(`{"columns":%s,"rows":[`, listColumnNames(columns))
}

func (p *jsonPrinter) HandleRow(row api.Row) error {
	cells := make([]any, len(row))
	for index, cell := range row {
		cells[index] = cell
		// YEAR 0000 and ZEROFILL values are not JSON numbers.
		if cell != nil && p.columns[index].IsNumber && json.Valid([]byte(*cell)) {
			cells[index] = json.RawMessage(*cell)
		}
	}
	if p.hasRows {
		return p.writeJSON(",%s", cells)
	}
	p.hasRows = true
	return p.writeJSON("%s", cells)
}

func (p *jsonPrinter) finish(summary api.Summary) error {
	encoded, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	if p.columns != nil {
		// The summary's members continue the open object.
		encoded = append([]byte("],"), encoded[1:]...)
	}
	_, err = fmt.Fprintf(p.output, "%s\n", encoded)
	return err
}

func (p *jsonPrinter) writeJSON(format string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = fmt.Fprintf(p.output, format, encoded)
	}
	return err
}

func listColumnNames(columns []api.Column) []string {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.Name
	}
	return names
}
