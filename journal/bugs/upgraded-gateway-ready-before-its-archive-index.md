# An upgraded gateway was ready before it could list the histories of archived items

**Found by** an independent model tester, who read the fix of the item histories.

**Symptom.** For 8 to 21 s after the upgrade of a gateway with an archive, `/readyz` answered 200 while `ListItemHistory` failed with
`failed_precondition`, as for a damaged archive. The time grows with the archive.

**Cause.** The gateway builds a supplement for each archived segment, but its readiness counted only local heights. The same held for a gateway
that had lost its index, as the young one of the tester did at the switch of binaries.

**Fix.** Archived heights that wait for their index keep the gateway unready. If only their supplement is missing, a request gets `unavailable`.
A segment whose job has failed no longer counts, so a damaged archive does not keep a gateway unready.

A further model tester found that this failed `/servingz` too, on all gateways at once, which left a load balancer without a backend. The archive's index,
the conversion of local postings and the scan of the keys now fail only `/readyz`. Another tester found that an upgraded gateway also held its clients
for 30 s, until it was ready. It now holds them only until it serves.

**Tests.** `TestArchivedPostingsOfVersion2AreRepaired`, `TestGatewayWithAPartialIndexServesButIsNotReady` and `TestUpgradedGatewayWithAPartialIndexHoldsNoClient`.

**Cost.** After the upgrade, `/readyz` fails until the gateway has read its archive once.
