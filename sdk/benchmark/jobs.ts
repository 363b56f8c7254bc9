// The timed part of each benchmark. run.ts bundles it with the SDK under test, for Node.js and for Chromium.
import { Client, deriveDevelopmentKey, PrivateKey, waitForWebAssembly, type Page } from "../src/index.js";

export interface JobInput {
  job: keyof typeof JOBS;
  genesis: string;
  gateway: string;
  /** The number of rows, receipts or players. */
  count: number;
  /** For the job "sales", the drop. */
  account: number;
  /** The transaction IDs and proofs of the jobs "receipts" and "receiptBatch". */
  receipts: [id: string, proof: number[]][];
}

function checkCount(count: number, expected: number): void {
  if (count !== expected) throw new Error(`count=${count}, expected ${expected}`);
}

async function readList(
  count: number,
  getPage: (options: { cursor: string; limit: number }) => Promise<Page<unknown>>,
  isProvable = true,
) {
  let [rowCount, isComplete] = [0, false];
  for (let cursor: string | undefined = ""; cursor !== undefined;) {
    const page = await getPage({ cursor, limit: 256 });
    [rowCount, isComplete, cursor] = [rowCount + page.rows.length, page.isComplete, page.nextCursor];
  }
  if (isProvable && !isComplete) throw new Error("the last page lacks isComplete");
  checkCount(rowCount, count);
}

/** Each job prepares its input, and returns the function to time. That throws unless every answer is as expected. */
const JOBS = {
  history:
    (client: Client, { account, count }: JobInput) =>
    () =>
      readList(count, (options) => client.storefront.listTransactions(account, options)),
  inventory:
    (client: Client, { account, count }: JobInput) =>
    () =>
      readList(count, (options) => client.storefront.listItems(account, options)),
  sales:
    (client: Client, { account, count }: JobInput) =>
    () =>
      readList(count, (options) => client.storefront.listSales(account, options), false),
  receipts:
    (client: Client, { receipts, count }: JobInput) =>
    () => {
      const heights = receipts.map(([id, proof]) => client.verifier.verifyReceipt(id, Uint8Array.from(proof)).height);
      checkCount(new Set(heights).size, count);
    },
  receiptBatch:
    (client: Client, { receipts, count }: JobInput) =>
    () => {
      const saved = receipts.map(([transactionId, proof]) => ({ transactionId, proof: Uint8Array.from(proof) }));
      checkCount(new Set(client.verifier.verifyReceipts(saved).map(({ height }) => height)).size, count);
    },
  signUps(client: Client, { account, count }: JobInput) {
    const key = deriveDevelopmentKey(client.genesis, account);
    const publicKeys = Array.from({ length: count }, () => new PrivateKey().publicKey);
    return async () => {
      const results = await Promise.allSettled(
        publicKeys.map((player) => client.findOrOpenAccount(account, key, player)),
      );
      checkCount(
        new Set(results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []))).size,
        count,
      );
    };
  },
  airdrop(client: Client, { account, count }: JobInput) {
    const [key, drop] = [deriveDevelopmentKey(client.genesis, account), Date.now()];
    const players = Array.from({ length: count }, (_, index) => 100 + index);
    return async () => {
      await client.submitOperation(account, key, { op: "create_drop", drop, supply: count, price: 1 });
      checkCount((await client.runAirdrop(account, key, { drop, players })).length, count);
    };
  },
};

/** Returns the times of a job with a new Client, whose import began at importTimeMs. getCpuMs returns the processor time of the process or page. */
export async function measureJob(
  input: JobInput,
  importTimeMs: number,
  getCpuMs: () => Promise<number>,
): Promise<string> {
  const client = new Client({ genesis: input.genesis, gateways: [input.gateway] });
  // A call with an invalid height only waits for the cryptography, which belongs to the time of the import.
  await client.getSeal(-1).catch(() => undefined);
  // A synchronous job gives a browser no chance to load the WebAssembly on demand.
  if (input.job === "receipts" || input.job === "receiptBatch") await waitForWebAssembly();
  const setupMs = performance.now() - importTimeMs;
  const run: () => unknown = JOBS[input.job](client, input);
  const startCpuMs = await getCpuMs();
  const startTimeMs = performance.now();
  let [tickTimeMs, maxPauseMs, failure] = [startTimeMs, 0, ""];
  const recordTick = () => {
    [maxPauseMs, tickTimeMs] = [Math.max(maxPauseMs, performance.now() - tickTimeMs), performance.now()];
  };
  const timer = setInterval(recordTick, 1);
  try {
    await run();
  } catch (error) {
    failure = `, FAILED: ${String(error)}`;
  }
  clearInterval(timer);
  recordTick();
  const [wallMs, cpuMs] = [tickTimeMs - startTimeMs, (await getCpuMs()) - startCpuMs];
  return `${wallMs.toFixed(0)} ms, CPU ${cpuMs.toFixed(0)} ms, longest pause ${maxPauseMs.toFixed(0)} ms, after ${setupMs.toFixed(0)} ms of import${failure}`;
}
