import { waitForDelay } from "../src/network/timing.js";

const POLL_INTERVAL_MS = 1000;

export interface PollState<T> {
  /** The result of the latest successful request. */
  value?: T;
  /** The error of the latest request, if it failed. */
  error?: unknown;
}

export interface PollScope {
  signal: AbortSignal;
  isActive: () => boolean;
}

/** Calls load repeatedly while the tab is visible and isActive, until signal aborts. It calls onUpdate after each request. */
export function startPolling<T>(
  { signal, isActive }: PollScope,
  load: () => Promise<T>,
  onUpdate: () => void,
  intervalMs = POLL_INTERVAL_MS,
): PollState<T> {
  const state: PollState<T> = {};
  const updateState = async () => {
    try {
      state.value = await load();
      state.error = undefined;
    } catch (error) {
      state.error = error;
    }
    onUpdate();
  };
  const runLoop = async () => {
    while (!signal.aborted) {
      if (!document.hidden && isActive()) await updateState();
      await waitForDelay(intervalMs, signal).catch(() => undefined);
    }
  };
  void runLoop();
  return state;
}
