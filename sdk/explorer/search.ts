/** Matches a transaction ID or a public key, with the word before it. */
const IDENTIFIER_PATTERN = /(?:([a-z_]+)\W+)?\b(?:0x)?((?:[0-9a-f]{2}){32,33})\b/g;

/** Returns the route of an ID in text, such as a line of the wallet's output, which may also name a key. */
function findIdentifierRoute(text: string): string | undefined {
  const matches = [...text.matchAll(IDENTIFIER_PATTERN)];
  const [, label = "", identifier] = matches.find((match) => match[1] === "id") ?? matches[0] ?? [];
  if (identifier === undefined) return undefined;
  return `${label.endsWith("key") ? "key" : "search"}/${identifier}`;
}

/** Removes the quotes with which the wallet prints a reference, or those that an editor has put in their place. */
function unquoteReference(text: string): string {
  const quoted = /^["“'‘](.*)["”'’]$/s.exec(text)?.[1];
  if (quoted === undefined) return text;
  try {
    return JSON.parse(`"${quoted}"`) as string;
  } catch {
    return quoted;
  }
}

/** Returns the route for the text of the search field. */
export function convertSearchToRoute(text: string): string {
  const reference = /^(?:payment\s+(?:reference=)?|reference=)(.+)$/i.exec(text.trim())?.[1];
  if (reference !== undefined) return `payment/${encodeURIComponent(unquoteReference(reference))}`;
  const identifierRoute = findIdentifierRoute(text.toLowerCase());
  if (identifierRoute !== undefined) return identifierRoute;
  const query = text
    .toLowerCase()
    .replace(/["'`‘’“”,]/g, "")
    .trim()
    .replace(/^0x/, "");
  if (/^[0-9a-f]+$/.test(query)) return `search/${query}`;
  const route = query.replace(/[\s#/=:]+/g, "/");
  return /^\d+\/\d+$/.test(route) ? `item/${route}` : route;
}

/** Returns the route of a URL's fragment in lower case and without digit separators. A payment's reference stays exact. */
export function parseRoute(fragment: string): string {
  const [, reference, rest = ""] = /^#?\/?(?:payment\/([^/]+))?(.*)$/i.exec(fragment) ?? [];
  const normalized = rest.toLowerCase().replace(/,(?=\d{3})|\/$/g, "");
  return reference === undefined ? normalized : `payment/${reference}${normalized}`;
}

/** Returns the reason why no page has route. */
export function describeUnknownRoute(route: string): string {
  const identifier = /[0-9a-z]{21,}/.exec(route)?.[0] ?? "";
  const character = /[g-z]/.exec(identifier)?.[0];
  if (character) return `the ID contains "${character}", expected only the hexadecimal digits 0-9 and a-f`;
  if (![0, 64, 66].includes(identifier.length))
    return `the ID has ${identifier.length} digits, expected 64 for a transaction or a public key, or 66 for a passkey`;
  return 'unknown page: expected a transaction ID, a public key, a number, or a search such as "account 7", "drop 1", "height 12", "item 1/0", "entry 1/0" or "payment REFERENCE"';
}
