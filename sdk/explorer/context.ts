import { createClient, type Client as ServiceClient } from "@connectrpc/connect";
import { ExplorerService } from "../src/generated/remint/v1/explorer_pb.js";
import { LedgerService } from "../src/generated/remint/v1/ledger_pb.js";
import { Client, InvalidProofError } from "../src/index.js";
import { createGatewayTransport } from "../src/network/transport.js";

const TIMEOUT_MS = 15_000;

export interface Connection {
  /** Returns only verified answers. */
  client: Client;
  /** Returns the gateway's unproven reports. */
  reports: ServiceClient<typeof ExplorerService>;
  /** Returns unverified answers. */
  ledger: ServiceClient<typeof LedgerService>;
  /** Whether the URL named the genesis hash. */
  isPinned: boolean;
}

/** The input of a page. */
export interface PageContext extends Connection {
  /** The options of each call. The signal aborts when the user leaves the page. */
  options: { signal: AbortSignal; timeoutMs: number };
}

/** Loads the genesis from the serving gateway, and checks it against the URL's genesis parameter if there is one. */
export async function connectToGateway(): Promise<Connection> {
  const url = new URL("..", location.href).href;
  const transport = createGatewayTransport(url);
  const reports = createClient(ExplorerService, transport);
  const { genesis } = await reports.getGenesis({}, { timeoutMs: TIMEOUT_MS });
  const client = new Client({ genesis, gateways: [url] });
  const expectedHash = new URLSearchParams(location.search).get("genesis")?.toLowerCase();
  if (expectedHash !== undefined && expectedHash !== client.genesis.hash) {
    throw new InvalidProofError(`the gateway has genesis ${client.genesis.hash}, expected ${expectedHash}`);
  }
  return { client, reports, ledger: createClient(LedgerService, transport), isPinned: expectedHash !== undefined };
}

export function createPageContext(connection: Connection, signal: AbortSignal): PageContext {
  return { ...connection, options: { signal, timeoutMs: TIMEOUT_MS } };
}
