# Address changes

## Problem

A registration had no epoch, and the manual said that the one from the launch serves for a resharing. After a move, that file
moved the node back to its old address. Moves also did not count against f, although a node is unreachable between the epoch
change and its restart. `198a0f1` accepts both proposals: `internal/tool/ceremony/testdata/format-1` holds them.

## Options for superseded registrations (reasoned only)

| Option | Result |
|---|---|
| Refuse an address that the node had before | A node could never return to an address, and an unused request would stay valid for ever. |
| Sign the previous address too | After A, B, A, the old request for B is valid again. |
| A sequence number in `Member` | Changes the genesis hash and the stored transitions. |
| Use a stale registration's encryption key, and ignore its address | A stored proposal would yield another change than the one approved, and an intended move could be dropped silently. |
| Sign the epoch that the move starts | Chosen. It needs no chain state. A node that was down across an epoch must pass `--epoch`. |

A registration without an epoch still moves a member that has never moved, because no move can have superseded it. Pending
files of `198a0f1` therefore keep working. Two requests for one epoch cannot be ordered, so a proposal with both is refused.

## Where the checks run

`OpenProposal` cannot refuse such proposals: a node with restored keys recovers its share from the last resharing's directory,
which may predate the rule. A check in `propose` alone is not enough either, because the shared directory is untrusted. So a
proposal opens with an `ApprovalErr`, which `verify` prints and on which `propose`, `contribute` and `approve` fail. The running
consensus node checks the fault bound again. Stored transitions were never subject to these bounds, so they verify unchanged.

## Cost

A role with fewer than 4 nodes has f=0, so its nodes can no longer move, as they already could not leave. A DNS name avoids that.
