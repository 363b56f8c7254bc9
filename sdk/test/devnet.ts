import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Client, deriveDevelopmentKey, type ClientOptions, type Operation, type Receipt } from "../src/index.js";
import { requireValue } from "./vectors.js";

export const runCommand = promisify(execFile);
const FIRST_PORT = Number(process.env.REMINT_BASE_PORT ?? 12000);
const [PORTS_PER_NETWORK, MAX_NETWORKS] = [100, 4];
/** Long, because a test asserts outcomes and never speed. */
export const TIMEOUT_MS = 120_000;

interface Manifest {
  gateways: string[];
  nodes: { role: string; pid: number }[];
}

export interface Devnet {
  /** The paths of the remint binary, and of the network for its flag --dir. */
  binary: string;
  directory: string;
  genesis: string;
  /** The gateways' URLs. The one at FORGING_GATEWAY forges its answers. */
  gateways: string[];
  createClient(gatewayIndexes: number[], options?: Partial<ClientOptions>): Client;
  signalGateway(index: number, signal: NodeJS.Signals): void;
  signalRole(role: string, signal: NodeJS.Signals): void;
  stopNetwork(): Promise<void>;
}

export const FORGING_GATEWAY = 0;

/** Reserves a range of ports that no concurrent test file has, until lock, which listens on its last port, closes. */
async function reservePorts(): Promise<{ basePort: number; lock: Server }> {
  for (let index = 0; ; index++) {
    const basePort = FIRST_PORT + index * PORTS_PER_NETWORK;
    const lock = createServer().listen(basePort + PORTS_PER_NETWORK - 1, "127.0.0.1");
    try {
      await once(lock, "listening");
      return { basePort, lock: lock.unref() };
    } catch (error) {
      if (index === MAX_NETWORKS - 1) throw error;
    }
  }
}

/** Starts a network of real processes with four gateways, from REMINT_BINARY or a new build with the byzantine tag. */
export async function startDevnet(...flags: string[]): Promise<Devnet> {
  const directory = await mkdtemp(join(tmpdir(), "remint-sdk-"));
  const binary = process.env.REMINT_BINARY ?? join(directory, "remint");
  if (!process.env.REMINT_BINARY) {
    await runCommand("go", ["build", "-tags", "byzantine", "-o", binary, "./cmd/remint"], {
      cwd: fileURLToPath(new URL("../..", import.meta.url)),
    });
  }
  const networkDirectory = join(directory, "network");
  const { basePort, lock } = await reservePorts();
  const commonFlags = `--work 100 --accounts 1000 --gateways 4 --byzantine gateway:lie:1 --base-port ${basePort}`.split(
    " ",
  );
  const child = spawn(binary, ["devnet", "--dir", networkDirectory, ...commonFlags, ...flags], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  let isReady = false;
  for await (const line of createInterface(child.stdout)) if ((isReady = line.startsWith("ready"))) break;
  if (!isReady) throw new Error(`remint devnet exited before it was ready, with --base-port ${basePort}`);
  child.stdout.resume();
  const genesis = await readFile(join(networkDirectory, "genesis.json"), "utf8");
  const { gateways, nodes } = JSON.parse(await readFile(join(networkDirectory, "cluster.json"), "utf8")) as Manifest;
  return {
    binary,
    directory: networkDirectory,
    genesis,
    gateways,
    createClient: (indexes, options) =>
      new Client({
        genesis,
        gateways: indexes.map((index) => requireValue(gateways[index])),
        timeoutMs: TIMEOUT_MS,
        ...options,
      }),
    signalGateway(index, signal) {
      process.kill(requireValue(nodes.filter(({ role }) => role === "gateway")[index]).pid, signal);
    },
    signalRole(role, signal) {
      for (const node of nodes) if (node.role === role) process.kill(node.pid, signal);
    },
    async stopNetwork() {
      child.kill("SIGTERM");
      await exit;
      lock.close();
      await rm(directory, { recursive: true });
    },
  };
}

/** Signs operation with the development key of account, and submits it. */
export function submitOperation(client: Client, account: number, operation: Operation): Promise<Receipt> {
  return client.submitTransaction(
    client.signOperation(account, deriveDevelopmentKey(client.genesis, account), operation),
  );
}

/** Waits until the index of the client's gateway includes height. */
export async function waitUntilIndexed(client: Client, height: bigint): Promise<void> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while ((await client.storefront.listDrops()).indexedHeight < height) {
    if (Date.now() > deadlineMs) throw new Error(`height ${height} is not indexed after ${TIMEOUT_MS} ms`);
    await setTimeout(100);
  }
}
