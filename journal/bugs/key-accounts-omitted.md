# An honest gateway omitted the account of a key

**Found by** independent model testers.

**Symptom.** `FindOrOpenAccount` opened a second account for a key that already had one: for a genesis key, for a key added before the
gateway's release knew `ListKeyAccounts`, and on a gateway without old heights.

**Cause.** The rows from keys to accounts came only from the events that the gateway had indexed, and nothing recorded which those were.

**Fix.** The index reads the keys of all accounts from the sealed state, in pages between its flushes: at its first start, after the
upgrade, and whenever it passes over heights. Events keep the rows current. Until the scan ends, `ListKeyAccounts` is `unavailable`
and the gateway is not ready. The state does not show which accounts `open_account` made, so the list now omits the account to which the
key is linked. Otherwise concurrent calls would take that one for an unlinked account. Recording the indexed heights and failing on
a gap was rejected, because a gateway without old heights could then never open an account.

**Tests.** `TestKeysOfTheGenesisAndOfMissingHeightsAreListed`, `TestKeysAreReadFromTheStateAfterAnUpgradeAndASnapshot`
and `TestKeyScanLosesNoBufferedKeyAtARestart`.

**Cost.** 12 bytes for each account, and a scan of the accounts' state in those three cases. Storing 6 million keys took 7 s of CPU
as hashed postings, without the reading of the state. The first version, with one row for each account, took 62 s. Each was measured once, on a busy machine.
