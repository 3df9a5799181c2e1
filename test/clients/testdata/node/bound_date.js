// Binds a Date to a text column and a DATETIME column, with and without cached plans, and prints each stored row.
import mysql from 'mysql2/promise';

const [host, port] = process.argv.slice(2);
const connection = await mysql.createConnection({
  host, port, user: 'root', database: 'shop', timezone: 'Z', dateStrings: true, rowsAsArray: true,
});
const date = new Date('2024-02-29T12:34:56.789Z');
const statements = [
  'REPLACE INTO events VALUES (1, ?, ?)',
  'REPLACE INTO events SELECT 1, ?, ?',
  'INSERT INTO events (id) VALUES (1) ON DUPLICATE KEY UPDATE label = ?, happened_at = ?',
  'UPDATE events SET label = ?, happened_at = ? WHERE id = 1',
  'UPDATE events SET label = CAST(? AS CHAR), happened_at = ? WHERE id = 1',
];
for (const planCache of ['ON', 'OFF']) {
  await connection.query(`SET hotsplit_plan_cache = ${planCache}`);
  for (const statement of statements) {
    await connection.query('REPLACE INTO events (id) VALUES (1)');
    await connection.execute(statement, [date, date]);
    const [[row]] = await connection.query('SELECT label, happened_at FROM events');
    console.log(row.join('|'));
  }
}
await connection.end();
