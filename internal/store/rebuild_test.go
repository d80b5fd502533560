package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/store/storetest"
)

// Making a column merge by maximum changes which of its concurrent values a row shows, and so its index entry.
func TestIndexFollowsChangeOfMergeOption(t *testing.T) {
	server, laptop := storetest.NewNode(t, "server"), storetest.NewNode(t, "laptop")
	server.ChangeSchema("CREATE TABLE readings (id INT PRIMARY KEY, level INT, KEY by_level (level))")
	laptop.Pull(server)
	for id, levels := range [][2]int{{1, 2}, {2, 1}} {
		server.Write(func(writer *storetest.Writer) { writer.Insert("readings", id, levels[0]) })
		laptop.Write(func(writer *storetest.Writer) { writer.Insert("readings", id, levels[1]) })
	}
	storetest.Sync(server, laptop)

	server.ChangeSchema("ALTER TABLE readings MODIFY COLUMN level INT COMMENT 'mesh:merge=max'")
	storetest.Sync(server, laptop)
	require.Equal(t, []string{"0|2", "1|2"}, laptop.ListRows("readings"))
}
