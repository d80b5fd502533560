package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"
)

func TestVariableWithoutEffectIsRefused(t *testing.T) {
	session := newTestNode(t).root
	for _, assignment := range []string{
		"completion_type = 1", "default_week_format = 3", "div_precision_increment = 8", "timestamp = 1000000000", "last_insert_id = 5",
		"insert_id = 5", "lc_time_names = 'nb_NO'", "sql_require_primary_key = 1", "sql_auto_is_null = 1",
		"sql_mode = 'STRICT_ALL_TABLES,HIGH_NOT_PRECEDENCE'", "sql_mode = 'PAD_CHAR_TO_FULL_LENGTH'", "GLOBAL read_only = 1",
		"GLOBAL super_read_only = 1", "GLOBAL offline_mode = 1", "GLOBAL require_secure_transport = 1", "GLOBAL max_connections = 1",
		"GLOBAL tx_read_only = 1", "GLOBAL div_precision_increment = 8",
	} {
		session.requireError("SET "+assignment, mysql.ERNotSupportedYet)
	}
	session.execute("SET completion_type = 'NO_CHAIN', div_precision_increment = DEFAULT, sql_auto_is_null = 0, lc_time_names = 'en_US', " +
		"net_write_timeout = 600, wait_timeout = 2147483, sql_notes = 0, information_schema_stats_expiry = 0, GLOBAL read_only = OFF")
}

func TestListedVariablesExist(t *testing.T) {
	for _, name := range append(implementedVariables, neutralVariables...) {
		_, _, exists := sql.SystemVariables.GetGlobal(name)
		require.True(t, exists || strings.HasSuffix(name, "_"), name)
	}
}

func TestVariableSynonymsAgree(t *testing.T) {
	session := newVisitsSession(t)
	session.requireError("SET SESSION tx_read_only = 1; DELETE FROM t", 1792)
	session.requireRows("SET SESSION TRANSACTION READ WRITE, ISOLATION LEVEL READ COMMITTED; SELECT @@tx_read_only, @@tx_isolation", "0 READ-COMMITTED")
}

func TestNoZeroDateMode(t *testing.T) {
	session := newVisitsSession(t)
	session.execute("UPDATE t SET day = '0000-00-00' WHERE id = 1")
	for _, mode := range []string{"STRICT_ALL_TABLES,NO_ZERO_DATE", "TRADITIONAL"} {
		session.execute("SET sql_mode = '" + mode + "'; UPDATE t SET n = n + 1")
		session.requireError("INSERT INTO t (id, day) VALUES (9, '0000-00-00')", mysql.ERTruncatedWrongValue)
		session.requireError("INSERT INTO t (id, day) SELECT 9, day FROM t WHERE id = 1", mysql.ERTruncatedWrongValue)
		session.requireError("UPDATE t SET day = '0000-00-00'", mysql.ERTruncatedWrongValue)
	}
}

func TestMaximumSelectLimitIsNoLimit(t *testing.T) {
	newVisitsSession(t).requireRows("SET sql_select_limit = 18446744073709551615; SELECT id FROM t", "1", "2", "3")
}
