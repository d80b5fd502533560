package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientRunsPreparedStatementsAndTransactions(t *testing.T) {
	node := newTestNode(t)
	pool := node.connect(node.listen(), RootAccount, testPassword, "multiStatements=true")
	_, err := pool.Exec(`CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) NOT NULL UNIQUE, age INT DEFAULT 7 CHECK (age >= 0));
		CREATE TABLE visits (patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE); CREATE INDEX by_age ON patients (age)`)
	require.NoError(t, err)

	transaction, err := pool.Begin()
	require.NoError(t, err)
	inserted, err := transaction.Exec("INSERT INTO patients (name) VALUES (?)", "Ada")
	require.NoError(t, err)
	id, err := inserted.LastInsertId()
	require.NoError(t, err)
	_, err = transaction.Exec("INSERT INTO visits VALUES (?, ?), (?, ?)", id, "a", id, nil)
	require.NoError(t, err)
	_, err = transaction.Exec("UPDATE visits SET note = ? WHERE note IS NULL", "b")
	require.NoError(t, err)
	node.root.requireRows("SELECT COUNT(*) FROM visits", "0")
	require.NoError(t, transaction.Commit())

	var name, notes string
	require.NoError(t, pool.QueryRow("SELECT name, GROUP_CONCAT(note) FROM patients p JOIN visits v ON v.patient_id = p.id WHERE p.id = ? GROUP BY name", id).Scan(&name, &notes))
	require.Equal(t, "Ada a,b", name+" "+notes)
	_, err = pool.Exec("DELETE FROM patients")
	require.NoError(t, err)
	node.root.requireRows("SELECT * FROM visits")
}
