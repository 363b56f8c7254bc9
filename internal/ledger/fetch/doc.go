// Package fetch transfers objects from peers that are not trusted, over links of any speed. An object is a byte string with a
// Kind and a name, such as a part of a block or a page of the state. Any role can run a Fetcher and a Server.
//
// # Protocol
//
//	Request     to a server    an object and a byte range
//	Fragment    to a fetcher   up to 32 KiB of that range, with the object's size
//	Refusal     to a fetcher   the object is absent, or the server is busy
//	Probe       to a server    asks whether a transfer has been answered
//	ProbeReply  to a fetcher   follows all fragments of that transfer, on their connection
//
// A Job obtains one object. The caller lists the sources and verifies the data. A transfer is the job's request to one source.
// Its first range covers the expected size, so an ordinary object takes one round trip.
//
// No transfer times out. A late one only lets the job ask a further source too, and the first valid object ends the job. That
// hedge goes to a source that would have needed at most half the time. If the node's own link is the bottleneck, no source
// is that fast, and nothing is fetched twice. A range is requested again only once a ProbeReply has proved it lost.
//
// # Bounds
//
// Each source has one window of requested bytes, which all kinds share. A late source's window is twice what it delivers per second.
// Only its own replies change that, so a faulty source cannot take the share of another. Package selector ranks the sources.
//
// A window begins at 4 MiB, has at most 16 MiB and 48 transfers, and shrinks only after a transfer of over 1 s. A hedge waits at least
// 120 ms for a part, and 5 s for whole blocks. That doubles with each source that is delivering, up to 8 times. Whole blocks are not
// hedged while f+1 sources are delivering late.
//
// A Server applies a Quota to each kind, so that a slow archive or a gateway's clients delay no other kind.
package fetch
