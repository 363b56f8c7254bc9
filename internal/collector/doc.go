// Package collector turns the transactions of gateways into certified batches.
//
// # Messages
//
// A gateway sends a SubmitRequest. The collector drops the transactions that fail the stateless
// checks, puts the rest in a batch, and answers with a SubmitReply at once. It sends a BatchOffer
// to its cluster, itself included, and to all executors. Their AvailabilityVotes form a certificate,
// which a CertificateNotice carries to every consensus node. If the votes do not arrive, a second
// SubmitReply refuses the request, and that attempt sends no certificate.
//
// An empty SubmitRequest is a probe. It is answered like any other, and opens the connections that
// an author needs. A collector that no gateway uses keeps only the two of its follower.
//
// Each collector also holds the batches of its cluster, as package availability describes.
//
// # Faults
//
// Gateways are untrusted, and any number of the cluster may be faulty (I1): a collector that cannot
// gather a certificate refuses, and the gateway uses another cluster. A SubmitReply promises nothing.
//
// # Persisted state
//
// Only the held batches. A restart discards the batches in certification, and gateways resubmit.
package collector
