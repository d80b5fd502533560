package e2e

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

func TestConsoleShowsEachPastRowOnceOrNamesItsTable(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(`CREATE TABLE people (id INT PRIMARY KEY, chart INT UNIQUE, name TEXT); INSERT INTO people VALUES (1, 70, 'Ann');
		CREATE TABLE visits (id INT PRIMARY KEY, person INT, FOREIGN KEY (person) REFERENCES people (id) ON UPDATE CASCADE);
		CREATE TABLE labs (chart INT, test TEXT, FOREIGN KEY (chart) REFERENCES people (chart));
		CREATE TABLE orders (id INT PRIMARY KEY, person INT, visit INT, drug TEXT,
			FOREIGN KEY (person) REFERENCES people (id) ON UPDATE CASCADE, FOREIGN KEY (visit) REFERENCES visits (id));
		CREATE TABLE bills (id INT PRIMARY KEY, person INT, CONSTRAINT payer FOREIGN KEY (person) REFERENCES people (id));
		CREATE TABLE scans (id INT PRIMARY KEY, person INT, FOREIGN KEY (person) REFERENCES people (id));
		INSERT INTO visits VALUES (1, 1); INSERT INTO labs VALUES (70, 'glucose'), (70, 'glucose'); INSERT INTO orders VALUES (1, 1, 1, 'aspirin');
		CREATE TABLE cards (id INT PRIMARY KEY, person INT, CONSTRAINT holder FOREIGN KEY (person) REFERENCES people (id));
		ALTER TABLE cards DROP FOREIGN KEY holder; INSERT INTO bills VALUES (31, 1); INSERT INTO scans VALUES (32, 1)`)
	b := clinic.openConsoleAsRoot()
	pastTime := time.Now()
	b.openTable("people")
	clinic.runSQL("ALTER TABLE bills DROP FOREIGN KEY payer; DROP TABLE scans; UPDATE people SET id = 5")
	b.openTable("people")
	b.requireText("tbody tr", "5 70 Ann")
	b.clickElement("td a", "Timeline")
	b.requireText(".related-rows", "visits #1")
	b.showRecordAsOf(pastTime)
	b.requireText(".past-record", "its earlier key #1", "1 70 Ann", "70 glucose", "aspirin", "31 1", "32 1", "This omits rows of cards")
	b.requireCount(".past-record tbody tr", 7)
}

func TestConsoleLeavesTheRestoreOfADownloadedDeletionToAServer(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east)
	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'late')")
	east.runSQL("DELETE FROM visits WHERE patient_id = 1; DELETE FROM patients WHERE id = 1")
	laptop.syncWith(east)
	b := laptop.start().openConsoleAsRoot()
	b.requireText(".conflict", "open this conflict on a server")
	b.requireCount(".conflict .actions button", 1)
}

func TestConsoleNamesTheTablesThatAScopedNodeLacks(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	east.runSQL("CALL mesh_set_scope_table('visits', 'full_only')")
	b := c.joinScoped("laptop", "east", east).start().openConsoleAsRoot()
	b.openSection("Tables")
	b.requireText("tbody tr", "visits", "not held here")
	b.openTable("patients")
	b.clickElement("td a", "Timeline")
	b.requireText(".related-rows", "This node does not hold visits", "No row on this node refers")
}

func TestConsoleFollowsAScopeDownload(t *testing.T) {
	c, east, west := newScopedCluster(t)
	west.stop()
	laptop := c.joinScoped("laptop", "east", east)
	note := make([]byte, 200_000)
	for id := range 20 {
		_, _ = rand.Read(note)
		east.runSQL(fmt.Sprintf("INSERT INTO visits VALUES (%d, 1, X'%x')", 100+id, note))
	}
	slowLink, err := link.Listen(east.SyncAddress, link.Conditions{BitsPerSecond: 250_000})
	require.NoError(t, err)
	require.NoError(t, laptop.Start(laptop.ctx, cluster.ServeOptions{Peers: []string{slowLink.GetAddress()}}))
	b := laptop.openConsoleAsRoot()
	b.openSection("Sync")
	b.requireText(".sync-state", "Syncing: stay connected", " left of about ")
	east.stop()
	require.NoError(t, slowLink.Close())
	b.requireText(".sync-state", "The last sync was interrupted", "Receiving: not finished")
	b.openSection("Tables")
	b.requireText(".alerts", "its tables are incomplete")
	require.NotRegexp(t, `Receiving\W+done`, laptop.runCommand("status"))
}
