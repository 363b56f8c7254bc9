import { fromBinary, toBinary, type DescMessage, type MessageShape } from "@bufbuild/protobuf";
import type { TestContext } from "node:test";
import type { Client } from "../src/index.js";
import type { Devnet } from "./devnet.js";

/** Returns a client that gets each response of method after alter. */
export function createAlteredClient<Schema extends DescMessage>(
  context: TestContext,
  devnet: Devnet,
  method: string,
  schema: Schema,
  alter: (response: MessageShape<Schema>) => void,
): Client {
  context.mock.restoreAll();
  const fetchHonestly = fetch;
  context.mock.method(globalThis, "fetch", async (...parameters: Parameters<typeof fetch>) => {
    const response = await fetchHonestly(...parameters);
    if (!response.ok || !response.url.endsWith(`/${method}`)) return response;
    const message = fromBinary(schema, new Uint8Array(await response.arrayBuffer()));
    alter(message);
    return new Response(toBinary(schema, message), { headers: { "content-type": "application/proto" } });
  });
  return devnet.createClient([1]);
}
