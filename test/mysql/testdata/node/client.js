// Checks mysql2 against the node at MYSQL_TCP_PORT. The argument is the path of the node's certificate.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import mysql from 'mysql2/promise';

const pool = mysql.createPool({
  host: '127.0.0.1',
  port: Number(process.env.MYSQL_TCP_PORT),
  user: 'root',
  password: process.env.MYSQL_PWD,
  database: 'main',
  timezone: 'Z',
  ssl: { ca: readFileSync(process.argv[2]) },
});

/**
 * Runs a prepared statement that returns no rows.
 * @param {string} statement
 * @param {(string | number | Buffer | Date | null)[]} parameters
 * @returns {Promise<mysql.ResultSetHeader>}
 */
async function executeWrite(statement, parameters) {
  const [header] = await pool.execute(statement, parameters);
  return /** @type {mysql.ResultSetHeader} */ (header);
}

/** @returns {Promise<number>} the ID of a row that both protocols returned unchanged */
async function checkValues() {
  const expected = {
    name: "Zoë'); -- 😀",
    photo: Buffer.from([0, 255, 39]),
    fee: '12.50',
    ratio: 0.1,
    seen: new Date('2024-02-29T01:02:03.456Z'),
    details: { tags: ['é', 1] },
    remarks: null,
  };
  const { insertId } = await executeWrite('INSERT INTO patients VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)',
    Object.values({ ...expected, details: JSON.stringify(expected.details) }));
  assert.ok(Number.isSafeInteger(insertId));
  const query = 'SELECT * FROM patients WHERE id = ?';
  assert.deepEqual((await pool.execute(query, [insertId]))[0], [{ id: insertId, ...expected }]);
  assert.deepEqual((await pool.query(query, [insertId]))[0], [{ id: insertId, ...expected }]);
  assert.deepEqual((await pool.execute('SELECT SUM(fee) AS total FROM patients LIMIT ?', ['1']))[0], [{ total: '12.50' }]);
  await assert.rejects(executeWrite('INSERT INTO patients (name) VALUES (?)', [expected.name]), { code: 'ER_DUP_ENTRY' });
  return insertId;
}

/**
 * @param {number} id of an existing row
 * @returns {Promise<void>}
 */
async function checkLostRace(id) {
  const connection = await pool.getConnection();
  await connection.beginTransaction();
  await connection.execute('SELECT ratio FROM patients WHERE id = ?', [id]);
  assert.equal((await executeWrite('UPDATE patients SET ratio = 2 WHERE id = ?', [id])).affectedRows, 1);
  await assert.rejects(connection.execute('UPDATE patients SET ratio = 1 WHERE id = ?', [id]), { code: 'ER_LOCK_DEADLOCK', sqlState: '40001' });
  await connection.beginTransaction();
  await connection.query('INSERT INTO patients SET ?', [{ name: 'Bo' }]);
  await connection.commit();
  await connection.ping();
  connection.release();
}

await pool.query(`CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, photo BLOB,
  fee DECIMAL(6,2), ratio DOUBLE, seen DATETIME(3), details JSON, remarks TEXT)`);
await checkLostRace(await checkValues());
await pool.end();
