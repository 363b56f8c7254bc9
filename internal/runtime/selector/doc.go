// Package selector chooses among peers that can all serve a request, by speed and recent failures.
//
// A Selector keeps a latency average, a count of outstanding requests and an ejection for each peer. A
// HedgeBudget bounds the requests that are repeated at a second peer. Neither does I/O, reads a clock or draws
// random numbers, so a simulation stays deterministic. Neither is safe for concurrent use.
//
// A caller brackets each request with StartRequest and FinishRequest, passes the time of each answer to
// RecordLatency, and calls Eject when a request fails or outlasts GetTimeout.
//
// Peers rank by their average latency times their open requests. A request is late after the average plus four deviations.
// An ejection ranks the peer last, each time for twice as long. The callers choose these durations and further bounds:
//
//	client     a gateway     0.5 to 8 s   20 trial copies per second
//	routing    an author     1 to 16 s    hedges add at most 10%
//	collector  an assembler  0.5 to 16 s  the author sends the certificate too
//	fetch      a source      1 to 16 s    each is asked once before any is asked twice
//	replica    a stream      4 to 32 s    no stream while over f are ejected, or a fetch is late
//	upstream   an upstream   4 to 256 s   ejected if a consensus node is 12 heights ahead, or data is missing for 2 s
package selector
