package expression

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ErrNotDeterministic reports an expression that two nodes could evaluate differently.
var ErrNotDeterministic = errors.New("the expression could evaluate differently on two nodes")

// pureFunctions depend only on their arguments. Listing these, rather than the others, refuses a
// function that a later go-mysql-server adds. Logarithms, exponentials and trigonometry are absent
// because their last bit depends on the processor, and STR_TO_DATE because %j uses the local time zone.
var pureFunctions = strings.Fields(`
	abs bit_count ceil ceiling conv crc32 floor greatest least mod pi round sign sqrt truncate
	coalesce if ifnull isnull nullif
	ascii bin bit_length char_length character_length concat concat_ws elt export_set field find_in_set
	from_base64 hex insert instr lcase left length locate lower lpad ltrim make_set md5 mid oct
	octet_length ord position quote repeat replace reverse right rpad rtrim sha sha1 sha2 soundex space strcmp
	substr substring substring_index to_base64 ucase unhex upper
	regexp_instr regexp_like regexp_replace regexp_substr
	bin_to_uuid is_uuid uuid_to_bin
	inet_aton inet_ntoa inet6_aton inet6_ntoa is_ipv4 is_ipv4_compat is_ipv4_mapped is_ipv6
	json_array json_array_append json_array_insert json_contains json_contains_path json_depth
	json_extract json_insert json_keys json_length json_merge_patch json_merge_preserve json_object
	json_overlaps json_pretty json_quote json_remove json_replace json_set json_type json_unquote
	json_valid json_value
	point linestring polygon st_srid st_x st_y st_latitude st_longitude
	hour microsecond minute second time time_format time_to_sec timediff
	addtime subtime maketime sec_to_time period_add period_diff`)

// dateFunctions are pure, except that they complete a TIME with today's date.
var dateFunctions = strings.Fields(`
	adddate date date_add date_format date_sub datediff day dayname dayofmonth dayofweek dayofyear
	from_days last_day month monthname quarter subdate timestamp to_days week weekday
	makedate to_seconds weekofyear year yearweek`)

// checkFunctions refuses the impure parts of text, and reports whether it computes with dates.
func checkFunctions(text string) (usesDates bool, err error) {
	err = walkExpression(text, func(node sqlparser.SQLNode) error {
		switch typed := node.(type) {
		case *sqlparser.FuncExpr:
			name := typed.Name.Lowered()
			isDateFunction := slices.Contains(dateFunctions, name)
			usesDates = usesDates || isDateFunction
			isPure := isDateFunction || slices.Contains(pureFunctions, name) || isIntegerPower(typed)
			if !isPure || !typed.Qualifier.IsEmpty() || typed.Over != nil {
				return newFunctionError(strings.ToUpper(name))
			}
		case *sqlparser.TimestampFuncExpr, *sqlparser.ExtractFuncExpr, *sqlparser.IntervalExpr:
			usesDates = true
		case *sqlparser.ValuesFuncExpr, *sqlparser.MatchExpr, *sqlparser.GroupConcatExpr, *sqlparser.Default:
			return newFunctionError(sqlparser.String(node))
		case *sqlparser.SQLVal:
			if typed.Type == sqlparser.ValArg {
				return newFunctionError("a parameter")
			}
		}
		return nil
	})
	return usesDates, err
}

func newFunctionError(function string) error {
	return fmt.Errorf("%w because it uses %s: compute the value in a trigger or in the application", ErrNotDeterministic, function)
}

// isIntegerPower reports whether call is POW with a literal integer exponent, which only multiplies.
func isIntegerPower(call *sqlparser.FuncExpr) bool {
	if name := call.Name.Lowered(); name != "pow" && name != "power" || len(call.Exprs) != 2 {
		return false
	}
	argument, ok := call.Exprs[1].(*sqlparser.AliasedExpr)
	if !ok {
		return false
	}
	exponent, ok := argument.Expr.(*sqlparser.SQLVal)
	return ok && exponent.Type == sqlparser.IntVal
}

// checkTimeConversions refuses an expression that has both a TIME and a date in it, because
// go-mysql-server converts the former to the latter with the node's current date.
func checkTimeConversions(ctx *sql.Context, root sql.Expression, usesDates bool) error {
	usesTimes := false
	sql.Inspect(ctx, root, func(ctx *sql.Context, node sql.Expression) bool {
		if node != nil {
			usesTimes = usesTimes || types.IsTimespan(node.Type(ctx))
			usesDates = usesDates || types.IsTime(node.Type(ctx))
		}
		return true
	})
	if usesTimes && usesDates {
		return fmt.Errorf("%w because it combines a TIME with a date: use DATETIME columns, or HOUR() and MINUTE() of them", ErrNotDeterministic)
	}
	return nil
}
