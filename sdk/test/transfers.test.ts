import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { ReadResponseSchema, SubmitResponseSchema } from "../src/generated/remint/v1/ledger_pb.js";
import type { Freshness } from "../src/network/freshness.js";
import { Gateway } from "../src/network/gateway.js";
import type { Prober } from "../src/network/probes.js";
import { TransferMonitor } from "../src/network/transfers.js";
import { parseGatewayUrl } from "../src/network/url.js";
import { queryAccount } from "../src/protocol/query.js";

test("a batch of reads outlasts the silence timeout only while it arrives fast enough, and no gateway may be faster", async (context) => {
  const [silenceTimeoutMs, readCount] = [1000, 20];
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const answers = Array.from({ length: readCount }, () => ({ proofs: [new Uint8Array(8000)] }));
  const body = toBinary(ReadResponseSchema, create(ReadResponseSchema, { answers }));
  const readAtRate = async (bytesPerSecond: number, hasOtherFailed = true) => {
    const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
    const response = new Response(readable, { headers: { "content-type": "application/proto" } });
    context.mock.method(globalThis, "fetch", () => Promise.resolve(response));
    const url = parseGatewayUrl("url", "http://127.0.0.1", true);
    const gateway = new Gateway(
      url,
      undefined,
      silenceTimeoutMs,
      undefined as never,
      undefined as never,
      new TransferMonitor(() => [{ hasFailedRecently: () => hasOtherFailed }]),
    );
    const input = { query: queryAccount(1), height: undefined, minHeight: 0n };
    const results = Promise.allSettled(answers.map(() => gateway.reads.addEntry(input, new AbortController().signal)));
    context.mock.timers.tick(2);
    const writer = writable.getWriter();
    for (let offset = 0; offset < body.length; offset += bytesPerSecond) {
      await writer.write(body.subarray(offset, offset + bytesPerSecond)).catch(() => undefined);
      await setImmediate();
      context.mock.timers.tick(offset + bytesPerSecond < body.length ? 1000 : 0);
    }
    await writer.close().catch(() => undefined);
    return (await results).filter(({ status }) => status === "fulfilled").length;
  };
  // A batch that times out keeps the answers of its first second.
  assert.deepEqual([await readAtRate(20_000), await readAtRate(10_000)], [readCount, 1]);
  assert.equal(await readAtRate(20_000, false), 2);
});

test("a submission stream that times out inside a message keeps its whole receipts", async (context) => {
  const outcome = { case: "outcome", value: { receipt: new Uint8Array(700) } } as const;
  const updates = [2, 0, 1].map((index) => ({ index, update: outcome }));
  const message = toBinary(SubmitResponseSchema, create(SubmitResponseSchema, { updates }));
  const envelope = Buffer.concat([Buffer.alloc(5), message]);
  envelope.writeUInt32BE(message.length, 1);
  const body = new ReadableStream({
    start: (controller) => {
      controller.enqueue(envelope.subarray(0, -1));
    },
  });
  const response = new Response(body, { headers: { "content-type": "application/connect+proto" } });
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(globalThis, "fetch", () => Promise.resolve(response));
  let recordBytes!: () => void;
  const arrival = new Promise<void>((resolve) => (recordBytes = resolve));
  const prober = { watchStream: () => ({ recordBytes, closeStream: () => undefined }) } as unknown as Prober;
  const freshness = { limits: {}, getSettledHeight: () => 0n } as unknown as Freshness;
  const url = parseGatewayUrl("url", "http://127.0.0.1", true);
  const { submissions } = new Gateway(url, undefined, 1000, freshness, prober, new TransferMonitor());
  const input = { bytes: new Uint8Array(), startTimeMs: 0, isInDoubt: false };
  const results = Promise.allSettled(updates.map(() => submissions.addEntry(input, new AbortController().signal)));
  context.mock.timers.tick(2);
  await arrival;
  await setImmediate();
  context.mock.timers.tick(1000);
  assert.deepEqual(
    (await results).map(({ status }) => status),
    ["fulfilled", "rejected", "fulfilled"],
  );
});

test("a transfer progresses only by a fair share of plausible bytes, and while a caller waits", () => {
  const [monitor, caller] = [new TransferMonitor(), new AbortController()];
  const transfer = monitor.openTransfer([caller, caller, caller, caller], 1000);
  const receiveBytes = (byteCount: number) => (transfer.recordBytes(byteCount), transfer.checkProgress());
  assert.deepEqual([receiveBytes(15_000), receiveBytes(8000)], [true, false]);
  const other = monitor.openTransfer([caller], 1000);
  assert.deepEqual([receiveBytes(8000), receiveBytes(1 << 20)], [true, false]);
  other.recordBytes(8000);
  caller.abort();
  assert.equal(other.checkProgress(), false);
});
