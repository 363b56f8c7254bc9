# A consensus node that casts no votes counted as present in a change

Suspected by a model while fixing the check of a change, and reproduced in a package test.

**How it showed.** With 4 consensus nodes, of which one had a slow clock or an emptied disk, the check let another one move. The next
epoch would have begun with 2 voters. The same held for an activation with an outdated node, and for a role that shrinks.

**Cause.** Any consensus node that answered was present, because it needs none of its data in the next epoch.

**Fix.** A node's answer now says whether it abstains, and the change waits while more than f of the next members are absent, in
transit or abstaining. Requiring that they serve was rejected, because a node that lacks its key share does not serve, and a resharing
is one way to repair it.

**Tests.** `TestChangeWaitsForEnoughServingNodes` and `TestAnswersToPeersFollowTheEventLoop`.

**Cost.** Such a change waits until an emptied node votes again, or until the clock is corrected.
