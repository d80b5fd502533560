package compatibility

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/sync/membership"
)

var featuresDirectory = flag.String("generate-features", "", "write fixtures of format 4's features to this new `directory`")

const featuresScript = `
	CREATE TABLE patients (id INT PRIMARY KEY, clinic INT NOT NULL, name VARCHAR(40), FULLTEXT (name));
	CREATE TABLE photos (id INT AUTO_INCREMENT PRIMARY KEY, patient_id INT NOT NULL, image LONGBLOB, FOREIGN KEY (patient_id) REFERENCES patients (id));
	CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, counted_by TEXT);
	CREATE TABLE sessions (id INT PRIMARY KEY);
	CREATE FUNCTION double_number(number INT) RETURNS INT DETERMINISTIC RETURN 2 * number;
	CALL mesh_set_policy('photos', 'image', 'lazy');
	CALL mesh_set_policy('stock', 'quantity', 'sum');
	CALL mesh_set_policy('stock', 'counted_by', 'latest');
	CALL mesh_set_local('sessions');
	CALL mesh_set_scope_root('patients', 'clinic');
	CALL mesh_set_scope_table('stock', 'shared_writable');
	CALL mesh_set_scope('east', '[1]');
	INSERT INTO sessions VALUES (7);
	INSERT INTO stock VALUES (1, 100, 'nobody');
	INSERT INTO patients VALUES (1, 1, 'Ada Smith'), (2, 2, 'Ben Jones');
	SET mesh_user = 'nurse', mesh_message = 'Add a photo';
	INSERT INTO photos (patient_id, image) VALUES (1, REPEAT('clinic', 20000));`

func TestGenerateFeatureFixtures(t *testing.T) {
	fixtures := *featuresDirectory
	if fixtures == "" {
		t.Skip("runs only with -generate-features")
	}
	require.NoError(t, os.Mkdir(fixtures, 0o755))
	clinic := startNode(t, filepath.Join(fixtures, "clinic"), func(options node.Options) (*node.Node, error) {
		return node.Init(t.Context(), options, "clinic")
	})
	clinic.execute(featuresScript)
	encrypted := joinMember(clinic, fixtures, "encrypted")
	encrypted.execute("INSERT INTO patients VALUES (3, 1, 'Chloé Brown'); UPDATE stock SET quantity = quantity - 5")
	insert := clinic.execute("INSERT INTO patients VALUES (3, 1, 'Dev Patel'); SELECT mesh_last_commit()")
	clinic.execute("UPDATE patients SET id = 5 WHERE id = 2; UPDATE stock SET quantity = quantity - 3")
	encrypted.syncWith(clinic)
	clinic.execute("CALL mesh_resolve('" + clinic.execute("SELECT id FROM mesh_conflicts") + "', 'separate', '" + insert + "', '[4]')")

	invitation, err := clinic.Network.GetScopes().Invite(t.Context(), membership.InviteOptions{Name: "scoped", ScopeName: "east"}, "east", "root")
	require.NoError(t, err)
	scoped := startNode(t, filepath.Join(fixtures, "scoped"), func(options node.Options) (*node.Node, error) {
		return node.Join(t.Context(), options, invitation, clinic.address)
	})
	scoped.syncWith(clinic)
	require.NoError(t, clinic.closeOnce())
	scoped.execute("INSERT INTO photos (patient_id, image) VALUES (1, REPEAT('scoped', 20000)); UPDATE stock SET quantity = quantity - 2, counted_by = 'scoped'")
	encrypted.execute("UPDATE stock SET quantity = quantity - 1, counted_by = 'encrypted'")
	require.NoError(t, scoped.closeOnce())
	require.NoError(t, encrypted.closeOnce())

	keyPath := filepath.Join(fixtures, "encrypted.key")
	_, err = node.Encrypt(node.Options{
		Directory: filepath.Join(fixtures, "encrypted"), Credentials: &keyring.Credentials{KeyFile: keyPath},
		CreateSecret: func() (*keyring.Secret, error) { return keyring.ReadOrCreateKeyFile(keyPath) },
	})
	require.NoError(t, err)
}
