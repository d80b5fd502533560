-- Keys passed into derived tables and views
SELECT p.id, t.n, t.total FROM people p JOIN totals t ON t.person = p.id WHERE p.number = $person
SELECT p.id, t.n FROM people p LEFT JOIN totals t ON t.person = p.id WHERE p.id IN ($person, $person, $person)
SELECT p.id, t.n FROM totals t RIGHT JOIN people p ON t.person = p.id WHERE p.number = $person AND t.n IS NULL
SELECT p.id, t.n FROM totals t LEFT JOIN people p ON t.person = p.id AND p.number = $person WHERE t.n > 12
SELECT p.id, r.id, r.ordinal FROM people p JOIN ranked r ON r.person = p.id WHERE p.name = $name AND r.ordinal < 3
SELECT * FROM ranked WHERE id = $person
SELECT * FROM ranked WHERE person = $person
SELECT * FROM (SELECT id, person, SUM(score) OVER w AS s FROM events WINDOW w AS (PARTITION BY kind)) d WHERE person = $person
SELECT * FROM (SELECT id, person, SUM(score) OVER (w ORDER BY id) AS s FROM events WINDOW w AS (PARTITION BY person)) d WHERE person = $person
SELECT * FROM (SELECT person, RANK() OVER (ORDER BY n) AS r FROM totals) d WHERE person = $person
SELECT * FROM (SELECT id, person, 1 + COUNT(*) OVER () AS n FROM events) d WHERE person = $person
SELECT * FROM (SELECT person, id FROM events ORDER BY id LIMIT 900) d WHERE person = $person
SELECT * FROM (SELECT person AS k, id FROM events UNION ALL SELECT id, number FROM people) d WHERE k = $person
SELECT * FROM (SELECT person AS k FROM events EXCEPT SELECT number FROM people WHERE age > 5) d WHERE k IN ($person, $person, $person)
SELECT * FROM (SELECT person AS k FROM events UNION SELECT id FROM people ORDER BY 1 LIMIT 300) d WHERE k = $person
SELECT * FROM (SELECT name, COUNT(*) AS n FROM events GROUP BY name) d WHERE name = $name
SELECT * FROM (SELECT DISTINCT name FROM events) d WHERE name = $name COLLATE utf8mb4_general_ci
SELECT p.id, d.n FROM people p JOIN (SELECT p.ward, p.id, COUNT(*) AS n FROM people p JOIN events e ON e.person = p.id GROUP BY p.id, p.ward) d ON d.id = p.id WHERE p.number = $person
SELECT p.id, d.n FROM people p JOIN (SELECT p.person, COUNT(*) AS n FROM events p GROUP BY p.person) d ON d.person = p.id WHERE p.id = $person
SELECT people.id, d.n FROM people JOIN (SELECT number, COUNT(*) AS n FROM people GROUP BY number) d ON d.number = people.id WHERE people.number = $person
SELECT p.id, d.n FROM people p JOIN (SELECT e.person, COUNT(*) AS n FROM wards w LEFT JOIN events e ON e.kind = w.id GROUP BY e.person) d ON d.person = p.id WHERE p.number = $person
SELECT p.id, a.n, b.n FROM people p JOIN totals a ON a.person = p.id LEFT JOIN totals b ON b.person = p.number WHERE p.id = $person
WITH t AS (SELECT person, MAX(score) AS m FROM events GROUP BY person) SELECT a.m, b.m FROM t a, t b WHERE a.person = $person AND b.person = $person
WITH t AS (SELECT person, MAX(score) AS m FROM events GROUP BY person) SELECT m, (SELECT COUNT(*) FROM t) FROM t WHERE person = $person
SELECT p.id, (SELECT n FROM totals WHERE person = p.id) FROM people p WHERE p.id IN ($person, $person)
SELECT person, COUNT(*) FROM events GROUP BY person HAVING person = $person
SELECT person + 1 AS k, COUNT(*) FROM events GROUP BY k HAVING k = $person
SELECT MAX(id) AS m, COUNT(*) FROM events GROUP BY person HAVING m = 3990
SELECT person, MAX(score) AS score FROM events GROUP BY person HAVING score IN ($score, $score, 879, 878)
UPDATE people p JOIN totals t ON t.person = p.id SET p.age = t.n + 20 WHERE p.number = $person; SELECT id, age FROM people WHERE age > 19
INSERT INTO copies (a, b) SELECT p.id, t.n FROM people p JOIN totals t ON t.person = p.id WHERE p.number = $person; SELECT a, b FROM copies

-- Subqueries
SELECT id FROM people WHERE name = $name AND id NOT IN (SELECT person FROM events WHERE kind = $small)
SELECT id FROM people WHERE number = $person AND id NOT IN (SELECT person FROM events WHERE kind = $small AND person IS NOT NULL)
SELECT id FROM events WHERE person = $person AND (kind = 1 OR score IN (SELECT score FROM events e WHERE kind = $small))
SELECT id FROM events WHERE person = $person AND (score IN (SELECT id FROM events e WHERE kind = $small)) IS NULL
SELECT id FROM events WHERE person = $person AND NOT (score IN (SELECT e.id FROM events e JOIN wards w ON w.id = e.kind WHERE w.kind > $small))
SELECT p.id FROM people p WHERE p.id = $person AND p.id IN (SELECT e.person FROM wards w LEFT JOIN events e ON e.kind = w.id + 5)
SELECT p.id FROM people p WHERE p.id = $person AND p.id NOT IN (SELECT e.id FROM wards w LEFT JOIN events e ON e.id = w.id - 1)
SELECT p.id, e.id FROM people p LEFT JOIN events e ON e.person = p.id AND e.kind = 3 WHERE p.id = $person AND e.id NOT IN (SELECT x.id FROM events x WHERE x.kind = 4)
SELECT id FROM people WHERE id = $person AND (age = 99 OR name IN (SELECT name FROM events WHERE kind = $small))
SELECT id FROM people WHERE id = $person AND (age = 99 OR id IN (SELECT person FROM events WHERE score IN (SELECT id FROM people WHERE age < 4)))
SELECT id FROM people p WHERE name = $name AND EXISTS (SELECT 1 FROM events e JOIN wards w ON w.id = e.kind WHERE e.person = p.id AND w.kind = $small)
SELECT id FROM people p WHERE name = $name AND NOT EXISTS (SELECT 1 FROM events e LEFT JOIN wards w ON w.id = e.kind WHERE e.person = p.id AND w.id IS NULL)
SELECT id FROM people WHERE id IN (SELECT person FROM events GROUP BY person HAVING COUNT(*) > $small + 5)
SELECT id FROM people WHERE age = $small AND ward < 4 AND id IN (SELECT MAX(score) FROM events GROUP BY person) AND number IN (SELECT MIN(score) FROM events GROUP BY person)
SELECT id FROM people WHERE id IN (SELECT MAX(person) FROM events WHERE score = $score)
SELECT id FROM people WHERE name IN (SELECT name FROM events GROUP BY name HAVING COUNT(*) > 42)
WITH t AS (SELECT person, score FROM events) SELECT id FROM people WHERE age = $small AND ward < 4 AND id IN (SELECT MAX(score) FROM t GROUP BY person) AND number IN (SELECT MIN(person) FROM t GROUP BY score)
SELECT id FROM events WHERE id = (SELECT MAX(id) FROM events WHERE person = $person)
SELECT id, (SELECT MAX(day) FROM events WHERE person = p.id), (SELECT MIN(id) FROM events e WHERE e.person = p.id AND kind = $small) FROM people p WHERE name = $name
SELECT id, (SELECT id FROM events e WHERE e.person = p.id ORDER BY day DESC, id DESC LIMIT 1) FROM people p WHERE name = $name
SELECT id, (SELECT id FROM events e WHERE e.person = p.id AND e.score > $score ORDER BY score, id LIMIT 1) FROM people p WHERE name = $name
SELECT id, (SELECT MIN(score) FROM events e WHERE e.person = p.id AND e.score > $score) FROM people p WHERE name = $name
SELECT id, (SELECT MAX(id) - MIN(id) FROM events e WHERE e.kind = w.id) FROM wards w
SELECT id, (SELECT MAX(id) - MIN(score) FROM events e) + w.id FROM wards w
SELECT id, (SELECT COUNT(*) FROM events e WHERE e.person = p.id AND EXISTS (SELECT 1 FROM people q WHERE q.id = e.score AND q.ward = p.ward)) FROM people p WHERE name = $name
SELECT id, (SELECT COUNT(*) FROM people q LEFT JOIN events e ON e.person = q.id AND e.kind = p.age WHERE q.ward = p.ward AND e.id IS NULL) FROM people p WHERE name = $name
SELECT id, (SELECT COUNT(*) FROM events e JOIN wards w ON w.kind = e.kind AND w.id <> p.ward WHERE e.person = p.id) FROM people p WHERE name = $name
DELETE FROM events WHERE person = $person AND score NOT IN (SELECT id FROM people WHERE age < 6); SELECT COUNT(*), SUM(id) FROM events
UPDATE events SET kind = 50 WHERE person = $person AND (kind = 1 OR score IN (SELECT score FROM events e WHERE kind = 50 OR kind = 2)); SELECT id FROM events WHERE kind = 50

-- Extrema
SELECT MIN(score), MAX(score), MAX(day), MIN(name), MAX(doubled) FROM events
SELECT MIN(day), MAX(day) FROM events WHERE person = $person
SELECT MIN(day), MAX(id) FROM events WHERE person IN ($person, $person)
SELECT MIN(score), MAX(score) FROM events WHERE score > $score AND kind = $small
SELECT MIN(id), MAX(id) FROM events WHERE score = $score OR person = $person
SELECT MIN(id), MAX(id) FROM events WHERE name = $name
SELECT MAX(id) FROM events WHERE score IS NULL
SELECT MAX(id) FROM events WHERE score BETWEEN $score AND $score
SELECT MAX(id) FROM events HAVING MIN(score) < $small
SELECT MIN(a), MAX(a) FROM keyless WHERE a > $small

-- Limits
SELECT id FROM events WHERE person = $person ORDER BY day DESC, id DESC LIMIT 3 -- ordered
SELECT id FROM events WHERE person IN ($person, $person) ORDER BY day, id LIMIT 3 -- ordered
SELECT id FROM events WHERE person IN ($person, $person) ORDER BY person DESC, day DESC, id DESC LIMIT 9 -- ordered
SELECT id FROM events WHERE name = $name ORDER BY id DESC LIMIT 3 OFFSET 2 -- ordered
SELECT id FROM events WHERE score > $score ORDER BY score, id LIMIT 5 -- ordered
SELECT score FROM events WHERE score > $small AND kind < 11 ORDER BY score DESC -- ordered
SELECT score, kind > 99 FROM (SELECT * FROM events WHERE score > $small ORDER BY score LIMIT 3000) d ORDER BY score -- ordered
SELECT -id AS id FROM events ORDER BY id LIMIT 3 -- ordered
SELECT score AS id, id AS score FROM events WHERE score IS NOT NULL ORDER BY id, score LIMIT 3 -- ordered
SELECT id FROM events ORDER BY fee DESC, id LIMIT 40 OFFSET 7 -- ordered
SELECT id FROM events ORDER BY name, id DESC LIMIT 250 -- ordered
SELECT SQL_CALC_FOUND_ROWS id FROM events WHERE score > $score ORDER BY score, id LIMIT 3; SELECT FOUND_ROWS()
SELECT SQL_CALC_FOUND_ROWS e.id FROM events e JOIN people p ON p.id = e.person WHERE age > $small ORDER BY e.id LIMIT 3; SELECT FOUND_ROWS()
SELECT e.id, p.id FROM events e JOIN people p ON p.id = e.person WHERE p.age < $small ORDER BY e.day DESC, e.id DESC LIMIT 7 -- ordered
SELECT e.id, p.id FROM people p LEFT JOIN events e ON p.id = e.person AND e.kind = $small ORDER BY e.id, p.id LIMIT 7 -- ordered
SELECT e.id FROM people p LEFT JOIN events e ON p.id = e.person AND e.kind = $small ORDER BY e.id LIMIT 7 -- ordered
SELECT e.score FROM events e RIGHT JOIN people p ON p.id = e.person ORDER BY e.score DESC LIMIT 7 -- ordered
SELECT b.id FROM events a JOIN events b ON b.score = a.id WHERE a.kind = $small ORDER BY b.id DESC LIMIT 7 -- ordered
SELECT a.id FROM events a JOIN events b ON b.score = a.id WHERE b.kind = $small ORDER BY a.id DESC LIMIT 7 -- ordered
SELECT DISTINCT p.name FROM people p JOIN events e ON e.person = p.id WHERE e.kind = $small ORDER BY p.name LIMIT 9 -- ordered
SELECT p.id, COUNT(e.id) FROM people p LEFT JOIN events e ON e.person = p.id GROUP BY p.id HAVING COUNT(e.id) > $small ORDER BY p.id DESC LIMIT 5 -- ordered
SELECT p.name, COUNT(*) FROM people p JOIN events e ON e.person = p.id GROUP BY p.name ORDER BY p.name LIMIT 5 -- ordered
SELECT name, COUNT(*), SUM(fee) FROM events WHERE name > $name GROUP BY name ORDER BY name LIMIT 5 -- ordered
SELECT person, day, COUNT(*) FROM events WHERE person > $person GROUP BY day, person ORDER BY person, day LIMIT 15 -- ordered
SELECT score, COUNT(*), SUM(fee) FROM events WHERE score > $small GROUP BY score ORDER BY score DESC LIMIT 5 -- ordered
SELECT id, COUNT(*) OVER () FROM events WHERE score > $score ORDER BY id LIMIT 3 -- ordered
SELECT id FROM people p WHERE EXISTS (SELECT 1 FROM events e WHERE e.person = p.id AND e.kind = $small) ORDER BY id DESC LIMIT 4 -- ordered
SELECT id FROM people WHERE id IN (SELECT score FROM events WHERE kind = $small) ORDER BY id DESC LIMIT 4 -- ordered
SELECT p.id FROM people p JOIN wards w ORDER BY p.id DESC LIMIT 14 -- ordered
SELECT p.id FROM people p JOIN events e ON e.score BETWEEN p.id AND p.number ORDER BY p.id DESC LIMIT 14 -- ordered
SELECT p.id FROM people p JOIN totals t ON t.n = p.age ORDER BY p.id DESC LIMIT 14 -- ordered
SELECT id FROM events WHERE score = $score OR person = $person ORDER BY id DESC LIMIT 4 -- ordered

-- Outer joins and unused columns
SELECT p.id FROM people p LEFT JOIN events e ON e.person = p.id AND e.kind = $small WHERE e.day IS NULL
SELECT p.id, e.id FROM people p LEFT JOIN events e ON e.person = p.id WHERE e.score IS NULL AND p.age = $small
SELECT p.id, w.id FROM people p LEFT JOIN wards w ON w.id = p.ward LEFT JOIN events e ON e.id = w.kind WHERE e.id IS NULL AND p.age = $small
SELECT p.id FROM people p LEFT JOIN wards w ON w.id = p.ward WHERE NOT (w.kind = 3 AND p.age = 4) AND p.id < 90
SELECT p.id FROM people p LEFT JOIN wards w ON w.id = p.ward WHERE (w.kind = 3) IS NOT TRUE AND p.id < 90
SELECT p.id FROM people p LEFT JOIN wards w ON w.id = p.ward WHERE p.age NOT BETWEEN w.kind AND 5 AND p.id < 90
SELECT p.id FROM people p LEFT JOIN wards w ON w.id = p.ward WHERE p.age IN (w.kind, 5) AND p.id < 190
SELECT p.id FROM people p LEFT JOIN wards w ON w.id = p.ward WHERE w.kind NOT IN (SELECT id FROM events WHERE id > 9000) AND p.id < 90
SELECT person, GROUP_CONCAT(id ORDER BY day, id) FROM events WHERE person < 9 GROUP BY person
SELECT person, GROUP_CONCAT(DISTINCT kind ORDER BY kind DESC) FROM events WHERE person < 9 GROUP BY person
SELECT id, SUM(score) OVER w FROM events WHERE person = $person WINDOW w AS (PARTITION BY kind % 2 ORDER BY day, id)
SELECT COUNT(*) FROM people NATURAL JOIN wards
SELECT COUNT(*) FROM events JOIN wards USING (kind) WHERE fee > $fee
SELECT COUNT(*) FROM (SELECT DISTINCT * FROM keyless) d
SELECT COUNT(*) FROM (SELECT * FROM keyless UNION SELECT * FROM keyless) d
SELECT COUNT(*), SUM(fee / score), SUM(doubled) FROM events WHERE score <> $score

-- Writes, and scans over a transaction's own writes
UPDATE events SET score = score + 500 WHERE score > $small; SELECT SUM(score), SUM(doubled), MAX(doubled), MIN(score) FROM events; SELECT COUNT(*) FROM events WHERE doubled > 1500
UPDATE events SET id = id + 1 WHERE id > $small ORDER BY id DESC; SELECT SUM(id * kind) FROM events WHERE day > $day; SELECT MAX(id) FROM events
UPDATE events SET id = id + 5000 WHERE score > $small ORDER BY score, id LIMIT 1500; SELECT SUM(id) FROM events WHERE score > 3
UPDATE events SET id = IF(id = 3500, 3501, id), kind = 77; SELECT SUM(kind) FROM events
UPDATE events SET kind = (SELECT MAX(age) FROM people WHERE id = person) + 30 WHERE score > $score; SELECT SUM(kind) FROM events
DELETE FROM events WHERE score > $small ORDER BY score DESC, id DESC LIMIT 1300; SELECT MAX(score), MIN(id) FROM events; SELECT COUNT(*) FROM events
DELETE e FROM events e LEFT JOIN people p ON p.id = e.person AND p.age > $small WHERE p.id IS NULL; SELECT SUM(id) FROM events
DELETE FROM keyless WHERE a > $small AND b = 1; UPDATE keyless SET a = a + 1 WHERE a > 1; SELECT a, b, COUNT(*) FROM keyless WHERE a > 0 GROUP BY a, b
DELETE FROM keyless WHERE c IN (SELECT kind FROM wards WHERE id < $small); SELECT COUNT(*) FROM keyless
INSERT INTO events (id, day, kind, score) SELECT id + 5000, day, kind, score FROM events WHERE score > $small; SELECT COUNT(*), MAX(id) FROM events WHERE score > $score
INSERT INTO copies (a, b) SELECT score, kind > 99 FROM events WHERE score > $small ORDER BY score; SELECT a FROM copies ORDER BY id -- ordered
INSERT INTO people (id, age) SELECT id, kind FROM events e WHERE id < 900 ON DUPLICATE KEY UPDATE age = VALUES(age) + 20; SELECT SUM(age) FROM people
SAVEPOINT s; DELETE FROM events WHERE kind < $small; SELECT SUM(id) FROM events WHERE day > $day; ROLLBACK TO s; SELECT SUM(id) FROM events WHERE day > $day
INSERT INTO people (age, id, name) SELECT score, person, name FROM events WHERE score > 0 AND person > $person ORDER BY id ON DUPLICATE KEY UPDATE age = VALUES(age) + 1, name = COALESCE(VALUES(name), 'x'); SELECT id, age, name FROM people
DELETE FROM events WHERE name LIKE 'a1%' AND 1 + 1 = 2; UPDATE events SET kind = 40 WHERE name LIKE 'B2%' OR 0; SELECT COUNT(*), SUM(kind) FROM events

-- Subqueries that go-mysql-server would turn into joins
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.id = a.id AND w.kind = $small)
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE a.id NOT IN (SELECT e.id FROM events e WHERE e.id < 90 AND w.kind = $small)
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE NOT EXISTS (SELECT 1 FROM wards x WHERE w.kind > $small)
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards x WHERE a.ward > $small)
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards x WHERE a.id = $small AND x.id = 2)
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM people x WHERE a.id = $small AND x.id = a.number)
SELECT COUNT(*) FROM people a WHERE NOT EXISTS (SELECT 1 FROM people x WHERE a.id < $person AND x.id = a.number)
SELECT COUNT(*) FROM people a WHERE a.age IN (SELECT id FROM wards x WHERE a.id < $person)
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards w WHERE w.id = a.ward AND NOT EXISTS (SELECT 1 FROM wards x WHERE a.name > $name AND x.id = w.kind))
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards w WHERE w.id = a.ward AND EXISTS (SELECT COUNT(*) FROM wards x WHERE a.age > $small))
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards w WHERE w.id = a.ward AND EXISTS (SELECT COUNT(*) FROM wards x WHERE x.id = w.kind + $small))
SELECT COUNT(*) FROM people a WHERE EXISTS (SELECT 1 FROM wards w WHERE w.id = a.ward AND 0 IN (SELECT COUNT(*) FROM wards x WHERE a.age > $small))
SELECT COUNT(*) FROM people a WHERE NOT EXISTS (SELECT 1 FROM wards w WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.person = a.id AND e.kind = w.id) AND w.id < 3)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM events e WHERE e.person = p.id LIMIT 0)
SELECT id FROM people p WHERE age = $small AND NOT EXISTS (SELECT 1 FROM events e WHERE e.person = p.id ORDER BY id LIMIT 0)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM wards w LEFT JOIN (SELECT id FROM events WHERE 1 = 0) e ON e.id = w.id WHERE w.id = p.ward)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM wards w LEFT JOIN events e ON 1 = 0 WHERE w.id = p.ward)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM wards w LEFT JOIN events e ON e.id = p.id AND e.kind = w.id WHERE w.id = 3 AND e.id IS NULL)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM wards w JOIN events e ON e.person = p.id AND e.kind = w.id AND w.kind > 6)
SELECT id FROM people p WHERE age = $small AND NOT EXISTS (SELECT 1 FROM wards w JOIN events e ON e.person = p.id AND e.kind = w.id AND w.kind > 6)
SELECT id FROM people p WHERE age = $small AND NOT EXISTS (SELECT 1 FROM wards w JOIN events e ON e.person = p.id AND e.kind = w.id WHERE w.kind > p.ward)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT kind AS k FROM wards w WHERE w.id > p.ward HAVING k > 8)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT kind FROM wards w HAVING kind = p.ward)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT DISTINCT kind FROM wards w WHERE w.id = p.ward ORDER BY kind)
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 WHERE p.ward > 5)
SELECT id FROM people p WHERE age = $small AND NOT EXISTS (SELECT 1 FROM dual WHERE p.ward > 5)
SELECT id FROM people p WHERE age = $small AND ward IN (SELECT p.id % 12 FROM wards)
SELECT id FROM people p WHERE age = $small AND ward IN (SELECT kind + 1 FROM wards WHERE id > 4 ORDER BY id)
SELECT id FROM people p WHERE age = $small AND ward IN (SELECT kind AS k FROM wards HAVING k > 4)
SELECT id FROM people p WHERE age = $small AND ward = (SELECT kind FROM wards ORDER BY id DESC LIMIT 1)
SELECT id FROM people p WHERE age = $small AND ward > (SELECT kind FROM wards WHERE id < 3)
SELECT id FROM people p WHERE age = $small AND NOT ward > (SELECT kind FROM wards WHERE id = 99)
SELECT id FROM people p WHERE age = $small AND ward <> (SELECT kind FROM wards WHERE id = 99)
SELECT id FROM people p WHERE age = $small AND ward <> (SELECT kind FROM wards WHERE id = 2)
SELECT p.id FROM people p JOIN wards w ON w.id = p.ward WHERE p.id = (SELECT id FROM events WHERE id < $small)
DELETE FROM people WHERE ward > (SELECT kind FROM wards WHERE id < 3); SELECT COUNT(*) FROM people
DELETE FROM people WHERE NOT ward = (SELECT kind FROM wards WHERE id = 99); SELECT COUNT(*) FROM people
DELETE FROM people WHERE NOT EXISTS (SELECT 1 FROM wards WHERE people.ward > $small); SELECT COUNT(*) FROM people
SELECT p.id, e.id FROM people p JOIN events e ON e.person = p.id WHERE p.id = (SELECT id FROM people WHERE number = $person)
SELECT p.id FROM people p WHERE EXISTS (SELECT 1 FROM events e WHERE e.person = p.id AND e.score = (SELECT score FROM events WHERE id = $person))
SELECT p.id FROM people p WHERE p.id IN (SELECT person FROM events WHERE score = (SELECT score FROM events WHERE id = $person))
SELECT p.id FROM people p WHERE p.id IN (SELECT person FROM events WHERE id > (SELECT id + 3990 FROM wards WHERE id < $small))
SELECT p.id, (SELECT COUNT(*) FROM events WHERE person = p.id AND kind = (SELECT id FROM wards WHERE id = 3)) FROM people p WHERE age = $small
SELECT id FROM people WHERE (id, age) = (SELECT id, age FROM people WHERE id = $person)
UPDATE people p JOIN wards w ON w.id = p.ward SET age = 50 WHERE p.id = (SELECT id FROM events WHERE id < $small); SELECT SUM(age) FROM people
UPDATE people SET age = 50 WHERE id = (SELECT id FROM events WHERE id < $small); SELECT SUM(age) FROM people
DELETE FROM people WHERE id = (SELECT id FROM events WHERE id < $small); SELECT SUM(age) FROM people
INSERT INTO copies (a) SELECT id FROM people WHERE id = (SELECT id FROM events WHERE id < $small); SELECT a FROM copies

-- Combinations of the above
SELECT id, (SELECT SUM(score) FROM events e WHERE e.person = p.id HAVING SUM(score) > p.id) FROM people p WHERE name = $name
SELECT id, (SELECT COUNT(*) FROM (SELECT person FROM events WHERE kind = 3) d WHERE d.person = p.id) FROM people p WHERE name = $name
SELECT id FROM people p WHERE age = $small AND EXISTS (SELECT 1 FROM totals t WHERE t.person = p.id AND t.n > 8)
SELECT id FROM people p WHERE age = $small AND NOT EXISTS (SELECT 1 FROM events e WHERE e.person = p.id AND e.kind = 2 LIMIT 1)
SELECT id FROM people p WHERE age = $small AND p.age IN (SELECT kind FROM events e WHERE e.person = p.id)
SELECT id FROM people p WHERE age = $small AND p.ward NOT IN (SELECT kind FROM events e WHERE e.person = p.id)
SELECT id FROM people p WHERE age = $small AND p.id > (SELECT AVG(score) FROM events e WHERE e.person = p.id)
SELECT id FROM people p WHERE number = (SELECT score FROM events WHERE id = $person)
SELECT id FROM people p WHERE number = (SELECT score FROM events WHERE person = $person)
SELECT id FROM people p WHERE number = (SELECT score FROM events WHERE id = -$person)
SELECT id FROM events WHERE person = $person AND day = (SELECT MAX(day) FROM events WHERE person = $person)
SELECT id FROM events e WHERE person < 30 AND day = (SELECT MAX(day) FROM events WHERE person = e.person)
SELECT id FROM events WHERE person < 30 AND day = (SELECT MIN(day) FROM events x WHERE x.person = events.person AND x.kind < $small)
SELECT id FROM events WHERE (person, day) IN (SELECT person, MAX(day) FROM events WHERE person < 20 GROUP BY person) AND person < 20
SELECT e.id FROM events e JOIN (SELECT person, MAX(day) AS day FROM events GROUP BY person) d USING (person, day) WHERE person = $person
SELECT e.id FROM events e JOIN (SELECT person, MAX(day) AS day FROM events GROUP BY person) d USING (person, day) WHERE d.person = $person AND d.day > $day
SELECT * FROM (SELECT person, MAX(score) AS score FROM events GROUP BY person) d WHERE score = $score
SELECT * FROM (SELECT score AS person, person AS score FROM events) d WHERE person = $score
SELECT * FROM (SELECT score AS person, COUNT(*) n FROM events GROUP BY score) d WHERE person = $score
SELECT * FROM (SELECT person, COUNT(*) n FROM events GROUP BY 1 HAVING n > 5) d WHERE person IN ($person, $person, NULL)
SELECT * FROM (SELECT person, kind, COUNT(*) n FROM events GROUP BY 1, 2) d JOIN people p ON p.id = d.person WHERE p.number = $person OR d.n > 3
SELECT d.*, p.id FROM (SELECT person, COUNT(*) n FROM events GROUP BY 1) d JOIN people p ON p.id = d.person OR p.id = d.n WHERE p.number = $small
SELECT d.*, w.id FROM people p JOIN wards w ON w.id = p.ward LEFT JOIN (SELECT person, COUNT(*) n FROM events GROUP BY 1) d ON d.person = w.id AND w.id = 3 WHERE p.number = $person
SELECT p.id, q.id, d.n FROM people p LEFT JOIN people q ON q.id = p.number JOIN totals d ON d.person = q.id WHERE p.id = $person
SELECT p.id, d.n FROM (SELECT * FROM people WHERE age > 3) p JOIN totals d ON d.person = p.id WHERE p.id = $person
SELECT COUNT(*) FROM (SELECT * FROM totals) a JOIN (SELECT * FROM ranked) b ON a.person = b.person WHERE a.person = $person
WITH RECURSIVE c (id, depth) AS (SELECT id, 0 FROM people WHERE id = $person UNION ALL SELECT p.number, depth + 1 FROM c JOIN people p ON p.id = c.id WHERE depth < 9) SELECT * FROM c
WITH RECURSIVE c (id) AS (SELECT id FROM people WHERE id < 3 UNION SELECT p.number FROM c JOIN people p ON p.id = c.id) SELECT * FROM c WHERE id = $person
WITH RECURSIVE c (id) AS (SELECT id FROM wards UNION SELECT e.kind + 5 FROM c JOIN events e ON e.kind = c.id) SELECT * FROM c
SELECT DISTINCT kind FROM events WHERE score > $score ORDER BY kind DESC LIMIT 3 -- ordered
SELECT DISTINCT person FROM events WHERE person > $person ORDER BY person LIMIT 5 OFFSET 3 -- ordered
SELECT person FROM events WHERE person IN ($person, $person, $person) GROUP BY person ORDER BY person DESC -- ordered
SELECT person, day FROM events WHERE person IN ($person, $person, $person) ORDER BY person DESC, day DESC -- ordered
SELECT day FROM events WHERE person IN ($person, $person, $person) AND day > $day ORDER BY day -- ordered
SELECT day FROM events WHERE person BETWEEN $small AND $small ORDER BY day LIMIT 4 -- ordered
SELECT day FROM events WHERE person >= $small AND person <= 7 ORDER BY day DESC LIMIT 4 -- ordered
SELECT day FROM events WHERE person IS NULL ORDER BY day DESC LIMIT 4 -- ordered
SELECT day FROM events WHERE person IS NULL OR person = $person ORDER BY day DESC LIMIT 4 -- ordered
SELECT score FROM events ORDER BY score LIMIT 4 OFFSET 190 -- ordered
SELECT score FROM events WHERE score NOT IN ($score, $score) ORDER BY score DESC LIMIT 4 -- ordered
SELECT a.score, b.score FROM events a JOIN events b ON a.score = b.score WHERE a.score IN ($score, $score) AND b.score >= $score
SELECT p.id, e.id FROM people p JOIN events e ON e.person = p.id WHERE p.id IN ($person, $person) AND e.person IN ($person, $person, 5) OR p.id = 5
SELECT p.id, e.id FROM people p JOIN events e ON e.person = p.id WHERE p.id > $person AND e.person < $person AND kind = 1
SELECT p.id, e.id FROM people p LEFT JOIN events e ON e.person = p.id AND e.person > $person AND kind = 1 WHERE p.id < $person
SELECT p.id, e.id FROM people p JOIN events e ON e.person = p.id AND e.day = $day WHERE p.id < $person
SELECT p.id, e.id FROM people p JOIN events e ON e.name = p.name WHERE p.id = $person AND e.kind IN ($small, $small)
SELECT w.id, p.id FROM wards w JOIN people p ON p.ward = w.id AND p.age = $small WHERE w.id > $small
SELECT w.id, p.id FROM wards w LEFT JOIN people p ON p.ward = w.id AND p.age IN ($small, $small) AND p.id < 40
SELECT COUNT(*) FROM people a, people b, wards w WHERE a.ward = w.id AND b.ward = w.id AND a.age = $small AND b.age = $small
SELECT COUNT(*) FROM people a JOIN people b ON a.ward = b.ward AND a.age = b.age AND a.id < b.id WHERE a.ward = $small
SELECT COUNT(*) FROM people a LEFT JOIN (wards w JOIN people b ON b.id = w.kind) ON w.id = a.ward WHERE b.id IS NULL
SELECT COUNT(*) FROM people a LEFT JOIN (SELECT id, 1 AS one FROM wards) w ON w.id = a.ward WHERE one IS NULL
SELECT COUNT(*) FROM people a LEFT JOIN (SELECT w.id, b.age FROM wards w LEFT JOIN people b ON b.id = w.kind - 5) w ON w.id = a.ward WHERE w.age IS NULL
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward LEFT JOIN people b ON b.id = w.kind - 5 WHERE w.kind IS NULL OR b.age = $small
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE a.id NOT IN (SELECT w.id FROM wards w WHERE w.kind = $small) AND COALESCE(w.kind, 3) = 3
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE EXISTS (SELECT 1 FROM events e WHERE e.id = a.id AND (w.kind = 3 OR w.kind IS NULL))
SELECT COUNT(*) FROM people a LEFT JOIN wards w ON w.id = a.ward WHERE NOT EXISTS (SELECT 1 FROM wards x WHERE x.id = w.id)
SELECT a.id, (SELECT COUNT(*) FROM wards w LEFT JOIN people b ON b.id = w.kind - 5 WHERE a.ward IS NULL OR b.age IS NULL) FROM people a WHERE a.id < 40
SELECT a.id, (SELECT COUNT(*) FROM wards w LEFT JOIN people b ON b.ward = w.id WHERE a.ward IS NULL) FROM people a WHERE a.id < 70
SELECT a.id, (SELECT COUNT(*) FROM wards w LEFT JOIN people b ON b.ward = w.id AND b.age = a.age WHERE b.name IS NULL) FROM people a WHERE a.id < 30
SELECT a.id, (SELECT MAX(id) FROM events WHERE a.age > 5), (SELECT MIN(score) FROM events WHERE score > a.id) FROM people a WHERE a.id < 30
SELECT a.id, (SELECT CONCAT(MIN(day), MAX(day)) FROM events WHERE person = a.id) FROM people a WHERE a.id < 30
SELECT a.id, (SELECT id FROM events WHERE kind = a.age ORDER BY fee DESC, id LIMIT 1) FROM people a WHERE a.id < 10
SELECT (SELECT MIN(score) FROM events), (SELECT COUNT(*) FROM people), MAX(id) FROM wards
SELECT MAX(id) FROM events UNION ALL SELECT MIN(score) FROM events WHERE score > $score
SELECT MAX(id), MAX(id) + 1, MIN(id) FROM events e WHERE id < $person
SELECT MAX(id) FROM events WHERE id < $person LIMIT 1 OFFSET 1
SELECT MAX(e.id) FROM events e WHERE day < $day FOR UPDATE
SELECT COUNT(*) FROM events; DELETE FROM events WHERE id = $person; SELECT COUNT(*), (SELECT COUNT(*) FROM events) FROM people; SELECT COUNT(id) FROM events; SELECT COUNT(score) FROM events
SELECT COUNT(*) FROM events HAVING COUNT(*) > $person
SELECT kind, SUM(fee) AS fee, AVG(score) score FROM events GROUP BY kind HAVING fee > 8000 AND score > $score ORDER BY fee -- ordered
SELECT YEAR(day) AS day, COUNT(*) FROM events GROUP BY YEAR(day) HAVING day = 2024
SELECT MONTH(day) AS m, COUNT(*) FROM events GROUP BY m HAVING m > $small ORDER BY m -- ordered
SELECT kind + 1 AS kind, score FROM events WHERE id < 30 HAVING kind = $small
SELECT id AS score, score AS id FROM events WHERE id < 30 HAVING score = $small
SELECT kind AS score, MAX(score) FROM events GROUP BY kind HAVING score = $small
SELECT p.age, COUNT(*) AS id FROM people p JOIN events e ON e.person = p.id GROUP BY p.age HAVING id > 300
UPDATE events e JOIN people p ON p.id = e.person SET e.person = e.person + 1, e.kind = p.age WHERE p.age = $small; SELECT SUM(person), SUM(kind) FROM events
UPDATE events SET person = person + 1 WHERE person IN ($person, $person) OR score = $score; SELECT SUM(person) FROM events
UPDATE events SET score = (SELECT m FROM (SELECT MAX(score) m FROM events) d) + 1 WHERE person = $person; SELECT SUM(score) FROM events
UPDATE people SET age = (SELECT COUNT(*) FROM events WHERE person = people.id) WHERE ward = $small; SELECT SUM(age) FROM people
UPDATE people SET number = number + 1 WHERE number > $small ORDER BY number DESC; SELECT SUM(number) FROM people
UPDATE people SET number = number + 1 WHERE number > $small AND id NOT IN (SELECT kind - 99 FROM wards) ORDER BY number DESC; SELECT SUM(number) FROM people
UPDATE events SET kind = 99 WHERE score > $small AND kind IN (SELECT kind FROM wards) ORDER BY score DESC, id LIMIT 7; SELECT id FROM events WHERE kind = 99
UPDATE events SET kind = 99 WHERE person = $person ORDER BY day DESC, id DESC LIMIT 2; SELECT id FROM events WHERE kind = 99
UPDATE events SET kind = 99 WHERE name = $name ORDER BY id DESC LIMIT 2; SELECT id FROM events WHERE kind = 99
DELETE FROM events WHERE person IN (SELECT id FROM people WHERE age = $small) ORDER BY id DESC LIMIT 20; SELECT SUM(id) FROM events
DELETE FROM people WHERE NOT EXISTS (SELECT 1 FROM events WHERE person = people.id AND kind = $small); SELECT SUM(id) FROM people
DELETE FROM people WHERE id IN (SELECT person FROM events GROUP BY person HAVING COUNT(*) > 10) AND ward = $small; SELECT SUM(id) FROM people
DELETE FROM keyless WHERE a IN (SELECT MAX(age) FROM people WHERE id < 30 GROUP BY ward) AND b = 1; SELECT COUNT(*) FROM keyless
UPDATE keyless SET c = c + 1 WHERE a IN (SELECT kind FROM wards) AND b = 1; SELECT SUM(c) FROM keyless
UPDATE people p JOIN (SELECT person, COUNT(*) n FROM events GROUP BY person) d ON d.person = p.id SET p.ward = d.n, p.number = NULL WHERE p.ward = $small; SELECT SUM(ward), COUNT(number) FROM people
REPLACE INTO people SELECT id + 1, number, ward, name, age FROM people WHERE id < $small; SELECT SUM(id), SUM(number) FROM people
INSERT INTO keyless SELECT a, b, c FROM keyless WHERE a > $small; SELECT COUNT(*) FROM keyless
INSERT IGNORE INTO people SELECT score, id, kind, name, 1 FROM events WHERE score > 0 ORDER BY id; SELECT COUNT(*), SUM(number) FROM people
INSERT INTO copies (a, b) SELECT MAX(id), MIN(score) FROM events WHERE person = $person; SELECT a, b FROM copies

-- Equalities without an index, beside further conditions
SELECT a.id, b.id FROM people a JOIN people b ON a.age = b.age AND CONCAT(a.name, '') = CONCAT(b.name, '') AND a.id < b.id ORDER BY 1, 2
SELECT p.id, e.id FROM people p LEFT JOIN events e ON e.fee = p.age AND e.kind <> p.ward AND p.id < $person ORDER BY 1, 2
SELECT p.id, COUNT(k.a) FROM keyless k RIGHT JOIN people p ON k.c = p.age AND k.b = p.ward AND k.a > p.id - $person GROUP BY p.id ORDER BY 1
SELECT id FROM people p WHERE EXISTS (SELECT 1 FROM keyless k WHERE k.c = p.ward AND k.a + k.b > p.age + $small) ORDER BY 1
SELECT id FROM people p WHERE NOT EXISTS (SELECT 1 FROM keyless k WHERE k.c = p.ward AND k.a > p.age + $small?) ORDER BY 1
SELECT id FROM people p WHERE id <= 20 AND ward IN (SELECT c FROM keyless k WHERE k.a + k.b > p.age + $small) ORDER BY 1
SELECT id FROM people p WHERE id <= 20 AND ward NOT IN (SELECT NULLIF(c, $small) FROM keyless k WHERE k.a > p.age + $small) ORDER BY 1
SELECT id FROM people p WHERE id <= 20 AND age NOT IN (SELECT kind FROM events e WHERE e.fee > p.id + $small) ORDER BY 1
SELECT w.id, (SELECT COUNT(*) FROM people p JOIN keyless k ON k.c = p.age AND k.a < p.ward - w.kind WHERE p.id < 40) FROM wards w ORDER BY 1
UPDATE people a JOIN people b ON a.age = b.age AND a.id > b.id + $person SET a.number = NULL; SELECT COUNT(number) FROM people
