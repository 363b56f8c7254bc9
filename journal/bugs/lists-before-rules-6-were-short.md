# Lists that a gateway could not give whole were silently short

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| An inventory at a height before rules version 6 lacked each item that was given away or sold later. | Losses have postings only beside a write of counters. | Each loss under earlier rules makes the account a party, so the gateway reads the chunks of its history. The limit of 1,024 chunks applies to those. |
| A drop's sales from before version 6 were missing, without an error. | Sales have postings under the same condition, and archived indexes cannot change. | If the drop had minted by then, the list ends with `failed_precondition`, which names the cause. |
| Honest gateways disagreed on `ListKeyAccounts`. | Events gave no row for `open_account`, and only a gateway that had seen a former holder listed it. | The index has that row, and the list has only the holders in the sealed state. An older index reads the keys from the state again. |
| A gateway that prunes gave no row of a history or of sales if the page reached one pruned event. | The error of a chunk discarded the page. | The page ends above that chunk, and the next one has the error. The lists of heights and decisions had the same mistake. |

**Tests.** Those in `gateway/older_lists_test.go`, and `index.TestConversionReadsTheKeysOfVersion4Again`. No test covers the list of decisions.

**Cost.** One more index row for each `open_account`. After the upgrade, a gateway answers `ListKeyAccounts` with `unavailable` until it has read the accounts once.
