import { NotFoundError } from "../../src/index.js";
import { renderCard, renderNote, renderPage, renderSource, renderTable } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, createLink, type Content } from "../dom.js";
import { classifyError } from "../failure.js";
import { formatDropName, formatInteger } from "../format.js";
import { findLatestHeight, renderSnapshot, type Snapshot } from "../snapshot.js";
import { renderAccountPage } from "./account.js";
import { renderTransactionPage } from "./transaction.js";

async function renderMatches({ client, height, readOptions }: Snapshot, id: bigint): Promise<HTMLElement> {
  const [account, drop] = await Promise.all([client.getAccount(id, readOptions), client.getDrop(id, readOptions)]);
  const rows: Content[][] = [];
  if (account.value)
    rows.push([createLink(`account/${id}`, `Account ${id}`), `Balance ${formatInteger(account.value.balance)}`]);
  if (drop.value)
    rows.push([createLink(`drop/${id}`, `Drop ${id}`), createElement("pre", formatDropName(drop.value.metadata))]);
  if (id > 0n && id <= height) rows.push([createLink(`height/${id}`, `Height ${id}`), "Sealed"]);
  const table = renderTable(["Match", "Details"], rows, "No account, drop or sealed height has this number.");
  return renderPage(`Search for ${id}`, renderCard(`Matches at height ${height}`, renderSource("verified"), table));
}

/** Lists the account, the drop and the height that have the number id. */
export function renderNumberSearchPage(context: PageContext, id: string): Promise<HTMLElement> {
  return renderSnapshot(context, undefined, { render: (snapshot) => renderMatches(snapshot, BigInt(id)) });
}

async function findKeyAccount(context: PageContext, publicKey: string) {
  const height = await findLatestHeight(context);
  return { height, account: await context.client.findAccount(publicKey, { ...context.options, height }) };
}

export async function renderKeyPage(context: PageContext, publicKey: string): Promise<HTMLElement> {
  const { account, height } = await findKeyAccount(context, publicKey);
  if (account !== null) return renderAccountPage(context, String(account));
  const note = renderNote(
    "This key finds no account. It has been removed, or neither open_account nor link_key has linked it.",
  );
  return renderPage(
    "Public key",
    renderCard(`No account at height ${height}`, renderSource("verified"), createElement("code", publicKey), note),
  );
}

/** Shows the transaction or the public key that the 64 hexadecimal digits of identifier denote. */
export async function renderHexSearchPage(context: PageContext, identifier: string): Promise<HTMLElement> {
  try {
    return await renderTransactionPage(context, identifier);
  } catch (cause) {
    // A gateway that lacks old heights rejects every unknown transaction ID.
    const kind = classifyError(cause);
    if (kind !== "absence" && kind !== "rejection") throw cause;
    const { account } = await findKeyAccount(context, identifier);
    if (account !== null) return renderAccountPage(context, String(account));
    if (kind === "rejection") throw cause;
    throw new NotFoundError(`the gateway has no executed transaction and no linked key ${identifier}`, { cause });
  }
}
