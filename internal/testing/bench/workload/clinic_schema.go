package workload

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// clinicTableDefinitions has a line for each table: name, rows at scale 1, key style (uuid, int or
// composite), parent table or "-", and columns as name:kind or name>referenced_table. The one table with
// 0 rows takes the rest of baseRowCount. Lookup tables come before patients.
//
//go:embed clinic_tables.txt
var clinicTableDefinitions string

const (
	baseRowCount     = 3_000_000
	patientTableName = "patients"

	kindParent    = "parent"
	kindReference = "reference"
	kindScope     = "scope"
	kindOptional  = "optional"
	kindCount     = "count"
	kindStart     = "start"
	kindEnd       = "end"

	keyUUID      = "uuid"
	keyComposite = "composite"
)

var sqlTypes = map[string]string{
	keyUUID: "CHAR(36)", "int": "BIGINT", KindUnique: "VARCHAR(24)", "label": "VARCHAR(100)", "name": "VARCHAR(100)",
	"address": "VARCHAR(200)", "phone": "VARCHAR(20)", "unit": "VARCHAR(12)", "state": "VARCHAR(16)", "urgency": "VARCHAR(16)",
	KindText: "VARCHAR(500)", kindOptional: "VARCHAR(500)", "paragraph": "TEXT", "date": "DATE", kindStart: "DATE", kindEnd: "DATE",
	"timestamp": "DATETIME", kindCount: "INT", "integer": "INT", "real": "REAL", "money": "DECIMAL(10,2)",
}

// clinicTable is a Table with what the generator needs to fill it.
type clinicTable struct {
	*Table
	index    int
	keyStyle string
	parent   *clinicTable
	// parentPosition is the position of the column that refers to parent.
	parentPosition   int
	mutablePositions []int
	// firstRow is the index of the table's first base row in generator.rows.
	firstRow rowIndex
}

func (t *clinicTable) isPatientData() bool { return t.parent != nil || t.Name == patientTableName }

func (t *clinicTable) findKind(kind string) int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Kind == kind })
}

func scaleCount(count int, scale float64) int { return max(1, int(float64(count)*scale+0.5)) }

func parseClinicTables(options ClinicOptions) (tables []*clinicTable, byName map[string]*clinicTable) {
	byName = make(map[string]*clinicTable)
	var remainderTable *clinicTable
	remainingRowCount := scaleCount(baseRowCount, options.Scale)
	for line := range strings.Lines(clinicTableDefinitions) {
		fields := strings.Fields(line)
		table := &clinicTable{Table: &Table{Name: fields[0]}, index: len(tables), keyStyle: fields[2], parent: byName[fields[3]]}
		if rowCount, _ := strconv.Atoi(fields[1]); rowCount == 0 {
			remainderTable = table
		} else {
			table.RowCount = max(3, scaleCount(rowCount, options.Scale))
			if table.Name == clinicTableName && options.ScopeCount > 0 {
				table.RowCount = options.ScopeCount
			}
			remainingRowCount -= table.RowCount
		}
		table.addKeyColumns()
		for _, definition := range fields[4:] {
			table.addColumn(definition, options.ScopeCount > 0)
		}
		tables, byName[table.Name] = append(tables, table), table
	}
	remainderTable.RowCount = remainingRowCount
	return tables, byName
}

func (t *clinicTable) addKeyColumns() {
	if t.keyStyle != keyComposite {
		t.Columns = append(t.Columns, Column{Name: "id", Type: sqlTypes[t.keyStyle], Kind: KindPrimaryKey})
	}
	if t.parent != nil {
		t.parentPosition = len(t.Columns)
		t.Columns = append(t.Columns, Column{
			Name: "parent_id", Type: t.parent.Columns[0].Type, Kind: kindParent, References: t.parent.Name, Cascades: true,
		})
	}
	if t.keyStyle == keyComposite {
		t.Columns[0].Kind = KindPrimaryKey
		t.Columns = append(t.Columns, Column{Name: "line_number", Type: sqlTypes["int"], Kind: KindPrimaryKey})
	}
}

func (t *clinicTable) addColumn(definition string, hasScopes bool) {
	var column Column
	if name, referenced, isReference := strings.Cut(definition, ">"); isReference {
		column = Column{Name: name, Type: sqlTypes["int"], Kind: kindReference, References: referenced}
		if hasScopes && name == ClinicColumnName && t.isPatientData() {
			column.Kind = kindScope
		}
	} else {
		column.Name, column.Kind, _ = strings.Cut(definition, ":")
		column.Type = sqlTypes[column.Kind]
	}
	if column.Kind == kindEnd {
		column.AtLeast = t.Columns[t.findKind(kindStart)].Name
	}
	if column.Kind != KindUnique && column.Kind != kindScope {
		t.mutablePositions = append(t.mutablePositions, len(t.Columns))
	}
	t.Columns = append(t.Columns, column)
}

func (t *clinicTable) formatCreateStatement(collation string) string {
	var definitions, keyNames, constraints []string
	for _, column := range t.Columns {
		definition := fmt.Sprintf("`%s` %s", column.Name, column.Type)
		if column.Kind != kindOptional {
			definition += " NOT NULL"
		}
		definitions = append(definitions, definition)
		switch column.Kind {
		case KindPrimaryKey:
			keyNames = append(keyNames, column.Name)
		case KindUnique:
			constraints = append(constraints, fmt.Sprintf("UNIQUE (%s)", column.Name))
		case kindCount:
			constraints = append(constraints, fmt.Sprintf("CHECK (%s > 0)", column.Name))
		case kindEnd:
			constraints = append(constraints, fmt.Sprintf("CHECK (%s >= %s)", column.Name, column.AtLeast))
		}
		if column.References != "" {
			constraint := fmt.Sprintf("FOREIGN KEY (%s) REFERENCES `%s` (id)", column.Name, column.References)
			if column.Cascades {
				constraint += " ON DELETE CASCADE"
			}
			constraints = append(constraints, constraint)
		}
	}
	definitions = append(definitions, "PRIMARY KEY ("+strings.Join(keyNames, ", ")+")")
	return fmt.Sprintf("CREATE TABLE `%s` (%s) COLLATE=%s;\n", t.Name, strings.Join(append(definitions, constraints...), ", "), collation)
}
