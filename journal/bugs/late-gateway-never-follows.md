# A late gateway never follows, although a whole role still runs

**Found by:** A model tester, with real processes.

**How it showed:** A gateway missed three changes that replaced 3 of 4 consensus nodes, executors and collectors, or only moved them. It stayed in epoch 0, and reported a stall of a healthy network.

**Cause:** A node takes a transition from more than f members of one role. A gateway never asked the verifiers, which admit no link from it, and every node used only the addresses of its own epoch.

**Fix:** If links bring no confirmation, the node sends queries, which need no link. A gateway asks the verifiers. Any node fetches the later, unconfirmed transitions from a holder,
and asks each moved member at its new address. Those epochs may be a clone's, but the node key authenticates the answer, and the rule for a confirmation is the same.

Links from gateways to verifiers were rejected: a worker that dials before its executor has named it would be admitted as a gateway. Giving links the unconfirmed addresses would let a clone redirect a running role.

**Test:** `TestLateGatewayFollowsMoreThanFVerifiersAtAnyAddress` and `TestVerifierAnswersTheQueryOfAGateway`.

**Cost:** Verifiers answer anonymous queries, as the other members do. Such a node needs about 2 s for each missed epoch. It must still reach one member at an address that it knows.
