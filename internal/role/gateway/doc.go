// Package gateway serves the client API: submissions, receipts and reads with proofs. Clients do not
// trust a gateway, and a gateway trusts no single node.
//
// # Parts
//
//	service          the API, and the quotas of its requests
//	clientTable      the budgets of each address
//	slotPool         divides the time of requests' work among addresses
//	responsePool     divides the memory of unread responses among addresses
//	intake           admits submissions, and acts on their verdicts
//	screener         checks transactions against the sealed state
//	pendingSet       has transactions ordered, and matches them with sealed blocks
//	responder        delivers receipts and refusals
//	sealedLedger     the sealed chain, its proofs and its readiness
//	executorFetcher  chunks and old seals from executors
//	migrationDriver  keeps a migration running on an idle network
//
// # Submissions
//
// Package admission refuses overload first, before any signature check. The rest is screened off
// the loop against the sealed state. A transaction that has already executed gets its first
// receipt, and one that can never execute gets an unproven refusal. One that would now be skipped
// for its account, key or balance is ordered within a small budget, because an unsealed transaction
// may fix it. Copies of a pending transaction share it. Package routing has it ordered, and the seal
// of its block produces the receipt. A congested skip is resubmitted while a client waits. A copy that another
// gateway has claimed releases its slots, and passes admission again before this gateway sends it.
//
// Collectors charge the gateway for skipped transactions, so it charges the accounts (package credit).
// A transaction waits while its account has more in flight than its recent fees justify.
//
// The receipt of an executed transaction leaves before the replica commits its block. Lookups that
// arrive in between wait for that commit, and fail as unavailable after commitTimeout.
//
// An address whose transactions keep failing the screening has them checked against the state first,
// without a signature check or an admission slot. One that sends bad signatures is rate limited.
//
// # Messages
//
//	SubmitRequest  to collectors     transactions, or an empty probe
//	SubmitReply    from collectors   the fingerprint of their batch, once it is certified
//	SubmitRefusal  from collectors   for all of a request, or its end
//	ClaimRequest   to collectors     the short IDs of the transactions that the gateway routes
//	ClaimNotice    from collectors   those that another gateway routes already
//
// The data of a sealed chunk and the seal of a pruned height come from executors, through package fetch.
// Packages replica and follower supply the blocks, seals and state. A Storefront supplies everything
// that depends on the application: the index, the meaning of queries, and the storefront and explorer services.
//
// # Concurrency
//
// Submit, GetStatus, FetchChunkData, FetchSeal and IsReady run on the loop. ReadValues, ProveLatest and
// FindReceipt are safe for concurrent use. Handler is a shell around these methods.
//
// # Persisted state
//
// The stores of package replica and of the Index. Pending submissions are not persisted: after a crash,
// clients submit again and get the first outcome.
package gateway
