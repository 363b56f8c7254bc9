// Times the SDK against a development network:
//
//   npm run benchmark -- [--baseline SDK_DIRECTORY] [--platform node|chromium|chromium:SLOWDOWN|wallet]...
//     [--repeats N] [--profile DIRECTORY] [CASE:COUNT]...
//
// With --baseline, the sources of another version run alternately with these. --profile keeps the CPU profiles of Node.js.
import { writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { gzipSync } from "node:zlib";
import type { Operation, Receipt } from "../src/index.js";
import { runCommand, startDevnet, submitOperation } from "../test/devnet.js";
import { requireValue } from "../test/vectors.js";
import type { JobInput } from "./jobs.js";
import { bundleJobs, runInChromium, runInNode, runInWallet } from "./platforms.js";

const DEFAULT_CASES =
  "transfers:200 purchases:200 receipts:200 receipt-batch:200 " +
  "sign-ups:3000 sign-ups:10000 inventory:100000 history:100000 sales:100000 airdrop:20000";
const { values: flags, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    baseline: { type: "string" },
    platform: { type: "string", multiple: true, default: ["node"] },
    repeats: { type: "string", default: "3" },
    profile: { type: "string" },
  },
});

const versions = new Map<string, string>();
const directories = { baseline: flags.baseline, current: fileURLToPath(new URL("..", import.meta.url)) };
for (const [name, directory] of Object.entries(directories)) {
  if (directory === undefined) continue;
  versions.set(name, await bundleJobs(directory, flags.profile === undefined));
  const bundle = requireValue(versions.get(name));
  const core = await bundleJobs(directory, true, ["mcl-wasm", "libsodium-wrappers"]);
  console.log(`${name}: ${gzipSync(bundle).length} bytes with gzip, ${gzipSync(core).length} without the WebAssembly`);
}

const devnet = await startDevnet("--accounts", "101000");
const client = devnet.createClient([1]);
let accountCount = 1;

/** Executes operation count times, each at its own height. */
async function fillHeights(count: number, operation: Operation): Promise<{ account: number; receipts: Receipt[] }> {
  const [account, receipts] = [++accountCount, [] as Receipt[]];
  while (receipts.length < count) receipts.push(await submitOperation(client, account, operation));
  return { account, receipts };
}

const collectors = new Map<number, number>();

/** Returns an account that has bought all count items of the drop with its ID. It also has the item of the genesis. */
async function fillInventory(count: number): Promise<number> {
  if (!collectors.has(count)) {
    const [account, tracePath] = [++accountCount, join(devnet.directory, "purchases.jsonl")];
    await submitOperation(client, 1, { op: "create_drop", drop: account, supply: count, price: 1 });
    const makeLine = (_: unknown, index: number) =>
      JSON.stringify({ at_ms: index / 4, account, op: "buy_drop", drop: account, max_price: 1 });
    await writeFile(tracePath, Array.from({ length: count }, makeLine).join("\n"));
    await runCommand(devnet.binary, ["load", "--dir", devnet.directory, "--trace", tracePath]);
    collectors.set(count, account);
  }
  return requireValue(collectors.get(count));
}

async function prepareCase(name: string, count: number): Promise<Pick<JobInput, "job"> & Partial<JobInput>> {
  const transfer = { op: "transfer", to: 99, amount: 1 } as const;
  switch (name) {
    case "transfers":
      return { job: "history", account: (await fillHeights(count, transfer)).account };
    case "purchases":
      return { job: "history", account: (await fillHeights(count, { op: "buy_drop", drop: 1, maxPrice: 1 })).account };
    case "receipts":
    case "receipt-batch": {
      const { receipts } = await fillHeights(count, transfer);
      return {
        job: name === "receipts" ? name : "receiptBatch",
        receipts: receipts.map(({ transactionId, proof }) => [transactionId, [...proof]]),
      };
    }
    case "inventory":
      return { job: "inventory", account: await fillInventory(count), count: count + 1 };
    case "history":
      return { job: "history", account: await fillInventory(count) };
    case "sales":
      return { job: "sales", account: await fillInventory(count) };
    case "sign-ups":
      return { job: "signUps" };
    case "airdrop":
      return { job: "airdrop" };
    default:
      throw new RangeError(`case=${name}, expected one of ${DEFAULT_CASES}`);
  }
}

function runSample(platform: string, bundle: string, input: JobInput): Promise<string> {
  const [name, slowdown = "1"] = platform.split(":");
  if (name === "chromium") return runInChromium(bundle, input, Number(slowdown));
  if (name === "wallet") return runInWallet(devnet, input);
  if (name !== "node") throw new RangeError(`platform=${platform}, expected node, chromium or wallet`);
  const nodeFlags = flags.profile === undefined ? [] : ["--cpu-prof", `--cpu-prof-dir=${resolve(flags.profile)}`];
  return runInNode(bundle, input, devnet.directory, nodeFlags);
}

try {
  await submitOperation(client, 1, { op: "create_drop", drop: 1, supply: 10_000_000, price: 1 });
  const network = { genesis: devnet.genesis, gateway: requireValue(devnet.gateways[1]) };
  for (const testCase of positionals.length > 0 ? positionals : DEFAULT_CASES.split(" ")) {
    const [name = "", countText = "200"] = testCase.split(":");
    const count = Number(countText);
    const input = { ...network, count, account: 1, receipts: [], ...(await prepareCase(name, count)) };
    for (const platform of flags.platform)
      for (let index = 0; index < Number(flags.repeats); index++)
        for (const [version, bundle] of versions)
          console.log(`${testCase}, ${platform}, ${version}: ${await runSample(platform, bundle, input)}`);
  }
} finally {
  await devnet.stopNetwork();
}
