package engine

import "testing"

func TestRestartedStatementChangesNamedLocksOnce(t *testing.T) {
	for calls, expectedCount := range map[string]string{
		"GET_LOCK('a', 0)": "3", "GET_LOCK('b', 0)": "3", "RELEASE_LOCK('a')": "1", "GET_LOCK('b', 0) + RELEASE_LOCK('B')": "2",
		"RELEASE_ALL_LOCKS() + GET_LOCK('b', 0)": "1", "RELEASE_LOCK('a') + RELEASE_LOCK('a') + GET_LOCK('a', 0)": "1",
	} {
		t.Run(calls, func(t *testing.T) {
			other, client := newSessionPair(t, accountsTable)
			other.execute("CREATE TABLE copies (n INT); CREATE TRIGGER fill BEFORE INSERT ON copies FOR EACH ROW SET NEW.n = 0 * (" + calls + ") + (SELECT n FROM t WHERE id = 1)")
			client.execute("DO GET_LOCK('a', 0), GET_LOCK('a', 0); BEGIN; SELECT COUNT(*) FROM copies")
			other.execute(incrementFirst)
			client.requireRows("INSERT INTO copies VALUES (0); COMMIT; SELECT n FROM copies", "11")
			client.requireRows("SELECT RELEASE_ALL_LOCKS()", expectedCount)
			other.requireRows("SELECT IS_FREE_LOCK('a'), IS_FREE_LOCK('b')", "1 1")
		})
	}
}

func TestNamedLocksIgnoreCase(t *testing.T) {
	other, client := newSessionPair(t, accountsTable)
	client.requireRows("SELECT GET_LOCK('Aé', 0), GET_LOCK(12, 0), IS_USED_LOCK('aÉ') = CONNECTION_ID()", "1 1 1")
	other.requireRows("SELECT GET_LOCK('aÉ', 0), IS_FREE_LOCK('12'), RELEASE_LOCK('AÉ'), IS_FREE_LOCK('ae')", "0 0 0 1")
	client.requireRows("SELECT RELEASE_LOCK('AÉ'), RELEASE_LOCK('AÉ'), IS_USED_LOCK('AÉ')", "1 NULL NULL")
}
