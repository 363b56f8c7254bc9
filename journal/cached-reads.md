# Reads through an HTTP cache

## Problem

Many players read the same drop, each in a request of its own. Every read was a `POST`, which no cache keeps.

## Options

| Option | Result |
|---|---|
| Keep each proof in the gateway until the next seal | Profiled. Proving is 5% of the gateway's CPU time under such reads, and HTTP most of the rest. |
| Ask for the latest height, and then read at it | Reasoned. Every answer is immutable, but each read takes two round trips. |
| Keep a latest answer for 1 s | Reasoned. A client that has seen a later height must reject it, which is the usual case after a purchase. |
| **The same, with the client's least height in the URL** (chosen) | Any answer that the gateway marks as cacheable is acceptable to every client that sends this URL. Clients that got one answer share their next URL. |

The lifetimes are in `s-maxage`, so a browser without a shared cache in its path never gets an older answer than before. The seal in the answer still decides its freshness.
A false answer in a cache fails verification, and the retry is a `POST`. Clients use `GET` only for one popular record: a batch would never repeat, and an
account read from a cache could miss a write by the same player's other client.

## Measurements

A follower at 1,000 tx/s on a busy machine, without TLS, **twice** for 10 s. CPU time excludes that of the idle follower. The single reads asked for one key over HTTP/1.1, and were not verified.

| Reads | Offered per second | CPU time of a read | Reads per second and core |
|---|---|---|---|
| One per request, from the gateway | 3,000 | 235, 220 µs | 4,400 |
| One per request, through nginx | 3,000 | 43, 47 µs in nginx, and under 3 µs in the gateway | 22,000 |
| Batched and verified by the Go client, of 50,000 accounts | 40,000 | 7.3, 8.4 µs | 127,000 |

nginx passed 96 and 51 of 30,000 requests on. Its lock wakes waiting requests only every 500 ms, so the configuration ends that wait after 20 ms.
The p99 was 46 and 24 ms through nginx, and 18 and 33 ms without it, which is the machine's noise. These rates are extrapolated from CPU time, and not limits that were reached.
