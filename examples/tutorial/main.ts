// Creates a drop, buys and resells an item, and follows the events. The arguments are gateway URLs.
// docs/tutorial.md runs it.
import { readFileSync } from "node:fs";
import { Client, deriveDevelopmentKey, type Operation } from "@remint/sdk";

const client = new Client({ genesis: readFileSync("net/genesis.json", "utf8"), gateways: process.argv.slice(2) });

async function submitOperation(account: number, operation: Operation) {
  const transaction = client.signOperation(account, deriveDevelopmentKey(client.genesis, account), operation);
  const receipt = await client.submitTransaction(transaction);
  if (receipt.status !== "ok") throw new Error(`${operation.op} ${receipt.status} with ${receipt.code}`);
  return receipt;
}

const [drop, creator, seller, buyer] = [10, 2, 7, 8];
await submitOperation(creator, { op: "create_drop", drop, supply: 100, price: 10, royaltyBps: 500 });
const { allocated: serial } = await submitOperation(seller, { op: "buy_drop", drop, maxPrice: 10 });
await submitOperation(seller, { op: "list_item", drop, serial, price: 40 });

const [cheapest] = (await client.storefront.listListings(drop)).rows;
console.log(`serial ${cheapest.serial} is listed for ${cheapest.price}`);
const resale = await submitOperation(buyer, { op: "buy_item", drop, serial: cheapest.serial, maxPrice: 40 });

for await (const { transaction } of client.storefront.streamEvents({ drop, cursor: "0" })) {
  console.log(`${transaction.operation.op} by account ${transaction.account}`);
  if (transaction.id === resale.transactionId) break;
}
