package engine

import "testing"

// It replaces the conformance queries that expect the database mysql in the list.
func TestShowDatabasesListsAllButMysql(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE DATABASE lab; CREATE DATABASE mysql_archive")
	for _, query := range []string{"SHOW DATABASES", "SHOW SCHEMAS"} {
		session.requireRows(query, "information_schema", "lab", "main", "mysql_archive")
	}
}
