/** 120 kbit/s. A gateway that sends more slowly must not keep a request from a faster one. */
const MIN_BYTES_PER_MS = 15;
/** Exceeds the proofs of an answer or a receipt. Further bytes of a response are no progress. */
const MAX_ENTRY_BYTES = 16 << 10;

/** The response to one batch, whose size no caller has chosen. */
export interface Transfer {
  readonly recordBytes: (byteCount: number) => void;
  /** Reports whether a caller still waits, and the bytes since the last check are a fair share of a slow link. */
  readonly checkProgress: () => boolean;
  readonly closeTransfer: () => void;
}

/** Tells a busy link from a silent gateway, for all batches of one client. */
export class TransferMonitor {
  private openCount = 0;

  constructor(private readonly listGateways: () => readonly { hasFailedRecently(): boolean }[] = () => []) {}

  /** Reports whether a gateway other than slow may be faster. Only without one may a transfer outlast its timeout. */
  hasAlternative(slow: object): boolean {
    return this.listGateways().some((gateway) => gateway !== slow && !gateway.hasFailedRecently());
  }

  /** Starts the transfer for entries, whose checkProgress is called after each timeoutMs without a message. */
  openTransfer(entries: readonly { signal: AbortSignal }[], timeoutMs: number): Transfer {
    this.openCount++;
    // linkBytes estimates what all open transfers have received meanwhile.
    let [linkBytes, remainingBytes] = [0, entries.length * MAX_ENTRY_BYTES];
    return {
      recordBytes: (byteCount) => {
        if ((remainingBytes -= byteCount) >= 0) linkBytes += byteCount * this.openCount;
      },
      checkProgress: () => {
        const hasProgress = linkBytes >= MIN_BYTES_PER_MS * timeoutMs;
        linkBytes = 0;
        return hasProgress && entries.some(({ signal }) => !signal.aborted);
      },
      closeTransfer: () => {
        this.openCount--;
      },
    };
  }
}
