"""An owner key stays in force if a second foreign key is added, and a scoped node gets no value of another scope.

A disconnected server adds a foreign key to the donor. The other server then adds one to the patient, which becomes the owner key. When the first
arrives, its earlier clock makes it the owner key, and the north laptop gets a south patient's transplant. The control adds the donor's key after a sync.
"""

from clinics import assert_no_south_value, create_north_laptop, create_patient_server
from harness import IS_CONTROL, sync_nodes
from nodes import Server, advance_clock

ADD_DONOR_KEY = "ALTER TABLE transplants ADD CONSTRAINT by_donor FOREIGN KEY (donor_id) REFERENCES patients (id)"
server = create_patient_server("CREATE TABLE transplants (id INT PRIMARY KEY, patient_id INT, donor_id INT, note VARCHAR(40))", "INSERT INTO transplants VALUES (1, 2, 1, 'SOUTH note')")
other = Server("other", server)
if not IS_CONTROL:
    other.run_query(ADD_DONOR_KEY)
advance_clock()
server.run_query("ALTER TABLE transplants ADD CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id)")
laptop = create_north_laptop(server)
sync_nodes(other, server)
if IS_CONTROL:
    other.run_query(ADD_DONOR_KEY)
sync_nodes(other, server, laptop)
assert_no_south_value(laptop, "transplants")
