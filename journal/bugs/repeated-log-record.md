# A repeated log record made histories unverifiable

**Found by** a model tester.

**How it showed.** Two accounts sent transactions with the same nonce and expiry, 128 log records apart, that froze items of one owner or sold at one price.
The histories of the owner, the marketplace and account 0, and every event stream, then failed on every gateway. `export` printed price, buyer and seller 0.

**Cause.** A resale record has its sender's nonce and expiry, but not the sender. The 128 keys are reused, and a chunk has no write of a value that stays the same.
`AppendEvents` took the missing write for a record of zeros, and `ProveWrite` proved the neighbouring key.
The other reused records cannot repeat: an escrow record has the sender, and an atomic result the transaction's ID. An entry changes its status.

**Fix.**

- Under rules version 7, `FinishChunk` flips one bit of a record that its chunk has not changed. The layout stays, so installed clients read it.
  Adding the sender would have changed the layout, and a hash of the transaction would have cost every resale a hash.
- Sealed heights get their true amounts, with a proof. The record is the value that its key had before the chunk. If that is from a lower height, an ordinary value proof shows it.
  A leaf names only its height, so within one height a `RecordProof` has the earlier write, and proves that each later chunk has none. No amount is marked as unproven.
- The index lacks the parties that only such a record names. Rebuilding every index and archive for that would have taken every network's histories away for hours, and archived
  indexes must be equal on all gateways. So a page of a history compares its chunks with the account's counters, and finds an omitted one by a binary search over the heights.
  A damaged index is therefore right as soon as the new binary runs.
- `export` asks a gateway for those amounts, and `audit` reports the number of such operations. `check` already compared a sale and an owner with the model.

**Tests.** `gateway.TestRepeatedRecordsHaveTheirAmounts`, `vectors.TestRecordVectorsAreCurrent` with false proofs, and its twin in the SDK.

**Cost.** A purchase from a drop gets no further byte or write. On a ledger that has had version 6, a page without `with_completeness` makes two more reads.
A proof within one height grows by about 1 kB for each chunk between the two records. So 128 repeated records in one chunk, over 110 chunks after
their originals in the same block, would exceed the 16 MB that a client accepts. That was only reasoned about, and version 7 ends it.
