"""scopes.md, "Totals and absent rows": only a write that depends on outside rows is refused.

A trigger appends each prescription to a node-local queue under MAX(position) + 1. Once the connection has copied a row to that queue, it refuses every
prescription because of its audit row, which uses nothing of the queue, even after the queue is emptied. CASE_CONTROL=1 inserts that row as constants.
"""

from audited_prescriptions import PRESCRIBE, assert_statements_accepted
from harness import IS_CONTROL

assert_statements_accepted(
    [
        "CREATE TABLE print_queue (position INT PRIMARY KEY, item_id INT) COMMENT 'mesh:local'",
        "CREATE TRIGGER queue_label BEFORE INSERT ON prescriptions FOR EACH ROW INSERT INTO print_queue SELECT IFNULL(MAX(position), 0) + 1, NEW.id FROM print_queue",
    ],
    [
        "INSERT INTO print_queue " + ("VALUES (1, 10)" if IS_CONTROL else "SELECT 1, id FROM visits WHERE note = 'north note'"),
        PRESCRIBE,
        "TRUNCATE print_queue",
        "INSERT INTO prescriptions VALUES (101, 10, 8)",
    ],
)
