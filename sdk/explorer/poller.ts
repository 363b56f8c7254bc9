import { waitForDelay } from "../src/network/timing.js";

const POLL_INTERVAL_MS = 1000;

export interface PollState<T> {
  /** The result of the latest successful request. */
  value?: T;
  /** The error of the latest request, if it failed. */
  error?: unknown;
}

/** Calls load repeatedly while the page is visible, until signal aborts. It calls onUpdate after each request. */
export function startPolling<T>(signal: AbortSignal, load: () => Promise<T>, onUpdate: () => void): PollState<T> {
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
      if (!document.hidden) await updateState();
      await waitForDelay(POLL_INTERVAL_MS, signal).catch(() => undefined);
    }
  };
  void runLoop();
  return state;
}
