# Floods of handshakes, and gateways for players

## Problem

With a new TLS connection for each of 25,000 transactions a second, the p99 was 1,670 ms. Six gateways ran out of CPU time ([player-cost](player-cost.md)).
Their handshakes also queued without a bound, so a saturated gateway made every player wait for seconds.

## Roofline

| For one player | µs | Source |
|---|---|---|
| X25519, two multiplications | 104 | `BenchmarkHandshakeCryptography`, median of three on an idle machine |
| ML-KEM-768 | 87 | The same |
| The ECDSA signature, with one P-256 certificate | 44 | The same |
| System calls | 130 | 12% of a profile on a busy machine |
| Screening, the state and the receipt | 110 | 10% of that profile |
| **Roofline** | **475** | |
| Measured with 8 cores, half idle | 1,220 to 1,260 | The table below |
| Measured in saturation | 865 to 1,250 | The same |

**The cost per player did not fall, and is about twice the roofline.** The profile is flat: the rest of the handshake takes 14%, the HTTP/2 loop 11%, the handler 9%,
allocation 13% (about 90 KiB) and stack growth 2%, and these overlap. Nearly all of it is inside packages tls and net/http, and I did not replace those.
Even at the roofline, 4,200 players a second would need two cores besides the two that apply the state. So the remedy is more gateways, each of which degrades safely.

## Options for a flood

1. **d3b75baa:** handshakes compute on half of the cores, rounded up.
2. **A bounded queue** (`fdfee69f`). From 1,024 waiters for each slot, an address above its share is closed before the key exchange.
3. **Behind the run queue** (`b403f29b`, chosen). A turn calls `runtime.Gosched` while it holds its slot. Every core has a slot, with 512 waiters.

I first thought that option 2 was enough. On one core it refused nothing: a slot is then free whenever a goroutine runs, so the backlog forms in Go's run queue, ahead of
the event loop. A turn that passes that queue with its slot leaves the others waiting at the semaphore, where they are counted, and makes handshakes slow down as the queue grows.
An earlier attempt yielded only after a wait for the slot, which on one core hardly ever happens. Yielding with half of the slots served 750 players a second
instead of 1,130, in one run on two busy cores, so it was dropped.

`bench/players.sh` ran for 4 to 6 s on an otherwise idle machine, three times in alternation. "Pooled" is a second client that sends 100 tx/s on lasting connections.
The host was contended in the first run of options 1 and 2, and in the second of option 3.

| Cores, players a second | Option | Players served a second | Players' p50 (ms) | Players' p99 (ms) | Pooled p99 (ms) |
|---|---|---|---|---|---|
| 8, 4,200 | 1 | All | 343, 332, 336 | 586, 386, 529 | 545, 368, 488 |
| | 2 | All | 329, 328, 326 | 427, 411, 399 | 377, 370, 389 |
| | 3 | All | 330, 350, 329 | 443, 438, 413 | 376, 417, 384 |
| 2, 4,000 | 1 | 1,952, 2,251, 2,157 | 3,281, 2,646, 2,906 | 5,243, 4,203, 4,547 | 438, 448, 459 |
| | 2 | 2,124, 2,189, 2,199 | 1,034, 885, 880 | Refused | 502, 440, 480 |
| | 3 | 2,368, 1,754, 2,147 | 826, refused, 904 | Refused | 419, 413, 433 |
| 1, 2,000 | 1 | 917, 1,106, 1,154 | 4,571, 4,121, 3,770 | Timeout, 5,509, 5,480 | 5,734, 5,702, 5,222 |
| | 2 | 356, 1,147, 1,108 | Timeout, 4,248, 4,489 | Timeout, 5,866, timeout | 7,541, 4,981, 4,809 |
| | 3 | 1,184, 774, 1,207 | 801, refused, 807 | Refused | 393, 404, 388 |

Options 2 and 3 also have the other changes since d3b75baa. A flood against 8 cores was not run, because one machine cannot generate it.

**The cost:** a burst of a few seconds above the capacity used to be served late, and is now partly refused. Clients try another gateway, but the generator's players never retry.

## More gateways

The scenario `players` uses followers too, and `bench/hosts.sh HP` gives network H 18 gateways. In one run on a busy machine, with simultaneous players, a gateway had a p50 of
318 ms and two of its followers 320. In the model of H, which has no TLS, 18 gateways gave a p99 of 459 and 496 ms with two seeds, and 6 gave 492 and 440. They cost 6% more CPU time.
The advice of 1,400 players a second for a gateway is reasoned: 1.8 cores for them and 1.8 for the state still fit a machine that loses 37% of its time, the worst that a gateway of H lost in a step.
