-- Each statement must have the same outcome on meshdb and MariaDB.
CREATE TABLE wards (id INT PRIMARY KEY, code CHAR(1), beds INT);
INSERT INTO wards VALUES (1, 'a', 10), (2, 'b', 20), (3, 'b', 40);
CREATE TABLE stays (id INT PRIMARY KEY, ward_id INT, fee INT, began DATE, KEY (began));
INSERT INTO stays VALUES (1, 1, 5, '2000-03-01'), (2, 1, 6, 20210103), (3, 2, 7, '2024/02/29');

-- Aggregates and windows that are nearly equal, or equal at different levels.
SELECT SUM(code = 'a'), SUM(code = 'A'), MAX(DATE_FORMAT('2026-03-01', '%m')), MAX(DATE_FORMAT('2026-03-01', '%M')) FROM wards;
SELECT id, SUM(code = 'b') OVER (), SUM(code = 'B') OVER (), NTILE(2) OVER (ORDER BY id), NTILE(3) OVER (ORDER BY id) FROM wards;
SELECT SUM(beds), COUNT(1), (SELECT SUM(beds) FROM wards WHERE code = 'a'), (SELECT COUNT(1) FROM stays WHERE fee = 5) FROM wards;
SELECT code FROM wards GROUP BY code HAVING AVG(beds) > (SELECT AVG(beds) FROM wards);
SELECT COUNT(NULL) FROM wards;
SELECT (SELECT MAX(w.beds) FROM stays LIMIT 1) FROM wards w GROUP BY code;

-- Subqueries beside them.
SELECT id, ROW_NUMBER() OVER (ORDER BY id) r, (SELECT COUNT(*) FROM wards x WHERE x.code = wards.code) k FROM wards;
SELECT GROUP_CONCAT((SELECT code FROM wards WHERE wards.id = ward_id) ORDER BY id) FROM stays GROUP BY fee > 5;
SELECT ward_id FROM stays GROUP BY ward_id HAVING SUM((SELECT COUNT(*) FROM wards WHERE id = stays.ward_id)) > 1;
SELECT id, (SELECT w.beds + COUNT(*) FROM stays WHERE ward_id = w.id) FROM wards w;
SELECT id FROM wards o WHERE NOT EXISTS (SELECT 1 FROM (SELECT id FROM wards ORDER BY beds LIMIT 1) w WHERE w.id = o.id);
SELECT id FROM wards o WHERE NOT EXISTS (SELECT 1 FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY beds) r FROM wards) w WHERE w.id = o.id AND w.r = 1);
SELECT (SELECT w.id FROM stays GROUP BY fee HAVING MIN(id) = 2) FROM wards w;
SELECT * FROM (SELECT COUNT(*) AS n FROM wards) d WHERE n < 9;
SELECT id FROM wards WHERE id IN (SELECT fee - 4 FROM stays WHERE id < 3);
SELECT id FROM wards o WHERE EXISTS (SELECT o.beds FROM wards JOIN stays ON ward_id = wards.id);

-- Ordinary reports.
SELECT w.id, SUM(s.fee), COUNT(s.id) FROM wards w JOIN stays s ON s.ward_id = w.id GROUP BY w.id HAVING COUNT(s.id) > 1;
SELECT code, COUNT(*) / (SELECT COUNT(*) FROM wards), 100 * SUM(beds) / SUM(SUM(beds)) OVER () FROM wards GROUP BY code;
SELECT id, beds = ANY (SELECT 10), beds > ALL (SELECT 10), beds < SOME (SELECT NULLIF(fee, 5) * 2 FROM stays), beds = ALL (SELECT 1 FROM stays WHERE id = 9) FROM wards;
SELECT IFNULL(code, 'all'), id, SUM(beds) FROM wards GROUP BY code, id WITH ROLLUP;
SELECT id, NTH_VALUE(beds, 2) OVER w, CUME_DIST() OVER w FROM wards WINDOW w AS (ORDER BY id);
SELECT 'z', id FROM wards UNION ALL SELECT 'a', id FROM wards ORDER BY 1, 2 LIMIT 1;
SELECT 'a', 'A' UNION SELECT 1, 2;
WITH RECURSIVE r(x) AS (WITH s(x) AS (SELECT id FROM wards) SELECT x FROM s UNION ALL SELECT x + 1 FROM r WHERE x < 2) SELECT x FROM r;
CREATE DEFINER=CURRENT_USER SQL SECURITY INVOKER VIEW largest AS SELECT id, 'x > ALL (SELECT' AS note FROM wards WHERE beds >= ALL (SELECT beds FROM wards);
SELECT * FROM largest;

-- Functions and conversions.
SELECT id, began BETWEEN 20210101 AND 20241231, began <= '2024-02-31', began + 0, began + INTERVAL '1:30' HOUR_MINUTE, began + INTERVAL 10.25 SECOND FROM stays;
SELECT REGEXP_INSTR('Åse-Marie', 'M'), 'Åse' REGEXP '^[[:alpha:]]', 'Åse' REGEXP '^\\w+$', REGEXP_REPLACE('Åse Berg', '(\\w+) (\\w+)', '\\2, \\1');
SELECT ~beds, CONCAT('[', REPEAT('x', -4), ']'), DATE_FORMAT(FROM_DAYS(88), '%Y') FROM wards;
SELECT ADDTIME('2024-02-28 23:00:00', '1 1:30:00'), SUBTIME('10:00', '0:00:01.5'), SEC_TO_TIME(-90061.5), MAKEDATE(24, 60), MAKETIME(100, 2, 3);
SELECT PERIOD_DIFF(202402, 9912), PERIOD_ADD(202411, 3), TO_SECONDS('2024-02-29 00:00:01'), UTC_DATE = DATE(UTC_TIMESTAMP()), UTC_TIME() = TIME(UTC_TIMESTAMP());
SELECT DATE '2024-02-29' + 0, TIME '10:00' + 0, TIMESTAMP '2024-2-9 1:2:3.5', 'date ''x', DATE '2024-2-29' = '2024-02-29', LENGTH(NOW(3)), UPPER(_utf8mb4 X'72');
SELECT JSON_ARRAYAGG(beds) FROM wards WHERE id = 9;
SELECT POW(-8, 0.5);
SELECT SQL_CALC_FOUND_ROWS code FROM wards GROUP BY code ORDER BY 1 LIMIT 1;
SELECT FOUND_ROWS();
CREATE TABLE stamps (seen DATETIME, began DATE DEFAULT DATE '2024-02-29', note VARCHAR(40) DEFAULT (CONCAT(seen)));
INSERT INTO stamps (seen) VALUES ('2024-1-1 10:00:00.2');
SELECT * FROM stamps;
CREATE DATABASE second;
CREATE TABLE second.plan (id INT PRIMARY KEY, shared VARCHAR(20) DEFAULT 'open', began DATE, beds INT NOT NULL);
SHOW COLUMNS FROM second.plan LIKE 'shared';
SET sql_mode = '';
INSERT INTO second.plan (id, began) VALUES (1, '0000-00-00'), (2, '');
SELECT *, began = '', TIMESTAMPDIFF(YEAR, began, '2026-01-01'), DATE_FORMAT(began, '%Y-%m-%d'), YEAR(began), DAYNAME(began) FROM second.plan;

-- Variables of procedures.
CREATE PROCEDURE set_beds(id INT, beds INT) UPDATE wards SET beds = beds WHERE wards.id = id;
CALL set_beds(1, 11);
SELECT * FROM wards;
CREATE PROCEDURE count_stays(low INT, high INT)
SELECT code, SUM(CASE WHEN beds > low THEN 1 END) FROM wards JOIN stays ON ward_id = wards.id AND fee > low
WHERE beds BETWEEN low AND high AND began < '2024-01-01' + INTERVAL low DAY GROUP BY code HAVING COUNT(*) >= low ORDER BY code LIMIT high;
CALL count_stays(1, 30);
CREATE PROCEDURE add_stays() BEGIN DECLARE rate DECIMAL(5,2) DEFAULT 1.10; DECLARE first_day DATE DEFAULT '2024-02-28'; DECLARE i INT DEFAULT 0; WHILE i BETWEEN 0 AND 2
DO INSERT INTO stays VALUES (10 + i DIV 2, 3, rate * 30, first_day + INTERVAL i DAY) ON DUPLICATE KEY UPDATE fee = fee + i; SET i = CASE i WHEN 9 THEN 0 ELSE i + 1
END; END WHILE; SELECT CONCAT(rate * 3), first_day + 0, i; END;
CALL add_stays();
CREATE TABLE bands (id INT PRIMARY KEY, amount DECIMAL(8,2), low INT, high INT UNSIGNED);
CREATE PROCEDURE add_band(a INT) INSERT INTO bands (amount, id) VALUES (DEFAULT, a);
CALL add_band(1);
INSERT INTO bands VALUES (2, -1.50, -7, 3), (3, 2.40, 0, 2), (4, 0, 2, 40);
SELECT * FROM bands x LEFT JOIN bands y ON x.amount BETWEEN y.low AND y.high;

-- A table's name in a subquery is also in use outside it.
SELECT x.id FROM bands x, bands WHERE EXISTS (SELECT 1 FROM bands JOIN bands y ON bands.id = y.id WHERE y.id = x.low);
SELECT id FROM bands x WHERE EXISTS (SELECT 1 FROM bands WHERE id = x.id) AND NOT EXISTS (SELECT 1 FROM bands JOIN bands y USING (id) WHERE y.id = x.low);
WITH w AS (SELECT COUNT(*) AS id, 1 AS n FROM bands) SELECT x.id FROM w x LEFT JOIN (SELECT SUM(id) AS low, n FROM w GROUP BY n) bands ON x.id = bands.n
WHERE EXISTS (SELECT y.id FROM bands JOIN bands y ON bands.id = y.id WHERE y.id < x.id AND y.id = bands.low);
WITH w AS (SELECT id, low FROM bands) SELECT x.id FROM w x JOIN w z ON x.id = z.low AND 'A' = 'b' WHERE NOT EXISTS (SELECT 1 FROM bands WHERE id = x.id);

-- A whole query in parentheses.
(SELECT id FROM bands ORDER BY id DESC LIMIT 2);
((SELECT 1 UNION SELECT 2));
CREATE TABLE keyless AS (SELECT low, 0 AS n FROM bands UNION ALL SELECT low, 0 FROM bands);
UPDATE keyless JOIN bands ON keyless.low <= bands.id AND bands.id < 3 SET n = n + 1;
SELECT * FROM keyless;

-- A merge join in descending order, with NULL keys.
CREATE TABLE beds (id INT PRIMARY KEY, band INT, KEY (band));
INSERT INTO beds VALUES (1, 2), (2, NULL), (3, 1), (4, 2);
SELECT x.id FROM beds y JOIN bands x ON y.band = x.id ORDER BY x.id DESC;

-- The bytes of a string.
CREATE TABLE names (name VARCHAR(8) CHARACTER SET latin1, flag BIT(1), n INT);
INSERT INTO names SELECT 'é', b'1', b'101';
SELECT LENGTH(name), CHAR_LENGTH(name), HEX(name), HEX(CONCAT(name, 'å')), MD5(name), CRC32(name), ASCII(name), ORD(name), TO_BASE64(name), flag + 0, n FROM names;
SELECT b'1000001', CONCAT(b'1000001'), b'101' + 0, HEX(b'101'), BIT_COUNT(b'101'), ABS(b'101'), IF(b'1', 1, 0), IF(b'0', 1, 0);

-- The equalities inside NOT EXISTS do not hold for the rows that it keeps.
CREATE TABLE links (id INT PRIMARY KEY, k INT, KEY (k));
INSERT INTO links VALUES (1, 2), (2, 1), (3, 3), (4, 3), (5, 2);
SELECT x.id FROM links x JOIN links y ON x.k = y.k WHERE NOT EXISTS (SELECT 1 FROM links w WHERE x.k = x.id);
SELECT x.id FROM links x JOIN links y ON x.k = y.k WHERE NOT EXISTS (SELECT 1 FROM links w WHERE x.k = w.k AND w.k = x.id);
SELECT x.id FROM links x JOIN links y ON x.k = y.k WHERE NOT EXISTS (SELECT 1 FROM links w WHERE x.k = w.k AND w.id = x.id AND w.id = w.k);
SELECT x.id FROM links x JOIN links y ON x.k = y.k WHERE NOT EXISTS (SELECT 1 FROM links w JOIN links v ON w.k = v.k WHERE x.k = w.k AND v.k = x.id);

-- A derived table in a correlated subquery is planned twice.
SELECT (SELECT MAX(d.k) FROM (SELECT k FROM links) d WHERE d.k IS NOT NULL HAVING x.id > 0) FROM links x;

-- Writes.
UPDATE wards o SET beds = 0 WHERE NOT EXISTS (SELECT 1 FROM (SELECT id FROM wards ORDER BY id LIMIT 1) w WHERE w.id = o.id);
DELETE FROM stays WHERE began < 20210101;
DELETE FROM stays WHERE EXISTS (SELECT 1 FROM (SELECT id FROM wards ORDER BY id LIMIT 2) w WHERE w.id = stays.id);
SELECT * FROM wards, stays;
CREATE TABLE spellings (g VARCHAR(9) COLLATE utf8mb4_general_ci, u VARCHAR(9) COLLATE utf8mb4_unicode_ci, b VARCHAR(9) COLLATE utf8mb4_bin,
  l VARCHAR(9) CHARACTER SET latin1);
INSERT INTO spellings VALUES ('a', 'A', 'A', 'a'), ('abab', 'é%b', '%b', 'x'), ('Éab', '%_%_%b%', 'e%a%', ''), ('a%b', '%\\%%', '_|%%', 'a'),
  ('', '%%', '', 'b'), (NULL, NULL, '%a%a_', NULL);
SELECT g = u FROM spellings;
SELECT COUNT(*) FROM spellings x JOIN spellings y ON LOWER(x.g) < y.u;
DELETE FROM spellings WHERE g IN (u);
SELECT g FROM spellings WHERE g IN (SELECT u FROM spellings);
SELECT g LIKE u FROM spellings;
SELECT g COLLATE utf8mb4_bin = u COLLATE utf8mb4_general_ci FROM spellings;
SELECT g = b, b = u, g = l, u = 'a', g = u COLLATE utf8mb4_unicode_ci, CONCAT(g, u), g IN (u, b COLLATE utf8mb4_bin) FROM spellings;
SELECT g, u FROM spellings JOIN (SELECT 'a' AS constant) d ON g = constant AND u = constant;
SELECT u, n FROM spellings JOIN (SELECT 1 AS n, 'a' AS constant UNION SELECT 2, 'E%B') d ON constant = u AND u LIKE constant;
SELECT x.g, y.b, x.g LIKE y.b, x.g LIKE y.b ESCAPE '|', x.g COLLATE utf8mb4_unicode_ci LIKE y.u, x.g LIKE '%a%b' FROM spellings x, spellings y;
CREATE TABLE weighings (id INT PRIMARY KEY, weight FLOAT(9,2), dose DOUBLE(12,4) UNSIGNED, ratio FLOAT, KEY (dose));
INSERT INTO weighings VALUES (1, 1.5, 2, 1.5), (2, 1234567.89, 0.00005, 2), (3, -70, 0.1, NULL), (4, NULL, NULL, 0);
CREATE VIEW renamed_weighings (ratio, weight) AS SELECT weight, ratio FROM weighings;
SELECT * FROM weighings;
SELECT * FROM renamed_weighings;
SELECT dose FROM weighings WHERE id = 1;
SELECT x.weight AS dose, y.dose AS weight, y.ratio FROM weighings x LEFT JOIN weighings y ON x.id = y.id + 1 ORDER BY x.dose DESC LIMIT 3;
SELECT DISTINCT weight, weight + 1e0 > 0, ROW_NUMBER() OVER (ORDER BY id) FROM weighings WHERE id IN (SELECT id FROM weighings WHERE dose > 0.01);
SELECT MIN(weight), MAX(dose), MAX(ratio) FROM weighings;
SELECT MAX(dose) FROM weighings;
SELECT weight, COUNT(*) FROM weighings GROUP BY weight HAVING COUNT(*) > 0;
SELECT weight FROM weighings UNION SELECT weight FROM weighings;
WITH RECURSIVE r AS (SELECT id, ratio FROM weighings UNION ALL SELECT id + 4, ratio FROM r WHERE id < 2) SELECT * FROM r;
-- A correlated subquery is no key of a lookup in the table that it reads.
CREATE TABLE tagged (tag VARCHAR(8) COLLATE utf8mb4_general_ci, line INT, score INT, PRIMARY KEY (tag, line));
INSERT INTO tagged VALUES ('a', 1, 1), ('abab', 2, 4), ('b', 3, 1), ('c', 4, 4);
SELECT /*+ JOIN_ORDER(w,t) LOOKUP_JOIN(w,t) */ w.id FROM weighings w JOIN tagged t ON t.line = w.id
  WHERE t.tag = (SELECT MAX(g) FROM spellings WHERE CHAR_LENGTH(g) = t.score);
SELECT /*+ LOOKUP_JOIN(w,t) */ id FROM weighings w
  WHERE id NOT IN (SELECT line FROM tagged t WHERE t.tag = (SELECT MAX(g) FROM spellings WHERE CHAR_LENGTH(g) = t.score));

-- Stars beside USING and NATURAL.
CREATE TABLE charges (Fee INT, note CHAR(1), id INT);
INSERT INTO charges VALUES (5, 'x', 1), (9, 'y', 2), (7, 'z', 8);
SELECT charges.* FROM wards JOIN charges USING (id);
SELECT * FROM charges JOIN wards USING (ID);
SELECT * FROM wards JOIN stays USING (id) JOIN (SELECT note, fee FROM charges) c USING (fee);
SELECT * FROM wards JOIN stays USING (id) JOIN charges ON charges.fee = stays.fee;
SELECT * FROM stays NATURAL RIGHT JOIN charges;
SELECT c.*, s.* FROM stays s RIGHT JOIN charges c USING (id, fee) ORDER BY 3 DESC LIMIT 2;
