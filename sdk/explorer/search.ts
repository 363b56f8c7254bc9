/** Returns the route for the text of the search field. */
export function convertSearchToRoute(text: string): string {
  const reference = /^payment\s+(.+)$/i.exec(text.trim())?.[1];
  if (reference !== undefined) return `payment/${encodeURIComponent(reference)}`;
  const query = text.trim().toLowerCase().replace(/^0x|,/g, "");
  if (/^[0-9a-f]+$/.test(query)) return `search/${query}`;
  const route = query.replace(/[\s#/]+/g, "/");
  return /^\d+\/\d+$/.test(route) ? `item/${route}` : route;
}

/** Returns the reason why no page has route. */
export function describeUnknownRoute(route: string): string {
  const identifier = /[0-9a-z]{21,}/.exec(route)?.[0];
  if (identifier === undefined)
    return 'unknown page: expected a transaction ID, a public key, a number, or a search such as "account 7", "drop 1", "height 12", "item 1/0", "entry 1/0" or "payment REFERENCE"';
  const character = /[g-z]/.exec(identifier)?.[0];
  return character
    ? `the ID contains "${character}", expected only the hexadecimal digits 0-9 and a-f`
    : `the ID has ${identifier.length} digits, expected 64 for a transaction or a public key, or 66 for a passkey`;
}
