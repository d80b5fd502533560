"""A table with several foreign keys towards the root is `full_only`, and a scoped node gets no value of another scope.

A transplant refers to its patient by the UNIQUE chart number, and to its donor by the primary key. It follows the donor without a note,
so the north laptop gets the transplant of a south patient. The control refers to both by the primary key.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL

patient_key = "FOREIGN KEY (patient_id) REFERENCES patients (id)" if IS_CONTROL else "FOREIGN KEY (chart) REFERENCES patients (chart)"
server = create_patient_server(
    f"CREATE TABLE transplants (id INT PRIMARY KEY, patient_id INT, chart VARCHAR(40), donor_id INT, note VARCHAR(40), {patient_key}, " "FOREIGN KEY (donor_id) REFERENCES patients (id))",
    "INSERT INTO transplants VALUES (1, 2, 'SOUTH chart', 1, 'SOUTH note')",
)
assert_no_south_value(create_north_laptop(server), "transplants")
