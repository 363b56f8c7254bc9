// Package protocol defines what roles agree on: the genesis file, the signed and hashed values,
// the rules that make each value valid, and the messages between roles. docs/architecture.md
// describes how they fit together.
//
// Message types are numbered by owner: 1-63 this package, 64-95 ordering, 96-127 sealing,
// 128-143 workers, 144-159 replica synchronization, 160-175 epochs and membership.
package protocol
