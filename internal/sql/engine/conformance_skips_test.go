package engine

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// conformanceSkips lists, by reason, the names of the scripts, the queries and the expected errors that do not apply to
// meshdb.
var conformanceSkips = map[string][]string{
	"it expects go-mysql-server's own account, version or process list": {
		"SELECT CURRENT_user",
		"SHOW VARIABLES WHERE Variable_name > 'version' and variable_name like '%_%'",
		"show full processlist",
		"enum conversion with system variables",
	},
	"as in MySQL, the type of a described column has no COLLATE": {"DESCRIBE enumtest1;"},
	"as in MySQL, EXPLAIN gives NULL and not the text NULL":      {"explain select 1"},
	"a clause of ALTER TABLE can name a column that an earlier clause added": {
		"Error queries",
		"multi-alter ddl column errors",
		"variety of alter column statements in a single statement",
	},
	"as in MySQL, a view stores the columns that its * stands for": {
		"SHOW CREATE TABLE myview",
		"SHOW CREATE VIEW myview",
		"SHOW CREATE VIEW returns stored definition regardless of underlying object state",
	},
	"the database mysql is not listed, so that a dump of all databases omits it": {
		"SHOW DATABASES",
		"SHOW SCHEMAS",
	},
	"in MySQL, RAND with a constant seed returns a sequence": {
		"SELECT rand(10) FROM tab1 GROUP BY tab1.col1",
	},
	"in MySQL, JSON_TYPE of NULL is NULL": {
		`SELECT json_type(json_extract('{"a": 123}', null));`,
		`SELECT json_type(json_extract('{"a": 123}', '$.a', null));`,
	},
	"MySQL takes a qualified call for that of a stored function": {
		"SELECT v.abs(1) FROM v;",
	},
	"InnoDB's limit on the size of a row does not apply": {
		"multi alter with invalid schemas",
	},
	"a change of type that would round a value is refused": {
		"alter modify column type float to bigint",
	},
	"POW can differ between processors, so a generated column cannot use it": {
		"stored generated column with spaces",
		"virtual generated column with spaces",
	},
	"the two sides of a foreign key can have any types that compare alike": {
		"ALTER TABLE MODIFY COLUMN type change allowed when lengthening string",
		"ALTER TABLE MODIFY COLUMN type change not allowed",
		"ALTER TABLE MODIFY COLUMN type change only cares about foreign key columns",
		"CREATE TABLE Disallow TEXT/BLOB",
		"mixed int type foreign key tests",
		"datetime with foreign keys",
		"decimals with foreign keys",
		"timestamps with foreign keys",
	},
	"the two sides of a foreign key need the same collation or labels": {
		"May use different collations as long as the character sets are equivalent",
		"enums with foreign keys",
		"enums with foreign keys and joins",
		"set with foreign keys",
		"set with foreign keys and cascade",
	},
	"a foreign key gets hidden indexes on both sides where it needs them": {
		"ALTER TABLE ADD CONSTRAINT for different database",
		"Create foreign key onto primary key",
		"Indexes used by foreign keys can't be dropped",
		"Naming automatically created FK indexes",
		"Parent table index required",
		"Referenced index includes implicit primary key columns",
		"Reordered foreign key columns do not match",
		"indexes with prefix lengths are ignored for foreign keys",
	},
	"a cascade that returns to a deleted row does not count toward the depth limit": {
		"Cyclic 3-table delete cascade depth limit",
		"Self-referential delete cascade depth limit",
	},
	"a generated constraint name takes the lowest free number": {
		"foreign key naming",
	},
	"a cascade recomputes generated columns, so their inputs can have referential actions": {
		"stored generated column foreign keys",
	},
	"SUM of integers is a DECIMAL, as in MySQL": {
		"create table columns from aggregate functions",
		"create table with select preserves default",
	},
	"AVG of integers has four fractional digits, as in MySQL": {
		"select pk, first_value(pk) over (order by pk desc), lag(pk, 1) over (order by pk desc), count(pk) over(partition by v1 order by pk), " +
			"max(pk) over(partition by v1 order by pk desc), avg(v2) over (partition by v1 order by pk) from one_pk_three_idx order by pk",
	},
	"a DOUBLE is rounded half to even, and a DECIMAL without a scale has no fraction, as in MySQL": {
		"select round(5e29, -30)",
		"Ensure scale is not rounded when inserting to DECIMAL type through float64",
	},
	"COALESCE has the scale of its widest argument, as in MySQL": {
		"select coalesce(1, 0.0);",
	},
	"LOCATE follows the collation, as in MySQL": {
		"select id, locate('o', content) from test_strings order by id;",
		"select id, position('o' in content) from test_strings order by id;",
	},
	"a CHAR drops trailing spaces, as in MySQL": {
		"charset validation ASCII range tests",
	},
	"a TIME without a precision has no fraction": {
		"UNIX_TIMESTAMP function preserves trailing 0s",
	},
	"MariaDB gives meshdb's result": {
		"select 1 / 3 * 3 in (0.999999999);",
		"select 0 in (1/100000);",
		"select @@time_zone, NOW(6) = UTC_TIMESTAMP();",
		"SELECT date_add('9999-12-31:23:59:59.9999995', INTERVAL 0 day);",
		"select cast('2020-01-01 12:34:56.123456abc' as datetime(4));",
		"select cast('2020-01-01 12:34:56.123456abc' as datetime(5));",
		"select dayname(123), dayname('abc')",
		"select bit_count(binary 123456878901234567890);",
		"select cast(' 123 ' as signed);",
		"select cast(' 123 ' as unsigned);",
		"select '123433221e12343121231212' / 12;",
		"select '123433221e12343121231212' / 1;",
		"select cast('61232343e124312434' as double);",
	},
	"the LIMIT of a set operation in parentheses applies only there": {
		"with a(j) as (select 1), b(i) as (select 2) (select t1.j as k from a t1 join a t2 on t1.j = t2.j union select i from b order by k desc limit 1) " +
			"union select j from a;",
		"with a(j) as (select 1 union select 2 union select 3), b(i) as (select 2 union select 3) " +
			"(select t1.j as k from a t1 join a t2 on t1.j = t2.j union select i from b order by k desc limit 2) union select j from a;",
		"with a(j) as (select 1), b(i) as (select 2) (select j from a union select i from b order by j desc limit 1) union select j from a;",
	},
	"HAVING can read a column of a grouping expression, so that it can repeat the expression": {
		"insert into tab2(col2) select sin(col2) from tab2 group by 1 having col2 > 1;",
	},
	"a selected b'1010' is a binary string, as in MySQL": {
		"view with explicit column list supports various literal and expression types",
		"SELECT v.`b'1010'` FROM v;",
	},
	"it expects an error for a feature that meshdb has": {
		"warnings not yet implemented",
		"delete from with explicit target tables does not support triggers; retry with single table deletes",
	},
	"a plan names its aggregates by number": {
		"explain plan select count(*) from mytable",
	},
	"a SET is stored by its labels, so the empty label is the empty set": {
		"set with empty string",
	},
}

// differentErrorNumbers gives meshdb's error number for the statements where it is not go-mysql-server's.
var differentErrorNumbers = map[string]int{
	"select x from xy, uv join ab on x = a and u = -1;": 1146,
	"alter table t modify column i2 int unsigned":       1265,
	"SELECT -t0.c0 FROM t0;":                            1690,
}

var quotientPattern = regexp.MustCompile(`^select 1[.0]* / 3[.0]* = 0\.3+;`)

// findSkipReason returns "" unless name is listed, with any white space.
func findSkipReason(name string) string {
	name = strings.Join(strings.Fields(name), " ")
	if quotientPattern.MatchString(name) {
		return "as in MariaDB, a comparison rounds a quotient to its scale"
	}
	for reason, names := range conformanceSkips {
		if slices.Contains(names, name) {
			return reason
		}
	}
	return ""
}

func skipIfListed(t *testing.T, name string) {
	if reason := findSkipReason(name); reason != "" {
		t.Skip(reason)
	}
}

func skipByKeyword(t *testing.T, statements string) {
	for keyword, reason := range map[string]string{
		"auto_increment": "AUTO_INCREMENT columns are BIGINT and start at a random value",
		"global":         "it sets a variable of the process, which parallel tests share",
	} {
		if strings.Contains(strings.ToLower(statements), keyword) {
			t.Skip(reason)
		}
	}
}
