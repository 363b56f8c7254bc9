import type { Freshness, Progress } from "./freshness.js";

/** Bounds the doubling interval between probes, in units of maxLagMs. */
const MAX_INTERVAL_FACTOR = 5;

/**
 * Yields messages, and throws StaleAnswerError if their gateway stays below a settled height. A gateway whose seal
 * stands still is cut off or follows a stalled ledger, so probeElsewhere looks for a higher seal.
 */
export async function* monitorStream<T extends { progress?: Progress | undefined }>(
  freshness: Freshness,
  messages: AsyncIterable<T>,
  probeElsewhere: () => void,
): AsyncGenerator<T, void, undefined> {
  const { maxLagMs } = freshness.limits;
  let [height, minHeight] = [0n, freshness.getSettledHeight()];
  // waitedMs excludes the consumer's time, so that the old messages in a slow consumer's buffers show no lag.
  let [waitedMs, advanceTimeMs, currentTimeMs, probeTimeMs] = [0, 0, 0, 0];
  let waitStartMs = performance.now();
  for await (const message of messages) {
    waitedMs += performance.now() - waitStartMs;
    yield message;
    waitStartMs = performance.now();
    const { progress } = message;
    if (!progress) continue;
    const isFirst = probeTimeMs === 0;
    if (isFirst || (progress.height > height && freshness.clock.isRecent(Number(progress.timeMs))))
      [advanceTimeMs, probeTimeMs] = [waitedMs, waitedMs + maxLagMs / 2];
    if (progress.height > height) height = progress.height;
    const settledHeight = freshness.getSettledHeight();
    if (isFirst || height >= settledHeight) currentTimeMs = waitedMs;
    else if (waitedMs - currentTimeMs > maxLagMs / 3) minHeight = settledHeight;
    freshness.checkHeight(height, minHeight);
    if (waitedMs >= probeTimeMs && height >= freshness.highestHeight) {
      probeTimeMs = waitedMs + Math.min(waitedMs - advanceTimeMs, MAX_INTERVAL_FACTOR * maxLagMs);
      probeElsewhere();
    }
  }
}
