// Package market is the marketplace, the one execution.Application of the ledger: its operations,
// failure codes, records, genesis and events.
//
// Each operation is one Definition, in a file named after its subject, and is listed in kinds.go. Each field is one
// tagged member of Operation. The encoding, the JSON form, the wallet, the API and both clients follow from those.
//
// docs/marketplace.md states the rules for storefronts. The sections below have the details that it omits.
//
// # Failure codes
//
// An operation fails with the first code that applies, in the order of the manual's tables. There are two exceptions. A
// pause_drop of a raffle fails with wrong_drop_kind after all other checks. A mint_item of a drawn raffle fails with
// sold_out before awards_pending if the entries cover the supply.
//
// The causes of invalid_argument include:
//
//	create_drop      no supply, royalty_bps above 10,000, or invalid terms or odds
//	create_raffle    also a remaining window that is empty or longer than 30 days
//	list_item        an end that has passed, and likewise make_offer
//	create_auction   an end or an extension beyond the limits of docs/orders.md, or the end of a void auction of the item
//	issue, redeem    no amount or no reference
//	any new key      it is not a curve point, or has small order
//	rotate_key       several keys sign
//	link_key         the key did not sign
//	set_recovery     a delay of 0, or of over a year
//
// A creation fails with unknown_recipient if its cosigner, a payee or its authority does not exist. make_offer fails with
// unknown_item for a serial beyond the supply or, from protocol.Rules7 on, a burned one.
// issue fails with supply_out_of_range if the supply would reach 2^64.
// finish_recovery fails with key_exists if key is one that stays, and has its other codes only with lost_key.
//
// # Conditional transactions
//
// An expiring nonce from 2^52 to below 2^53 makes a transaction conditional. If another sender has done the same
// close_raffle, draw_raffle, end_drop, award_entry, refund_entry or deliver_pack, it is skipped as already_done and pays no
// fee. The clients use such a nonce to settle raffles and open packs, and the SDK has the option isConditional.
//
// From protocol.Rules7 on, a conditional open_account fails with key_exists if the state lists a holder of its key, even a former one.
// A sign-up sends it first, because its own read of that list may be stale.
//
// # Revocation
//
// A party sends revoke alone, with its nonce of the draft as a permanent nonce. Success proves that the draft never
// executed, unless the draft is not atomic or predates protocol.Rules5. The clients therefore revoke a draft only until its
// expiry. `wallet revoke` and client.CheckRevocation prove in every case that the nonce was never used. They fail if no
// gateway has the heights for that.
//
// # Seal checks
//
// draw_raffle checks a seal, and so does the first reveal_packs of a height. That costs one fee, but counts as four
// transactions against the size of a batch, and against the credit that bounds unpaid work (docs/guarantees.md).
//
// # Congestion
//
// A section is a chunk, or half of one that exceeds chunk_transactions. A transaction is skipped as congested if it depends on a
// chain of congestion_limit operations of its section. It depends on those that created or changed an item, drop, account or key
// that it names. It also depends on those that paid its sender, unless the sender's other funds cover the fee and its amount or
// max_price, and likewise for a sponsor and the fee.
//
// A faulty collector can also cause that skip, with over 128 resales in a chunk, or a seal check without its four batch slots.
// Before protocol.Rules6, a section runs only four seal checks.
//
// # The draw of a raffle
//
// A swap-or-not shuffle gives each entry a different rank. Below, || concatenates, round is one byte, and other integers are
// 8 bytes, big-endian.
//
//	seed    = SHA-256("remint" || 0x01 0x0f || drop || the seal's signature)
//	hash(x) = the first 8 bytes of SHA-256("remint" || 0x01 0x10 || seed || round || x)
//
//	rank = the entry's index
//	for round = 0 to 89:
//	    partner = (hash(entry_count) - rank) mod entry_count
//	    if hash(max(rank, partner)) is odd: rank = partner
//
// An entry wins if its rank is below the supply, and the rank is its serial.
//
// # Rounds of packs
//
// The openings of a drop at one height form a round. Its seed comes from the seal of that height, as a raffle's does. Every
// opening of a round has the same chance, whoever reveals or delivers it, and whenever. An opening needs that seal from a
// gateway, an executor or an archive.
//
// Rounds are drawn in order, and one reveal_packs draws up to 8 that are due. An Opener pays two fees, and a third for the
// first two openings of a height. After about 2 s without progress it reveals the earlier rounds too, for one fee each.
//
// # Keys
//
// A limited key with any operation may also revoke. Its daily limit counts the fees that it pays, and the amount, max_price
// or offered price of its successful operations. A daily_limit of 2^64-1 is no limit, but the sum still counts towards a
// limit that replaces it on that day.
//
// A listing from before protocol.Rules6 ends with the first limited key of its account that had list_item at the activation.
// If its own key was removed before that, it stays until the owner cancels it.
//
// A threshold that needs several passkeys must itself be signed by that many keys, or fails with too_few_keys. That proves
// that their signatures fit in a transaction.
//
// remove_key also removes the recovery key, with its pending recovery. set_recovery with the current key and delay withdraws
// a pending replacement or removal, and from protocol.Rules7 on a repetition of that change does not delay it.
// A recovery with lost_key keeps the limited keys with their orders.
//
// # Links
//
// Only a key's own signature and the migration replace its link. Anybody can send open_account, so from protocol.Rules6 on
// that alone hides no older account of the key. A query of the link shows it even if an older account contests it.
// create_account and rotate_key accept a key that is no curve point before protocol.Rules5, and one of small order under protocol.Rules1.
//
// # State
//
// These keys extend the table of package contract.
//
//	table  id       field  sub-id  value
//	0      0        1      0       number of accounts: counter
//	0      0        2      0       total supply, from the first issue or redemption: counter
//	0      0        3      0       twice the number of resales and movements of an order's escrow: counter
//	0      0        4      n%128   the Sale with the number 2n+1 or the movement with 2n, until a later chunk reuses the key
//	0      0        7      0       number of finished migrations: counter
//	0      0        8      0       CounterStatus
//	0      0        9      0       KeyCursor: two counters
//	1      account  2      drop    purchases from a drop that has a limit: counter
//	1      account  7      8 bytes of a key  how often the account got that key during the migration: counter
//	1      account  64     0       the grants of its limited keys, from their first change
//	1      account  72     0       funds that the issuer holds: counter
//	1      account  128    0       Counters
//	2      drop     0      0       Drop, in the wire encoding
//	2      drop     1      0       number of minted items: counter
//	2      drop     2      serial  owner (8 bytes), then an ItemLock, or a listing's price and optional end (8 bytes each); or a zero byte if burned
//	2      drop     3      0       number of entries of a raffle: counter
//	2      drop     4      entry   Entry
//	2      drop     5      0       number of settled entries: counter
//	2      drop     6      0       height of close_raffle: counter
//	2      drop     16     serial  the account and grant of the last listing by an account that has had a limited key
//	2      drop     17     serial  the end of the last extended auction that was settled before it: counter
//	2      drop     32     0       Pack
//	2      drop     33     0       number of openings: counter
//	2      drop     34     index   Opening
//	2      drop     35     height  Round
//	2      drop     36     0       the queue of rounds that are not drawn, and the drawn items of each edition
//	2      drop     37     0       time of close_raffle, under protocol.Rules6: counter
//	2      drop     64     0       Terms, if the drop has any
//	2      drop     65     account the byte 1 while it is on the allow list, and 0 after its removal
//	2      set      66     0       Set
//	2      drop     128    serial  Counters, from the first change after the mint
//	3      136 bits of a reference's hash  Payment
//	4      64 bits of a key's hash, 0, index  an account that got that key under rules version 5, or from 7 on: contract.MakeListElementKey
//	6      bucket   0      0       the keys of a development genesis: MakeKeyBucketKey
//	140    buyer    0      offer   Offer, until it is accepted or canceled
//	141    drop     0      serial  Auction, until it is settled
//	7      height   0      0       the signature of that height's seal, from the first reveal_packs
//	7      height   1      0       the time of that height, if it has an opening: counter
//	130    drop     0      creator the editions of a drop of packs that does not exist yet
//	150    136 bits of the hash of a sender and a reference  the byte 1, after a hold or a release
//	151    136 bits of the hash of an item and a time  the byte 1, if an auction with that end was settled before it
//	255    136 bits of a key's hash  the account to which that key is linked: counter, except for holderCounterKey
//	255    the same with the last bit inverted  OldHolder, or the byte 1 once the key has signed link_key
package market
