package workload

// Policies has columns with the policies sum and latest, in an index, a check and a generated column. Its migrations change those policies, and give
// the columns types that totals do not fit.
var Policies = Definition{
	Schema: `
CREATE TABLE items (
	id INT PRIMARY KEY,
	stock INT UNSIGNED NOT NULL COMMENT 'mesh:merge=sum',
	reserved INT COMMENT 'mesh:merge=sum',
	twice INT AS (reserved * 2),
	name VARCHAR(20) COMMENT 'mesh:merge=latest',
	KEY by_stock (stock, twice),
	CONSTRAINT is_plausible CHECK (reserved < 6));
CREATE TABLE lots (
	item INT,
	number INT,
	price DECIMAL(2,1) COMMENT 'mesh:merge=sum',
	keeper INT COMMENT 'mesh:merge=latest',
	PRIMARY KEY (item, number),
	CONSTRAINT has_item FOREIGN KEY (item) REFERENCES items (id) ON DELETE CASCADE,
	CONSTRAINT has_keeper FOREIGN KEY (keeper) REFERENCES items (id) ON DELETE SET NULL)`,
	migrations: []string{
		"ALTER TABLE items MODIFY COLUMN reserved INT",
		"ALTER TABLE items MODIFY COLUMN reserved INT COMMENT 'mesh:merge=sum'",
		"ALTER TABLE items MODIFY COLUMN stock INT UNSIGNED NOT NULL COMMENT 'mesh:merge=latest'",
		"ALTER TABLE items MODIFY COLUMN stock DECIMAL(4,1) NOT NULL COMMENT 'mesh:merge=sum'",
		"ALTER TABLE items MODIFY COLUMN name VARCHAR(20)",
		"ALTER TABLE items ADD COLUMN views INT NOT NULL DEFAULT 2 COMMENT 'mesh:merge=sum'",
		"ALTER TABLE items ADD COLUMN views INT NOT NULL DEFAULT 2 COMMENT 'mesh:merge=latest'",
		"ALTER TABLE items DROP COLUMN views",
		"ALTER TABLE items DROP COLUMN stock",
		"ALTER TABLE lots MODIFY COLUMN price VARCHAR(20)",
		"ALTER TABLE lots MODIFY COLUMN price INT COMMENT 'mesh:merge=sum'",
		"ALTER TABLE lots MODIFY COLUMN price DECIMAL(2,1) COMMENT 'mesh:merge=max'",
		"ALTER TABLE lots DROP COLUMN price",
		"DROP TABLE lots",
	},
}
