// Runs the statement in the arguments with and without cached plans, and prints the rows of the table shifts that it
// leaves. Its placeholders are bound to Dates with the times 09:30 and 10:30, alternately.
import mysql from 'mysql2/promise';

const [host, port, statement] = process.argv.slice(2);
const connection = await mysql.createConnection({ host, port, user: 'root', database: 'shop', timezone: 'Z', rowsAsArray: true });
const dates = [new Date('1970-01-01T09:30:00Z'), new Date('2024-02-29T10:30:00Z')];
for (const planCache of ['ON', 'OFF']) {
  await connection.query(`SET hotsplit_plan_cache = ${planCache}`);
  await connection.query("REPLACE INTO shifts VALUES (1, '09:30'), (2, '10:30'), (3, '30:00'), (4, '-01:00'), (5, NULL)");
  await connection.execute(statement, statement.match(/\?/g).map((_, index) => dates[index % 2]));
  const [rows] = await connection.query("SELECT IFNULL(CONCAT(opens), 'NULL') FROM shifts ORDER BY id");
  console.log(rows.join(' '));
}
await connection.end();
