-- A schema as MariaDB's users write it. In a dump, appointments comes before the tables that it refers to.
ALTER DATABASE CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci;
CREATE TABLE wards (id SMALLINT UNSIGNED PRIMARY KEY, name VARCHAR(40) COLLATE utf8mb4_unicode_ci NOT NULL UNIQUE) ENGINE=InnoDB COMMENT='Ward''s name';
CREATE TABLE patients (
  id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY,
  ward_id SMALLINT UNSIGNED,
  name VARCHAR(60) NOT NULL COMMENT 'As written',
  initial CHAR(1) AS (LEFT(name, 1)) STORED,
  born DATE,
  sex ENUM('f', 'm', 'x') NOT NULL DEFAULT 'x',
  flags SET('diabetic', 'pregnant'),
  is_active BOOLEAN NOT NULL DEFAULT TRUE,
  consent BIT(3),
  weight DECIMAL(5,2) CHECK (weight > 0),
  height DOUBLE,
  photo BLOB,
  details JSON,
  remarks TEXT,
  updated_at TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),
  KEY by_name (name(10), born),
  CONSTRAINT patient_ward FOREIGN KEY (ward_id) REFERENCES wards (id) ON DELETE SET NULL
);
CREATE TABLE appointments (
  patient_id INT UNSIGNED NOT NULL,
  starts_at DATETIME NOT NULL,
  duration TIME DEFAULT '00:15:00',
  PRIMARY KEY (patient_id, starts_at),
  CONSTRAINT positive_duration CHECK (duration > '00:00:00'),
  FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE
);
CREATE TABLE audit (message VARCHAR(100) COLLATE utf8mb4_bin, year YEAR);
CREATE VIEW ward_load AS SELECT w.name, COUNT(p.id) AS patient_count FROM wards w LEFT JOIN patients p ON p.ward_id = w.id GROUP BY w.name;
CREATE VIEW busy_wards AS SELECT name FROM ward_load WHERE patient_count > 1;
DELIMITER //
CREATE TRIGGER audit_appointments AFTER INSERT ON appointments FOR EACH ROW
BEGIN
  INSERT INTO audit VALUES (CONCAT('booked; patient ', NEW.patient_id), YEAR(NEW.starts_at));
END//
CREATE PROCEDURE count_appointments(IN patient INT)
BEGIN
  SELECT COUNT(*) FROM appointments WHERE patient_id = patient;
END//
DELIMITER ;
INSERT INTO wards VALUES (1, 'Größe'), (2, 'Maternity');
INSERT INTO patients (id, ward_id, name, born, sex, flags, consent, weight, height, photo, details, remarks, updated_at) VALUES
  (1, 1, 'Zoë O''Neil 😀', '1980-02-29', 'f', 'diabetic,pregnant', b'101', 61.50, 1.725, x'00ff270a5c1a', '{"a": [1, "é"]}', 'line\nbreak; \\ -- /* */ "q"', '2024-01-02 03:04:05.678'),
  (2, 1, '李雷', NULL, 'x', '', NULL, NULL, NULL, '', NULL, '', '2024-01-02 03:04:05'),
  (3, NULL, 'NULL', '1900-01-01', 'm', NULL, b'000', 999.99, -1e-5, NULL, 'null', NULL, '2001-01-01 00:00:00');
INSERT INTO appointments (patient_id, starts_at) VALUES (1, '2024-03-01 09:00:00'), (1, '2024-03-08 09:00:00'), (2, '2024-03-01 09:15:00');
