# Replay protection: unordered nonces in bitmap words

## Problem

A client may submit one transaction through several clusters, and a faulty collector may order any
bytes again, so each transaction must execute at most once (I12). Batches of different clusters are
ordered in no particular order, one account may send thousands of transactions a second, and a
verifier sees only a state proof.

## Options (all reasoned; only the last was built)

| Option | Assessment |
|---|---|
| One sequence number per account | A transaction that overtakes its predecessor is skipped, and a lost one blocks the account |
| A sliding window per account | Constant state, but the window bounds a sender's transactions in flight, and a nonce that has left it cannot be proven unused |
| A set of transaction IDs, pruned at expiry | Each transaction inserts a random key, which adds a full path to the proof, and pruning needs deletions in the transition function |
| Bitmap words beside the account (chosen) | Any 64-bit nonce in any order; the word shares almost all of its proof with the account |

## Design

The key of a word is the account and `nonce / 256`. Its value is up to 32 bytes without trailing
zeros, so an account's first nonce takes one byte. The check and the update belong to admission,
outside the contract: a run never observes a word, so transactions of one sender do not conflict. A
failed transaction consumes its nonce and a skipped one does not. Words are never deleted, so the
absence of a bit at a sealed time past the expiry proves that a transaction will never execute.

## Evidence (measured)

- `BenchmarkEngine/hot-sender`, in which one account sends every transaction, has 1.000 contract runs
  per transaction, none after finalization, and no congested skip, in blocks of 1,250 and 10,000.
- `TestNonceIsUsedAtMostOnce` covers copies in one block and in a later one, and a different
  transaction with the nonce of a failed one. The seeded scenarios mix copies and colliding nonces.

## Cost

State grows without bound: one leaf per 256 consecutive nonces, or one per transaction for a sender
that scatters its nonces. Only the fee limits that. Clients should draw consecutive nonces.
[expiring-nonces.md](expiring-nonces.md) ends that growth.
