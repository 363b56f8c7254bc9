import { build } from "esbuild";
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import * as sdk from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { FORGING_GATEWAY, startDevnet, submitOperation, TIMEOUT_MS } from "./devnet.js";

/** The globals of the storefront's page. */
declare const remint: typeof sdk;
declare const pageClient: sdk.Client;
declare const requestSponsorship: sdk.Sponsor;

const [SPONSOR, FREE_DROP, HOUR_MS] = [1, 7, 3_600_000];
const browser = await launchBrowser();
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stopNetwork());
const client = devnet.createClient([FORGING_GATEWAY, 1]);
const sponsorKey = sdk.deriveDevelopmentKey(client.genesis, SPONSOR);
const sponsor: sdk.Sponsor = (request) => sdk.approveSponsorship(request, SPONSOR, sponsorKey);
await submitOperation(client, 2, { op: "create_drop", drop: FREE_DROP, supply: 1000, price: 0 });

const { outputFiles } = await build({
  entryPoints: [fileURLToPath(new URL("../src/index.ts", import.meta.url))],
  bundle: true,
  globalName: "remint",
  write: false,
});
const pageOptions = { genesis: devnet.genesis, gateways: devnet.gateways.slice(1, 2), timeoutMs: TIMEOUT_MS };
const pageScript = `${outputFiles.map((file) => file.text).join("")}
  var pageClient = new remint.Client(${JSON.stringify(pageOptions)});
  var requestSponsorship = async ({ bytes }) => (await fetch("/sponsor", { method: "POST", body: bytes })).bytes();`;
const storefront = createServer((request, response) => {
  if (request.method !== "POST") response.setHeader("Content-Type", "text/html").end();
  else
    void buffer(request).then(async (body) =>
      response.end(await sponsor(sdk.parseSponsorshipRequest(client.genesis, body))),
    );
}).listen(0, "127.0.0.1");
await once(storefront, "listening");
after(() => storefront.close());

/** Returns the storefront's page on a new device with a virtual authenticator, and a passkey created there. */
async function openDevice() {
  const page = await (await browser.newContext()).newPage();
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("WebAuthn.enable");
  const { authenticatorId } = await devTools.send("WebAuthn.addVirtualAuthenticator", {
    options: {
      protocol: "ctap2",
      transport: "internal",
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
    },
  });
  await page.goto(`http://localhost:${(storefront.address() as AddressInfo).port}/`);
  await page.addScriptTag({ content: pageScript });
  const stored = await page.evaluate(async () =>
    JSON.stringify(await remint.Passkey.create({ rpName: "Store", userName: "player" })),
  );
  const descriptor = JSON.parse(stored) as sdk.PasskeyDescriptor;
  return {
    page,
    descriptor,
    setUserPresence: (enabled: boolean) =>
      devTools.send("WebAuthn.setAutomaticPresenceSimulation", { authenticatorId, enabled }),
    failUserVerification: () => devTools.send("WebAuthn.setUserVerified", { authenticatorId, isUserVerified: false }),
    /** Returns ok, the code of a failure or a refusal, or the text of another error. */
    submitSponsored: (account: bigint, operation: sdk.Operation) =>
      page.evaluate(
        async (call) => {
          const passkey = new remint.Passkey(call.descriptor);
          try {
            const receipt = await pageClient.submitOperation(call.account, passkey, call.operation, {
              sponsor: requestSponsorship,
            });
            return receipt.code || receipt.status;
          } catch (error) {
            return error instanceof remint.RefusalError ? error.code : String(error);
          }
        },
        { account, operation, descriptor },
      ),
  };
}

const openAccount = (publicKey: string) => client.findOrOpenAccount(SPONSOR, sponsorKey, publicKey);
const purchase: sdk.Operation = { op: "buy_drop", drop: FREE_DROP, maxPrice: 0 };

test("a player with only a passkey gets one account and items, without funds", async () => {
  const phone = await openDevice();
  const { publicKey } = phone.descriptor;
  assert.equal(await client.findAccount(publicKey), null);
  const [account, concurrent] = await Promise.all([openAccount(publicKey), openAccount(publicKey)]);
  assert.deepEqual(
    [concurrent, await openAccount(publicKey), await client.findAccount(publicKey)],
    [account, account, account],
  );
  // Half of the signatures have the higher s, and Chromium adds a member to a fifth of the client data.
  for (let count = 0; count < 10; count++) assert.equal(await phone.submitSponsored(account, purchase), "ok");
  assert.equal((await client.getItem(FREE_DROP, 0)).value?.owner, account);
  assert.equal((await client.getAccount(account)).value?.balance, 0n);

  const discovered = await phone.page.evaluate(async () => JSON.stringify(await remint.Passkey.discover()));
  assert.deepEqual(JSON.parse(discovered), phone.descriptor);
  await phone.failUserVerification();
  assert.match(await phone.submitSponsored(account, purchase), /NotAllowedError/);
});

test("a prompt ends with its call, and simultaneous payments prompt one after the other", async () => {
  const phone = await openDevice();
  const { descriptor } = phone;
  const account = await openAccount(descriptor.publicKey);
  await phone.setUserPresence(false);
  const unanswered = phone.page.evaluate(
    (call) =>
      pageClient.submitOperation(call.account, new remint.Passkey(call.descriptor), call.purchase, { timeoutMs: 1000 }),
    { account, descriptor, purchase },
  );
  await assert.rejects(unanswered, /no verified answer within 1000 ms/);
  await phone.setUserPresence(true);
  const outcomes = await Promise.all([1, 2, 3].map(() => phone.submitSponsored(account, purchase)));
  assert.deepEqual(outcomes, ["ok", "ok", "ok"]);
});

test("eight event streams of a page each get every event, and block no payment", async () => {
  const { page } = await openDevice();
  const { receivedIds, expectedIds, failures } = await page.evaluate(async () => {
    const [account, paymentCount] = [3, 6];
    const cursor = String((await pageClient.getAccount(account)).height);
    const failures: string[] = [];
    const options = { account, cursor, onFailure: failures.push.bind(failures) as () => void };
    // Each stream stays open after its last event, so that only preemption lets the others proceed.
    const streams = Array.from({ length: 8 }, async () => {
      const [events, ids] = [pageClient.storefront.streamEvents(options), [] as (string | undefined)[]];
      while (ids.length < paymentCount) ids.push((await events.next()).value?.transaction.id);
      events.next().catch(() => undefined);
      return ids;
    });
    const key = remint.deriveDevelopmentKey(pageClient.genesis, account);
    const expectedIds: string[] = [];
    while (expectedIds.length < paymentCount) {
      // The payments span several time slices.
      await new Promise((resolve) => setTimeout(resolve, 500));
      expectedIds.push(
        (await pageClient.submitOperation(account, key, { op: "transfer", to: 4, amount: 1 })).transactionId,
      );
    }
    return { receivedIds: await Promise.all(streams), expectedIds, failures: failures.map(String) };
  });
  await page.close();
  assert.deepEqual(receivedIds, Array(8).fill(expectedIds));
  assert.deepEqual(failures, []);
});

test("a second device removes the passkey of a lost one", async () => {
  const [phone, laptop] = [await openDevice(), await openDevice()];
  const [phoneKey, laptopKey] = [phone.descriptor.publicKey, laptop.descriptor.publicKey];
  const account = await openAccount(phoneKey);
  assert.equal(await laptop.submitSponsored(account, purchase), "wrong_key");
  assert.equal(await phone.submitSponsored(account, { op: "add_key", key: laptopKey }), "ok");
  assert.equal(await laptop.submitSponsored(account, { op: "link_key", key: laptopKey }), "ok");
  assert.equal(await laptop.submitSponsored(account, { op: "remove_key", key: phoneKey }), "ok");
  assert.equal(await phone.submitSponsored(account, purchase), "wrong_key");
  assert.deepEqual((await client.getKeys(account)).value, { keys: [laptopKey], recovery: null });
  assert.deepEqual([await client.findAccount(laptopKey), await client.findAccount(phoneKey)], [account, null]);
  await assert.rejects(openAccount(phoneKey), sdk.KeyRemovedError);
});

test("a recovery waits for its delay, even if the owner has just shortened that", async () => {
  const [phone, recoveryKey] = [await openDevice(), new sdk.PrivateKey()];
  const account = await openAccount(phone.descriptor.publicKey);
  const submitRecovery = async (operation: sdk.Operation) =>
    (await client.submitOperation(account, recoveryKey, operation, { sponsor })).status;
  const setRecovery = (delayMs: number) =>
    phone.submitSponsored(account, { op: "set_recovery", key: recoveryKey.publicKey, delayMs });

  assert.equal(await setRecovery(HOUR_MS), "ok");
  await assert.rejects(submitRecovery(purchase), { code: "wrong_key" });
  assert.equal(await submitRecovery({ op: "start_recovery" }), "ok");
  await assert.rejects(submitRecovery({ op: "finish_recovery", key: recoveryKey.publicKey }), {
    code: "recovery_not_due",
  });
  assert.equal(await phone.submitSponsored(account, { op: "cancel_recovery" }), "ok");

  assert.equal(await setRecovery(1), "ok");
  assert.equal(await submitRecovery({ op: "start_recovery" }), "ok");
  const finish = { op: "finish_recovery", key: new sdk.PrivateKey().publicKey } as const;
  await assert.rejects(submitRecovery(finish), { code: "recovery_not_due" });
});

test("a recovery key installs a new passkey after the delay", async () => {
  const [phone, newPhone, recoveryKey] = [await openDevice(), await openDevice(), new sdk.PrivateKey()];
  const account = await openAccount(phone.descriptor.publicKey);
  const submitRecovery = async (operation: sdk.Operation) =>
    (await client.submitOperation(account, recoveryKey, operation, { sponsor })).status;
  const recovery = { op: "set_recovery", key: recoveryKey.publicKey, delayMs: 1 } as const;
  assert.equal(await phone.submitSponsored(account, recovery), "ok");
  const { seal } = await client.submitOperation(account, recoveryKey, { op: "start_recovery" }, { sponsor });
  while ((await client.getStatus()).seal.timeMs <= seal.timeMs);
  assert.equal(await submitRecovery({ op: "finish_recovery", key: newPhone.descriptor.publicKey }), "ok");
  assert.equal(await newPhone.submitSponsored(account, purchase), "ok");
  assert.equal(await phone.submitSponsored(account, purchase), "wrong_key");
});

test("a sponsor without funds or without its key is a proven refusal", async () => {
  const key = new sdk.PrivateKey();
  const emptyAccount = await openAccount(key.publicKey);
  for (const [payer, code] of [
    [emptyAccount, "sponsor_cannot_pay"],
    [2n, "wrong_sponsor_key"],
    [10n ** 9n, "wrong_sponsor_key"],
  ] as const) {
    const options: sdk.SubmitOptions = { sponsor: (request) => sdk.approveSponsorship(request, payer, key) };
    await assert.rejects(client.submitOperation(SPONSOR, sponsorKey, purchase, options), {
      name: "RefusalError",
      code,
    });
  }
});
