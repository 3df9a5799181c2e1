// Calls findOrCreate for the same keys from several connections, and prints how often it created a row.
import { DataTypes, Sequelize } from 'sequelize';

const callerCount = 8;
const keyCount = 20;
const [host, port] = process.argv.slice(2);
// After a duplicate key, findOrCreate reads the row on a second connection.
const sequelize = new Sequelize('shop', 'root', '', {
  dialect: 'mysql', host, port, logging: false, pool: { max: 2 * callerCount },
});
const Coupon = sequelize.define('coupon', {
  seller_id: { type: DataTypes.BIGINT, primaryKey: true },
  id: { type: DataTypes.BIGINT, primaryKey: true },
  code: DataTypes.STRING,
}, { timestamps: false });

const lookups = [
  (key, caller) => ({ where: { seller_id: 1, id: key }, defaults: { code: `${key}-${caller}` } }),
  (key, caller) => ({ where: { seller_id: 2, code: `${key}` }, defaults: { id: key * callerCount + caller } }),
];
for (const getOptions of lookups) {
  let createdCount = 0;
  for (let key = 1; key <= keyCount; key++) {
    const calls = Array.from({ length: callerCount }, (_, caller) => Coupon.findOrCreate(getOptions(key, caller)));
    createdCount += (await Promise.all(calls)).filter(([, isCreated]) => isCreated).length;
  }
  console.log(createdCount);
}
await sequelize.close();
