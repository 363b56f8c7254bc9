import { ANY_PRICE, type LedgerEvent, type Party, type Sale } from "../../src/index.js";
import { findAllocated, findItem } from "../../src/network/events.js";
import type { Field } from "../../src/protocol/definition.js";
import { getField } from "../../src/protocol/field.js";
import { getDefinition } from "../../src/protocol/operation.js";
import {
  renderCard,
  renderEntryLink,
  renderFields,
  renderIdLink,
  renderKey,
  renderOutcome,
  renderPage,
  renderSource,
  renderTable,
} from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, createLink, type Content } from "../dom.js";
import { formatExactDuration, formatInteger, formatName, formatTime } from "../format.js";
import { findEntry, renderSubject } from "../history.js";
import { renderProof } from "../proof.js";
import { renderRoyalty } from "./terms.js";

type FieldValue = string | bigint | boolean | readonly string[] | readonly Readonly<Record<string, bigint>>[];

const formatLabel = (name: string) => formatName(name.replace(/Ms$/, ""));

function renderOperationField(value: FieldValue, { type, isBound, members = [] }: Field): Content {
  if (typeof value === "boolean") return value ? "Yes" : "No";
  if (type === "permissions") return (value as string[]).map(formatName).join(", ");
  if (typeof value === "object") {
    const rows = (value as Record<string, bigint>[]).map((element) =>
      members.map(([name, member]) => renderOperationField(element[name] ?? "", member)),
    );
    const headings = members.map(([name]) => formatLabel(name));
    return renderTable(headings, rows, "None");
  }
  if (type === "reference")
    return createLink(`payment/${encodeURIComponent(String(value))}`, createElement("pre", String(value)));
  if (typeof value === "string") return createElement("pre", value);
  if (type === "account" || type === "drop") return renderIdLink(type, value);
  if (isBound && value === ANY_PRICE) return "Any";
  if (type === "time") return value === 0n ? "None" : formatTime(value);
  if (type === "duration") return formatExactDuration(value);
  return type === "serial" ? String(value) : formatInteger(value);
}

function renderSale(sale: Sale): HTMLElement {
  const renderShare = (amount: bigint, account: bigint) =>
    createElement("span", `${formatInteger(amount)} to account `, renderIdLink("account", account));
  const fields = renderFields({
    "Price paid": formatInteger(sale.price),
    Buyer: renderIdLink("account", sale.buyer),
    Seller: renderIdLink("account", sale.seller),
    ...(sale.royalty > 0n && { Royalty: renderRoyalty(sale) }),
    ...(sale.marketplaceFee > 0n && { "Marketplace fee": renderShare(sale.marketplaceFee, sale.marketplace) }),
  });
  return renderCard("Sale", renderSource(sale.isProven ? "verified" : "reported"), fields);
}

function renderParties(parties: readonly Party[]): HTMLElement {
  const rows = parties.map(({ account, nonce, publicKeys }) => [
    renderIdLink("account", account),
    String(nonce),
    createElement("div", ...publicKeys.map(renderKey)),
  ]);
  return renderCard("Parties", renderSource("verified"), renderTable(["Account", "Nonce", "Signed with"], rows, ""));
}

function listOperationFields(event: LedgerEvent): Record<string, Content> {
  const { transaction, receipt, escrow } = event;
  if (transaction.operation.op === "atomic") {
    const failure = `Operation ${receipt.allocated} failed, so no operation took effect`;
    return { Operation: "Atomic", ...(receipt.status === "failed" && { Cause: failure }) };
  }
  const { op, ...parameters } = transaction.operation;
  const fields: Record<string, Content> = {
    Operation: formatName(op),
    Sender: renderIdLink("account", transaction.account),
  };
  for (const [name, value] of Object.entries<FieldValue>(parameters)) {
    // The reference of a hold names no payment.
    const field = name === "reference" && "owner" in parameters ? { type: "text" as const } : getField(name);
    fields[formatLabel(name)] = renderOperationField(value, field);
  }
  const [serial, account] = [findAllocated(event, "serial"), findAllocated(event, "new_account")];
  const entry = findEntry(event);
  if (serial !== undefined) fields["Minted serial"] = String(serial);
  if (findItem(event))
    fields[findAllocated(event, "opening") === undefined ? "Item" : "Opening"] = renderSubject(event);
  if (op === "deliver_pack" && receipt.status === "ok") fields.Contents = renderSubject(event);
  if (entry) fields.Entry = renderEntryLink(entry.drop, entry.entry);
  if (escrow)
    fields[getDefinition(op).escrow === "deposit" ? "Paid into escrow" : "Refunded"] = formatInteger(escrow.amount);
  if (escrow?.outbid) {
    const link = renderIdLink("account", escrow.outbid.account);
    fields["Previous bid"] = createElement("span", `${formatInteger(escrow.outbid.amount)} refunded to account `, link);
  }
  if (event.owner !== undefined) fields["Owner before"] = renderIdLink("account", event.owner);
  if (account !== undefined) fields["Created account"] = renderIdLink("account", account);
  return fields;
}

function renderStep(step: LedgerEvent, index: number): HTMLElement {
  const card = renderCard(`Operation ${index}`, renderSource("verified"), renderFields(listOperationFields(step)));
  return step.sale ? createElement("div.columns", card, renderSale(step.sale)) : card;
}

export async function renderTransactionPage(
  { client, options }: PageContext,
  transactionId: string,
): Promise<HTMLElement> {
  const event = await client.storefront.getTransaction(transactionId, options);
  const { transaction, receipt, sale, steps = [] } = event;
  const details = renderFields({
    Outcome: renderOutcome(receipt),
    ...listOperationFields(event),
    ...(transaction.sponsor && { Sponsor: renderIdLink("account", transaction.sponsor.account) }),
    Height: renderIdLink("height", receipt.height),
    Time: formatTime(receipt.seal.timeMs),
    ...(steps.length === 0 && {
      Nonce: String(transaction.nonce),
      "Signed with": transaction.publicKey ? renderKey(transaction.publicKey) : "Unknown",
    }),
  });
  const position = `Merkle paths lead from outcome ${receipt.transactionIndex} of chunk ${receipt.chunkIndex} to the chunks root.`;
  const proof = renderProof(
    [
      [["The signed bytes hash to the transaction ID."], transaction.id],
      [[position], receipt.seal.chunksRoot],
    ],
    receipt.seal,
    [receipt.proof],
  );
  return renderPage(
    `Transaction ${transaction.id.slice(0, 12)}…`,
    createElement("div.columns", renderCard("Receipt", renderSource("verified"), details), proof),
    sale ? renderSale(sale) : "",
    transaction.operation.op === "atomic" ? renderParties(transaction.operation.parties) : "",
    ...steps.map(renderStep),
  );
}
