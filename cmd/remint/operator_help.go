package main

// The help texts of the operators' commands. The manual refers to them for these details.

const parameterLimitsHelp = `--work is at most 1,000,000, --block-interval-ms at most 10,000, and --security-bits at least 16.`

const genesisInitHelp = `Check every registration, and write roster.json and accounts.bin.

The accounts file is CSV with a header row. The IDs are 0 to N-1, and the keys are Ed25519.
A balance has only digits, so 1,000 and 1E+03 are refused. The delimiter is a comma, semicolon, tab or |.
Other columns, lines above the header and empty rows are ignored.
A node that builds the genesis state needs 32 bytes of memory for each account.

` + parameterLimitsHelp

const genesisCloseHelp = `Close the open round. The last one writes genesis.json.

A round needs a valid message from every consensus node, and contribute is safe to repeat. f is the largest
number below a third of those nodes.

  - If up to f nodes are absent or send invalid messages, close names them and refuses. After a deadline that
    all operators know, continue without them with --allow-absent.
  - An absent node can contribute to any later round, and join gives it its share.
  - A node that missed the complain round and was dealt a wrong value has no share, as contribute and join report.
    It cannot run, and counts against f. Start again to include it.
  - If more than f nodes are absent, wait, or start again without them.
  - If a closed round or the roster was replaced, start again, because no node signs a round twice.

To start again, run init in a new shared directory. A registration can be reused until its node has joined.
A dishonest coordinator cannot learn the key. It can abort the ceremony, or close a round without up to f correct nodes.`

const nodeHelp = `Run one node of any role, until SIGINT or SIGTERM. After a storage failure, it exits with status 1 and logs the cause last.
It logs to standard error, and drops lines if the reader is 1 MiB behind. GOMAXPROCS, GOGC and GOMEMLIMIT override the
limits that each role sets for itself. See docs/operations.md.

The fields of config.json follow. An unknown, repeated or contradictory one is an error.

  version, role, genesis_file, accounts_file, epoch  as keygen and join wrote them
  genesis_hash                        the only chain that the node accepts
  listen                              the address for peers or, on a gateway, for clients
  monitor_listen                      the private address of /metrics and the health checks
  tls_certificate_file, tls_key_file  make a gateway serve HTTPS
  client_memory_mib                   a gateway's memory for clients; half is for connections, at 40 KiB each
                                      (default: a quarter of the memory, up to 8,192)
  trusted_proxies                     a gateway takes the last address in X-Forwarded-For that is not in this list
  follower_listen, upstreams          how gateways follow each other
  partners                            an executor's workers, or a worker's executor
  state_cache_mib, retained_heights, archive, prefer_snapshot  see docs/storage.md

The node removes other users' access to keys.json. If that fails, it starts only if access is limited to the file's owner
and group. Both JSON files may be symbolic links or read-only, except that a consensus node writes keys.json after a
resharing. If it cannot, /servingz fails until you make the file and its directory writable, or copy share_key into
it from changes/*.share.`

const membershipProposeHelp = `Publish and approve a change, and print its ID. Convicted nodes leave too, and a later conviction
invalidates the proposal.

f is the largest number below a third of a role. A change is refused unless, in each role:

  - Every convicted node leaves, and at most f others leave or move.
  - At most f of the next members join or move, apart from the successors of convicted nodes.
    A role of up to 3 nodes grows by one. Among consensus nodes, both limits count only moves.
  - At least f+1 nodes stay at their address.
  - A role with 4 or more nodes keeps at least 4.
  - Addresses and keys are distinct, and a node key that has left does not return.

A change has at most 256 KiB, which is about 400 joining verifiers.
` + parameterLimitsHelp + `

An approved change waits in these cases:

  - More than f of a changed role's next members are unavailable, which show lists under "delayed". That counts
    the nodes that join, are down, are not serving or lack the binary. A consensus node only has to vote.
    A role that has already lost more than f nodes can replace them once their successors run.
  - A joining consensus node does not run, or another one lacks its new share. --absent excuses up to f members.
  - Fewer than f+1 executors have stored the change, which show counts as "copies".
  - Sealing is more than 1,024 heights behind.`

const membershipRegisterHelp = `Write a member's registration.json, for a new address, site, operator or contact.
Send it to a consensus operator, who passes it to propose --registration.

With a new --address, wait until the metric remint_epoch has risen. Then edit "listen" in config.json, and restart
the node at its new address. If the old address is already unreachable, move the node first.

The registration is valid only for the next epoch. On a node that has missed one, pass the proposal's --epoch and an --address.`

const stageHelp = `Copy the binary to remint.staged in each node's directory. It must first pass a trial, in which it loads the node's
configuration and keys, and runs the role briefly on a scratch network. The node may be running, and reports the binary's
versions to the consensus nodes. To undo a staging, delete remint.staged. See docs/membership.md.

At the activation, the node renames the file to remint.active, and executes it with the same process ID and arguments.

  - A node that is started with the old binary executes remint.active if that has a later version, and completes an
    interrupted switch. You may delete that file once you have installed the new binary.
  - A node needs a binary with the epoch's rules and exactly its peer protocol. Without one it signs nothing, /readyz
    names the versions, and remint_rules_unsupported is 1. It switches and catches up once you stage one.
  - If the activated binary crashes, stage a repaired one with the same versions, which replaces it at the next start.
    If the activated binary fails its trial, the node logs the reason and waits for a repaired one.`

const rejectSealHelp = `Run it while the consensus node waits. The network resumes without a restart once a quorum of operators has signed.
Rejecting a seal of this network loses its receipts. It does not undo an epoch change: to give one up, first stop
every node and delete the epoch's files in epochs/. See docs/operations.md.

The command signs with the node key and replaces seal-rejection.bin in the directory, so name all results at once.
Deleting that file withdraws the rejection.

  - Use --result if the clone has stopped. It rejects that seal at every start, and any other seal still counts.
    If the clone wrote to your archive, it may have replaced your seal there, so check first that no node was restored.
  - Use --all if a running clone or a dishonest gateway keeps showing new seals. It rejects the seals up to now at
    every start. That includes your own, so check first that no node was restored.
  - Use --unread-archives if the node waits for executors to have "reported the latest seal of their archive",
    the archives cannot be repaired, and no node was restored. An unreadable archive may hide a seal, so its executor
    counts like one that is down, and a start waits if there are more than f.`
