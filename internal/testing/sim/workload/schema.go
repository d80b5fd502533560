// Package workload generates random transactions and migrations over a small schema. Keys and values come
// from a few candidates each, so that concurrent edits overlap and break constraints often.
package workload

import "math/rand/v2"

// Definition is the first schema of a history, and its migrations.
type Definition struct {
	Schema     string
	migrations []string
}

// Clinic is the default definition.
var Clinic = Definition{clinicSchema, migrations}

// clinicSchema has every shape of key and constraint: a self-reference, composite and collated primary keys, a
// composite foreign key, foreign keys from and to a prefix of a primary key and to unique and non-unique
// columns, a prefix index, a generated column, a column group and a column that merges by maximum.
const clinicSchema = `
CREATE TABLE patients (
	id INT PRIMARY KEY,
	name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci,
	code INT,
	guardian INT,
	weight INT NOT NULL,
	last_seen INT COMMENT 'mesh:merge=max',
	UNIQUE KEY by_code (code),
	KEY by_name (name),
	CONSTRAINT has_guardian FOREIGN KEY (guardian) REFERENCES patients (id) ON DELETE SET NULL,
	CONSTRAINT is_plausible CHECK (weight + code < 7));
CREATE TABLE visits (
	patient INT,
	number INT,
	drug VARCHAR(20) COMMENT 'mesh:group=prescription',
	dose INT COMMENT 'mesh:group=prescription',
	daily_dose INT AS (dose * 2),
	remark VARCHAR(20),
	PRIMARY KEY (patient, number),
	UNIQUE KEY by_dose (daily_dose, remark),
	CONSTRAINT has_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE);
CREATE TABLE notes (
	id INT PRIMARY KEY,
	patient INT,
	number INT,
	code INT,
	name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci,
	CONSTRAINT has_visit FOREIGN KEY (patient, number) REFERENCES visits (patient, number) ON DELETE CASCADE,
	CONSTRAINT has_any_visit FOREIGN KEY (patient) REFERENCES visits (patient),
	CONSTRAINT has_code FOREIGN KEY (code) REFERENCES patients (code),
	CONSTRAINT has_name FOREIGN KEY (name) REFERENCES patients (name));
CREATE TABLE tags (
	label VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY,
	note INT,
	caption VARCHAR(20),
	UNIQUE KEY by_initial (caption(1)),
	CONSTRAINT has_note FOREIGN KEY (note) REFERENCES notes (id) ON DELETE CASCADE)`

// migrations holds statements that duplicate, contradict and undo each other. Many do not apply to a given catalog.
var migrations = []string{
	"ALTER TABLE patients ADD COLUMN height INT",
	"ALTER TABLE patients ADD COLUMN height INT NOT NULL DEFAULT 2",
	"ALTER TABLE patients ADD COLUMN height VARCHAR(20) DEFAULT 'a'",
	"ALTER TABLE patients DROP COLUMN height",
	"ALTER TABLE patients DROP COLUMN last_seen",
	"ALTER TABLE patients RENAME COLUMN last_seen TO seen",
	"ALTER TABLE patients MODIFY COLUMN last_seen INT",
	"ALTER TABLE patients MODIFY COLUMN weight BIGINT",
	"ALTER TABLE patients MODIFY COLUMN guardian INT NOT NULL",
	"ALTER TABLE patients ADD UNIQUE INDEX by_weight (weight, name)",
	"ALTER TABLE patients DROP INDEX by_weight",
	"ALTER TABLE patients DROP INDEX by_code",
	"ALTER TABLE patients DROP CHECK is_plausible",
	"ALTER TABLE patients DROP FOREIGN KEY has_guardian",
	"ALTER TABLE patients MODIFY COLUMN id BIGINT",
	"ALTER TABLE visits ADD COLUMN route INT COMMENT 'mesh:group=prescription'",
	"ALTER TABLE visits ADD CONSTRAINT is_safe CHECK (daily_dose < 7)",
	"ALTER TABLE visits MODIFY COLUMN remark VARCHAR(1)",
	"ALTER TABLE visits MODIFY COLUMN remark INT",
	"ALTER TABLE visits MODIFY COLUMN remark VARCHAR(20) COLLATE utf8mb4_0900_ai_ci",
	"ALTER TABLE visits MODIFY COLUMN remark VARCHAR(20) COMMENT 'mesh:group=prescription'",
	"ALTER TABLE visits MODIFY COLUMN dose DECIMAL(4,1) COMMENT 'mesh:group=prescription'",
	"ALTER TABLE visits DROP COLUMN remark",
	"ALTER TABLE visits DROP COLUMN drug",
	"ALTER TABLE visits DROP INDEX by_dose",
	"ALTER TABLE notes ADD UNIQUE INDEX by_visit (patient, number)",
	"ALTER TABLE notes DROP FOREIGN KEY has_code",
	"ALTER TABLE notes DROP FOREIGN KEY has_code; ALTER TABLE notes DROP COLUMN code",
	"ALTER TABLE notes ADD CONSTRAINT has_tag FOREIGN KEY (name) REFERENCES tags (label)",
	"ALTER TABLE tags DROP COLUMN caption",
	"ALTER TABLE tags MODIFY COLUMN caption VARCHAR(20) COMMENT 'mesh:merge=max'",
	"ALTER TABLE tags ADD CONSTRAINT has_author FOREIGN KEY (note) REFERENCES patients (id)",
	"RENAME TABLE tags TO labels",
	"DROP TABLE tags",
	"DROP TABLE tags; DROP TABLE notes",
	"CREATE TABLE tags (label INT PRIMARY KEY, caption VARCHAR(20))",
	"CREATE TABLE results (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))",
	"CREATE TABLE results (id INT, label VARCHAR(20), PRIMARY KEY (id, label))",
	"DROP TABLE results",
}

// ChooseMigration returns DDL that may or may not apply to a catalog that started as d.Schema.
func (d Definition) ChooseMigration(random *rand.Rand) string {
	return d.migrations[random.IntN(len(d.migrations))]
}
