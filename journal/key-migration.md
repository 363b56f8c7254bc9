# One account for each key

**Problem.** A sign-up had to know whether an unlinked key has an account. Keys from before rules version 5 were only in the gateways' index, so
dishonest gateways could [open a second account](bugs/dishonest-gateway-omits-key-account.md). Anybody can add another's key to an account, so strangers
could [lengthen its list of holders](bugs/long-holder-list-times-out.md). Asking every gateway [let one of them fail sign-ups](bugs/one-gateway-failed-sign-ups.md).

**Decision.** Under rules version 6, a key is linked by its own signature, or to an account that it alone controls. Nothing else affects its sign-up. A system step
migrates the older keys. The earlier journal said that the activation cannot do that, because each change must fit in a chunk. It need not fit in one chunk.

## What an old key becomes

The state does not show whether a key has ever signed. A player's second device and a key that a stranger has added look the same. These options were only reasoned about.

| Option for a key beside others | Result |
|---|---|
| Link it | A stranger captures the sign-up. |
| Ignore it | The player's second device opens a second account. |
| **Record the first holder, and whether there are more** | The key's holder confirms or declines, as before. That takes two reads, whatever strangers have done. |

So a stranger who held the key at the activation can still cause that one question. No design avoids both it and the second account. A sole key is linked, because anybody could
already give a key such an account with `open_account`. That account may have a past, if a stranger rotated its key to the victim's before the activation, but the stranger has no authority left.
After the activation `rotate_key` does not link, because there the key can sign. The price is that a program which omits `link_key` gets a second account where it used to get an error.
Linking at a key's first signature would not help, because a storefront signs a player in before that, and it would cost every transaction a lookup.

A stranger could add a key after the activation but ahead of the cursor. Such an operation therefore leaves a marker beside the account while the migration runs.

A model tester then found that a stranger's `open_account` or `create_account` linked an old key to a new, empty account, and so hid its older one.
`link_key` now leaves a marker, and a link to a newer account counts against an older one only with that. The migration replaces such a link if the key was alone in its old account.
Recording an old holder there too would have let the stranger force the question. The price is that declining takes `link_key` as well, and that a sign-up needs an upgraded gateway.

## The step

- **Once per block, not per chunk.** The first chunk starts from the parent's state, so the step can walk the trie in order, and one dry run finds the pages of the next steps.
- **The record of an old holder is the sibling of the link,** so one path proves both. In a table of its own it would have doubled the step's proof and the sign-up's.
- **An idle network has no chunks.** Consensus nodes split blocks without the state, so they cannot add one. Each gateway instead keeps one unpaid transaction in flight.
  By calculation that leaves it a debt of about 130 units at the collectors on a LAN, and 25 between regions. It was not measured on the reference network.
- **`create_account` needs a new host call.** Declaring the link as an ordinary input would have changed which transactions are `congested` under earlier rules.

| Verifying one chunk, 1 core, `--work 1000`, a million accounts (`BenchmarkMigrationStep`) | Time | Bytes |
|---|---|---|
| 128 transfers | 17.1 to 17.8 ms | 125 kB |
| The same with a step of 128 keys | 18.1 to 19.5 ms | 182 kB |
| One transaction with a step of 1,024 keys | 9.8 to 11.1 ms | 341 kB |

An idle small network of d3b75baa with a million accounts migrated its keys in about 100 s, and the audit passed. The following runs shared 32 cores with a load average of 120 to 190, so only their pairs compare.

| A drop of 1,500 tx/s, three runs of 10 s beside a network without a migration | p50, ms | p99, ms |
|---|---|---|
| Migrating | 332, 423, 337 | 595, 775, 977 |
| Not migrating | 298, 367, 318 | 542, 621, 777 |
| Migrating, with a state cache of only 64 MiB | 247, 673, 3,099 | 499, 1,123, 4,678 |
| Not migrating, with that cache | 211, 347, 724 | 351, 630, 1,808 |

Nothing was refused. With that cache, an executor read 1,543 pages under its lock for 388,000 keys, and 18,910 for 437,000 without the dry run. The links are at random keys, so they
cost a page each once the state exceeds the cache.

## The genesis

A production genesis links its keys in place of the lists of holders. Links would enlarge a development genesis by half, and push a drop on 6,000,000 accounts out of the default cache.
It has buckets of 8-byte postings instead, which are 1.6% more entries. The root of 6,000,000 accounts on 2 cores (`BenchmarkGenesisRoot`):

| Genesis | Version 5 | Version 6 |
|---|---|---|
| Development | 2.1 to 2.2 s | 2.4 to 2.5 s |
| Production | 4.9 to 5.3 s | 5.7 s |

## What stays

The gateways keep their index of keys. The clients of d3b75baa fail without `ListKeyAccounts`, and need true lists under rules version 5. New clients never call it. Under earlier rules they
refuse what they cannot prove. 3,000 concurrent sign-ups took 0.85 s in the new Go client and 1.9 s in the old one, once each.
