import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { inspect } from "node:util";
import { Gateway } from "../src/network/gateway.js";
import { parseGatewayUrl } from "../src/network/url.js";

const parseUrl = (text: string) => parseGatewayUrl("gateways[0]", text, true);

test("every part of a URL is normalized", () => {
  for (const [text, expectedBase] of Object.entries({
    " HTTP://host:9000/ ": "http://host:9000",
    "https://[::1]:9000//": "https://[::1]:9000",
    "http://host/a//b/../c/./": "http://host/a/c",
    "http://host?": "http://host",
    "http://host?user=secret@b": "http://host",
    "http://secret@host/@a#secret": "http://host/@a",
  })) {
    assert.equal(parseUrl(text).base, expectedBase);
    assert.doesNotMatch(parseUrl(text).name, /secret/);
  }
});

test("an unusable URL is rejected without its secrets", () => {
  const hosts = ["a:secret@", ":9000", "a:secret@host:0", "host:65536", "host:6000", "a:12/secret@host", "a b", "a,b"];
  hosts.push("secret:12?b@host", "secret:?b@host/c?d=e");
  for (const text of ["", "a:secret@host", "ftp://a:secret@host", ...hosts.map((host) => `http://${host}`)])
    assert.throws(
      () => parseUrl(text),
      (error) => error instanceof RangeError && !inspect(error).includes("secret"),
      text,
    );
});

test("a request has every part of its URL, and its error no secret", async (context) => {
  const requests: unknown[] = [];
  const server = createServer((request, response) => {
    requests.push([request.url, request.headers.authorization]);
    response.writeHead(503).end();
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const host = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const url = parseUrl(`http://üser:secret%2F@${host}/prefix/?token=secret#fragment`);
  const gateway = new Gateway(url, undefined, 1000, undefined as never, undefined as never, undefined as never);
  const failure = await gateway.ledger.getStatus({}).catch((error: unknown) => gateway.recordFailure(error));
  const authorization = `Basic ${Buffer.from("üser:secret/").toString("base64")}`;
  assert.deepEqual(requests, [["/prefix/remint.v1.LedgerService/GetStatus?token=secret", authorization]]);
  assert.ok(inspect(failure).includes(`gateway http://${host}/prefix:`));
  assert.doesNotMatch(inspect(failure), /secret/);
});
