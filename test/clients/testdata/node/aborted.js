// Makes a transaction fail with error 1213 while further writes are queued, and prints the outcomes.
import { DataTypes, Sequelize } from 'sequelize';

const [host, port] = process.argv.slice(2);
const sequelize = new Sequelize('shop', 'root', '', { dialect: 'mysql', host, port, logging: false });
const Counter = sequelize.define('counter', { total: DataTypes.INTEGER }, { timestamps: false });
const Entry = sequelize.define('entry', {}, { timestamps: false });

async function write(transaction, hasConflict) {
  await Counter.findByPk(1, { transaction });
  if (hasConflict) await Counter.increment('total', { where: { id: 1 } });
  await Promise.all([
    Counter.update({ total: 0 }, { where: { id: 1 }, transaction }),
    ...[1, 2, 3, 4, 5].map(id => Entry.create({ id }, { transaction })),
  ]);
}

// The error of a nested transaction is ignored, and the outer one goes on.
async function writeInSavepoint(transaction) {
  await Entry.create({ id: 6 }, { transaction });
  await sequelize.transaction({ transaction }, nested => write(nested, true)).catch(() => {});
  await Entry.create({ id: 7 }, { transaction });
}

console.warn = () => {};
for (const body of [transaction => write(transaction, true), writeInSavepoint, transaction => write(transaction, false)]) {
  const outcome = await sequelize.transaction(body).then(() => 'committed', error => error.original.errno);
  console.log(`${outcome}, ${await Entry.count()} entries`);
}
await sequelize.close();
