# A response within 16 MiB cost a client gigabytes

**Found by** an independent model tester.

**Symptom.** A gateway appended 8 million empty events of 2 bytes each to a response. Node.js ran out of heap, and the Go client allocated gigabytes.

**Cause.** The clients bounded the bytes of a message, but each decoded element takes hundreds of bytes.

**Fix.** Both clients walk the encoding with its schema before they decode it, and reject more than 65,536 list elements at any depth, or 1 MiB of
packed numbers. They discard unknown fields, and limit the JSON of an error to 64 KiB. Counting only top-level fields, as the gateway does for
requests, was rejected, because events nest lists. Connect gives an undecodable response the code of a rejected request, so the clients had
reported it as "not found". It now counts as a failure of that gateway.

The same case showed that the SDK kept a stream's connection open for good if its consumer left with messages unread: the abort of a pipe waits for
pending writes. It now cancels the body itself, which "a slow consumer that leaves a stream closes its connection after a garbage collection" tests.

**Tests.** `TestResponseWithTooManyElementsIsNotDecoded`, `TestLargeErrorIsNotDecoded`, and "the transport bounds the elements of a message and the size of an
error" in `sdk/test/failover.test.ts`.

**Cost.** One more pass over the field headers of each response.
