# A backfill never ended on a slow link

Found by an independent model tester, with real processes.

**How it showed.** At 5 Mbit/s, an executor and a gateway that had to backfill 9 MB each received 80 MB in 120 s, stored nothing, and
stayed out of service. Replay from the archives of peers used the same fetch.

**Cause.** A timeout of 5 s covered a whole reply of 4 to 8 MiB. The late reply was dropped, and filled the link while the same heights
were requested again.

**Fix.** A request names the size of its reply, from 64 KiB to 4 MiB. Each holder's size starts at 256 KiB, doubles after a fast transfer
and halves after a timeout. An executor's late reply is verified and used. One chunk may still outlast the timeout, so that doubles with
each slow executor beyond f, up to 40 s. Any holder can continue a block that a reply has cut, so small replies do not let one that
trickles keep the fetch. The same run now ends within 30 s and 11 MB.

Rejected (reasoned): a timeout for each fragment, with which a faulty holder keeps the fetch for minutes, and using late replies at the
full size, which fetches a copy from every holder. Rejected (simulated): only longer bans after timeouts, which failed at 0.5 Mbit/s.

**The same mistake elsewhere.**

| Fetch | Defect | Fix | Test |
|---|---|---|---|
| [Snapshot pages](snapshot-on-a-slow-link.md) | See there | | |
| Seal records of earlier epochs | A request every 250 ms, and a stale reply closed the newest request | The timeout doubles up to 5 s. A stale reply closes nothing. | `TestRecordsOfAnEarlierEpochArriveOnASlowLink` |
| A read from a bucket | 10 s for up to 4 MiB | 10 s for each 256 KiB | `TestSlowReadEndsAndTricklingReadTimesOut` |
| A chunk or old seal for a client | A reply after 1 s was dropped | It is used until the last executor has timed out. | `TestLateChunkIsDeliveredOnce` |

**Tests.** `TestBackfillEndsOnASlowLink`. `TestTricklingExecutorDoesNotHoldABackfill` guards the continuation by other holders.

**Cost.** `BlocksRequest` has a further field in peer protocol 5. A holder's first four replies are smaller. Transactions are not affected.
