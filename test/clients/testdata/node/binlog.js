// Follows the change feed from its end, and prints the rows of the first three rows events.
import ZongJi from "@vlasky/zongji";
import mysql from "mysql2/promise";

const options = { host: process.argv[2], port: Number(process.argv[3]), user: "root", timezone: "Z" };
const consumer = new ZongJi(options);
let eventCount = 0;
consumer.on("error", (error) => { throw error; });
consumer.on("binlog", (event) => {
  if (!event.rows) return;
  console.log(event.getEventName(), JSON.stringify(event.rows));
  if (++eventCount === 3) consumer.stop();
});
consumer.on("ready", async () => {
  const connection = await mysql.createConnection({ ...options, database: "shop" });
  await connection.query("INSERT INTO products VALUES (2, 'café', 19.90, 'new', '{\"tags\": [1, \"a\"]}', '2024-02-29 12:00:00.5')");
  await connection.query("UPDATE products SET state = 'sold' WHERE id = 1");
  await connection.query("DELETE FROM products WHERE id = 1");
  await connection.end();
});
consumer.start({ startAtEnd: true, serverId: 100, includeEvents: ["tablemap", "writerows", "updaterows", "deleterows"] });
