package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --data DIR {TABLE | --query SQL} [FILE]",
		Short: "Write a table or a query's result as CSV or Parquet",
		Long: `Write a table or a query's result, from one snapshot, to FILE or standard output.

In CSV, text that a spreadsheet would run as a formula gets a leading apostrophe, which "meshdb import" removes.
With --json and no FILE, the rows are printed as "meshdb sql --json" prints them.`,
		Example: `  meshdb export --data north patients patients.csv
  meshdb export --data north --query "SELECT * FROM visits WHERE visited_on >= '2026-01-01'" visits.parquet`,
		Args: acceptArguments(0, 2),
	}
	var request api.ExportRequest
	addTargetFlags(command, &request.Target)
	command.Flags().StringVar(&request.SQL, "query", "", "export the result of this `SQL` instead of a table")
	command.Flags().StringVar(&request.Format, "format", "", "csv or parquet (default parquet for a FILE that ends in .parquet, else csv)")
	command.Flags().BoolVar(&request.IsForSpreadsheet, "spreadsheet", false, "in CSV, put an apostrophe before numbers that a spreadsheet would round or strip of zeros")
	return newClientCommand(command, func(i *invocation) error {
		request.Table = i.getArgument(0)
		path := i.getArgument(1)
		if request.SQL != "" {
			request.Table, path = "", i.getArgument(0)
		}
		if request.Table+request.SQL == "" || request.SQL != "" && len(i.arguments) == 2 {
			return addUsageHint(command, errors.New("name either a table or a --query"))
		}
		if request.Format == "" && strings.EqualFold(filepath.Ext(path), "."+api.FormatParquet) {
			request.Format = api.FormatParquet
		}
		return exportRows(i, request, path)
	})
}

func exportRows(i *invocation, request api.ExportRequest, path string) error {
	var result api.ExportResult
	download := func(output io.Writer) error { return i.client.Download(i.ctx, "/export", request, output, &result) }
	if path == "" || path == "-" {
		if i.isJSON {
			statement, err := request.GetStatement()
			if err != nil {
				return err
			}
			return runSession(i, request.Target, func(runner *statementRunner) error { return runner.runStatement(statement) })
		}
		return download(i.output)
	}
	if err := i.downloadFile(path, download); err != nil {
		return err
	}
	return i.printResult(result, func() { i.printLine("Exported %s to %s.", terminal.FormatCount(result.RowCount, "row"), path) })
}
