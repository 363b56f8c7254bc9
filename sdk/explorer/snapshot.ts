// A page of the ledger's state is a function of one sealed height. It moves to a later height only as a whole.
import type { ItemRow, Page, PageOptions } from "../src/index.js";
import { convertUint64 } from "../src/protocol/wire.js";
import { SHORT_TIMEOUT_MS, type PageContext } from "./context.js";
import { createElement, replaceKeepingInput, updateChildren } from "./dom.js";
import { renderError } from "./failure.js";
import type { ListPage } from "./list.js";
import { startPolling } from "./poller.js";

/** Each poll costs a pairing. */
const POLL_INTERVAL_MS = 2000;
const FIRST_RANGE = { cursor: "", limit: 20 };

/** The part of a list of items that one request returns. */
export type ItemRange = typeof FIRST_RANGE;

export type ItemResult = { range: ItemRange } & ({ page: Page<ItemRow> } | { error: unknown });

/** The input of a page of the state. Its options.signal aborts when a later snapshot replaces it. */
export interface Snapshot extends PageContext {
  height: bigint;
  /** The options of each read, which select height. */
  readOptions: PageContext["options"] & { height: bigint };
  /** height if the URL names it, so that links keep it, and otherwise undefined. */
  linkHeight: bigint | undefined;
  /** The result of SnapshotDefinition.loadItems, whose rows hold at height. A past height has none. */
  items: ItemResult | undefined;
  /** Replaces the page with one at the latest height. It throws if range is set and fails to load. */
  moveToLatest: (range?: ItemRange) => Promise<void>;
  /** Polls isOutdated, and moves to the latest state if it returns true. Every card that shows an order must call it. */
  followLatest: (isOutdated: OutdatedCheck) => void;
}

/** Reads the latest state with options, and reports whether that differs from the page. */
type OutdatedCheck = (options: PageContext["options"]) => Promise<boolean>;

/** Reports whether two values or lists of rows differ in more than the heights at which they were read. */
export function hasChanged(shown: unknown, latest: unknown): boolean {
  const encodeValue = (value: unknown) =>
    JSON.stringify(value, (key, member: unknown) =>
      key === "height" ? undefined : typeof member === "bigint" ? String(member) : member,
    );
  return encodeValue(shown) !== encodeValue(latest);
}

/** A full last page has also changed if further rows now follow it. */
export function hasPageChanged<Row>(shown: ListPage<Row>, latest: ListPage<Row>): boolean {
  return hasChanged(shown.rows, latest.rows) || (!shown.nextCursor && Boolean(latest.nextCursor));
}

export interface SnapshotDefinition {
  /** Loads a list at the latest height, which becomes the page's. */
  loadItems?: (options: PageOptions) => Promise<Page<ItemRow>>;
  render: (snapshot: Snapshot) => HTMLElement | Promise<HTMLElement>;
}

/** Returns a height whose seal is proven to be recent or, during a stall, that of the last seal. */
export async function findLatestHeight({ client, options, stalledHeight }: PageContext): Promise<bigint> {
  return stalledHeight ?? (await client.getFunds(options)).height;
}

/** Returns the latest height and the items in range at that height. Unless areItemsRequired, a list may fail by itself. */
async function loadLatest(
  context: PageContext,
  { loadItems }: SnapshotDefinition,
  range: ItemRange,
  areItemsRequired: boolean,
): Promise<Pick<Snapshot, "height" | "items">> {
  // The client then rejects a list below this height, also an empty one, which has no seal.
  const height = await findLatestHeight(context);
  if (!loadItems) return { height, items: undefined };
  try {
    const timeoutMs = areItemsRequired ? context.options.timeoutMs : SHORT_TIMEOUT_MS;
    const page = await loadItems({ ...context.options, ...range, timeoutMs });
    return { height: page.rows[0]?.height ?? page.indexedHeight, items: { range, page } };
  } catch (error) {
    if (areItemsRequired) throw error;
    return { height, items: { range, error } };
  }
}

/** Returns the page that definition renders for heightText, or else for the latest height. */
export async function renderSnapshot(
  context: PageContext,
  heightText: string | undefined,
  definition: SnapshotDefinition,
): Promise<HTMLElement> {
  const linkHeight = heightText === undefined ? undefined : convertUint64("height", BigInt(heightText));
  const [content, status] = [createElement("div"), createElement("div.stack")];
  let shown: { controller: AbortController; range: ItemRange } | undefined;
  let lastMove: Promise<unknown> = Promise.resolve();

  const showSnapshot = async (requiredRange?: ItemRange) => {
    const range = requiredRange ?? shown?.range ?? FIRST_RANGE;
    const controller = new AbortController();
    const options = { ...context.options, signal: AbortSignal.any([context.options.signal, controller.signal]) };
    const { height, items } =
      linkHeight === undefined
        ? await loadLatest(context, definition, range, requiredRange !== undefined)
        : { height: linkHeight, items: undefined };
    const checks: OutdatedCheck[] = [];
    const snapshot: Snapshot = {
      ...context,
      options,
      pendingLists: [],
      height,
      readOptions: { ...options, height },
      linkHeight,
      items,
      moveToLatest,
      followLatest: (isOutdated) => {
        if (linkHeight === undefined && context.stalledHeight === undefined && checks.push(isOutdated) === 1)
          pollLatest(options, checks);
      },
    };
    const { loadItems } = definition;
    if (loadItems && items && "page" in items)
      snapshot.followLatest(async (call) => hasPageChanged(items.page, await loadItems({ ...call, ...range })));
    try {
      const page = await definition.render(snapshot);
      // The first page appears while its lists load. A later one must not remove rows from the screen meanwhile.
      if (shown) await Promise.all(snapshot.pendingLists);
      shown?.controller.abort();
      shown = { controller, range };
      status.replaceChildren();
      replaceKeepingInput(content, page);
    } catch (error) {
      controller.abort();
      throw error;
    }
  };

  /** Moves run in order, so that the height never decreases. */
  function moveToLatest(range?: ItemRange): Promise<void> {
    const move = lastMove.then(() => showSnapshot(range));
    lastMove = move.catch(() => undefined);
    return move;
  }

  function pollLatest(options: PageContext["options"], checks: OutdatedCheck[]): void {
    const refreshPage = async () => {
      content.ariaBusy = "true";
      try {
        const results = await Promise.allSettled(checks.map((isOutdated) => isOutdated(options)));
        const failure = results.find((result) => result.status === "rejected");
        if (options.signal.aborted) return;
        if (results.some((result) => result.status === "fulfilled" && result.value)) await moveToLatest();
        else if (failure) throw failure.reason;
      } finally {
        content.ariaBusy = null;
      }
    };
    // A snapshot that is still being rendered must not poll.
    const previous = shown;
    const scope = { signal: options.signal, isActive: () => shown !== previous && content.isConnected };
    const showStatus = () => {
      if (!options.signal.aborted) updateChildren(status, state.error ? renderError(state.error) : "");
    };
    const state = startPolling(scope, refreshPage, showStatus, POLL_INTERVAL_MS);
  }

  await moveToLatest();
  return createElement("div.stack", content, status);
}
