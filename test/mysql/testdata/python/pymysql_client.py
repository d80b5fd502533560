"""Checks PyMySQL against the node at MYSQL_TCP_PORT. The argument is the path of the node's certificate."""
import datetime
import decimal
import os
import sys
import unittest

import pymysql


def open_connection() -> pymysql.Connection:
    """Returns a connection with PyMySQL's default of autocommit off."""
    return pymysql.connect(
        host="127.0.0.1", port=int(os.environ["MYSQL_TCP_PORT"]), user="root", password=os.environ["MYSQL_PWD"],
        database="main", ssl_ca=sys.argv[1], ssl_verify_cert=True)


class ClientTest(unittest.TestCase):
    def test_values_and_transactions(self) -> None:
        expected = (
            "Zoë'); -- 😀", b"\x00\xff'", decimal.Decimal("12.50"), 0.1, datetime.date(1980, 2, 29),
            datetime.datetime(2024, 2, 29, 1, 2, 3, 456789), datetime.timedelta(hours=30), None)
        with open_connection() as writer, open_connection() as reader:
            cursor, reader_cursor = writer.cursor(), reader.cursor(pymysql.cursors.SSCursor)
            cursor.execute("""CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE,
                photo BLOB, fee DECIMAL(6,2), ratio DOUBLE, born DATE, seen DATETIME(6), stay TIME, remarks TEXT)""")
            cursor.execute("INSERT INTO patients VALUES (NULL, %s, %s, %s, %s, %s, %s, %s, %s)", expected)
            row_id = cursor.lastrowid
            reader_cursor.execute("SELECT * FROM patients")
            self.assertEqual([], reader_cursor.fetchall())
            writer.commit()
            reader.rollback()
            reader_cursor.execute("SELECT * FROM patients")
            self.assertEqual([(row_id, *expected)], reader_cursor.fetchall())

            insert = "INSERT INTO patients (name) VALUES (%s)"
            self.assertEqual(2, cursor.executemany(insert, ["Al", "Bo"]))
            writer.rollback()
            cursor.execute(insert, "Bo")
            with self.assertRaises(pymysql.IntegrityError):
                cursor.execute(insert, "Bo")
            writer.commit()
            cursor.execute("SELECT COUNT(*), SUM(fee) FROM patients")
            self.assertEqual((2, decimal.Decimal("12.50")), cursor.fetchone())


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
