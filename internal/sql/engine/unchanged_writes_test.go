package engine

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
)

func TestWriteWithoutEffectWaitsForReplicasBesideALocalWrite(t *testing.T) {
	node, session, _ := newTwoSessions(t)
	node.options.WaitForReplicas = func(context.Context, causal.Dot, int) error { return errors.New("no peer") }
	session.execute("CREATE TABLE sessions (id INT PRIMARY KEY, n INT); CALL mesh_set_local('sessions'); INSERT INTO sessions VALUES (1, 0); SET mesh_min_replicas = 1")
	const localWrite = "UPDATE sessions SET n = n + 1 WHERE id = 1"
	for range 3 { // a later execution can reuse the plan
		for _, statement := range []string{
			"UPDATE t SET n = 0", "UPDATE t SET n = 0 WHERE id = 1", "UPDATE t SET n = 0 WHERE n <> 0", "UPDATE t SET n = 0 WHERE id = 9", "INSERT IGNORE INTO t VALUES (1, 0)",
			"DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE n = 0", "INSERT INTO t SELECT * FROM t WHERE id > 9",
			"UPDATE t JOIN sessions s ON s.id = t.id SET t.n = 0",
		} {
			session.requireError("BEGIN; "+statement+"; "+localWrite+"; COMMIT", 1180)
			session.requireError("BEGIN; "+localWrite+"; "+statement+"; COMMIT", 1180)
		}
		session.execute(localWrite + "; BEGIN; SELECT * FROM t; DELETE FROM sessions WHERE id = 9; UPDATE sessions SET n = n + (SELECT COUNT(*) FROM t); COMMIT")
	}
}

func TestWriteWaitsForTheLazyValuesThatItLeavesUnchanged(t *testing.T) {
	writer, _ := newPhotoNodes(t)
	var awaited []valuestore.Key
	writer.options.WaitForReplicas = func(context.Context, causal.Dot, int) error { return nil }
	writer.options.WaitForValueHolders = func(_ context.Context, keys []valuestore.Key, serverCount int) error {
		awaited = append(awaited, keys...)
		return writer.options.Store.RemoveAwaitedValues(keys, serverCount)
	}
	writer.root.execute("CALL mesh_branch('trial'); SET mesh_min_replicas = 1")
	const photo = "REPEAT('b', 20000)"
	const upsert = "INSERT INTO photos (id, image) VALUES (72, " + photo + ") ON DUPLICATE KEY UPDATE image = VALUES(image)"
	for range 3 {
		for statement, isAwaited := range map[string]bool{
			"UPDATE photos SET image = " + photo + " WHERE id = 72":                                         true,
			"UPDATE photos SET image = " + photo + ", caption = UUID() WHERE id = 72":                       true,
			"UPDATE photos JOIN visits v ON v.id = visit_id SET image = " + photo + " WHERE photos.id = 72": true,
			upsert: true, upsert + ", caption = UUID()": true,
			"INSERT IGNORE INTO photos (id, image) VALUES (72, " + photo + ")":                                                            true,
			"REPLACE INTO photos (id, image, visit_id) VALUES (72, " + photo + ", 1)":                                                     true,
			"UPDATE photos SET caption = UUID()":                                                                                          false,
			"UPDATE `main@trial`.photos SET image = " + photo + " WHERE id = 72":                                                          false,
			"BEGIN; SAVEPOINT s; UPDATE photos SET image = REPEAT('z', 20000); ROLLBACK TO s; UPDATE photos SET caption = UUID(); COMMIT": false,
		} {
			awaited = nil
			if writer.root.execute(statement); isAwaited {
				require.Equal(t, []valuestore.Key{valuestore.ComputeKey([]byte(strings.Repeat("b", 20000)))}, awaited, statement)
			} else {
				require.Empty(t, awaited, statement)
			}
		}
	}
}

func TestConditionalRetryWaitsForUnconfirmedLazyValues(t *testing.T) {
	writer, _ := newPhotoNodes(t)
	var awaited []valuestore.Key
	writer.options.WaitForReplicas = func(context.Context, causal.Dot, int) error { return nil }
	writer.options.WaitForValueHolders = func(_ context.Context, keys []valuestore.Key, _ int) error {
		awaited = append(awaited, keys...)
		return nil
	}
	const photo, otherWrite = "REPEAT('b', 20000)", "UPDATE visits SET id = id WHERE id = 1"
	writer.root.execute("CREATE TABLE audit (id VARCHAR(40) PRIMARY KEY); SET mesh_min_replicas = 1")
	for range 3 {
		for _, retry := range []string{
			"INSERT INTO photos (id, image) SELECT 72, " + photo + " FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM photos WHERE id = 72)",
			"UPDATE photos SET image = " + photo + " WHERE id = 72 AND image IS NULL",
			"BEGIN; UPDATE photos SET image = " + photo + " WHERE id = 72 AND image IS NULL; INSERT INTO audit VALUES (UUID()); COMMIT",
		} {
			awaited = nil
			writer.root.execute(otherWrite + "; INSERT INTO audit VALUES (UUID())")
			require.Empty(t, awaited)
			writer.root.execute(retry)
			require.Contains(t, awaited, valuestore.ComputeKey([]byte(strings.Repeat("b", 20000))), retry)
		}
	}
}

func TestRetryWaitsForTheValuesOfAnUnacknowledgedWrite(t *testing.T) {
	writer, _ := newPhotoNodes(t)
	var awaited []valuestore.Key
	writer.options.WaitForReplicas = func(context.Context, causal.Dot, int) error { return nil }
	writer.options.WaitForValueHolders = func(_ context.Context, keys []valuestore.Key, _ int) error {
		awaited = keys
		return nil
	}
	const attempt = "INSERT INTO photos (id, image) SELECT 82, REPEAT('e', 20000) FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM photos WHERE id = 82)"
	node, key := writer.options.Store, valuestore.ComputeKey([]byte(strings.Repeat("e", 20000)))
	writer.root.execute("INSERT INTO photos (id, image) VALUES (80, REPEAT('c', 20000)); SET mesh_min_replicas = 2; " + attempt)
	require.Equal(t, []valuestore.Key{key}, awaited)
	pin, _ := node.GetValues().FindPin(key)
	require.NoError(t, node.GetValues().Confirm(pin, "north"))
	require.NoError(t, node.RemoveAwaitedValues([]valuestore.Key{key}, 1))
	for _, retry := range []string{
		attempt,
		"BEGIN; " + attempt + "; INSERT INTO photos (id) VALUES (83); COMMIT",
		"BEGIN; " + attempt + "; INSERT INTO photos (id, image) VALUES (84, REPEAT('d', 20000)); COMMIT",
		"INSERT IGNORE INTO photos (id, image) VALUES (82, REPEAT('e', 20000)), (85, NULL)",
	} {
		writer.root.execute(retry)
		require.Contains(t, awaited, key, retry)
	}
	require.NoError(t, node.RemoveAwaitedValues(awaited, 2))
	writer.root.execute("INSERT INTO photos (id) VALUES (86)")
	require.Empty(t, awaited)
}
