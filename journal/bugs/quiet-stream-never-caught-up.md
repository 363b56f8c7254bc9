# A quiet event stream never caught up

**Found by** a model tester.

**Symptom.** Behind a balancer that limits the lifetime of connections, the stream of a quiet account delivered nothing any more, in both clients.

**Cause.** Each connection began at the last event, and ended before the gateway had read the range since.

**Fix.** Once a connection has ended below the height that was sealed at its start, that URL continues from its own cursor. A rejection or a forgery drops that cursor, and a stale answer leaves it unchanged. Other URLs never get it.

**Failed attempt.** Always resuming from the URL's own cursor failed the scenario "censoring, TCP balancer": the honest gateway behind the URL no longer repaired an omission.
Dropping the cursor at a stale answer brought the bug back behind a balancer with a stale gateway, as a model tester suspected.

**Test.** The scenarios "short streams" and "short streams and cut off, HTTP balancer", against both clients.

**Cost.** A dishonest gateway that imitates a short connection can make an honest one behind the same URL skip events. It could already omit events by sending a later one.
