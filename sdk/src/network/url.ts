import { base64Encode } from "@bufbuild/protobuf/wire";

/** The unprivileged ports to which the Fetch standard forbids requests. */
const BLOCKED_PORTS = [
  1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
];

/** The address of a gateway. Its user information and its query count as secrets. */
export interface GatewayUrl {
  /** For errors and reports: the parsed text, or base if that text has secrets. */
  name: string;
  /** The scheme, the host and the path prefix, without a final slash. */
  base: string;
  /** Empty, or the query with its question mark. */
  search: string;
  /** The value of the Authorization header. */
  authorization: string | undefined;
}

/** Returns the basic authentication for the percent-encoded user information of url. */
function encodeAuthorization({ username, password }: URL): string | undefined {
  if (username === "" && password === "") return undefined;
  const decoded = `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, (_, digits: string) =>
    String.fromCharCode(parseInt(digits, 16)),
  );
  return `Basic ${base64Encode(Uint8Array.from(decoded, (character) => character.charCodeAt(0)))}`;
}

/**
 * Accepts http(s)://[USER[:PASSWORD]@]HOST[:PORT][/PATH][?QUERY][#FRAGMENT], and ignores the fragment. Its RangeError has
 * label instead of text, because no part of a malformed URL is known to be public.
 */
export function parseGatewayUrl(label: string, text: string, usesFetch: boolean): GatewayUrl {
  const malformedError = new RangeError(
    `${label} is malformed, expected a URL such as http://127.0.0.1:9000, with special characters percent-encoded`,
  );
  if (!/^\s*https?:\/\/[^/\s]/i.test(text)) throw malformedError;
  let url: URL;
  try {
    url = new URL(text);
  } catch {
    throw malformedError; // The platform's error holds text.
  }
  const authorization = encodeAuthorization(url);
  // An unescaped /, ? or # in a password would turn the user into the host, and the password into public parts.
  const parts = [url.pathname.replaceAll("/@", "/"), url.search.split("=")[0], url.hash];
  const hasSplitPassword = !authorization && parts.join("").includes("@");
  if (hasSplitPassword || url.hostname.includes(",")) throw malformedError;
  if (url.port === "0" || (usesFetch && BLOCKED_PORTS.includes(Number(url.port))))
    throw new RangeError(`${label} has port ${url.port}, to which fetch sends no request`);
  const base = url.origin + url.pathname.replace(/\/+/g, "/").replace(/\/$/, "");
  return { name: /[@?#]/.test(text) ? base : text, base, search: url.search, authorization };
}
