package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/hooks"
	"meshdb/internal/sql/backend"
)

// This file is the allow-list of the system variables that SET can change. go-mysql-server accepts any of MySQL's, and
// reads few. A name that ends in an underscore is a prefix.

var implementedVariables = strings.Fields(`
	mesh_ autocommit foreign_key_checks unique_checks group_concat_max_len sql_mode sql_safe_updates sql_select_limit time_zone
	character_set_client character_set_connection character_set_results character_set_server collation_connection collation_server
	transaction_isolation tx_isolation transaction_read_only tx_read_only auto_increment_increment auto_increment_offset
	disable_merge_join show_external_procedures strict_mysql_compatibility`)

// neutralVariables tune, time or log what this server does differently. With any value of theirs, a statement has MySQL's
// result or fails. Drivers and dumps set many.
var neutralVariables = strings.Fields(`
	binlog_ gtid_ histogram_ innodb_ myisam_ net_ optimizer_ query_cache_ session_track_ slow_query_ general_log_
	big_tables bulk_insert_buffer_size character_set_database character_set_filesystem check_constraint_checks collation_database
	connect_timeout cte_max_recursion_depth default_storage_engine default_tmp_storage_engine eq_range_index_dive_limit general_log
	information_schema_stats_expiry interactive_timeout join_buffer_size key_buffer_size lc_messages lock_wait_timeout log_output
	long_query_time low_priority_updates max_allowed_packet max_error_count max_execution_time max_heap_table_size
	max_join_size max_length_for_sort_data max_seeks_for_key max_sort_length max_sp_recursion_depth range_optimizer_max_mem_size read_buffer_size read_rnd_buffer_size
	sort_buffer_size sql_big_selects sql_buffer_result sql_log_bin sql_log_off sql_notes sql_quote_show_create sql_warnings
	table_open_cache thread_cache_size tmp_table_size wait_timeout`)

// variableSynonyms gives the other name of each session variable that has two.
var variableSynonyms = map[string]string{
	"transaction_isolation": "tx_isolation", "tx_isolation": "transaction_isolation",
	readOnlyVariable: "tx_read_only", "tx_read_only": readOnlyVariable,
}

// refusedModes gives an alternative to each member of sql_mode that would change a result, and is not implemented.
var refusedModes = map[string]string{
	"HIGH_NOT_PRECEDENCE":      "use parentheses",
	"NO_BACKSLASH_ESCAPES":     "double each backslash, or use parameters",
	"NO_UNSIGNED_SUBTRACTION":  "CAST the operands AS SIGNED",
	"PAD_CHAR_TO_FULL_LENGTH":  "use RPAD",
	"TIME_TRUNCATE_FRACTIONAL": "CAST the value",
}

func isListedVariable(name string) bool {
	return slices.ContainsFunc(slices.Concat(implementedVariables, neutralVariables), func(listed string) bool {
		return listed == name || strings.HasSuffix(listed, "_") && strings.HasPrefix(name, listed)
	})
}

// restrictVariables makes each variable that is not listed refuse any value but its initial one.
func restrictVariables() {
	for name, initial := range sql.SystemVariables.GetAllGlobalVariables() {
		found, _, _ := sql.SystemVariables.GetGlobal(name)
		variable, isMySQL := found.(*sql.MysqlSystemVariable)
		if !isMySQL || !variable.Dynamic || isListedVariable(name) {
			continue
		}
		if converted, _, err := variable.Type.Convert(context.Background(), initial); err == nil {
			initial = converted
		}
		hooks.SetVariableValidator(name, func(_ *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
			if fmt.Sprint(setting.Val) == fmt.Sprint(initial) || name == "lc_time_names" && setting.Val == "en_US" {
				return nil
			}
			return backend.NewUnsupportedError("changing the variable "+name, "it would have no effect; leave it at its default")
		})
	}
	refuseMembers("transaction_isolation", map[string]error{"SERIALIZABLE": errSerializable})
	refuseMembers("tx_isolation", map[string]error{"SERIALIZABLE": errSerializable})
	hooks.AddSetMembers("sql_mode", "NO_KEY_OPTIONS", "NO_TABLE_OPTIONS", "NO_FIELD_OPTIONS") // mariadb-dump --skip-opt sets them; SHOW CREATE TABLE stays complete
	modeRefusals := map[string]error{}
	for mode, alternative := range refusedModes {
		modeRefusals[mode] = backend.NewUnsupportedError(mode, alternative)
	}
	refuseMembers("sql_mode", modeRefusals)
	hooks.SetVariableValidator("tx_read_only", func(_ *sql.Context, scope sql.SystemVariableScope, setting sql.SystemVarValue) error {
		if !scope.IsSessionOnly() && setting.Val != int8(0) {
			return backend.NewUnsupportedError("SET GLOBAL tx_read_only", "set "+readOnlyVariable)
		}
		return nil
	})
}

var errSerializable = backend.NewUnsupportedError("the isolation level SERIALIZABLE",
	"use REPEATABLE READ, and SELECT ... FOR UPDATE for the rows that a write depends on")

// refuseMembers makes an enumeration or set variable refuse the members that go-mysql-server would accept and then ignore.
func refuseMembers(name string, refusals map[string]error) {
	variable, _, _ := sql.SystemVariables.GetGlobal(name)
	hooks.SetVariableValidator(name, func(ctx *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
		text, err := variable.GetType().SQL(ctx, nil, setting.Val)
		for member := range strings.SplitSeq(text.ToString(), ",") {
			if refusal := refusals[member]; refusal != nil {
				return refusal
			}
		}
		return err
	})
}
