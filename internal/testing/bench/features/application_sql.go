package features

import (
	"fmt"
	"io"
	"strings"

	"github.com/go-sql-driver/mysql"
)

// measureApplicationSQL loads a table, and then searches it, calls a function for each row, and updates it through a view.
func (s *suite) measureApplicationSQL() error {
	const topicCount = 10
	var file strings.Builder
	matches, doubled := map[string]string{}, map[string]string{}
	for id := range s.bulkRowCount {
		fmt.Fprintf(&file, "%d\tletter%d about topic%d for the next visit\n", id, id, id%topicCount)
		if doubled[fmt.Sprint(id)] = fmt.Sprint(2 * id); id%topicCount == 0 {
			matches[fmt.Sprint(id)] = "1"
		}
	}
	mysql.RegisterReaderHandler("letters", func() io.Reader { return strings.NewReader(file.String()) })
	defer mysql.DeregisterReaderHandler("letters")
	measureStep := func(name string, request, check func() error) func() error {
		return func() error {
			return s.measureRequest(&Result{Name: name, Count: int64(s.bulkRowCount)}, request, check)
		}
	}
	measureQuery := func(name, query string, expected map[string]string) func() error {
		var actual map[string]string
		return measureStep(name, func() (err error) { actual, err = s.readPairs(s.server, query); return err },
			func() error { return comparePairs(query, actual, expected) })
	}
	return runSteps(
		s.execute(s.server, "CREATE TABLE loaded_letters (id INT PRIMARY KEY, body TEXT, copies INT, FULLTEXT (body)) COLLATE=utf8mb4_0900_ai_ci",
			"CREATE FUNCTION double_number(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n",
			"CREATE VIEW numbered_letters AS SELECT * FROM loaded_letters WHERE id >= 0 WITH CHECK OPTION"),
		measureStep("load_data", s.execute(s.server, "LOAD DATA LOCAL INFILE 'Reader::letters' INTO TABLE loaded_letters (id, body)"),
			s.checkPairs("SELECT id, 2 * id FROM loaded_letters", doubled)),
		measureQuery("fulltext_search", "SELECT id, 1 FROM loaded_letters WHERE MATCH (body) AGAINST ('+topic0' IN BOOLEAN MODE)", matches),
		measureQuery("function_calls", "SELECT id, double_number(id) FROM loaded_letters", doubled),
		measureStep("view_update", s.execute(s.server, "UPDATE numbered_letters SET copies = 2 * id"), s.checkPairs("SELECT id, copies FROM loaded_letters", doubled)))
}
