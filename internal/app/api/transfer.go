package api

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/app/tabular"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/engine"
	"meshdb/internal/sql/syntax"
)

// The values of ExportRequest.Format.
const (
	FormatCSV     = "csv"
	FormatParquet = "parquet"
)

// ImportRequest is the query string of POST /import, whose body is the CSV file.
type ImportRequest struct {
	Target
	Table string
	tabular.ReadOptions
}

// ImportResult is the response of POST /import.
type ImportResult struct {
	// Commit is absent if the file has no rows, or the table is node-local.
	Commit   causal.Dot `json:"commit,omitzero"`
	RowCount int        `json:"row_count"`
	// HeaderLine is above 1 if a title was skipped.
	HeaderLine int `json:"header_line"`
}

// ExportRequest is the body of POST /export. It names a table or a query.
type ExportRequest struct {
	Target
	Table  string `json:"table,omitempty"`
	SQL    string `json:"sql,omitempty"`
	Format string `json:"format,omitempty"` // CSV by default
	// IsForSpreadsheet guards the CSV values of which a spreadsheet would drop digits.
	IsForSpreadsheet bool `json:"spreadsheet,omitzero"`
}

// ExportResult closes the response of POST /export.
type ExportResult struct {
	RowCount uint64 `json:"row_count"`
}

func (s *Server) importCSV(c *call) (ImportResult, error) {
	query := c.readParameters()
	options := tabular.ReadOptions{
		Encoding:         query.getText("encoding"),
		DateOrder:        query.getText("date_order"),
		DecimalSeparator: query.getText("decimal_separator"),
	}
	if err := options.Validate(); err != nil {
		return ImportResult{}, classifyError(err, classInvalidInput)
	}
	// The load checks this too, but an error in the header would list the table's columns first.
	if !c.privileges.HasPrivilege(sql.PrivilegeType_Insert, query.getTarget().getSQLName(), query.getText("table")) {
		return ImportResult{}, classForbidden.newError("account %s needs INSERT on table %.80q", c.account.Name, query.getText("table"))
	}
	session, err := s.openSession(c, query.getTarget())
	if err != nil {
		return ImportResult{}, err
	}
	defer session.Close()
	table, err := s.findTable(query)
	if err != nil {
		return ImportResult{}, err
	}
	reader, err := tabular.NewCSVReader(c, table, options)
	if err != nil {
		return ImportResult{}, err
	}
	file := &importedFile{CSVReader: reader, table: table}
	records := file.readRecords(func() (*schema.Table, error) { return s.findTable(query) })
	result, err := session.LoadRows(c.getContext(), table.Name, reader.GetColumns(), records)
	if err != nil {
		return ImportResult{}, classifyError(err, classInvalidInput)
	}
	return ImportResult{Commit: result.Commit, RowCount: file.recordCount, HeaderLine: reader.GetHeaderLine()}, nil
}

// GetStatement returns the query whose result set is exported. It refuses a statement that could write.
func (r ExportRequest) GetStatement() (string, error) {
	if (r.Table == "") == (r.SQL == "") {
		return "", classInvalidInput.newError("an export needs either a table or a query")
	}
	if r.Table != "" {
		return "SELECT * FROM " + sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(r.Table), nil
	}
	parsed, err := syntax.Parse.ParseSimple(r.SQL)
	if err != nil {
		return "", classSQL.newError("%v", err)
	}
	if _, isQuery := parsed.(sqlparser.SelectStatement); !isQuery {
		return "", classInvalidInput.newError("an export's query must be a SELECT")
	}
	return r.SQL, nil
}

func (s *Server) exportRows(c *call) error {
	var request ExportRequest
	if err := c.readJSON(&request); err != nil {
		return err
	}
	var writer tabular.Writer
	switch request.Format {
	case "", FormatCSV:
		c.beginDownload("text/csv; charset=utf-8")
		if request.IsForSpreadsheet {
			writer = tabular.NewSpreadsheetWriter(c)
		} else {
			writer = tabular.NewCSVWriter(c)
		}
	case FormatParquet:
		c.beginDownload("application/vnd.apache.parquet")
		writer = tabular.NewParquetWriter(c)
	default:
		return classInvalidInput.newError("format %.40q is neither %s nor %s", request.Format, FormatCSV, FormatParquet)
	}
	rowCount, err := s.writeResultSet(c, request, writer)
	if err == nil {
		c.setTrailer(resultTrailer, ExportResult{RowCount: rowCount})
	}
	return err
}

func (s *Server) writeResultSet(c *call, request ExportRequest, writer tabular.Writer) (rowCount uint64, err error) {
	statement, err := request.GetStatement()
	if err != nil {
		return 0, err
	}
	session, err := s.openSession(c, request.Target)
	if err != nil {
		return 0, err
	}
	defer session.Close()
	session.RefuseFunctionWrites()
	result, err := session.Execute(c.getContext(), statement, engine.RowHandler{
		HandleColumns: writer.WriteColumns, HandleRow: writer.WriteRow, Disconnect: c.abortWrites,
	})
	if err != nil {
		return 0, err
	}
	if !result.HasResultSet {
		return 0, classInvalidInput.newError("the statement has no result set to export")
	}
	return result.RowCount, writer.Close()
}
