// Times a history of 200 rows, each at its own height, against a development network. `npm run benchmark` runs it.
// Each sample is a new process with a new client, so the first page includes the compilation and a cold seal cache.
import assert from "node:assert/strict";
import { Client } from "../src/index.js";
import { runCommand, startDevnet, submitOperation, TIMEOUT_MS } from "../test/devnet.js";

const ROW_COUNT = 200;
const ACCOUNTS = { transfers: 2, purchases: 3 };

async function measureHistory(genesis: string, gateway: string, account: number): Promise<string> {
  let byteCount = 0;
  const fetchResponse = fetch;
  globalThis.fetch = async (...parameters) => {
    const response = await fetchResponse(...parameters);
    byteCount += (await response.clone().arrayBuffer()).byteLength;
    return response;
  };
  const samples = [];
  for (let index = 0; index < 4; index++) {
    const { storefront } = new Client({ genesis, gateways: [gateway], timeoutMs: TIMEOUT_MS });
    const [startTimeMs, startUsage] = [performance.now(), process.cpuUsage()];
    const heights = new Set<bigint>();
    byteCount = 0;
    for (let cursor: string | undefined = ""; cursor !== undefined;) {
      const page = await storefront.listTransactions(account, { cursor, limit: ROW_COUNT });
      assert.ok(page.isComplete);
      for (const { receipt } of page.rows) heights.add(receipt.height);
      cursor = page.nextCursor;
    }
    const { user, system } = process.cpuUsage(startUsage);
    samples.push(`${(performance.now() - startTimeMs).toFixed(0)} ms (CPU ${((user + system) / 1000).toFixed(0)})`);
    assert.equal(heights.size, ROW_COUNT);
  }
  globalThis.fetch = fetchResponse;
  return `${byteCount} bytes; first client ${samples.shift() ?? ""}; later clients ${samples.join(", ")}`;
}

const [genesis, gateway, account] = process.argv.slice(2);
if (genesis && gateway) console.log(await measureHistory(genesis, gateway, Number(account)));
else {
  const devnet = await startDevnet();
  try {
    const client = devnet.createClient([1]);
    await submitOperation(client, 1, { op: "create_drop", drop: 7, supply: ROW_COUNT, price: 1 });
    for (let index = 0; index < ROW_COUNT; index++) {
      await Promise.all([
        submitOperation(client, ACCOUNTS.transfers, { op: "transfer", to: 9, amount: 1 }),
        submitOperation(client, ACCOUNTS.purchases, { op: "buy_drop", drop: 7, maxPrice: 1 }),
      ]);
    }
    for (const [name, id] of [1, 2, 3].flatMap(() => Object.entries(ACCOUNTS))) {
      const parameters = [
        ...process.execArgv,
        process.argv[1] ?? "",
        devnet.genesis,
        devnet.gateways[1] ?? "",
        `${id}`,
      ];
      console.log(`${name}: ${(await runCommand(process.execPath, parameters)).stdout.trim()}`);
    }
  } finally {
    await devnet.stopNetwork();
  }
}
