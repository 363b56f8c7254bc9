// The dependencies between the operations of an atomic transaction.
import type { KeyTemplate } from "./definition.js";
import { getField, type Values } from "./field.js";
import type { Genesis } from "./genesis.js";
import { getDefinition, type Operation } from "./operation.js";
import type { Uint64 } from "./wire.js";

interface Step {
  account: Uint64;
  operation: Operation;
}

/** Names the state keys of templates, except those that need an absent field. */
function listKeys({ account, operation }: Step, templates: KeyTemplate[] = []): string[] {
  const values: Values = { ...operation, sender: account };
  const formatValue = (name: string) =>
    getField(name).type.endsWith("key") ? String(values[name]).toLowerCase() : String(values[name]);
  return templates
    .filter((parts) => parts.every((part) => typeof part === "number" || values[part] !== undefined))
    .map((parts) => parts.map((part) => (typeof part === "number" ? part : formatValue(part))).join(" "));
}

/** Throws RangeError if steps form too long a chain, so that the ledger would skip them as malformed. */
export function checkDependencies({ congestionLimit }: Genesis, steps: readonly Step[]): void {
  const writerLengths = new Map<string, number>();
  let chainLength = 0;
  for (const step of steps) {
    const definition = getDefinition(step.operation.op);
    const [reads, writes] = [listKeys(step, definition.reads), listKeys(step, definition.writes)];
    const length = 1 + Math.max(0, ...[...reads, ...writes].map((key) => writerLengths.get(key) ?? 0));
    for (const key of writes) writerLengths.set(key, length);
    chainLength = Math.max(chainLength, length);
  }
  if (chainLength > congestionLimit)
    throw new RangeError(`${chainLength} steps depend on each other in sequence, expected at most ${congestionLimit}`);
}
