// The dependencies between the operations of an atomic transaction. The Go package market declares the same keys.
import type { Genesis } from "./genesis.js";
import type { Operation } from "./operation.js";

/** Names the state keys that operation reads and writes, as far as any operation of an atomic transaction writes them. */
function listInputs(operation: Operation): { reads?: string[]; writes?: string[] } {
  const drop = "drop" in operation ? `drop ${operation.drop}` : "";
  const item = "serial" in operation ? `${drop} item ${operation.serial}` : "";
  switch (operation.op) {
    case "open_account":
      return { writes: [`link ${operation.key.toLowerCase()}`] };
    case "issue":
    case "redeem":
      return { writes: [`payment ${operation.reference}`] };
    case "create_drop":
    case "create_raffle":
      return { writes: [drop] };
    case "pause_drop":
    case "resume_drop":
    case "end_drop":
      return { reads: [`${drop} close`], writes: [drop] };
    case "buy_drop":
    case "enter_raffle":
      return { reads: [drop] };
    case "close_raffle":
      return { reads: [drop], writes: [`${drop} close`] };
    case "list_item":
    case "cancel_listing":
    case "transfer_item":
      return { writes: [item] };
    case "buy_item":
      return { reads: [drop], writes: [item] };
    case "award_entry":
      return { reads: [drop], writes: [`${drop} entry ${operation.entry}`, item] };
    case "refund_entry":
      return { reads: [drop], writes: [`${drop} entry ${operation.entry}`] };
    default:
      return {};
  }
}

/** Throws RangeError if operations form too long a chain, so that the ledger would skip them as malformed. */
export function checkDependencies({ congestionLimit }: Genesis, operations: Operation[]): void {
  const writerLengths = new Map<string, number>();
  let chainLength = 0;
  for (const { reads = [], writes = [] } of operations.map(listInputs)) {
    const length = 1 + Math.max(0, ...[...reads, ...writes].map((key) => writerLengths.get(key) ?? 0));
    for (const key of writes) writerLengths.set(key, length);
    chainLength = Math.max(chainLength, length);
  }
  if (chainLength > congestionLimit)
    throw new RangeError(`${chainLength} steps depend on each other in sequence, expected at most ${congestionLimit}`);
}
