package mysql_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file generates each operator and function with operands of every type.

// operandColumn is a column of the table operands. Its values serve as literals too.
type operandColumn struct{ name, sqlType, values string }

var typedColumns = []operandColumn{
	{"tiny", "TINYINT", "-128|-1|0|1|2|24"},
	{"whole", "INT", "-3|0|1|2|93000|20240229|240301"},
	{"count", "INT UNSIGNED", "0|1|3|2024|20240229"},
	{"big", "BIGINT", "-9007199254741001|0|2|20240229120000|9007199254741001"},
	{"huge", "BIGINT UNSIGNED", "0|2|20240229|18446744073709551615"},
	{"exact", "DECIMAL(12,2)", "-0.50|0.00|1.00|1.50|2.25|20240229.00"},
	{"ratio", "DOUBLE", "-2.5e0|0e0|1e0|1.5e0|2.125e0|20240229e0"},
	{"single", "FLOAT", "-0.5e0|0e0|2e0|2.5e0"},
	{"word", "VARCHAR(30)", "''|'a'|'A'|'high'|'Åse é'|'1'|'1.5'|' 2'|'2x'|'-3'"},
	{"written", "VARCHAR(30)", "'2024-02-29'|'2024-3-1'|'20240229'|'2024-02-29 12:00:00'|'2023-12-31 23:59:59.5'"},
	{"folded", "VARCHAR(8) COLLATE utf8mb4_general_ci", "'a'|'A '|'HIGH'|'é'|'2'"},
	{"bytes", "VARBINARY(12)", "''|'a'|'1'|'2024-02-29'"},
	{"born", "DATE", "'1969-12-31'|'2023-01-01'|'2024-02-29'|'2024-03-01'|'2024-12-30'"},
	{"seen", "DATETIME", "'2024-02-29 00:00:00'|'2024-02-29 12:00:00'|'2021-01-03 23:59:59'"},
	{"taken", "DATETIME(3)", "'2024-02-29 00:00:00.000'|'2024-02-29 12:00:00.250'|'1999-12-31 09:30:00.125'"},
	{"stamp", "TIMESTAMP NULL", "'2024-02-29 12:00:00'|'2024-03-01 00:00:00'"},
	{"elapsed", "TIME", "'-01:00:00'|'00:00:00'|'00:00:02'|'09:30:00'|'100:00:00'"},
	{"lap", "TIME(2)", "'-00:00:01.25'|'00:00:01.00'|'12:00:00.25'"},
	{"season", "YEAR", "1999|2001|2024"},
	{"urgency", "ENUM('low','high','1')", "'low'|'high'"},
	{"flags", "SET('a','high','b')", "''|'a'|'high'|'a,b'"},
	{"bits", "BIT(7)", "0|1|2|65"},
}

func (g *generator) generateOperandSchema(hasIndexes bool) []string {
	const rowCount = 10
	statements := []string{"SET time_zone = '+00:00'", "CREATE TABLE operands (id INT PRIMARY KEY, " + joinMapped(typedColumns, ", ", func(defined operandColumn) string {
		if hasIndexes {
			return fmt.Sprintf("%s %s, KEY (%[1]s)", defined.name, defined.sqlType)
		}
		return defined.name + " " + defined.sqlType
	}) + ")"}
	for id := range rowCount {
		statements = append(statements, fmt.Sprintf("INSERT INTO operands VALUES (%d, %s)", id, joinMapped(typedColumns, ", ", func(filled operandColumn) string {
			return pickElement(g, strings.Split(filled.values+"|NULL", "|"))
		})))
	}
	return statements
}

// columnsByPlaceholder has the columns that can replace each placeholder of a template. The narrower ones leave out the
// types for which MariaDB contradicts itself, or has a date that meshdb cannot represent, such as 2024-00-00.
var columnsByPlaceholder = map[string]string{
	"{any}":      "tiny whole count big huge exact ratio single word written folded bytes born seen taken stamp elapsed lap urgency flags",
	"{number}":   "tiny whole count big huge exact ratio single word written folded bytes born seen taken stamp elapsed lap urgency flags season bits",
	"{plain}":    "tiny whole count big huge exact ratio single bits",
	"{signed}":   "tiny whole big exact ratio single word written bytes urgency",
	"{year}":     "season",
	"{integer}":  "tiny whole count huge season bits",
	"{count}":    "tiny single word folded urgency bits",
	"{date}":     "whole big word written bytes born seen taken stamp",
	"{duration}": "tiny elapsed lap",
	"{instant}":  "seen taken stamp",
	"{listed}":   "tiny whole count big huge exact ratio single word written folded bytes born seen taken stamp",
	"{time}":     "tiny whole written seen taken stamp born elapsed lap",
}

var conditionTemplates = strings.Split(`{any} = {any};{any} < {any};{any} >= {any};{any} <> {any};{any} <=> {any};{plain} = {plain};{plain} < {plain};{year} = {integer};{year} < {integer};`+
	`{any} IN ({any}, {any});{any} NOT IN ({any}, {any});{any} BETWEEN {any} AND {any};({any}, 1) = ({any}, 1);{any} LIKE {any};`+
	`{number} AND {number};{number} OR {number};{number} XOR {number};NOT {number};{number} IS TRUE;{number}`, ";")

var valueTemplates = map[string]string{
	"arithmetic": `{number} + {number};{signed} - {number};{plain} - {plain};{number} * {number};{number} / {number};{plain} DIV {count};1 + {number} % {number};-{number};
		{number} & {number};{number} | {number};{number} ^ {number};{number} >> {count};~{number};ABS({number});SIGN({number});FLOOR({plain});CEIL({plain});
		ROUND({plain});ROUND({plain} + 0.0, {count});TRUNCATE({plain}, 1);TRUNCATE({plain}, -1);SQRT({number});POW({count}, 2);BIT_COUNT({number});FORMAT({plain}, 1)`,
	"choice": `COALESCE({any}, {any});IFNULL({any}, {any});IF({number}, {any}, {any});CASE WHEN {number} THEN {any} ELSE {any} END;NULLIF({any}, {any});
		CASE {any} WHEN {any} THEN 1 ELSE 0 END;GREATEST({listed}, {listed});GREATEST({duration}, {any});LEAST({plain}, {plain})`,
	"cast": `CAST({number} AS SIGNED);CAST({number} AS UNSIGNED);CAST({number} AS DECIMAL(20,1));CAST({number} AS DECIMAL);CAST({number} AS DOUBLE);
		CAST({any} AS CHAR);CAST({any} AS CHAR(3));CAST({any} AS BINARY);CAST({date} AS DATE);CAST({date} AS DATETIME);CAST({date} AS DATETIME(2));
		CAST({time} AS TIME);CAST({time} AS TIME(1))`,
	"string": `CONCAT({any}, '|', {any});CONCAT_WS('|', {any}, {any});LENGTH({any});CHAR_LENGTH({any});UPPER({any});LOWER({any});TRIM({any});
		TRIM(LEADING {any} FROM {any});LEFT({any}, {count});RIGHT({any}, {count});SUBSTRING({any}, {count});SUBSTR({any}, {count}, {count});REVERSE({any});
		REPEAT({any}, {count});LPAD({any}, {count}, 'xé');RPAD({any}, {count}, 'x');REPLACE({any}, '2', '|');LOCATE({any}, {any});INSTR({any}, '2');
		SUBSTRING_INDEX({any}, '2', {count});INSERT({any}, {count}, {count}, '|');STRCMP({any}, {any});FIND_IN_SET({any}, {any});ASCII({any});ORD({any});
		HEX({any});MD5({any});SHA1({any});CRC32({any});TO_BASE64({any});ELT({count}, {any}, {any});FIELD({plain}« + 0.0», {plain}, {plain});SPACE({count});
		{any} REGEXP '^[[:alpha:]]|2$';REGEXP_INSTR({any}, '[e2]');REGEXP_REPLACE({any}, '[a2]', '|');BIN({plain});OCT({plain});CONV({count}, 10, 16);
		MAKE_SET({count}, 'a', {any});QUOTE({any});BIT_LENGTH({any})`,
	"date": `YEAR({date});MONTH({date});DAY({date});DAYOFMONTH({date});QUARTER({date});DAYOFWEEK({date});WEEKDAY({date});DAYOFYEAR({date});DAYNAME({date});
		MONTHNAME({date});LAST_DAY({date});TO_DAYS({date});TO_SECONDS({date});WEEK({date});WEEK({date}, {count});YEARWEEK({date}, {count});WEEKOFYEAR({date});
		DATE({date});DATEDIFF({date}, {date});TIMESTAMPDIFF(MONTH, {date}, {date});TIMESTAMPDIFF(HOUR, {date}, {date});TIMESTAMP({date});
		DATE_FORMAT({date}, '%a %b %c %D %d %e %f %H %h %i %j %k %l %M %m %p %r %S %T %U %u %V %v %W %w %X %x %Y %y %%');
		{date} + INTERVAL {count} DAY;{date} - INTERVAL {count} MONTH;{date} + INTERVAL {count} SECOND;DATE_SUB({date}, INTERVAL '1 2:3' DAY_MINUTE);
		{date} + INTERVAL '-1-2' YEAR_MONTH;ADDDATE({date}, {count});TIMESTAMPADD(MINUTE, {count}, {date});EXTRACT(YEAR_MONTH FROM {date});
		EXTRACT(WEEK FROM {instant});MAKEDATE(2024, {count});FROM_DAYS(739000 + {count});PERIOD_ADD(202402, {count});PERIOD_DIFF(202402, 9900 + {count});
		UNIX_TIMESTAMP({instant});FROM_UNIXTIME(1700000000 + {count});CONVERT_TZ({date}, '+00:00', '+01:30')`,
	"time": `HOUR({time});MINUTE({time});SECOND({time});MICROSECOND({time});TIME({time});TIME_TO_SEC({time}) DIV 1;SEC_TO_TIME({plain});TIMEDIFF({instant}, {instant});
		TIMEDIFF({time}, {duration});ADDTIME({time}, {duration});SUBTIME({time}, '1:30:00.5');MAKETIME({count}, {count}, {count});TIME_FORMAT({time}, '%H %h %i %s %f %p %T');
		EXTRACT(MINUTE_SECOND FROM {instant});EXTRACT(DAY_HOUR FROM {duration});TIMESTAMP({date}, {duration})`,
}

// fillTemplate replaces the first placeholder by a column of the first of tables, and each other by a literal or a column
// of the last.
func (g *generator) fillTemplate(template string, tables ...string) string {
	isFirst := true
	return placeholderPattern.ReplaceAllStringFunc(strings.TrimSpace(template), func(placeholder string) string {
		name := pickElement(g, strings.Fields(columnsByPlaceholder[placeholder]))
		if isFirst {
			isFirst = false
			return tables[0] + "." + name
		} else if g.drawOneIn(3) {
			values := typedColumns[slices.IndexFunc(typedColumns, func(candidate operandColumn) bool { return candidate.name == name })].values
			return "(" + pickElement(g, strings.Split(values, "|")) + ")"
		}
		return tables[len(tables)-1] + "." + name
	})
}

func listOperandForms() []queryForm {
	newForm := func(name, query string, templates []string, tables ...string) queryForm {
		return queryForm{name, func(g *generator) statement {
			return statement{text: fmt.Sprintf(query, g.fillTemplate(pickElement(g, templates), tables...))}
		}}
	}
	forms := []queryForm{
		newForm("typed comparison", "SELECT id, %s FROM operands x", conditionTemplates, "x"),
		newForm("typed filter", "SELECT id FROM operands x WHERE «IF(»%s«, 1, 0)»", conditionTemplates, "x"),
		newForm("typed join", "SELECT x.id, y.id FROM operands x JOIN operands y ON «IF(»%s«, 1, 0)»", conditionTemplates, "x", "y"),
		newForm("typed subquery", "SELECT id FROM operands x WHERE %s", []string{
			"{listed} IN (SELECT {listed} FROM operands y)", "{listed} NOT IN (SELECT {listed} FROM operands y WHERE id < 2)",
			"{listed} < «COALESCE(»(SELECT {listed} FROM operands y WHERE id = 1)«)»", "EXISTS (SELECT 1 FROM operands y WHERE {any} = {any})",
		}, "x", "y"),
		newForm("typed set", "%s", []string{"SELECT id, {any} FROM operands x UNION ALL SELECT id, {any} FROM operands y"}, "x", "y"),
		newForm("typed aggregate", "SELECT %s FROM operands x GROUP BY id %% 3", []string{
			"SUM({number})", "AVG({plain})", "SUM(DISTINCT {plain})", "COUNT(DISTINCT {any})", "UPPER(TRIM(MAX({any})))", "BIT_OR({plain})",
			"GROUP_CONCAT({any} ORDER BY id)", "STD({count})",
		}, "x"),
	}
	for _, name := range slices.Sorted(maps.Keys(valueTemplates)) {
		forms = append(forms, newForm("typed "+name, "SELECT id, %s FROM operands x", strings.Split(valueTemplates[name], ";"), "x"))
	}
	return forms
}
