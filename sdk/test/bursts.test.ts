import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { ReadRequestSchema, ReadResponseSchema } from "../src/generated/remint/v1/ledger_pb.js";
import { Failover } from "../src/network/failover.js";
import { Gateway } from "../src/network/gateway.js";
import type { Prober } from "../src/network/probes.js";
import { runWithDeadline } from "../src/network/timing.js";
import { TransferMonitor } from "../src/network/transfers.js";
import { parseGatewayUrl } from "../src/network/url.js";
import { queryAccount } from "../src/protocol/query.js";

const [TIMEOUT_MS, SILENCE_TIMEOUT_MS, STEP_MS] = [30_000, 3000, 100];

interface Burst {
  gatewayCount: number;
  readCount: number;
  height?: bigint;
  /** The reads start in this many consecutive steps. */
  startStepCount?: number;
  respond: (request: RequestInit) => Promise<Response>;
  /** Called after each STEP_MS. */
  advanceLink?: () => void;
}

/** Runs concurrent reads in simulated time, and returns their distinct results: "success" or the name of an error. */
async function simulateBurst(context: TestContext, burst: Burst): Promise<string[]> {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  // A mock of node:test would record each of the many calls.
  performance.now = () => nowMs;
  context.after(() => Reflect.deleteProperty(performance, "now"));
  context.mock.method(globalThis, "fetch", (url: string, request: RequestInit) =>
    url.endsWith("/Read") ? burst.respond(request) : Promise.resolve(makeResponse(new Uint8Array(), 0)),
  );
  const url = parseGatewayUrl("url", "http://127.0.0.1", true);
  const prober = { avoidSilentGateways: () => undefined } as unknown as Prober;
  const transfers = new TransferMonitor(() => gateways);
  const gateways: Gateway[] = Array.from(
    { length: burst.gatewayCount },
    () => new Gateway(url, undefined, SILENCE_TIMEOUT_MS, undefined as never, prober, transfers),
  );
  const rankGateways = () => [...gateways].sort((a, b) => Number(a.isAvoided()) - Number(b.isAvoided()));
  const pool = { gateways, silenceTimeoutMs: SILENCE_TIMEOUT_MS, rankGateways };
  const results: string[] = [];
  const startRead = (account: number) => {
    const input = { query: queryAccount(account), height: burst.height, minHeight: 0n };
    runWithDeadline(TIMEOUT_MS, undefined, (deadline) =>
      new Failover(pool, deadline, (gateway, signal, attempt) => {
        attempt.checkProgress = () => gateway.isDeliveringReads();
        return gateway.requestRead(input, signal);
      }).findResult(),
    ).then(
      () => results.push("success"),
      (error: unknown) => results.push((error as Error).name),
    );
  };
  for (let account = 0; account < burst.readCount; account++)
    setTimeout(startRead, (account % (burst.startStepCount ?? 1)) * STEP_MS, account);
  while (results.length < burst.readCount) {
    assert.ok(nowMs < 2 * TIMEOUT_MS, `a read is open at nowMs=${nowMs}`);
    nowMs += STEP_MS;
    context.mock.timers.tick(STEP_MS);
    burst.advanceLink?.();
    await setImmediate();
  }
  return [...new Set(results)].sort();
}

function makeResponse(body: BodyInit, length: number): Response {
  return new Response(body, { headers: { "content-type": "application/proto", "content-length": String(length) } });
}

async function rejectRequest(roundTripMs: number, rejectedBits?: bigint): Promise<Response> {
  await new Promise((resolve) => setTimeout(resolve, roundTripMs));
  const headers: HeadersInit = rejectedBits ? { "Remint-Rejected-Queries": rejectedBits.toString(16) } : {};
  return Response.json({ code: "failed_precondition" }, { status: 400, headers });
}

test("a burst of rejected reads reuses most of its connections, and still replaces some", async (context) => {
  const readCount = 320;
  let closeCount = 0;
  const respond = ({ headers }: RequestInit) => {
    if (new Headers(headers).get("connection") === "close") closeCount++;
    return rejectRequest(STEP_MS);
  };
  const results = await simulateBurst(context, { gatewayCount: 1, readCount, height: 0n, respond });
  assert.deepEqual(results, ["UnavailableError"]);
  assert.ok(closeCount >= 16 && closeCount < readCount / 3, `closeCount=${closeCount}`);
});

const decodeQueries = ({ body }: RequestInit) => fromBinary(ReadRequestSchema, body as Uint8Array).queries;

test("a burst of rejected reads ends before its timeout", async (context) => {
  const respond = (request: RequestInit) => rejectRequest(500, (1n << BigInt(decodeQueries(request).length)) - 1n);
  const burst = { gatewayCount: 3, readCount: 1200, height: 0n, respond };
  assert.deepEqual(await simulateBurst(context, burst), ["UnavailableError"]);
});

test("a gateway that names absent queries holds no read", async (context) => {
  const respond = (request: RequestInit) => rejectRequest(STEP_MS, 1n << BigInt(decodeQueries(request).length));
  const burst = { gatewayCount: 1, readCount: 64, height: 0n, respond };
  assert.deepEqual(await simulateBurst(context, burst), ["UnavailableError"]);
});

test(
  "a burst of rejected reads ends before its timeout at a gateway that names no query",
  { todo: "each read is repeated alone" },
  async (context) => {
    const burst = { gatewayCount: 1, readCount: 1200, height: 0n, respond: () => rejectRequest(500) };
    assert.deepEqual(await simulateBurst(context, burst), ["UnavailableError"]);
  },
);

/** Returns a link that the open responses share equally. Each answer has 1,000 bytes. */
function createSlowLink(bytesPerSecond: number): Pick<Burst, "respond" | "advanceLink"> {
  const downloads = new Map<ReadableStreamDefaultController<Uint8Array>, Uint8Array>();
  return {
    respond: (request) => {
      const answers = decodeQueries(request).map(() => ({ proofs: [new Uint8Array(1000)] }));
      const body = toBinary(ReadResponseSchema, create(ReadResponseSchema, { answers }));
      let controller: ReadableStreamDefaultController<Uint8Array>;
      const stream = new ReadableStream<Uint8Array>({
        start: (started) => void downloads.set((controller = started), body),
        cancel: () => void downloads.delete(controller),
      });
      return Promise.resolve(makeResponse(stream, body.length));
    },
    advanceLink: () => {
      const byteCount = Math.ceil((bytesPerSecond * STEP_MS) / 1000 / downloads.size);
      for (const [controller, remainder] of downloads) {
        controller.enqueue(remainder.subarray(0, byteCount));
        downloads.set(controller, remainder.subarray(byteCount));
        if (remainder.length > byteCount) continue;
        controller.close();
        downloads.delete(controller);
      }
    },
  };
}

for (const gatewayCount of [1, 2, 3, 6, 10, 30]) {
  test(`a burst that needs 24 s of a slow link succeeds with gatewayCount=${gatewayCount}`, async (context) => {
    const burst = { gatewayCount, readCount: 600, ...createSlowLink(25_000) };
    assert.deepEqual(await simulateBurst(context, burst), ["success"]);
  });

  test(`consecutive batches on a slow link arrive once with gatewayCount=${gatewayCount}`, async (context) => {
    const burst = { gatewayCount, readCount: 600, startStepCount: 3, ...createSlowLink(25_000) };
    assert.deepEqual(await simulateBurst(context, burst), ["success"]);
  });
}
