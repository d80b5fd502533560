package tabular

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/engine"
)

// ReadOptions settles what a file does not say about itself. The zero value refuses ambiguous input.
type ReadOptions struct {
	// Encoding, such as "windows-1252", applies to a file without a byte order mark. The default is UTF-8.
	Encoding string `json:"encoding"`
	// DateOrder is "dmy" or "mdy".
	DateOrder string `json:"date_order"`
	// DecimalSeparator is "." or ",".
	DecimalSeparator string `json:"decimal_separator"`
}

// CSVReader converts a CSV file to the records of one table.
type CSVReader struct {
	records    *scanner
	header     header
	columns    []string
	converters []converter // parallel to header.names; nil for a field that is not loaded
}

// NewCSVReader reads input through its header row.
func NewCSVReader(input io.Reader, table *schema.Table, options ReadOptions) (*CSVReader, error) {
	encoded := bufio.NewReader(input)
	decoder, err := options.newDecoder(encoded)
	if err != nil {
		return nil, err
	}
	text := bufio.NewReaderSize(transform.NewReader(encoded, decoder), maxPreambleBytes)
	preamble, err := text.Peek(maxPreambleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	reader := &CSVReader{}
	if reader.header, err = findHeader(preamble, table); err != nil {
		return nil, err
	}
	reader.records = newScanner(text, reader.header.delimiter)
	reader.records.isSpaced = reader.header.isSpaced
	for reader.records.recordLine < reader.header.line {
		if err := reader.records.scanRecord(); err != nil {
			return nil, err
		}
	}
	if err := reader.header.checkPreceding(options); err != nil {
		return nil, err
	}
	reader.converters = make([]converter, len(reader.header.columns))
	format := newNumberFormat(reader.header.delimiter)
	for index, column := range reader.header.columns {
		// An export includes generated columns, which the table computes again.
		if column != nil && !column.Generated.IsSet() {
			reader.columns = append(reader.columns, column.Name)
			reader.converters[index] = newConverter(column.Type, options, format)
		}
	}
	return reader, nil
}

// Validate reports an option with an unknown value.
func (o ReadOptions) Validate() error {
	if !slices.Contains([]string{"", dayFirst, monthFirst}, o.DateOrder) {
		return fmt.Errorf("date order %q is neither %s nor %s", o.DateOrder, dayFirst, monthFirst)
	}
	if !slices.Contains([]string{"", ".", ","}, o.DecimalSeparator) {
		return fmt.Errorf(`decimal separator %q is neither "." nor ","`, o.DecimalSeparator)
	}
	_, err := o.newDecoder(bufio.NewReader(bytes.NewReader(nil)))
	return err
}

func (o ReadOptions) newDecoder(input *bufio.Reader) (transform.Transformer, error) {
	encoding, err := htmlindex.Get(cmp.Or(o.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("unknown encoding %q; use a name such as utf-8 or windows-1252", o.Encoding)
	}
	var decoder transform.Transformer = replacementMarker{encoding.NewDecoder()}
	if encoding == unicode.UTF8 {
		// The UTF-8 decoder would replace invalid bytes, which must be reported instead.
		decoder = transform.Nop
	}
	if start, _ := input.Peek(2); string(start) == "\xff\xfe" || string(start) == "\xfe\xff" {
		return replacementMarker{unicode.BOMOverride(transform.Nop)}, nil
	}
	return unicode.BOMOverride(decoder), nil
}

// replacementMarker turns the U+FFFD that a decoder writes for undecodable bytes into invalid UTF-8, which a field refuses.
type replacementMarker struct{ transform.Transformer }

func (m replacementMarker) Transform(decoded, encoded []byte, atEOF bool) (decodedCount, encodedCount int, err error) {
	decodedCount, encodedCount, err = m.Transformer.Transform(decoded, encoded, atEOF)
	copy(decoded, bytes.ReplaceAll(decoded[:decodedCount], []byte("\uFFFD"), []byte("\xff\xff\xff")))
	return decodedCount, encodedCount, err
}

// GetColumns returns the names of the columns that each record holds.
func (r *CSVReader) GetColumns() []string { return r.columns }

// GetHeaderLine returns the header's line. The lines above it were skipped as a title.
func (r *CSVReader) GetHeaderLine() int { return r.header.line }

// ReadRecords iterates over the rows below the header, except blank ones. An error ends the iteration.
func (r *CSVReader) ReadRecords() iter.Seq2[engine.Record, error] {
	return func(yield func(engine.Record, error) bool) {
		var record engine.Record
		for {
			err := r.records.scanRecord()
			if errors.Is(err, io.EOF) {
				return
			}
			if err == nil && countValues(r.records.fields) == 0 {
				continue
			}
			if err == nil {
				err = r.convertRecord(&record)
			}
			if !yield(record, err) || err != nil {
				return
			}
		}
	}
}

func (r *CSVReader) convertRecord(record *engine.Record) error {
	fields, line := r.records.fields, r.records.recordLine
	if err := r.checkFieldCount(fields, line); err != nil {
		return err
	}
	if r.repeatsHeader(fields) {
		return newFieldError(line, 0, "the row repeats the header; remove it, or change the case of a name in the header if it is data")
	}
	if fields[0] == (field{text: nullRowMarker}) && countValues(fields) == 1 {
		fields[0] = field{}
	}
	record.Number, record.Fields = line, record.Fields[:0]
	for index, convert := range r.converters {
		if convert == nil {
			continue
		}
		converted, err := convertField(fields[index], convert)
		if err != nil {
			return &Error{Number: line, Column: r.header.columns[index].Name, Err: err}
		}
		record.Fields = append(record.Fields, converted)
	}
	return nil
}

// minRepeatedNameCount is the number of columns from which a row of their names is no likely data.
const minRepeatedNameCount = 3

// repeatsHeader finds the start of a second file that was appended to the first, with or without its byte order mark.
func (r *CSVReader) repeatsHeader(fields []field) bool {
	return r.header.matchCount >= minRepeatedNameCount && slices.EqualFunc(fields, r.header.names, func(repeated field, name string) bool {
		return strings.TrimSpace(strings.TrimPrefix(repeated.text, "\uFEFF")) == strings.TrimSpace(name)
	})
}

func convertField(input field, convert converter) (engine.Field, error) {
	if input.isAbsent() {
		return engine.Field{IsNull: true}, nil
	}
	if !utf8.ValidString(input.text) {
		return engine.Field{}, errors.New(`the text is not UTF-8; save the file as "CSV UTF-8", or name its encoding with --encoding, such as windows-1252`)
	}
	return convert(input.text)
}

// checkFieldCount requires as many fields as the header has, even if the surplus is empty: an unquoted
// delimiter shifts the later values. The unnamed columns that spreadsheets pad a sheet with must be empty.
func (r *CSVReader) checkFieldCount(fields []field, line int) error {
	switch expected := len(r.header.names); {
	case len(fields) < expected:
		return newFieldError(line, len(fields), "the row ends after field %d of the header's %d", len(fields), expected)
	case len(fields) > expected:
		return newFieldError(line, expected, "the row has %d fields and the header has %d; a value that contains %q needs quotes",
			len(fields), expected, r.header.delimiter)
	}
	for index, name := range r.header.names {
		if name == "" && strings.TrimSpace(fields[index].text) != "" {
			return newFieldError(line, index, "the header names no column for this value")
		}
	}
	return nil
}
