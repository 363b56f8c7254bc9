// Package simplex agrees on a chain of blocks with the Simplex protocol.
//
// There are n nodes, of which at most f may be faulty, and a quorum is q = n-f. Safety does not
// depend on timing.
//
// # Views
//
// Each view has one leader, which sends a Proposal. Nodes send Votes to all others, and each node
// aggregates q equal ballots into a certificate by itself.
//
//   - A node is in the lowest view above its highest notarization that has no nullification.
//   - It signs Notarize at most once in a view, up to L = lookahead views ahead of its own. The block must be
//     valid, its parent must be notarized or have the node's own Notarize vote, and every view between the two
//     must be nullified. The block's time must be at most ClockSkewMs ahead of the node's clock. Block times
//     increase by at least BlockIntervalMs, and proposalAges rejects a backdated one. Its bound follows the ages of f+1 leaders'
//     proposals, so a sudden delay of over 6 s costs f+1 leaders before the argument under Progress applies.
//   - A block with f+1 Notarize votes is attested: an honest node has verified it. A node fetches such a block if
//     it has no proposal in that view, and needs none of its batch certificates.
//   - It signs Finalize for a notarized block whose ancestors it has, and Nullify up to L views ahead, but never both in one view.
//   - A finalization makes its block and the ancestors final.
//
// # Safety
//
// With t <= f faulty nodes, call a block endorsed if q-t honest nodes have signed Notarize for it. A notarized
// block is endorsed, and a view has at most one endorsed block. The parent of an endorsed block is endorsed
// too: one of those nodes had its notarization, or all of them voted for it.
//
// The synced Finalize votes of q-f honest nodes for a block B exclude the nullification of its view, even if no
// finalization ever forms. An endorsed block of a later view therefore has a parent in B's view, which is B, or
// in a later one. By induction it descends from B. Nothing here depends on who leads a view.
//
// # Pipelining
//
// A leader proposes one block interval after its parent, without waiting for votes, so several views are pending
// at once. Such a proposal is optimistic. If a view fails, its optimistic descendants are nullified in the same
// round, also after a restart, and their leaders are not blamed.
// After maxOptimisticViews views without a finalization, leaders extend
// only notarized blocks, as in the published protocol.
//
// # Leaders
//
// One node leads for a term, which lasts until it is replaced or its period of up to 256 views ends. LeaderSchedule orders
// the candidates of each period. Every Votes message has the sender's term and the term that it requests, and a node follows the
// highest term that a quorum requests or f+1 nodes are in. A change needs no certificate, so a successor can take the view of a
// silent leader. Faulty nodes' requests cause no change, and cannot go beyond an honest one.
//
// A node rejects a leader under which no block is finalized for two view timeouts. That rule has no exception, and the others
// only save time. The node requests the next term whose leader has the best health, also if the present one:
//
//   - is late with a proposal, or its proposal is invalid, splits the votes or times out;
//   - leaves work unordered that this node would propose and has sent to it, gets no finalization, or omits a seal that a node claims;
//   - has a notarized block that this node lacks while work waits;
//   - has resigned, which a leader does when it becomes slow, and which is final for its term;
//   - has not proposed yet, and lacks the best health. The first candidates of a period are judged before it begins. Once in
//     1,024 views, a slow or remote one gets a block, so that every honest node leads.
//
// Meanwhile it votes for a new proposal of that leader only once the block is attested or a round trip has passed, so a quorum is
// left for the successor's proposal in the same view. It withdraws such a request at the leader's next notarization. A node's health is, from worst to best: absent (disconnected
// or silent); penalized, as one of the last f leaders that were replaced; lagging; slow or remote, by its own claims; or good.
// So nodes that fail together cost one timeout, and a returning node leads only once its votes are in time. Claims are unproven, so
// only absence counts from term n on, and while a finalization is overdue. A faulty leader that avoids its replacement delays a batch
// by about two round trips. While more batches wait than fit the window, it chooses among them, until its period ends.
//
// With a block interval of 50 ms, a proposal is late after 60 ms, and a batch is left unordered after two round trips plus 160 ms.
// The slow nodes are the f slowest to sign and sync a vote. Between distant regions, all but the f+1 or more with the lowest round trips
// are remote. A period has 4 views for each node, from 48 to 256. A view times out after 250 ms and four voting rounds.
// Repeated timeouts grow by half, but by no more than a quarter of the time since the last finalization, and up to a minute.
// The quarter does not apply up to 8 measured rounds, each of which is the node's latest sync of a vote plus the round trip to its nearest quorum.
//
// A node signs Nullify without waiting for the view's timeout:
//
//   - after an invalid or conflicting proposal, or Notarize votes for other blocks that leave no quorum;
//   - if the leader falls silent, in a view that has from 1 to f Notarize votes;
//   - after f+1 Nullify votes. Before its own Notarize vote, f+1-a suffice with a nodes absent or abstaining, because they exclude a
//     finalization, and one in the L views after a timeout. So does the leader's in a view without a proposal, after any failure;
//   - if f+1 nodes say that they abstain from Notarize. For maxViewsPerTimeout views after a timeout,
//     disconnected and rejoining nodes may be all but one of those.
//
// The timeouts grow only if proposals turn out to be late, or more than f views and leaders time out. They and the penalties start
// again when a restarted node ends the absence of a quorum. When a quorum is connected again after a partition, the backoff falls to a second,
// or to those 8 rounds.
//
// # Progress
//
// Let q honest nodes be connected, with delays below their timeouts and clocks within ClockSkewMs. Let T be the view timeout before any backoff,
// or 8 measured rounds if that is more. No leader can raise T beyond a constant and a multiple of the honest nodes' round trips and syncs.
// Whatever the other nodes send:
//
//  1. Every view ends. An honest node gets its notarization, or all of them time out and sign Nullify. A node that stays behind or is
//     locked requests certificates separately for each reason, and of random peers, so no false claim hides a request.
//  2. Every leader without a finalization is replaced. Each honest node rejects it after two view timeouts, and keeps that request through
//     notarizations and changes of its term. Those requests are a quorum. If only some nodes get the finalizations, either f+1 hold them and
//     the others fetch them, or f+1 request a successor. A finalization then does not count, so the rest reject the leader too.
//  3. An honest leader follows. After 2T without a finalization, a node requests the present candidates in turn, whatever they claim. At
//     most f in a row are faulty. A new period starts that order again, but at most 2f periods in a row begin with a faulty node.
//  4. A replaced leader leaves only the votes that honest nodes have signed, and those are at most L views ahead. Its other proposals
//     are released. Each of those views is notarized or nullified without a timeout, except a first one with split Notarize votes. That
//     timeout ends the others too, because they are its orphans. The successor may be blamed for these views, but the next one continues
//     where it stopped, with longer timeouts. Only another faulty leader can add to them.
//  5. Beyond those views, an honest leader's block is finalized. Each reason to sign Nullify or to blame it early needs the vote or the absence
//     of an honest node, or a timeout. After maxOptimisticViews, its proposals depend on no pending view.
//
// A leader thus costs at most 2T, one round trip, and half of the time that the stall has already lasted. So k failed leaders in a row delay a
// finalization by about 4T(1.5^k-1) at most, and by no more than two minutes each. By steps 3 and 4, k is a run of faulty candidates in a
// random order, and the few honest ones that end their views. That last count is argued, not proven, so TestProgressIsBoundedWithRandomNodes and
// system.TestRandomLeaderSeeds assert the result: no gap above 20 s with up to 10 nodes, of which f choose their messages at random.
//
// # Messages
//
// A node computes its signatures for a proposal in advance. One counts as signed only when its ballot is cast,
// since it never leaves memory otherwise. A synced Finalize vote may wait for the next vote, to share its message.
//
// In a large site, a node gets new Notarize and Finalize votes through combiners (package relay), which pass them on as soon as
// they hold a quorum. That changes no rule, because a combiner can only lose or delay a vote. Nullify votes and repeats are sent directly.
//
// Certificates are not relayed. Each Votes message names the sender's view and is repeated while a view lasts, and a
// node that stays behind requests the certificates. It fetches missing blocks by ID, and finalized history in
// bounded runs. A run also supplies a missing block and its ancestors before its finalization is confirmed.
//
// # Clones
//
// A clone of the network has all keys, so a valid certificate from one peer may be another ledger's. Safety therefore rests only on
// what nodes say over their own connections. A node holds a ballot if it has its certificate, or a finalized chain that implies it.
// It supports one that it holds or has cast. For a certificate that it has not aggregated, the sender and the received votes
// count, and a supportRequest asks for the rest.
//
//   - A nullification or a finalization needs q supporters or f+1 holders. By induction, q-f honest nodes of this ledger have then
//     cast its ballot, so no view has both.
//   - A notarization needs only f+1 supporters, because one holder that has signed Finalize can otherwise not leave the view with
//     the others. An honest node has then voted for the block, but only a clone may have notarized it.
//   - A Finalize vote is a lock. The node signs Finalize only in a branch that has its highest finalization, and the block of each
//     lock whose view has no nullification. Any two finalizations have an honest voter in common, so they are of one chain.
//
// Without a clone, each lock is released. The q-f honest voters of a block that skips a view hold its nullification. A nullification
// with at most f honest holders may never spread, but then an honest node is locked in its view, and that notarization does
// (getSkipDelay). A later finalization replaces one that does not spread. A run that does not extend the tip is refused.
//
// A rejoin reply counts only once its new certificates have f+1 supporters. Until then it equals a delayed one, so the rules below are
// unchanged. The node keeps only those that pass the rules above: the supporters of any other still remember their votes.
// Restored nodes have forgotten theirs. If more than f others reply that they are not current, a waiting reply may thus be the only
// evidence of a restore, or a clone's. The node adopts none of its certificates, but waits, and treats its disk as old if they have a
// signature that it lacks. It ignores a node whose sealed blocks contradict its own (anchor), and fails if those of more than f nodes are
// also later than its tip. Only if Config.IntactNodeCount states that more than f disks are lost does one sender suffice, until the node is ready.
//
// # Persisted state
//
// The store holds the highest finalization; the certificates and own votes of later views; the
// unfinalized blocks that the node voted for, with their ancestors; the rejoin record; and the launch
// vote and a recent vote of each peer. A vote is sent after a sync that also covers all earlier writes.
//
// # Rejoin (I4)
//
// On every start a node sends a fresh nonce to all others, and signs nothing until the rule below
// lets it. Each reply holds the responder's highest certificate, notarization and finalization, the
// requester's highest vote of each kind, and whether the responder is informed, that is, has a rejoin record. A
// valid vote or certificate that has the node's signature in an open view, but is not on its disk,
// shows that the disk is old. The node then deletes its record, which makes the disk count as empty.
// MarkDiskLost does the same for a node that finds by itself that a store has lost writes.
//
// A node with a synced record adds a launch vote to its requests, which each responder syncs before it
// replies and returns ever after. So q-1 nodes hold that vote before the node signs any other in a new
// network or epoch, and an empty disk is detected even if no certificate has formed. Those nodes share
// at least f with any q-1 responders, so detection needs the lost disk to be one of at most f faults.
//
//   - Intact disk: it resumes after q-1 informed replies. Nodes reply during their own rejoin, so this
//     succeeds with f others silent or with all restarting at once.
//   - Empty disk, and no reply shows a certificate or a vote of the node: the network is new, unless a
//     copy of the chain shows otherwise. After q-1 replies it syncs a record and starts again as with an intact
//     disk, but waits up to launchTimeout for all nodes to be informed, so that nodes which start together need
//     not abstain. With IsLaunchForbidden, it waits for a certificate or a copy instead.
//   - Empty disk of a joiner, and q-1 nodes that have kept their disks in this epoch hold no vote of it: this
//     is its first start, however late. It continues as in a new network. With IsFirstStart any q-1 replies suffice,
//     so that late joiners do not wait for each other.
//   - Any other empty disk: it waits for q informed replies from other nodes, and records the view C
//     of the highest certificate. It then abstains from Nullify through view C+L+1, and from
//     Notarize and Finalize through C+2L+2.
//
// The bounds hold because any certificate formed before the start shares an honest signer with the q
// responders, and a signer in view v holds a certificate of at least v-1-L. So no view above C+L+1 had a
// certificate, and the node signed Finalize in none. It was in view C+L+2 at most, and signed Notarize or
// Nullify in none above C+2L+2. Each abstention excludes the votes that would conflict with these.
//
// A node counts against f while it waits or abstains, which includes a node of the genesis that
// first starts after the network did. So does a rollback that no responder can reveal.
//
// # Restored disks (I18)
//
// Nodes that were restored together cannot reveal each other. So a rejoin also needs one of these:
//
//   - q-1 responders are current: their processes have finished a rejoin, and so were not restored since.
//     Every quorum includes one of them. This is the case in an ordinary restart.
//   - All but f executors and some collectors have reported their highest finalization (package chaincopy),
//     and a responder has a certificate of that view or a later one. A finalization with a signature that the
//     disk lacks shows that the disk is old. The node then adopts the executors' finalization, which closes
//     the view of every sealed block. It does not reply as informed before it has those reports. The executors
//     may have been restored too, so all but f verifiers must also have reported the latest block that they
//     know. The node adopts a responder's notarization in that block's view or a later one, and waits if there is none.
//
// All of those may have been restored. So unless more than f responders have seen a block finalized since their own rejoins,
// the node also waits while a gateway or an archive has a seal that the chain lacks (package outsideseal).
//
// In every case the node is ready only once its tip has reached the view of the highest notarization. Its chain then
// has every block and void that an earlier seal depends on.
//
// # More than f lost disks
//
// Fewer than q nodes are then informed, and view C+1 can get no certificate, so ordering halts. With
// Config.IntactNodeCount = m, a node with an empty disk waits for only m informed replies, and signs Nullify
// in a view through C+L+1 once m others have. Any quorum includes m-f of those m nodes. If one of these is
// honest, C still bounds the certificates, and a view that they nullify has no finalization. Such a node
// never takes the network to be new. It accepts a finalization that only the executors have, and fetches the
// blocks from them. With m <= f they are the only evidence, so it waits for all of them. If more than f of those may be
// restored, none may know that the epoch has ended, so it also needs Config.IsLatestEpoch.
//
// # Components
//
// Engine holds the rules and calls the components, which never reference it. viewTable holds the open
// views, blockStore the unfinalized blocks, and peerTable the latest votes of the others. rejoiner
// determines the forgotten votes, localVoter is the only source of new ones, fetcher obtains missing
// certificates and blocks, confirmer withholds those that may be a clone's, healthTracker rates the nodes, elector
// chooses the leader, and pacemaker computes the timeouts.
package simplex
