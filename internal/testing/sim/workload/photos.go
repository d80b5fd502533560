package workload

import (
	"strings"

	"meshdb/internal/model/value"
)

// Photos has columns with the policy lazy. Its migrations narrow, rename, index and drop them.
var Photos = Definition{
	Schema: `
CREATE TABLE visits (id INT PRIMARY KEY, letter MEDIUMTEXT COMMENT 'mesh:merge=lazy');
CREATE TABLE photos (
	id INT PRIMARY KEY,
	visit INT,
	image LONGTEXT COMMENT 'mesh:merge=lazy',
	CONSTRAINT has_visit FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE)`,
	migrations: []string{
		"ALTER TABLE photos MODIFY COLUMN image TEXT COMMENT 'mesh:merge=lazy'",
		"ALTER TABLE photos MODIFY COLUMN image LONGTEXT",
		"ALTER TABLE photos MODIFY COLUMN image VARCHAR(20)",
		"ALTER TABLE photos RENAME COLUMN image TO picture",
		"ALTER TABLE photos ADD COLUMN report TEXT",
		"ALTER TABLE photos MODIFY COLUMN report TEXT COMMENT 'mesh:merge=lazy'",
		"ALTER TABLE photos ADD INDEX by_report (report(4))",
		"ALTER TABLE photos DROP COLUMN report",
		"ALTER TABLE visits DROP COLUMN letter",
		"DROP TABLE photos",
	},
}

// LazyContents has the large values that GenerateWrites writes to lazy columns, and LazyReferences the references that it returns for them.
var LazyContents, LazyReferences = createLazyValues()

func createLazyValues() (contents, references []value.Value) {
	for letter := 'a'; letter <= 'p'; letter++ {
		content := value.FromText(strings.Repeat(string(letter), value.MinReferencedLength))
		reference, _ := content.ComputeReference()
		contents, references = append(contents, content), append(references, reference.Encode())
	}
	return contents, references
}
