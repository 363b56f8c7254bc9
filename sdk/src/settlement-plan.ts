const FIRST_BATCH_SIZE = 16;
/** The first batch precedes any sign of another Settler, so it has at most one in this many entries. */
const FIRST_BATCH_DIVISOR = 128n;

function computeGcd(a: bigint, b: bigint): bigint {
  return b === 0n ? a : computeGcd(b, a % b);
}

/**
 * Divides a raffle's entries into batches, so that Settlers that cannot communicate rarely send the same entry. Each
 * visits the entries in its own random order. Its batches double, but while others also make progress, all batches
 * together cover about a third of the pending entries.
 */
export class SettlementPlan {
  remainingCount: number;
  /** The order begins at nextEntry and advances by stride, which is coprime to entryCount. */
  private nextEntry = 0n;
  private stride = 0n;
  private batchSize: number;

  constructor(
    private readonly entryCount: bigint,
    private readonly maxBatchSize: number,
  ) {
    this.remainingCount = Number(entryCount);
    this.batchSize = Math.min(FIRST_BATCH_SIZE, 1 + Number(entryCount / FIRST_BATCH_DIVISOR));
    const drawEntry = () => BigInt(Math.floor(Math.random() * this.remainingCount));
    while (entryCount > 0n && computeGcd(this.stride, entryCount) !== 1n)
      [this.nextEntry, this.stride] = [drawEntry(), drawEntry()];
  }

  /** Returns entries that no earlier batch had. */
  takeBatch(): bigint[] {
    const length = Math.min(this.batchSize, this.remainingCount);
    this.remainingCount -= length;
    return Array.from({ length }, () => (this.nextEntry = (this.nextEntry + this.stride) % this.entryCount));
  }

  /** Sizes the next batch. During the last one, this Settler settled ownCount entries and all totalCount. */
  recordBatch(ownCount: number, totalCount: number): void {
    this.batchSize = Math.min(2 * this.batchSize, this.maxBatchSize);
    if (totalCount <= ownCount) return;
    const share = (ownCount + 1) / (totalCount + 1);
    this.batchSize = Math.min(this.batchSize, 1 + Math.floor((share * this.remainingCount) / 3));
  }
}
