CREATE TABLE patients (
  id INT PRIMARY KEY,
  label VARCHAR(40) NOT NULL,
  birth_date DATE NOT NULL,
  phone VARCHAR(20),
  ward VARCHAR(20) NOT NULL,
  allergies VARCHAR(80)
);
CREATE TABLE visits (
  id INT PRIMARY KEY,
  patient_id INT NOT NULL,
  visited_on DATE NOT NULL,
  reason VARCHAR(80) NOT NULL,
  FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE
);
CREATE TABLE prescriptions (
  id INT PRIMARY KEY,
  patient_id INT NOT NULL,
  drug VARCHAR(40) NOT NULL,
  dose_mg INT NOT NULL CHECK (dose_mg > 0),
  FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE
);
INSERT INTO patients
  WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 40)
  SELECT n, CONCAT('Patient ', n), DATE_ADD('1950-01-01', INTERVAL n * 601 DAY), CONCAT('555-01', LPAD(n, 2, '0')),
    ELT(n % 3 + 1, 'East', 'West', 'Outreach'), IF(n % 11 = 0, 'penicillin', NULL)
  FROM numbers;
INSERT INTO visits
  SELECT id, id, DATE_ADD('2026-01-05', INTERVAL id DAY), ELT(id % 3 + 1, 'check-up', 'cough', 'vaccination') FROM patients;
INSERT INTO prescriptions
  SELECT id, id, ELT(id % 2 + 1, 'metformin', 'paracetamol'), 500 FROM patients;
