import { changesItem } from "../src/network/events.js";
import { sumEarnings, type LedgerEvent } from "../src/index.js";
import { renderIdLink, renderItemLink, renderOutcome } from "./components.js";
import type { PageContext } from "./context.js";
import { createLink, type Content } from "./dom.js";
import { formatInteger, formatName, formatTime } from "./format.js";
import { renderList, type ListDefinition } from "./list.js";

/** Each row may cost one pairing. */
const PAGE_LIMIT = 10;

/** Returns a link to the item or drop that event concerns, or "" if there is none. */
export function renderSubject({ transaction: { operation }, receipt }: LedgerEvent): Content {
  if ("serial" in operation) return renderItemLink(operation.drop, operation.serial);
  if (operation.op === "buy_drop" && receipt.status === "ok") return renderItemLink(operation.drop, receipt.allocated);
  return "drop" in operation ? createLink(`drop/${operation.drop}`, `Drop ${operation.drop}`) : "";
}

/** Returns the effect of event on the balance of account, without the transaction fee. */
function computeBalanceChange({ transaction, sale, escrow }: LedgerEvent, account: bigint): bigint | undefined {
  const { operation } = transaction;
  const selectAmount = (party: bigint, amount: bigint) => (party === account ? amount : 0n);
  // The escrow pays for an award.
  if (sale)
    return sumEarnings(sale, account) - selectAmount(sale.buyer, operation.op === "award_entry" ? 0n : sale.price);
  if (escrow) return selectAmount(escrow.account, operation.op === "refund_entry" ? escrow.amount : -escrow.amount);
  if (!("amount" in operation)) return undefined;
  const credit = "to" in operation ? selectAmount(operation.to, operation.amount) : 0n;
  return operation.op === "issue" ? credit : credit - selectAmount(transaction.account, operation.amount);
}

function formatAmount({ receipt, sale }: LedgerEvent, amount: bigint | undefined, positiveSign = ""): string {
  if (receipt.status !== "ok" || amount === undefined) return "";
  return `${amount > 0n ? positiveSign : ""}${formatInteger(amount)}${sale?.isProven === false ? " (unproven)" : ""}`;
}

function formatFee({ transaction, reportedFee }: LedgerEvent, account: bigint): string {
  const payer = transaction.sponsor?.account ?? transaction.account;
  return payer === account && reportedFee !== undefined ? formatInteger(-reportedFee) : "";
}

/**
 * columns maps the headings of the additional columns to their cells. An atomic transaction has a row for each
 * operation that showsStep selects.
 */
function renderHistory(
  context: PageContext,
  loadPage: ListDefinition<LedgerEvent>["loadPage"],
  columns: Record<string, (event: LedgerEvent) => Content>,
  showsStep: (step: LedgerEvent) => boolean = () => true,
): HTMLElement {
  return renderList(context, {
    title: "History",
    source: "rows",
    headings: ["Transaction", "Outcome", ...Object.keys(columns), "Sender", "Time"],
    emptyText: "No transactions.",
    limit: PAGE_LIMIT,
    async loadPage(options) {
      const page = await loadPage(options);
      return { ...page, rows: page.rows.flatMap((event) => event.steps?.filter(showsStep).reverse() ?? event) };
    },
    renderRow: (event) => [
      createLink(`transaction/${event.transaction.id}`, formatName(event.transaction.operation.op)),
      renderOutcome(event.receipt),
      ...Object.values(columns).map((renderCell) => renderCell(event)),
      renderIdLink("account", event.transaction.account),
      formatTime(event.receipt.seal.timeMs),
    ],
  });
}

export function renderAccountHistory(context: PageContext, account: bigint): HTMLElement {
  const { storefront } = context.client;
  return renderHistory(
    context,
    (options) => storefront.listTransactions(account, { ...options, withEarnings: true, withSponsored: true }),
    {
      Subject: renderSubject,
      "Amount before the fee": (event) => formatAmount(event, computeBalanceChange(event, account), "+"),
      "Fee, as reported": (event) => formatFee(event, account),
    },
  );
}

function renderNewOwner({ transaction: { operation }, sale }: LedgerEvent): Content {
  const owner = operation.op === "transfer_item" ? operation.to : sale?.buyer;
  return owner === undefined ? "" : renderIdLink("account", owner);
}

function formatPrice(event: LedgerEvent): string {
  const { operation } = event.transaction;
  return formatAmount(event, operation.op === "list_item" ? operation.price : event.sale?.price);
}

export function renderItemHistory(context: PageContext, drop: bigint, serial: bigint): HTMLElement {
  const columns = { "New owner": renderNewOwner, Price: formatPrice };
  return renderHistory(
    context,
    (options) => context.client.storefront.listItemHistory(drop, serial, options),
    columns,
    (step) => changesItem(step, drop, serial),
  );
}
