// Compares the totals of index.jsonl with proven values at the same height.
import { recoverRecords, updateIndex } from "./index.js";
import { ARTIST, client, MARKETPLACE } from "./store.js";

async function readProvenBalance(account: string, height: bigint): Promise<bigint> {
  const [name, id] = account.split("/");
  if (name === "escrow") return (await client.getRaffle(BigInt(id), { height })).value?.escrow ?? 0n;
  if (name === "hold") return (await client.getHold(BigInt(id), { height })).value;
  if (account === "issued") return -((await client.getFunds({ height })).value.supply ?? 0n);
  if (account === "fees") return (await client.getFunds({ height })).value.feePool;
  return (await client.getAccount(BigInt(account), { height })).value?.balance ?? 0n;
}

const height = await updateIndex();
const totals = new Map([["fees", 0n]]);
for (const [account, amount] of recoverRecords().flatMap(({ postings }) => postings))
  totals.set(account, (totals.get(account) ?? 0n) + BigInt(amount));
totals.delete("orders"); // No record holds that total. All postings sum to 0, so the others imply it.

let mismatchCount = 0;
for (const [account, total] of totals) {
  const [start, end] = await Promise.all([readProvenBalance(account, 0n), readProvenBalance(account, height)]);
  if (end - start === total) continue;
  console.log(`${account}: indexed ${total}, proven ${end - start}`);
  mismatchCount++;
}
console.log(`artist: ${totals.get(`${ARTIST}`)}, marketplace: ${totals.get(`${MARKETPLACE}`)}, mismatches: ${mismatchCount}`);
