import { changesItem, findAllocated, findItem, matchesFilter } from "../src/network/events.js";
import { isSale } from "../src/network/sales.js";
import { getDefinition } from "../src/protocol/operation.js";
import { sumEarnings, type LedgerEvent, type PageOptions, type Raffle } from "../src/index.js";
import {
  createStateLink,
  renderEntryLink,
  renderIdLink,
  renderItemLink,
  renderOutcome,
  renderSource,
} from "./components.js";
import { createElement, createLink, type Content } from "./dom.js";
import { formatInteger, formatName, formatTime } from "./format.js";
import { renderList, type ListPage } from "./list.js";
import { renderContents, renderOpeningLink } from "./pages/pack.js";
import { renderDrawResult } from "./pages/raffle.js";
import type { Snapshot } from "./snapshot.js";

const PAGE_LIMIT = 10;

/** A transaction, or one operation of an atomic one. */
interface HistoryRow extends LedgerEvent {
  isStep: boolean;
}

interface HistoryDefinition {
  title?: string;
  loadPage: (options: PageOptions) => Promise<ListPage<LedgerEvent>>;
  /** Selects the operations of an atomic transaction that concern the subject of the history. */
  isRelevant: (step: LedgerEvent) => boolean;
  /** Loads what columns needs for rows. */
  loadDetails?: (rows: HistoryRow[]) => Promise<unknown>;
  /** Maps the headings of the columns between the outcome and the time to their cells. */
  columns: Record<string, (event: LedgerEvent) => Content>;
}

/** Returns a link to the item or drop that event concerns, or "" if there is none. */
export function renderSubject(event: LedgerEvent, height?: bigint): Content {
  const [{ operation }, item] = [event.transaction, findItem(event)];
  const opening = findAllocated(event, "opening");
  if (item && opening !== undefined) return renderOpeningLink(item.drop, opening, height);
  if (operation.op === "deliver_pack" && event.receipt.status === "ok")
    return renderContents(operation.contents, height);
  if (item) return renderItemLink(item.drop, item.serial, height);
  return "drop" in operation ? createStateLink(`drop/${operation.drop}`, `Drop ${operation.drop}`, height) : "";
}

/** Returns the raffle entry that event names or has created. */
export function findEntry(event: LedgerEvent): { drop: bigint; entry: bigint } | undefined {
  const { operation } = event.transaction;
  const entry = "entry" in operation ? operation.entry : findAllocated(event, "entry");
  return "drop" in operation && entry !== undefined ? { drop: operation.drop, entry } : undefined;
}

const findExecutedEntry = (event: LedgerEvent) => (event.receipt.status === "ok" ? findEntry(event) : undefined);

/** Returns the account that got the item, the amount or the refund of event. */
function findRecipient(event: LedgerEvent): bigint | undefined {
  const { transaction, receipt, sale, escrow } = event;
  const { operation } = transaction;
  if (receipt.status !== "ok") return undefined;
  if (escrow && getDefinition(operation.op).escrow !== "deposit") return escrow.account;
  return "to" in operation ? operation.to : (sale?.buyer ?? findAllocated(event, "new_account"));
}

function renderAccountLink({ linkHeight }: Snapshot, account: bigint | undefined): Content {
  return account === undefined ? "" : renderIdLink("account", account, linkHeight);
}

/** Returns the effect of event on the balance of account, without the transaction fee. */
function computeBalanceChange({ transaction, sale, escrow }: LedgerEvent, account: bigint): bigint | undefined {
  const { operation } = transaction;
  const selectAmount = (party: bigint, amount: bigint) => (party === account ? amount : 0n);
  const flow = getDefinition(operation.op).escrow;
  if (sale) return sumEarnings(sale, account) - selectAmount(sale.buyer, flow ? 0n : sale.price);
  if (escrow) {
    const refund = escrow.outbid ? selectAmount(escrow.outbid.account, escrow.outbid.amount) : 0n;
    return refund + selectAmount(escrow.account, flow === "deposit" ? -escrow.amount : escrow.amount);
  }
  if (!("amount" in operation)) return undefined;
  if (operation.op === "hold_funds") return selectAmount(operation.owner, -operation.amount);
  const credit = "to" in operation ? selectAmount(operation.to, operation.amount) : 0n;
  return operation.op === "issue" || operation.op === "release_funds"
    ? credit
    : credit - selectAmount(transaction.account, operation.amount);
}

function formatAmount({ receipt, sale }: LedgerEvent, amount: bigint | undefined, positiveSign = ""): string {
  if (receipt.status !== "ok" || amount === undefined) return "";
  return `${amount > 0n ? positiveSign : ""}${formatInteger(amount)}${sale?.isProven === false ? " (unproven)" : ""}`;
}

function formatFee({ transaction, reportedFee }: LedgerEvent, account: bigint): string {
  const payer = transaction.sponsor?.account ?? transaction.account;
  return payer === account && reportedFee !== undefined ? formatInteger(-reportedFee) : "";
}

function renderTransactionCell({ transaction: { id, operation }, isStep }: HistoryRow): Content {
  const link = createLink(`transaction/${id}`, formatName(operation.op) + (isStep ? " (atomic)" : ""));
  // No proof shows that an unknown operation belongs to the history.
  return operation.op === "unknown" ? createElement("div", link, " ", renderSource("reported")) : link;
}

/** Returns the history up to the height of snapshot. */
function renderHistory(
  snapshot: Snapshot,
  { title = "History", loadPage, isRelevant, loadDetails, columns }: HistoryDefinition,
): HTMLElement {
  const listRows = (event: LedgerEvent) =>
    (event.steps?.filter(isRelevant).reverse() ?? [event]).map((row) => ({ ...row, isStep: row !== event }));
  return renderList(snapshot, {
    title,
    source: "rows",
    headings: ["Transaction", "Outcome", ...Object.keys(columns), "Time"],
    emptyText: "No transactions.",
    height: snapshot.height,
    limit: PAGE_LIMIT,
    async loadPage(options) {
      const page = await loadPage({ ...options, cursor: options.cursor || String(snapshot.height) });
      const rows = page.rows.flatMap(listRows);
      await loadDetails?.(rows);
      return { ...page, rows };
    },
    renderRow: (row) => [
      renderTransactionCell(row),
      renderOutcome(row.receipt),
      ...Object.values(columns).map((renderCell) => renderCell(row)),
      formatTime(row.receipt.seal.timeMs),
    ],
  });
}

export function renderAccountHistory(snapshot: Snapshot, account: bigint): HTMLElement {
  const { client, readOptions, linkHeight } = snapshot;
  const selection = { withEarnings: true, withSponsored: true };
  const raffles = new Map<bigint, Raffle | null>();
  const loadRaffle = async (drop: bigint) => raffles.set(drop, (await client.getRaffle(drop, readOptions)).value);
  const renderSubjectOrEntry = (event: LedgerEvent) => {
    const subject = findExecutedEntry(event);
    const raffle = subject && raffles.get(subject.drop);
    if (!raffle) return renderSubject(event, linkHeight);
    const link = renderEntryLink(subject.drop, subject.entry, linkHeight);
    return createElement("span", link, ": ", renderDrawResult(raffle, subject.entry, linkHeight));
  };
  return renderHistory(snapshot, {
    loadPage: (options) => client.storefront.listTransactions(account, { ...options, ...selection }),
    isRelevant: (step) => matchesFilter(step, { account, drop: undefined, ...selection }),
    loadDetails: (rows) =>
      Promise.all([...new Set(rows.flatMap((row) => findExecutedEntry(row)?.drop ?? []))].map(loadRaffle)),
    columns: {
      Subject: renderSubjectOrEntry,
      "Amount before the fee": (event) => formatAmount(event, computeBalanceChange(event, account), "+"),
      "Fee, as reported": (event) => formatFee(event, account),
      Sender: (event) => renderAccountLink(snapshot, event.transaction.account),
      Recipient: (event) => renderAccountLink(snapshot, findRecipient(event)),
    },
  });
}

function formatPrice(event: LedgerEvent): string {
  const { operation } = event.transaction;
  if (operation.op === "place_bid") return formatAmount(event, operation.amount);
  return formatAmount(event, "price" in operation ? operation.price : event.sale?.price);
}

export function renderItemHistory(snapshot: Snapshot, drop: bigint, serial: bigint): HTMLElement {
  return renderHistory(snapshot, {
    loadPage: (options) => snapshot.client.storefront.listItemHistory(drop, serial, options),
    isRelevant: (step) => changesItem(step, drop, serial),
    columns: {
      "New owner": (event) => renderAccountLink(snapshot, event.escrow ? undefined : findRecipient(event)),
      Price: formatPrice,
      Sender: (event) => renderAccountLink(snapshot, event.transaction.account),
    },
  });
}

export function renderSales(snapshot: Snapshot, drop: bigint): HTMLElement {
  return renderHistory(snapshot, {
    title: "Sales",
    loadPage: (options) => snapshot.client.storefront.listSales(drop, options),
    isRelevant: (step) => isSale(step, drop),
    columns: {
      Item: (event) => renderSubject(event, snapshot.linkHeight),
      Price: (event) => formatAmount(event, event.sale?.price),
      Seller: (event) => renderAccountLink(snapshot, event.sale?.seller),
      Buyer: (event) => renderAccountLink(snapshot, event.sale?.buyer),
    },
  });
}
