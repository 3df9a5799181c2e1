// Usage: node orders.js HOST PORT. Expects the tables of the shop database.
import assert from 'node:assert/strict';
import mysql from 'mysql2/promise';

const [host, port] = process.argv.slice(2);
const pool = mysql.createPool({ host, port: Number(port), user: 'root', database: 'shop', timezone: 'Z', multipleStatements: true });
const connection = await pool.getConnection();
const createdAt = new Date('2024-02-29T12:34:56.789Z');

await connection.beginTransaction();
await connection.execute('INSERT INTO orders (seller_id, order_id, total, note, details, receipt, created_at) VALUES (?, ?, ?, ?, ?, ?, ?)',
  [7, 1, '19.90', "it's 🎁", { gift: true }, Buffer.from([0, 255, 39]), createdAt]);
await connection.query('INSERT INTO order_items (seller_id, order_id, item_id, quantity) VALUES ?', [[[7, 1, 1, 2], [7, 1, 2, 3]]]);
await connection.commit();

await connection.beginTransaction();
await connection.query('INSERT INTO orders SET ?', { seller_id: 7, order_id: 2, total: 1 });
await connection.rollback();

// query sends text and execute sends a prepared statement.
for (const method of ['query', 'execute']) {
  const [orders] = await connection[method](
    'SELECT order_id, status, total, note, details, receipt, created_at FROM orders WHERE seller_id = ? ORDER BY order_id DESC LIMIT 20', [7]);
  assert.deepEqual(orders, [{
    order_id: 1, status: 'new', total: '19.90', note: "it's 🎁", details: { gift: true }, receipt: Buffer.from([0, 255, 39]), created_at: createdAt,
  }]);
  const [totals] = await connection[method](
    'SELECT COUNT(*) AS item_count, SUM(quantity) AS quantity FROM orders JOIN order_items USING (seller_id, order_id) WHERE seller_id = ?', [7]);
  assert.deepEqual(totals, [{ item_count: 2, quantity: '5' }]);
  await assert.rejects(connection[method]('INSERT INTO orders (seller_id, order_id, total) VALUES (?, ?, 0)', [7, 1]), { code: 'ER_DUP_ENTRY' });
}

for (const changedRows of [1, 0]) {
  const [result] = await pool.execute('UPDATE orders SET status = ? WHERE seller_id = ? AND order_id = ?', ['paid', 7, 1]);
  assert.deepEqual([result.affectedRows, result.changedRows], [1, changedRows]);
}

const [results] = await connection.query('SELECT 1 AS a; SELECT 2 AS b');
assert.deepEqual(results, [[{ a: 1 }], [{ b: 2 }]]);
await connection.query('SET @remembered = 1');
await connection.changeUser({ user: 'root', database: 'shop' });
assert.deepEqual((await connection.query('SELECT @remembered AS value'))[0], [{ value: null }]);
await connection.ping();
connection.release();
await pool.end();
