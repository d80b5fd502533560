"""Results are MySQL's, or a refusal.

ST_Distance measures only between vertices: a home 1 unit from a road is 5.1 away, and one inside a district 1.4. ST_Length of a route in SRID 4326
is 1.4 degrees, where MySQL 8.0.33 returns 124,233 metres. The control measures between points, and without an SRID.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

EXPECTED_VALUES = (
    {"ST_Distance(POINT(0, 0), POINT(3, 4))": 5, "ST_Length(ST_GeomFromText('LINESTRING(0 0,3 4)'))": 5}
    if IS_CONTROL
    else {
        "ST_Distance(POINT(0, 1), ST_GeomFromText('LINESTRING(-5 0,5 0)'))": 1,
        "ST_Distance(POINT(1, 1), ST_GeomFromText('POLYGON((0 0,4 0,4 4,0 4,0 0))'))": 0,
        "ST_Length(ST_GeomFromText('LINESTRING(60 10,61 11)', 4326))": 124233.4,
    }
)
(a,) = create_cluster(1)
results = [try_statement(a, f"SELECT {expression}") for expression in EXPECTED_VALUES]
is_correct = all(isinstance(rows, SqlError) or abs(float(rows[0][0]) - expected) <= expected / 100 for rows, expected in zip(results, EXPECTED_VALUES.values()))
report_result(is_correct, f"{list(EXPECTED_VALUES.values())} or refusals", results)
