import { IS_BROWSER } from "../platform.js";
import { Deadline, waitUnlessAborted } from "./timing.js";

/**
 * A browser opens at most 6 HTTP/1.1 connections to a host, and a queued request would appear silent. Submissions and
 * reads take the other four.
 */
const MAX_STREAM_CONNECTIONS = 2;
/** How long a stream that has made progress keeps its connection while another waits. */
const TIME_SLICE_MS = 500;

/** The right of a stream to one connection, until signal aborts. */
export interface Turn {
  readonly signal: AbortSignal;
  /** Starts the time slice. A turn without progress is never preempted, so that a slow link still advances. */
  recordProgress(): void;
  releaseConnection(): void;
}

/** Shares the connections to one origin among the event streams of all clients of a page, in round-robin order. */
class TurnQueue {
  private limit = IS_BROWSER ? MAX_STREAM_CONNECTIONS : Infinity;
  private readonly waiting = new Map<Deadline, (turn: Turn) => void>();
  private readonly active = new Set<Deadline>();
  private readonly preemptible = new Set<Deadline>();

  constructor(origin: string) {
    if (!IS_BROWSER || !origin.startsWith("https:") || typeof PerformanceObserver === "undefined") return;
    // HTTP/2 and HTTP/3 need no limit.
    const observer = new PerformanceObserver((list) => {
      const entries = list.getEntries() as PerformanceResourceTiming[];
      if (!entries.some((entry) => entry.name.startsWith(`${origin}/`) && /^h[23]/.test(entry.nextHopProtocol))) return;
      observer.disconnect();
      this.limit = Infinity;
      this.assignTurns();
    });
    observer.observe({ type: "resource", buffered: true });
  }

  /** Throws the reason of parent, which also ends the turn. */
  async waitForTurn(parent: AbortSignal): Promise<Turn> {
    parent.throwIfAborted();
    const lifetime = new Deadline(TIME_SLICE_MS, parent);
    lifetime.stopTimer();
    lifetime.signal.addEventListener("abort", () => {
      for (const members of [this.waiting, this.active, this.preemptible]) members.delete(lifetime);
      this.assignTurns();
    });
    const turn = new Promise<Turn>((resolve) => this.waiting.set(lifetime, resolve));
    this.assignTurns();
    return waitUnlessAborted(turn, parent);
  }

  private assignTurns(): void {
    for (const [lifetime, resolve] of this.waiting) {
      if (this.active.size >= this.limit) {
        [...this.preemptible][0]?.releaseResources();
        return;
      }
      this.waiting.delete(lifetime);
      this.active.add(lifetime);
      resolve(this.makeTurn(lifetime));
    }
  }

  private makeTurn(lifetime: Deadline): Turn {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const endTimeSlice = () => {
      if (this.active.has(lifetime)) this.preemptible.add(lifetime);
      this.assignTurns();
    };
    return {
      signal: lifetime.signal,
      recordProgress: () => {
        if (this.limit < Infinity) timer ??= setTimeout(endTimeSlice, TIME_SLICE_MS);
      },
      releaseConnection: () => {
        clearTimeout(timer);
        lifetime.releaseResources();
      },
    };
  }
}

const queues = new Map<string, TurnQueue>();

/** Returns once an event stream may open a connection to url. */
export function waitForTurn(url: string, signal: AbortSignal): Promise<Turn> {
  const { origin } = new URL(url);
  const queue = queues.get(origin) ?? new TurnQueue(origin);
  queues.set(origin, queue);
  return queue.waitForTurn(signal);
}
