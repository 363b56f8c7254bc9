import type { DescMethod } from "@bufbuild/protobuf";
import type { Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { ResponseLimiter } from "./limits.js";

/**
 * Returns body after the checks of limiter. It cancels body when signal aborts, because the fetch of Node.js 20 holds
 * its signal weakly, and leaves the connection open after a garbage collection.
 */
function limitBody(
  body: ReadableStream<Uint8Array>,
  limiter: ResponseLimiter,
  signal: AbortSignal | null | undefined,
): ReadableStream<Uint8Array> {
  const checks = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      for (const envelope of limiter.addChunk(chunk)) controller.enqueue(envelope);
    },
    flush(controller) {
      controller.enqueue(limiter.finishBody());
    },
  });
  return body.pipeThrough(checks, signal ? { signal } : {});
}

/** Throws TypeError if the platform cannot read a response as a stream. */
export function checkStreamSupport(): void {
  if (typeof ReadableStream === "undefined" || typeof TransformStream === "undefined" || !new Response("-").body)
    throw new TypeError("this platform lacks Response.body or web streams: add a polyfill, or set createTransport");
}

/**
 * Returns a Connect transport over fetch that follows no redirect and bounds each response message. While
 * shouldClose returns true, each request closes its connection, except in a browser, which drops that header.
 */
export function createGatewayTransport(baseUrl: string, shouldClose = () => false): Transport {
  const createForCall = ({ output, methodKind }: DescMethod) =>
    createConnectTransport({
      baseUrl,
      useBinaryFormat: true,
      binaryOptions: { readUnknownFields: false },
      fetch: async (input, init) => {
        const headers = new Headers(init?.headers);
        if (shouldClose()) headers.set("connection", "close");
        const response = await fetch(input, { ...init, headers, redirect: "error", credentials: "omit" });
        const metadata = { status: response.status, headers: response.headers };
        const kind = methodKind === "unary" ? "unary" : "stream";
        const limiter = new ResponseLimiter(output, response.status === 200 ? kind : "error");
        if (response.body && typeof TransformStream !== "undefined")
          return new Response(limitBody(response.body, limiter, init?.signal), metadata);
        // A fetch that buffers the body still serves a stream that ends, such as a submission.
        const body = await response.arrayBuffer();
        limiter.addChunk(new Uint8Array(body));
        limiter.finishBody();
        return new Response(body, metadata);
      },
    });
  return {
    unary: (method, ...parameters) => createForCall(method).unary(method, ...parameters),
    stream: (method, ...parameters) => createForCall(method).stream(method, ...parameters),
  };
}
