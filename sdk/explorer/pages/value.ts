import type { Answer, ReadOptions } from "../../src/index.js";
import { renderCard, renderFields, renderNote, renderSource } from "../components.js";
import type { PageContext } from "../context.js";
import { createElement, openRoute, type Content } from "../dom.js";
import { renderAnswerProof } from "../proof.js";

/** height is undefined for the latest sealed height. */
export function makeReadOptions({ options, stalledHeight }: PageContext, height?: string | bigint): ReadOptions {
  return { ...options, height: height === undefined ? stalledHeight : BigInt(height) };
}

/** Returns a form that opens route at another height. */
function renderHeightForm(route: string): HTMLElement {
  const input = Object.assign(document.createElement("input"), {
    pattern: "\\d{0,19}",
    placeholder: "Read at another height",
    ariaLabel: "Height",
  });
  const form = createElement("form", input);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    openRoute(input.value ? `${route}/at/${input.value}` : route);
  });
  return form;
}

/** Returns the fields of answer beside their proof. route begins with the kind of the value, as in "account/7". */
export function renderValue<T>(
  route: string,
  answer: Answer<T | null>,
  listFields: (value: T) => Record<string, Content>,
): HTMLElement {
  const content =
    answer.value === null
      ? renderNote(`This ${route.replace(/\/.*/, "")} does not exist. Its absence is proven.`)
      : renderFields(listFields(answer.value));
  const card = renderCard(
    `State at height ${answer.height}`,
    renderSource("verified"),
    content,
    renderHeightForm(route),
  );
  return createElement("div.columns", card, renderAnswerProof(answer));
}
