# gRPC ignored unknown fields, and JSON counted commas in strings

**Found by:** An independent model tester.

**How it showed:** `ListItems` with the account in an unknown field answered for account 0. A valid JSON request with commas in its 1,024 references was rejected.

**Cause:** The binary decoder keeps unknown fields silently. The bound on JSON fields counted every comma.

**Fix:** The binary codec rejects an unknown field at any depth, and the JSON count skips strings.

**Test:** `gateway.TestUnknownBinaryFieldIsRejectedAtAnyDepth`, `TestCommasInJSONStringsAreNoFields`.

**Cost:** One pass over the fields of each binary request, which does not visit the transactions of a submission.
