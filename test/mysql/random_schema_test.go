package mysql_test

import (
	"fmt"
	"strings"
)

// domain is a column type with literals for it. The sets are small, so that conditions and joins match.
type domain struct {
	sqlType string
	// family is equal for domains that are compared with each other.
	family string
	// values fit the type; bounds are also compared with it, but are out of its range or of another type.
	values, bounds []string
}

func newDomain(sqlType, family, values, bounds string) *domain {
	return &domain{sqlType, family, strings.Split(values, ","), strings.Split(bounds, ",")}
}

const (
	numberFamily = "number"
	// keyBounds lacks '1.5' and 2.5e0, which MariaDB 10.11 rounds to look them up in an index of integers.
	keyBounds    = "-129,128,256,-1,1.5,2.0,-0.5,3e0,'2',2147483648,-2147483649,4294967296"
	numberBounds = keyBounds + ",'1.5',2.5e0"
	textValues   = "'','a','A','ab','Ab','abc','b','B','é','e','a%','a_c','z'"
	textBounds   = "'aa','abcdefghijk','AB','c','É','zz'"
	paddedValues = ",' ','a ','A  ','a\t','a \t','a b'"
	paddedBounds = ",'ab ','a           ','\t'"
	timeBounds   = "'2024-02-29 12:00:00','2024-02-29 00:00:00.5','2024-03-01','2024-2-29','1000-01-01','9999-12-31 23:59:59',DATE '2024-02-29',TIMESTAMP '2024-02-29 12:00:00'"
)

var (
	keyDomain      = newDomain("INT", numberFamily, "1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16", keyBounds)
	intDomain      = newDomain("INT", numberFamily, "-3,0,1,2,3,4,5,7", keyBounds)
	tinyDomain     = newDomain("TINYINT", numberFamily, "-128,-1,0,1,2,127", numberBounds)
	unsignedDomain = newDomain("INT UNSIGNED", numberFamily, "0,1,2,3,255,4294967295", numberBounds)
	decimalDomain  = newDomain("DECIMAL(6,2)", numberFamily, "-9999.99,-0.5,0,1,1.5,2,2.25,9999.99", numberBounds+",1.499,1.501,10000")
	doubleDomain   = newDomain("DOUBLE", numberFamily, "-2.5,0,1,1.5,2,1024.125", numberBounds)
	// Only exact literals: MySQL compares BIGINT with text or DOUBLE as DOUBLE, and MariaDB as DECIMAL.
	bigDomain = newDomain("BIGINT", "big", "-9223372036854775807,-1,0,2,9007199254740992,9007199254740993,9223372036854775807",
		"9223372036854775808,-9223372036854775809,18446744073709551615,1.5,9007199254740992.5")
	hugeDomain = newDomain("BIGINT UNSIGNED", "big", "0,2,9007199254740993,9223372036854775808,18446744073709551614,18446744073709551615",
		"-1,18446744073709551616,1.5,9223372036854775807")
	textDomain     = newDomain("VARCHAR(8)", "text", textValues+",'a ','😀'", textBounds)
	longTextDomain = newDomain("TEXT", "text", textValues, textBounds)
	collatedDomain = newDomain("VARCHAR(8) COLLATE utf8mb4_general_ci", "collated", textValues+paddedValues, textBounds+paddedBounds)
	unicodeDomain  = newDomain("VARCHAR(8) COLLATE "+defaultCollation, "unicode", textValues+paddedValues+",'ß','ss','æ','ae'", textBounds+paddedBounds+",'SS','s'")
	paddedDomain   = newDomain("VARCHAR(8) COLLATE utf8mb4_bin", "padded", "'','a','A','ab'"+paddedValues, textBounds+paddedBounds)
	fixedDomain    = newDomain("CHAR(4)", "text", "'','a','a ','ab','b  '", textBounds+paddedBounds)
	binaryDomain   = newDomain("VARBINARY(4)", "binary", "x'',x'00',x'0000',x'61',x'6100',x'41',x'ff',x'ffff'", "'a','ab',x'ffffffffff',x'01'")
	dateDomain     = newDomain("DATE", "time", "'1969-12-31','2024-02-28','2024-02-29','2024-03-01','9999-12-31'", timeBounds)
	datetimeDomain = newDomain("DATETIME(3)", "time",
		"'1969-12-31 23:59:59.999','2024-02-29','2024-02-29 00:00:00.5','2024-02-29 12:00:00','2024-03-01'", timeBounds+",'2024-02-29 00:00:00.5001'")
	durationDomain = newDomain("TIME", "duration", "'-01:00:00','00:00:00','09:30:00','12:00:00','100:00:00'", "'09:30:01','9:30:00','838:59:59'")
	yearDomain     = newDomain("YEAR", "year", "1901,2000,2024,2155", "1900,2023,2156")
	enumDomain     = newDomain("ENUM('low','high','urgent')", "enum", "'low','high','urgent'", "'other','m'")
)

type column struct {
	name string
	*domain
	isNullable bool
}

type table struct {
	name           string
	keyColumnCount int // the primary key is the first columns
	columns        []column
	// constraints are clauses of ALTER TABLE.
	constraints []string
}

// tables lists parents before their children.
var tables = []table{
	{"patients", 1, []column{
		{"id", keyDomain, false}, {"code", collatedDomain, true}, {"name", textDomain, false}, {"age", intDomain, true}, {"born", dateDomain, true},
	},
		[]string{
			"ADD UNIQUE (code)", "MODIFY name VARCHAR(8) NOT NULL", "ADD INDEX (name, age)",
			"ADD INDEX (born)", "ADD CONSTRAINT age_range CHECK (age >= 0)",
		}},
	{"visits", 1, []column{
		{"id", keyDomain, false}, {"patient_id", keyDomain, false},
		{"slot", intDomain, true}, {"fee", decimalDomain, true}, {"label", collatedDomain, true},
	},
		[]string{"MODIFY patient_id INT NOT NULL", "ADD UNIQUE (patient_id, slot)", "ADD INDEX (fee)", "ADD INDEX (label, fee)",
			"ADD FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE"}},
	{"notes", 2, []column{
		{"tag", collatedDomain, false}, {"line", intDomain, false},
		{"visit_id", keyDomain, true}, {"body", longTextDomain, true}, {"score", intDomain, true},
	},
		[]string{"ADD INDEX (body(2))", "ADD FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE SET NULL"}},
	{"readings", 1, []column{
		{"id", keyDomain, false}, {"tiny", tinyDomain, true}, {"total", unsignedDomain, true},
		{"big", bigDomain, true}, {"huge", hugeDomain, true}, {"ratio", doubleDomain, true},
	},
		[]string{"ADD INDEX (tiny, total)", "ADD INDEX (total)", "ADD INDEX (big)", "ADD INDEX (huge)", "ADD INDEX (ratio)"}},
	{"samples", 1, []column{
		{"id", keyDomain, false}, {"digest", binaryDomain, true}, {"taken", datetimeDomain, true},
		{"elapsed", durationDomain, true}, {"season", yearDomain, true}, {"urgency", enumDomain, true},
	},
		[]string{"ADD INDEX (digest)", "ADD INDEX (taken)", "ADD INDEX (elapsed)", "ADD INDEX (season)", "ADD INDEX (urgency, taken)"}},
	{"codes", 2, []column{
		{"code", paddedDomain, false}, {"id", intDomain, false},
		{"synonym", paddedDomain, true}, {"unit", fixedDomain, true}, {"label", collatedDomain, true},
	},
		[]string{"ADD INDEX (synonym(2))", "ADD INDEX (unit)", "ADD UNIQUE (label, id)", "ADD CONSTRAINT other_code CHECK (synonym <> code)"}},
	{"surnames", 2, []column{
		{"surname", unicodeDomain, false}, {"id", intDomain, false}, {"maiden", unicodeDomain, true}, {"spelling", unicodeDomain, true},
	},
		[]string{"ADD INDEX (spelling)", "ADD UNIQUE (maiden, id)"}},
}

func listNames(columns []column) string {
	return joinMapped(columns, ", ", func(listed column) string { return listed.name })
}

func joinMapped[Element any](elements []Element, separator string, format func(Element) string) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = format(element)
	}
	return strings.Join(texts, separator)
}

func (t table) getKeyColumns() []column { return t.columns[:t.keyColumnCount] }

// createTables creates the tables with nullable columns and no index, except optionally the primary key.
func (s *session) createTables(hasPrimaryKeys bool) {
	isMariaDB := strings.Contains(s.queryText("SELECT VERSION()"), "MariaDB")
	for _, created := range tables {
		definitions := joinMapped(created.columns, ", ", func(defined column) string { return defined.name + " " + defined.sqlType })
		if isMariaDB {
			definitions = strings.ReplaceAll(definitions, defaultCollation, mariaDBDefaultCollation)
		}
		if hasPrimaryKeys {
			definitions += ", PRIMARY KEY (" + listNames(created.getKeyColumns()) + ")"
		}
		s.execute(fmt.Sprintf("CREATE TABLE %s (%s)", created.name, definitions))
	}
}

// addConstraints adds the constraints and, if hasIndexes is set, the indexes that enforce nothing.
func (s *session) addConstraints(hasIndexes bool) {
	for _, altered := range tables {
		for _, clause := range altered.constraints {
			if hasIndexes || !strings.HasPrefix(clause, "ADD INDEX") {
				s.execute("ALTER TABLE " + altered.name + " " + clause)
			}
		}
	}
}
