import type { Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";

/** Admits 1,024 answers with two proofs each. */
const MAX_MESSAGE_BYTES = 16 << 20;

/**
 * Returns a stream that fails when more than MAX_MESSAGE_BYTES arrive without a call of resetCount, so that a
 * gateway cannot exhaust memory with one endless message. It cancels body when signal aborts, because the fetch of
 * Node.js 20 holds its signal weakly, and leaves the connection open after a garbage collection.
 */
function limitBody(
  body: ReadableStream<Uint8Array>,
  signal: AbortSignal | null | undefined,
): { body: ReadableStream<Uint8Array>; resetCount: () => void } {
  let byteCount = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      byteCount += chunk.length;
      if (byteCount > MAX_MESSAGE_BYTES) throw new RangeError(`a response message exceeds ${MAX_MESSAGE_BYTES} bytes`);
      controller.enqueue(chunk);
    },
  });
  return { body: body.pipeThrough(limiter, signal ? { signal } : {}), resetCount: () => (byteCount = 0) };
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
  const createForCall = () => {
    const call = {
      resetCount: (): void => undefined,
      transport: createConnectTransport({
        baseUrl,
        useBinaryFormat: true,
        fetch: async (input, init) => {
          const headers = new Headers(init?.headers);
          if (shouldClose()) headers.set("connection", "close");
          const response = await fetch(input, { ...init, headers, redirect: "error", credentials: "omit" });
          const metadata = { status: response.status, headers: response.headers };
          // A fetch that buffers the body still serves a stream that ends, such as a submission.
          if (!response.body || typeof TransformStream === "undefined")
            return new Response(await response.arrayBuffer(), metadata);
          const limited = limitBody(response.body, init?.signal);
          call.resetCount = limited.resetCount;
          return new Response(limited.body, metadata);
        },
      }),
    };
    return call;
  };
  return {
    unary: (...parameters) => createForCall().transport.unary(...parameters),
    async stream(...parameters) {
      const call = createForCall();
      const response = await call.transport.stream(...parameters);
      async function* countMessages() {
        for await (const message of response.message) {
          call.resetCount();
          yield message;
        }
      }
      return { ...response, message: countMessages() };
    },
  };
}
