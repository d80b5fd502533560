package main

import (
	"io"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --data DIR TABLE FILE.csv",
		Short: "Load a CSV file into an existing table",
		Long: `Load a CSV file with a header row into an existing table, as one commit. A failed import changes nothing.

Fields can be separated by commas, semicolons or tabs. The header names the columns, in any order and case.
An empty unquoted field is NULL, and "" is the empty string. A date or number with two readings is refused
until a flag settles it. The file - is standard input.`,
		Example: `  meshdb import --data north patients patients.csv
  meshdb import --data north visits visits.csv --date-order dmy --decimal-separator , --encoding windows-1252`,
		Args: acceptArguments(2, 2),
	}
	var request api.ImportRequest
	addTargetFlags(command, &request.Target)
	command.Flags().StringVar(&request.Encoding, "encoding", "utf-8", "the encoding `NAME` of a file without a byte order mark")
	command.Flags().StringVar(&request.DateOrder, "date-order", "", "read 01/02/2026 in this `ORDER`: dmy or mdy")
	command.Flags().StringVar(&request.DecimalSeparator, "decimal-separator", "", "the `CHARACTER` before a number's fraction: . or ,")
	addUserFlag(command)
	return newClientCommand(command, func(i *invocation) error {
		request.Table = i.arguments[0]
		var result api.ImportResult
		err := uploadFile(i, i.arguments[1], func(input io.Reader) (err error) {
			result, err = i.client.ImportCSV(i.ctx, request, input)
			return err
		})
		if err != nil {
			return err
		}
		return i.printResult(result, func() {
			if result.HeaderLine > 1 {
				i.printLine("Skipped %s above the header.", terminal.FormatCount(result.HeaderLine-1, "line"))
			}
			switch {
			case result.RowCount == 0:
				i.printLine("The file has no rows; nothing was committed.")
			case result.Commit.IsZero():
				i.printLine("Imported %s into the node-local table %s.", terminal.FormatCount(result.RowCount, "row"), request.Table)
			default:
				i.printLine("Imported %s into %s in commit %s.", terminal.FormatCount(result.RowCount, "row"), request.Table, result.Commit)
			}
		})
	})
}
