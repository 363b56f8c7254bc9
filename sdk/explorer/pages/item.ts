import { renderIdLink, renderOmission, renderPage } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement } from "../dom.js";
import { formatDropName, formatInteger } from "../format.js";
import { renderItemHistory } from "../history.js";
import { makeReadOptions, renderValue } from "./value.js";

export async function renderItemPage(
  context: PageContext,
  dropText: string,
  serialText: string,
  height?: string,
): Promise<HTMLElement> {
  const { client } = context;
  const [drop, serial, readOptions] = [BigInt(dropText), BigInt(serialText), makeReadOptions(context, height)];
  const [answer, { value: terms }] = await Promise.all([
    client.getItem(drop, serial, readOptions),
    client.getDrop(drop, readOptions),
  ]);
  const page = renderPage(
    `Item ${drop}/${serial}`,
    renderValue(`item/${drop}/${serial}`, answer, ({ owner, price }) => ({
      Name: createElement("pre", formatDropName(terms?.metadata ?? "")),
      Drop: renderIdLink("drop", drop, height),
      Serial: String(serial),
      Owner: renderIdLink("account", owner, height),
      "Listed for": price === null ? "Not listed" : formatInteger(price),
    })),
  );
  if (!answer.value) return page;
  page.append(
    height === undefined
      ? renderItemHistory(context, drop, serial)
      : renderOmission(`item/${drop}/${serial}`, "the history"),
  );
  return page;
}
