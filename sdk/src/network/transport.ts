import type { DescMethod } from "@bufbuild/protobuf";
import { createContextKey, type ContextValues, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { ResponseLimiter } from "./limits.js";
import type { GatewayUrl } from "./url.js";

/**
 * Returns body after the checks of limiter. It cancels body when signal aborts, because the fetch of Node.js 20 holds
 * its signal weakly, and leaves the connection open after a garbage collection. A pipe would not do, because its
 * abort waits for a consumer that may have stopped reading.
 */
function limitBody(
  body: ReadableStream<Uint8Array>,
  limiter: ResponseLimiter,
  signal: AbortSignal | null | undefined,
  recordBytes: (byteCount: number) => void,
): ReadableStream<Uint8Array> {
  const reader = body.getReader();
  const cancelBody = () => {
    signal?.removeEventListener("abort", cancelBody);
    reader.cancel().catch(() => undefined); // The body has failed already.
  };
  signal?.addEventListener("abort", cancelBody);
  if (signal?.aborted) cancelBody();
  return new ReadableStream<Uint8Array>({
    async pull(controller) {
      try {
        for (let envelopes: Uint8Array[] = []; envelopes.length === 0;) {
          const { done, value } = await reader.read();
          signal?.throwIfAborted();
          if (!done) recordBytes(value.length);
          envelopes = done ? [limiter.finishBody()] : limiter.addChunk(value);
          for (const envelope of envelopes) controller.enqueue(envelope);
          if (done) controller.close();
        }
      } catch (error) {
        cancelBody();
        throw error;
      }
    },
    cancel: cancelBody,
  });
}

/** Makes a call of a method without side effects a GET, which an HTTP cache may answer. */
export const USES_GET = createContextKey(false);

/** Receives the length of each part of a response. */
export const RECORD_BYTES = createContextKey<(byteCount: number) => void>(() => undefined);

/** Receives the limiter of a response, which keeps the start of a body that fails. */
export const RECORD_LIMITER = createContextKey<(limiter: ResponseLimiter) => void>(() => undefined);

/** Throws TypeError if the platform cannot read a response as a stream. */
export function checkStreamSupport(): void {
  if (typeof ReadableStream === "undefined" || typeof TransformStream === "undefined" || !new Response("-").body)
    throw new TypeError("this platform lacks Response.body or web streams: add a polyfill, or set createTransport");
}

/**
 * Returns a Connect transport over fetch that follows no redirect and bounds each response message. While
 * shouldClose returns true, each request closes its connection, except in a browser, which drops that header.
 * It calls recordResponse for each part of each response.
 */
export function createGatewayTransport(
  url: GatewayUrl,
  shouldClose = () => false,
  recordResponse?: () => void,
): Transport {
  const createForCall = ({ output, methodKind }: DescMethod, contextValues?: ContextValues) =>
    createConnectTransport({
      baseUrl: url.base,
      useBinaryFormat: true,
      useHttpGet: contextValues?.get(USES_GET) ?? false,
      binaryOptions: { readUnknownFields: false },
      fetch: async (input, init) => {
        const headers = new Headers(init?.headers);
        if (shouldClose()) headers.set("connection", "close");
        if (url.authorization) headers.set("authorization", url.authorization);
        const search = init?.method === "GET" ? url.search.replace("?", "&") : url.search;
        const response = await fetch((input as string) + search, {
          ...init,
          headers,
          redirect: "error",
          credentials: "omit",
        });
        const recordBytes = (byteCount: number) => {
          recordResponse?.();
          contextValues?.get(RECORD_BYTES)(byteCount);
        };
        const metadata = { status: response.status, headers: response.headers };
        const kind = methodKind === "unary" ? "unary" : "stream";
        const limiter = new ResponseLimiter(output, response.status === 200 ? kind : "error");
        contextValues?.get(RECORD_LIMITER)(limiter);
        if (response.body && typeof TransformStream !== "undefined")
          return new Response(limitBody(response.body, limiter, init?.signal, recordBytes), metadata);
        // A fetch that buffers the body still serves a stream that ends, such as a submission.
        const body = await response.arrayBuffer();
        limiter.addChunk(new Uint8Array(body));
        limiter.finishBody();
        return new Response(body, metadata);
      },
    });
  return {
    unary: (method, ...parameters) => createForCall(method, parameters[4]).unary(method, ...parameters),
    stream: (method, ...parameters) => createForCall(method, parameters[4]).stream(method, ...parameters),
  };
}
