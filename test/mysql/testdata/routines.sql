CREATE TABLE doses (id INT PRIMARY KEY, amount DECIMAL(6,2), unit ENUM('mg', 'g'), given DATE);
INSERT INTO doses VALUES (1, 1.50, 'g', '2024-02-28'), (2, 2.25, 'mg', '2024-02-29'), (3, NULL, NULL, NULL);
CREATE TABLE log (entry VARCHAR(80));

-- Variables have their declared types.
CREATE PROCEDURE convert_values(a INT) BEGIN
  DECLARE unset INT; DECLARE i INT DEFAULT a + 2.6; DECLARE d DECIMAL(5,1) DEFAULT -2.66; DECLARE s, u VARCHAR(20); DECLARE f DOUBLE; DECLARE t DATETIME;
  SET s = i, f = 1 / 4, t = '2024-02-29', i = 7 / 2, d = d * i; SELECT unit INTO u FROM doses WHERE id = 1;
  SELECT a, unset, i, d, s, f, t, u, SUBSTR(u FROM 1 FOR 1); END;
CALL convert_values(3.5);
CALL convert_values(3000000000);
CREATE PROCEDURE overflow_text() BEGIN DECLARE s VARCHAR(2); SET s = 'abc'; END;
CALL overflow_text();
CREATE PROCEDURE find_doses(bound DECIMAL(6,3), first_day DATE, row_count INT) SELECT id FROM doses WHERE amount > bound AND given >= first_day ORDER BY id LIMIT row_count;
CALL find_doses(1.499, '2024-02-28', 1);
CREATE PROCEDURE set_variables(zone TEXT) BEGIN SET foreign_key_checks = 0, @@session.time_zone = zone, @zone = @@time_zone; SELECT @@foreign_key_checks + 0, @zone;
  SET SESSION time_zone = '+00:00'; SET foreign_key_checks = ON; END;
CALL set_variables('+01:00');

-- Parameters belong to one call.
CREATE PROCEDURE swap_values(INOUT a INT, INOUT id INT, OUT unset INT) BEGIN DECLARE saved INT DEFAULT a; SET a = id, id = saved; END;
CREATE PROCEDURE nest_calls(id INT) BEGIN DECLARE a, b INT DEFAULT 7; CALL swap_values(id, a, b); SELECT a, b, id; END;
CALL nest_calls(1);
SET @a = 1, @b = 2, @c = 3;
CALL swap_values(@a, @b, @c);
SELECT @a, @b, @c;
CREATE PROCEDURE count_doses() SELECT COUNT(*) FROM doses WHERE id > 1;
CALL count_doses();

-- SELECT ... INTO, loops and cursors.
CREATE PROCEDURE sum_in_loop() BEGIN DECLARE i INT DEFAULT 0; DECLARE part, total DECIMAL(6,2) DEFAULT 0;
  counting: REPEAT SET i = i + 1; IF i = 3 THEN ITERATE counting; END IF; SELECT amount INTO part FROM doses WHERE id = i; SET total = total + part; UNTIL i >= 3 END REPEAT;
  SELECT i, total; END;
CALL sum_in_loop();
CREATE PROCEDURE select_many() BEGIN DECLARE i INT; SELECT id INTO i FROM doses; END;
CALL select_many();
CREATE PROCEDURE list_units() BEGIN DECLARE is_done BOOL DEFAULT FALSE; DECLARE u, d, units TEXT DEFAULT ''; DECLARE c CURSOR FOR SELECT unit, given FROM doses ORDER BY id;
  DECLARE CONTINUE HANDLER FOR NOT FOUND SET is_done = TRUE;
  OPEN c; reading: LOOP FETCH c INTO u, d; IF is_done THEN LEAVE reading; END IF; SET units = CONCAT_WS(',', units, u, d); END LOOP; CLOSE c; SELECT units; END;
CALL list_units();
CREATE PROCEDURE test_truth(n DOUBLE) BEGIN IF n THEN SELECT 'true'; ELSE CASE n WHEN 0 THEN SELECT 'false'; END CASE; END IF; END;
CALL test_truth(0.25);
CALL test_truth(0);
CALL test_truth(NULL);

-- Handlers.
CREATE PROCEDURE add_twice() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; INSERT INTO log VALUES ('undone'); RESIGNAL; END;
  START TRANSACTION; INSERT INTO doses (id) VALUES (4); INSERT INTO doses (id) VALUES (4); COMMIT; END;
CALL add_twice();
CREATE PROCEDURE choose_handler() BEGIN DECLARE refused CONDITION FOR SQLSTATE '45001';
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION INSERT INTO log VALUES ('general'); DECLARE CONTINUE HANDLER FOR 1062, refused INSERT INTO log VALUES ('specific');
  INSERT INTO doses (id) VALUES (5), (1); SIGNAL refused;
  BEGIN DECLARE EXIT HANDLER FOR SQLSTATE '45002' SIGNAL SQLSTATE '45003'; SIGNAL SQLSTATE '45002'; INSERT INTO log VALUES ('skipped'); END; END;
CALL choose_handler();
SELECT entry FROM log UNION ALL SELECT id FROM doses;

-- A routine uses the tables of its own database.
CREATE TRIGGER log_dose AFTER DELETE ON doses FOR EACH ROW INSERT INTO log VALUES (CONCAT_WS(' ', OLD.amount, OLD.unit, OLD.given));
CREATE DATABASE other;
USE other;
CREATE TABLE doses (id INT PRIMARY KEY);
CALL main.count_doses();
DELETE FROM main.doses;
SELECT * FROM main.log;
CREATE TABLE serials (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT, seen BIGINT);
CREATE TRIGGER serials_before BEFORE INSERT ON serials FOR EACH ROW
  BEGIN SET NEW.seen = IF(NEW.n IN (1, 4, 7), COALESCE(NEW.id, 0), NEW.id); IF NEW.n = 4 THEN SET NEW.id = -4; ELSEIF NEW.n = 5 THEN SET NEW.id = NULL; END IF; END;
CREATE TRIGGER serials_after AFTER INSERT ON serials FOR EACH ROW SET @serial = NEW.id;
INSERT INTO serials (id, n) VALUES (NULL, 1), (0, 2), (-3, 3), (NULL, 4), (-5, 5), (-6, 6), (NULL, 7);
SELECT n, seen, LEAST(id, 1), id = LAST_INSERT_ID(), id = @serial FROM serials;
INSERT INTO serials (n) SELECT 8 UNION SELECT 9;
SELECT n, seen, LEAST(id, 1), id = LAST_INSERT_ID(), id = @serial FROM serials;
