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

One run each, with 100,000 players, on one machine whose 32 cores had a load of about 150
(`go test ./test -run 'TestAirdrop$' -v -season-items 100000`, and `sdk/benchmark/season.ts`):

| Run | Time |
|---|---|
| The wallet | 40.8 s |
| Repeated, with nothing to mint | 13.3 s |
| After three kills, with at least half minted | 14.8 s |
