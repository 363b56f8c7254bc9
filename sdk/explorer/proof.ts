import { bytesToHex } from "@noble/hashes/utils.js";
import type { Answer, Seal } from "../src/index.js";
import { renderCard, renderIdLink, renderSource } from "./components.js";
import { createElement, type Content } from "./dom.js";
import { formatInteger } from "./format.js";

/** A completed check: its description, and the hash or signature that it concerns. */
type Step = [description: Content[], evidence: string];

/** Returns a card that lists steps and the check of seal. The caller has verified all of them. */
export function renderProof(steps: Step[], seal: Seal, proofs: Uint8Array[]): HTMLElement {
  const allSteps: Step[] = [
    ...steps,
    [["The header of height ", renderIdLink("height", seal.height), " hashes to the result ID."], seal.resultId],
    [["The threshold signature on that ID verifies with the seal key of the genesis."], seal.signature],
  ];
  const byteCount = proofs.reduce((sum, proof) => sum + proof.length, 0);
  return renderCard(
    "Proof",
    renderSource("verified"),
    createElement(
      "ol.steps",
      ...allSteps.map(([description, evidence]) =>
        createElement("li", ...description, createElement("code", evidence)),
      ),
    ),
    createElement(
      "details",
      createElement("summary", `Encoding (${formatInteger(byteCount)} bytes)`),
      createElement("pre.muted", proofs.map((proof) => bytesToHex(proof)).join("\n\n")),
    ),
  );
}

export function renderAnswerProof({ value, height, seal, proofs }: Answer<unknown>): HTMLElement {
  const claim = `A Merkle proof shows ${value === null ? "the absence" : "this value"} at height ${height}.`;
  return renderProof([[[claim], seal.height === height ? seal.stateRoot : ""]], seal, proofs);
}
