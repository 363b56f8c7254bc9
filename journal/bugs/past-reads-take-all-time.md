# Reads at a past height stalled all streams, and outlived their caller (B105)

**Found by** a model tester.

**Symptom.** One address with four reads of 1,024 past balances made every other stream lag without bound. With an archive, such reads used all cores for up to 50 s after their client had left.

**Cause.** Addresses shared the work slots by turns, and a turn could last seconds. `Read` ignored its context. Work that might wait for the archive gave up its slot after 1 s and
went on computing, so two more requests began every second.

**Fix.** `slotPool` shares time, by start-time fair queuing. Work of many steps calls `YieldWorkSlot` between them: reads of the history, the pages of lists, and event streams.
That call passes the slot on after 2 ms, and ends the work once its caller has left. The lease of 1 s now covers one step, so only work that hangs in the archive runs without a slot.
One spare slot of each class serves the first slice of an address's only request.

**Options that were only reasoned about.** Round-robin of short slices makes a stream wait for every other request at each height, 32 slices with 16 addresses.
A virtual clock with a fixed rate for each address stops favouring light addresses once many heavy ones each get less than that rate.

**Test.** `TestShortWorkWaitsForOneSliceOfLongWork`, `TestAddressesGetEqualTimeWhateverTheLengthOfTheirWork`, `TestComputingRemoteWorkStaysWithinItsSlotsAndEndsWithItsCaller`, `TestPastReadEndsWhenItsCallerLeaves`.

**Cost.** A paused read drops its decoded chunks. A page's 2 s include its pauses, so pages are shorter on a busy gateway. Long reads from a slow archive no longer overlap beyond the slots of their class.

**Later corrections.** [New addresses starved returning ones](new-addresses-starve-returning-ones.md), and [long reads still blocked others in two cases](paused-reads-block-lookups.md).
