// Package backoffice mirrors the ledger into PostgreSQL, and sends webhooks from that mirror. docs/back-office.md is its manual.
//
// # State tables
//
// Each row is a function of proven state entries, which package market decodes, so no rule is implemented here. A row that
// depends on several entries, such as a listing that ends with a limited key, keeps them in the table records. A change of
// any of them derives the row again, so the order of the changes does not matter.
//
// A new index first loads a snapshot: range proofs of the latest state, at whatever height from base_height to
// ready_height a gateway has reached. The writes of those heights then bring all rows to ready_height. The heights up to
// base_height only fill the history tables. The writer follows new heights between pages, and applies their writes only to
// the keys that it has loaded.
//
// # Exactly once
//
// One transaction changes the state tables and the table progress, on the connection that holds an advisory lock. It
// fails unless progress still has the expected result ID. Other connections insert the history of the same heights and
// commit first. The views hide history above progress.height, and each new holder of the lock deletes it. If a former
// holder inserts it later, the primary key fails one of the two.
//
// Every read is tied to the committed height: all sessions of a writer are on one primary, a query that a pooler sends to
// a standby fails, and the transaction holds the lock on the row of progress while other sessions read for it.
//
// # Gaps
//
// A repairer beside the writer makes the history of the gaps and of progress.unchecked_heights equal their blocks, whenever
// a gateway has those. The heights to which it adds events become late_heights of each endpoint that has passed them.
package backoffice
