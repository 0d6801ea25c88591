# Budgets for API clients

## Problem

One client could stop payments with streams that it never read, idle connections, a gzip request, or a few 16 MB requests.
The limits were per message, and applied after decoding.

## Measurements

All measured with `go test ./test/access -run '^$' -bench . -benchtime 1x`: four validators with 2 cores, 1 GiB and 1,024 open files each, 1,000
verified payments/s, and the faulty client against two of them. It shares the honest client's address, and so its share, which is the worst
case. The watched chain has three blocks of 10,000 legs. The 32-core AMD EPYC machine was shared. Without a faulty client, p99 was 94 to 180 ms.

Each cell is the p99 in ms, then the peak resident size in MiB. 30,000 means that payments failed.

| Faulty client | Before (1 run) | Byte and count budgets | With history workers (3 runs) |
|---|---|---|---|
| 600 unread streams on one connection | 5,619; 1,278 | 537 to 1,114; 891 (7 runs) | 96 to 97; 194 |
| 1,100 unread streams, a connection each | 13,263; 951 | 650 to 1,772; 895 (7 runs) | 97 to 98; 216 |
| 1,100 idle connections | 30,000; 126 | 131; 119 | 104 to 108; 133 |
| Eight 16 KB gzip requests, repeated | 30,000; 4,598 | 168; 115 | 104 to 139; 148 |
| Eight 16 MB requests, repeated | 5,991; 4,291 | 132; 199 | 113 to 147; 219 |

The worst ratio to the same run's baseline in the last column is 1.4. Old and new did not alternate.

Worse runs: three more of the final code ran beside the "before" runs and a race-detector build. Four of their 15 cases exceeded 2x
(234, 266, 420 and 659 ms), one of them with only idle connections, so I attribute them to the machine. In one further run of the
middle column, a node's process was gone at the end. Its log was not kept, and it did not recur in 17 runs. Another suite then
showed a panic that probably explains it: a `SubmitStream` that ended during a send released its reservations twice. That is fixed and tested.

## Design

- **Shares.** A client may hold three quarters of what the others leave, and half with large messages. A fixed share per
  client would waste most of a node that has one gateway.
- **Charge a whole message from its length prefix.** Charging bytes as they arrive lets eight honest messages each hold
  a part and wait for the rest (reasoned, not built).
- **Count elements before decoding.** Two bytes can be a nested message of about 100, and four a leg of about 250 with its lookups (estimated).
- **No gzip.** Signatures do not compress, and a compressed length bounds nothing.
- **Timers instead of deadlines.** Setting an HTTP/2 deadline wakes the connection's goroutine, so a timer sets it only when it expires.

## Wrong guesses

I expected byte budgets and write deadlines to be enough for streams. But a response is charged only once it exists, and hundreds of admitted
streams built theirs at once, which took every core and filled the heap. Now a client reads and encodes history on a quarter of a validator's threads. Canonical reads
of the last four batches are exempt, because a verifying client makes one after each payment. Payment searches are bounded by a reservation
instead, so that a long one does not delay the client's other lookups; their CPU time is limited only by the request rate.

The benchmark first opened its streams one after another, so the workers slowed the faulty client itself. The last column opens them all at once;
the other two columns have the earlier, easier client.
