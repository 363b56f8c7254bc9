// Package load offers open-loop load to a development network through the public client, and
// measures the wait for verified answers.
//
// A trace or a built-in workload yields events in schedule order. They are signed on all cores
// shortly before they are due, sent when due regardless of earlier answers, and recorded in
// schedule order. The wait of an event runs from its scheduled time, so a late generator cannot hide
// a slow network, and it is infinite if the event is refused or unanswered.
//
// A Report holds one set of histograms for each second of the schedule. Summaries and timelines
// derive from reports alone, so the reports of several machines combine without loss.
//
// The generator keeps no keys. A genesis account signs with its development key, and all created
// accounts share one further development key. Unless a trace line has a public_key, create_account
// installs that shared key and rotate_key reinstalls the signer's key, so that later lines and
// later runs can still sign. Nonces count from a random start among 2^44 in each process, which
// separates runs and shards. With Players, each transaction has such a start of its own.
package load
