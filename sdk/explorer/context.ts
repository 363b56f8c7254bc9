import { createClient, type Client as ServiceClient } from "@connectrpc/connect";
import { ExplorerService } from "../src/generated/remint/v1/explorer_pb.js";
import { LedgerService } from "../src/generated/remint/v1/ledger_pb.js";
import { Client, InvalidProofError } from "../src/index.js";
import { createGatewayTransport } from "../src/network/transport.js";
import { parseGatewayUrl } from "../src/network/url.js";

export const TIMEOUT_MS = 15_000;
/** For a request that a stall blocks, and without which a page can appear. */
export const SHORT_TIMEOUT_MS = 2000;
/** A gateway without a current view of the chain refuses lists, so the wait for one is short during a stall. */
const STALLED_TIMEOUT_MS = 3000;
/** The largest duration that a Client accepts, 24 days. */
const MAX_STALENESS_MS = 2 ** 31 - 1;

export interface Connection {
  /** Returns only verified answers. */
  client: Client;
  /** Also accepts an old seal as the latest. */
  staleClient: Client;
  /** Returns the gateway's unproven reports. */
  reports: ServiceClient<typeof ExplorerService>;
  /** Returns unverified answers. */
  ledger: ServiceClient<typeof LedgerService>;
  /** Whether the URL named the genesis hash. */
  isPinned: boolean;
}

/** The input of a page. */
export interface PageContext extends Connection {
  /** The options of each call. The signal aborts when the page is discarded. */
  options: { signal: AbortSignal; timeoutMs: number };
  /** During a stall, the height of the gateway's last seal, which stands for the latest state. */
  stalledHeight?: bigint;
  /** The number of pages that each list has loaded, by its title. */
  pageCounts: Map<string, number>;
  /** Each list adds a promise that resolves when it first shows its rows or a failure. */
  pendingLists: Promise<void>[];
}

/** Loads the genesis from the serving gateway, and checks it against the URL's genesis parameter if there is one. */
export async function connectToGateway(): Promise<Connection> {
  const url = new URL("..", location.href).href;
  const transport = createGatewayTransport(parseGatewayUrl("the page's URL", url, false));
  const reports = createClient(ExplorerService, transport);
  const { genesis } = await reports.getGenesis({}, { timeoutMs: TIMEOUT_MS });
  const client = new Client({ genesis, gateways: [url] });
  const expectedHash = new URLSearchParams(location.search).get("genesis")?.toLowerCase();
  if (expectedHash !== undefined && expectedHash !== client.genesis.hash) {
    throw new InvalidProofError(`the gateway has genesis ${client.genesis.hash}, expected ${expectedHash}`);
  }
  // A stall of ordering also stops time proofs.
  const staleClient = new Client({ genesis, gateways: [url], maxStalenessMs: MAX_STALENESS_MS, trustLocalClock: true });
  return {
    client,
    staleClient,
    reports,
    ledger: createClient(LedgerService, transport),
    isPinned: expectedHash !== undefined,
  };
}

export function createPageContext(connection: Connection, signal: AbortSignal, stalledHeight?: bigint): PageContext {
  const context = { ...connection, pageCounts: new Map<string, number>(), pendingLists: [] };
  if (stalledHeight === undefined) return { ...context, options: { signal, timeoutMs: TIMEOUT_MS } };
  const options = { signal, timeoutMs: STALLED_TIMEOUT_MS };
  return { ...context, client: connection.staleClient, options, stalledHeight };
}
