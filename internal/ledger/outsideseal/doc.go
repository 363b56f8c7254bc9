// Package outsideseal shows starting consensus nodes the seals that no restored disk holds (I18).
//
// If every member is restored from a copy of one moment, the disks equal those after a crash at that moment. Only gateways and
// archives can then reveal a later seal:
//
//   - Each executor and gateway with an archive keeps the latest seal in its head object, beside those of clones (Reporter).
//     An executor tells a consensus node those seals on request, or that it has not read the archive.
//   - A gateway is anonymous and dials in, so nobody can ask it or know that it is missing. While its seal stands still, it sends
//     that and its archive's seal to every consensus node. Those messages carry no epoch, because the seal key never changes and
//     a restored node may be in an earlier one. The Inbox of a consensus process verifies and keeps them.
//
// A seal's block does not pin the voids that later blocks decide, so each seal comes with the results that have them (evidence).
//
// A consensus node whose peers are not ordering waits until its Review finds each of those seals on the chain that it is about
// to resume. A clone's seals are valid too, so a quorum of operators can overrule a seal, each by a signed Rejection. A node that
// has resumed ignores all of this. journal/outside-seals.md has the argument.
//
// # Limits
//
// No consensus node may be Byzantine. A gateway dials only the members of its own epoch, and is awaited until 1.5 s after all but f
// executors have answered. A node that has just taken a snapshot knows only the voids of the blocks on its disk. An invalid seal
// delays a start only by its check.
//
// A start waits until all but f executors have read their archives or have none, because only an unread archive may tell a crash from a
// restore. An executor that has kept running is no substitute: it may have been paused or cut off since the backup.
//
// A process that ran the node before its epoch began makes no Review (Inbox.PredatesEpoch). That compares its clock with the time of the
// previous epoch's last block, so a restored node whose clock is earlier than that block, and which joins or switches binaries, hears only members.
//
// An archive keeps the latest seal of each of 4 ledgers, so rejecting a clone's seal does not reject the original's. It reveals nothing
// once 4 clones have written later seals. A clone that continues from the original's last archived seal replaces it, as the original would.
package outsideseal
