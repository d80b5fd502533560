package engine

import "testing"

func TestColumnIsDroppedAfterItsIndexesAndConstraints(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE wards (id INT PRIMARY KEY);
		CREATE TABLE beds (id INT PRIMARY KEY, a INT, b INT, c INT, d INT, KEY by_b (b), CONSTRAINT positive CHECK (d > 0),
			CONSTRAINT first_ward FOREIGN KEY (a) REFERENCES wards (id), CONSTRAINT second_ward FOREIGN KEY (c) REFERENCES wards (id));
		ALTER TABLE beds DROP FOREIGN KEY first_ward;
		ALTER TABLE beds DROP COLUMN a, DROP INDEX first_ward;
		ALTER TABLE beds DROP COLUMN b, DROP INDEX by_b, ADD b TEXT;
		ALTER TABLE beds DROP COLUMN c, DROP INDEX second_ward, DROP FOREIGN KEY second_ward;
		ALTER TABLE beds DROP COLUMN d, DROP CHECK positive`)
	session.requireRows("INSERT INTO beds VALUES (1, 'text'); SELECT * FROM beds", "1 text")
	session.requireError("ALTER TABLE beds DROP INDEX first_ward", 1091)
}
