package api

import (
	"iter"

	"meshdb/internal/app/tabular"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/engine"
)

// importedFile is the body of an import. Its reader refuses the values that the column types of table would round.
type importedFile struct {
	*tabular.CSVReader
	table       *schema.Table
	recordCount int
}

// readRecords counts the records. It ends with an error if findTable then returns other column types, under which the load can have
// converted them.
func (f *importedFile) readRecords(findTable func() (*schema.Table, error)) iter.Seq2[engine.Record, error] {
	return func(yield func(engine.Record, error) bool) {
		for record, err := range f.ReadRecords() {
			if f.recordCount++; !yield(record, err) || err != nil {
				return
			}
		}
		current, err := findTable()
		if err == nil {
			err = f.checkColumnTypes(current)
		}
		if err != nil {
			yield(engine.Record{}, err)
		}
	}
}

func (f *importedFile) checkColumnTypes(current *schema.Table) error {
	for _, name := range f.GetColumns() {
		if column := current.GetColumn(name); column == nil || column.Type.String() != f.table.GetColumn(name).Type.String() {
			return classRefused.newError("column %s of table %s changed during the import, and nothing was stored; run it again", name, f.table.Name)
		}
	}
	return nil
}
