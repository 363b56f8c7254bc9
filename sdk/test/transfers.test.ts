import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { ReadResponseSchema } from "../src/generated/remint/v1/ledger_pb.js";
import { Gateway } from "../src/network/gateway.js";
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
  assert.deepEqual([await readAtRate(20_000), await readAtRate(10_000)], [readCount, 0]);
  assert.equal(await readAtRate(20_000, false), 0);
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
