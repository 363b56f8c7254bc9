// Package client signs and submits Remint transactions and reads the ledger.
//
// A Client trusts only the genesis file. It verifies every receipt, value and block against a seal,
// and treats errors, silence, lag and forged answers of a gateway alike: it asks another gateway.
// Concurrent submissions and reads are coalesced into requests, so one Client serves a whole
// process. Submissions and reads retry unreachable gateways until their context ends, so give each context a
// deadline. A lookup or list ends with ErrUnavailable once every gateway has failed three times, and Submit
// may end with a RefusalError. The documentation of each result says if it is only a gateway's claim.
//
//	ledger, err := client.New(genesis, client.Config{Gateways: urls})
//	transaction, err := ledger.Sign(account, key, client.BuyDrop(7, 10))
//	receipt, err := ledger.Submit(ctx, transaction)
//
// An error of Submit leaves the outcome open, except for ErrExpired. Submitting the same
// Transaction again is always safe, whereas signing the operation again may execute it twice.
//
// docs/clients.md introduces this package and the TypeScript SDK. The sections below have the details. They apply to both,
// unless they name one.
//
// # Likely mistakes
//
// Both clients and the wallet refuse to sign these values:
//
//   - A start_time_ms, end_time_ms or the SDK's expiryMs before 2001 or after 5138, such as one in seconds. 0 and 2^64-1 are
//     allowed.
//   - A delay_ms under an hour that is a multiple of 3,600 but not of 60,000, such as 3 days in seconds.
//   - A reference with surrounding space, an invisible character or a space other than U+0020, one that is not in Unicode
//     form NFC, or the text of a missing value, such as "undefined".
//   - Metadata that is not valid Unicode.
//   - A field that would have no effect. In Go, that is one that the operation lacks, or MaxPrice, Creator or Cosigner
//     without the Has fields that it needs. In the SDK, it is an unknown or null field.
//   - A new Ed25519 key that belongs to no private key, which reveals 15 of 16 typing errors.
//
// # Nonces
//
// Each client counts its nonces from a random start. They are expiring if the client knows that rules version 2 applies.
// [DeriveNonce] turns an idempotency key into a permanent nonce of 62 hashed bits, which takes one entry of the state
// permanently. The calls that only sign take a key too, and [Client.FindTransaction] returns what has executed with it.
//
// # Sign-ups
//
// [Client.FindOrOpenAccount] returns the account of the key's latest link_key. Without one, it returns the first account
// that the key got by open_account, by create_account or in the genesis. Otherwise it opens one, also for a key that is only
// a limited key or a recovery key, or that was removed without a link. There are these exceptions:
//
//   - The linked account has removed the key. The error is [ErrNoAccount], or the SDK's KeyRemovedError. FindAccount returns
//     no account, whereas `remint get key` prints the link.
//   - The key has no link, and can sign for an account that got it by add_key, rotate_key or finish_recovery. The error is
//     an [UnlinkedKeyError]. The state proves the accounts that got the key under rules version 5 or from version 7 on, and the
//     ledger checks that list when it opens the account, so a lagging gateway hides none. A key with only former holders
//     thus costs two fees. One that was added over 256 times always gets the error, which may then name a former holder.
//     For rules version 6 the client asks one gateway, which can hide an account. A stranger's open_account hides any. The
//     key's link_key rules out both.
//     [Client.SignUpNewKey] and the SDK's isNewKey ignore such accounts, so no stranger affects them.
//   - The key can still sign for its account of a development genesis. The error is an UnlinkedKeyError.
//   - The key had no link at the activation of rules version 6, and an account held it. The migration links it to the first
//     account whose only key it was, with no limited key and no recovery key. If there is none, the error is an
//     UnlinkedKeyError. That ends once the key signs link_key, or its only account removes it.
//
// A stranger's open_account or create_account after the activation changes neither of the last two cases. A link from before the activation
// stays, even a stranger's, until the key signs link_key. If the open_account that declines an account fails with
// account_exists, [QueryKeyLink] names the new account.
//
// A sign-up of an unlinked key fails with [ErrKeysNotMigrated] before the activation, and waits during the migration. So
// does FindAccount for an account that was opened meanwhile, unless its key signs link_key. A key that has just been
// generated has no account, so open_account is safe for it. If the genesis has version 5 and is no development genesis, a
// key that no account has held signs up at once.
//
// # Lists
//
// The rows of a page must follow its cursor. Each page before the end must pass a proven row, listing or write of the
// account, so every list ends. A history has IsComplete with any filter. The sender, nonce and outcome of an unknown
// operation are proven, but not that it matches a filter, so its page lacks IsComplete.
//
// A list of an account's items fails if the account has lost items in over 1,024 chunks, or gained over 10,000, since its
// first page. [Client.ListFilteredItems] selects a drop, or a past height within those limits. Before rules version 6, each
// chunk with the account's transactions counts as a loss.
//
// An event stream resumes after its last event, and StreamOptions.OnFailure reports its failures meanwhile. If the gateways
// have pruned that height, it resumes from the lowest cursor up to which one of them has reported no further event.
//
// # One signature for a page
//
// A page of a history, of sales, of an account's items or of payouts (in Go) has one seal, and a proof that all its other
// heights are ancestors of that one. It thus costs at most one signature check, and cannot mix the rows of two ledgers. The
// clients reject a page without that proof. Only rows from before rules version 6 keep their own seals, and the page must
// prove that they are that old. A proof of counters never does, so a clone that activated the version earlier adds no row to
// a complete page. An event stream uses the same proof while it catches up, and also accepts events with their own seals.
//
// Such a page also proves the highest height that the client had verified, so it cannot come from a ledger that forked below
// that. A ledger that forked before the activation of version 6 and has not activated it cannot be told from the original,
// unless the client meets seals of both at one height.
//
// The client gives each receipt and amounts proof of a page its own path to the page's seal, so that it can be stored and
// verified alone. That adds about 1 to 2 kB. In the SDK, the signature of such a seal is empty. [Client.GetTransaction]
// returns the short form, which clients of release d3b75baa need.
//
// # Failover
//
// A client suspects a gateway that is overdue, or reports no new seal for 0.3 s. [Config] has the delays after which
// transactions move. A gateway whose seal stands still costs one status request more. In Go, lists and streams also leave a
// silent gateway after 0.6 s if another answers. After a failure, a client asks the same URL again on a new connection,
// because it may balance several gateways. Errors and statuses omit the query, user and password of a URL. The Go client
// speaks HTTP/2 and HTTP/1.1.
//
// Both clients reject a message above 16 MiB, or with more than 65,536 list elements. Only a block of [Client.StreamBlocks]
// may be larger. The Go client verifies such a block chunk by chunk while it arrives, and leaves the gateway within 26 MiB
// of the first forged chunk.
//
// A gateway has 8 times SilenceTimeout to send a block or the data of a chunk. Once every gateway has failed, the Go client
// allows that time for each 128 KiB instead, also for a batch of reads, so a slow link can read a block of any size.
// If only stale gateways answer, [Client.GetStatus] returns the old seal as not ready.
//
// # Time proofs
//
// A quorum of consensus nodes signs the client's random challenge with the present time. The client asks again whenever the
// proof no longer shows that a seal is recent, which is after 7 hours on a healthy network. Without a proof, a seal counts
// as stale. The proof does not depend on the gateway's clock.
//
// A wrong local clock needs a MaxStaleness above 3 s. One that is slow by under 4 s can add that much to the age of a value.
// If it is over 5 minutes slow, a new client's first transaction has already expired, and [Client.SubmitOperation] or a
// revocation signs once more. An earlier GetStatus avoids that, and gives a draft the right expiry.
//
// # Later rules
//
// In Go, Operation.IsUnknown marks an operation or a transaction format of later rules, and Payload has its bytes. The SDK,
// the wallet and the export give the payload in hexadecimal. In an epoch of later rules, [Client.GetCommittee] fails, and
// [Client.ListPayouts] counts the payout in Page.UnknownCount, which the wallet prints. A client from before rules version 6
// reports terms_not_accepted as unknown(73), and a frozen item as a record of an unknown kind.
package client
