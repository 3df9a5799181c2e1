// Runs a JSON list of [statement, parameters], prepared if it has parameters, and prints the rows.
import mysql from 'mysql2/promise';

const [host, port, statements] = process.argv.slice(2);
const connection = await mysql.createConnection({ host, port, user: 'root', database: 'shop', rowsAsArray: true });
for (const [statement, parameters] of JSON.parse(statements)) {
  const [rows] = await (parameters ? connection.execute(statement, parameters) : connection.query(statement));
  if (Array.isArray(rows)) {
    rows.forEach((row) => console.log(row.join('|')));
  }
}
await connection.end();
