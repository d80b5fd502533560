"""Checks PyMySQL against the node at MYSQL_TCP_PORT. The argument is the path of the node's certificate."""
import datetime
import decimal
import os
import sys
import unittest

import pymysql
from pymysql.constants import COMMAND, ER

COM_RESET_CONNECTION = 0x1f


def open_connection() -> pymysql.Connection:
    """Returns a connection with PyMySQL's default of autocommit off."""
    return pymysql.connect(
        host="127.0.0.1", port=int(os.environ["MYSQL_TCP_PORT"]), user="root", password=os.environ["MYSQL_PWD"],
        database="main", ssl_ca=sys.argv[1], ssl_verify_cert=True)


def run_command(connection: pymysql.Connection, command: int, payload: bytes) -> None:
    """Runs a command of the protocol for which PyMySQL has no method, and reads its OK packet."""
    getattr(connection, "_execute_command")(command, payload)
    getattr(connection, "_read_ok_packet")()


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

    def test_reset_forgets_session_even_without_its_database(self) -> None:
        with open_connection() as connection:
            cursor = connection.cursor()
            for statement in "CREATE DATABASE pool", "USE pool", "CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1)":
                cursor.execute(statement)
            cursor.execute("SET @mark = 1, mesh_message = 'note'")
            run_command(connection, COM_RESET_CONNECTION, b"")
            cursor.execute("SELECT @mark, @@mesh_message, @@autocommit, DATABASE(), (SELECT COUNT(*) FROM t)")
            self.assertEqual((None, "", 1, "pool", 0), cursor.fetchone())

            with open_connection() as other:
                other.cursor().execute("DROP DATABASE pool")
            run_command(connection, COM_RESET_CONNECTION, b"")
            cursor.execute("SELECT DATABASE()")
            self.assertEqual((None,), cursor.fetchone())

    def test_change_of_user_is_refused(self) -> None:
        with open_connection() as connection:
            with self.assertRaises(pymysql.OperationalError) as raised:
                run_command(connection, COMMAND.COM_CHANGE_USER, b"nurse\0\0main\0")
            self.assertEqual(ER.UNKNOWN_COM_ERROR, raised.exception.args[0])
            cursor = connection.cursor()
            cursor.execute("SELECT SUBSTRING_INDEX(CURRENT_USER(), '@', 1)")
            self.assertEqual(("root",), cursor.fetchone())


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
