// Package collector turns the transactions of gateways into certified batches.
//
// # Messages
//
// A gateway sends a SubmitRequest. The collector drops the transactions that fail the stateless checks, puts the rest
// in a batch, and sends a BatchOffer to its cluster, itself included, and to all executors. Their AvailabilityVotes
// form a certificate, which a CertificateNotice carries to every consensus node. The gateway then gets a SubmitReply.
// If the votes do not arrive, it gets a SubmitRefusal, although an assembler may have certified the batch.
//
// The offer names assemblers: members of the cluster that are nearer to some consensus nodes than the author, by their
// RoundTripReports. Holders send each a copy of their votes, and it sends its own certificate to those nodes. They get
// it after one wide-area delay, and the author's after three.
//
// The leader sends an AnnouncementRequest. It gets a BatchAnnouncement one voting round before the
// last site is expected to have the certificate, and may then propose the batch. An author announces nothing
// while an earlier certificate is overdue.
//
// Executors charge the collector for each batch (package credit), so it charges the gateways. It accepts
// only the part of a request that the gateway can afford, and refunds it after the executors' BatchOutcomes.
//
// Each collector also answers the ClaimRequests by which gateways avoid copies (package claims).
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
// A silent assembler, or one that reports false round trips, leaves its nodes to wait for the author's certificate.
// One that falsely confirms its notices
// can fail a view that anticipates the batch, as a faulty author can, within the budget of package ordering.
//
// # Persisted state
//
// The held batches and the latest tip (package chaincopy). A restart discards the batches in certification, and gateways resubmit.
package collector
