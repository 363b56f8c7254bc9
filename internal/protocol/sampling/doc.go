// Package sampling decides which verifiers check a chunk and how many must approve it (I9).
//
// The samples of a chunk are nested prefixes of one uniform permutation, and the chunk is approved
// when any prefix holds the approvals of its stage. Honest verifiers never approve a wrong chunk,
// so one passes only if some prefix holds that many faulty verifiers. The stages bound the
// probability of that event, for any message delay and any faulty set fixed before the draw.
//
// Stages and permutations are part of block validity: a change to either is a protocol change.
//
// # Stages
//
// These are the approvals that a chunk needs under Rules6, with 546 verifiers and 30 security bits. The last stage is f+1 of all
// verifiers. Earlier rules have other stages, which begin with 20 of 20.
//
//	verifiers of the prefix that do not approve    0   1   2   3   4   6  10  15
//	approvals                                     19  22  24  27  28  32  37  43
//	with a quarter demoted                        25  29  32  36  39  43  51  59
//	with 90 excluded and 91 demoted               15  17  19  21  22  24  28  32
//
// Demotion moves verifiers to the end of every permutation. Each block demotes at most f, so the set is fixed before the draw.
//
// Exclusion removes convicted verifiers from every stage, from Rules6 on and with up to 2,048 verifiers. Each lowers the f of the
// stages by one, down to half. More than f convictions end all exclusions.
//
// # Chunks and groups
//
// A block waits for its busiest verifier, so it is cut into equal chunks, one for each verifier if possible. A chunk has from half of
// the parameter chunk_transactions to twice as many. It has at most 128 resales or movements of escrow, so a block with many of
// those gets shorter chunks.
//
// With 546 verifiers, each chunk has a base sample of 26, and 21 consecutive chunks have disjoint samples. BLS signatures on one message
// can be added and checked as one. Disjoint samples therefore sign the same message, and a block usually costs a consensus node one
// or two checks. Each approval also has a tag, which shows that the verifier did the work. A wrong tag convicts it.
package sampling
