# Airdrops

**Problem.** A creator gives one item to each of 100,000 players. A crash at any moment must neither skip a player nor give two items.

| Option | Result |
|---|---|
| `buy_drop` and `transfer_item` | Measured earlier: two operations for each player, in 23 s |
| A file of signed transactions | Reasoned: a sync before each batch, and a lost file or a second machine mints again |
| Skip the players who own an item | Reasoned: wrong for a player who has bought or sold one, and for a mint in flight |
| An idempotency key for each player | Reasoned: 100,000 permanent entries of state, and a search of the history for each repeated mint. A failed mint uses up the key. |
| **A nonce from the drop, the name, the player and an attempt** | Chosen |

The low 8 bits of the nonce are those of the account, so 256 neighbouring players share one entry. A run reads all nonces, and finds the receipts of
the used ones in one pass over the creator's history. Only a proven failure moves a player to its next attempt, so concurrent runs sign the same nonces.
The checks of the accounts and the supply, and a first mint that goes alone, keep a mistake from costing 100,000 fees.

Single runs on one machine whose 32 cores had a load of 130 to 290, so they show little more than the order of magnitude
(`go test ./test -run 'TestAirdrop$' -v -season-items 100000`, `remint devnet` and `sdk/benchmark/season.ts`):

| Run | Players | `--work` | Time |
|---|---|---|---|
| The wallet | 100,000 | 100 | 21, 30 and 41 s |
| The wallet | 100,000 | 5,000 | 67 and 72 s |
| The wallet with 32,768 mints in flight instead of 8,192, which was not kept | 100,000 | 100 | 27 and 30 s |
| The wallet again, with nothing to mint | 100,000 | | 8 and 13 s |
| The SDK | 20,000 | 100 | 168 s |
| The SDK again | 20,000 | | 8 s |

The operations have halved, but no run shows a gain in time. The SDK signs and verifies on one thread, so a large airdrop belongs to the wallet.
It first read each player's nonce, with seven proofs, and a repeated run for 4,000 players took 34 s. It now reads each word once.
