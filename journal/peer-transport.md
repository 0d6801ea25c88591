# Peer transport

**Problem.** Votes are small and frequent, snapshots are large, and a killed leader must be noticed in well
under 300 ms.

| Option | Cost of a small message, both ends | Source |
|---|---|---|
| gRPC unary call | 47 us | earlier measurement, taken from the project's planning figures |
| gRPC stream | 5.7 us | the same |
| Pipelined TLS frames | 0.35 us | the same |
| This transport, 128 B, 16 in flight | 2.5 to 2.6 us | measured |

With 1 MiB messages it carried 328 to 363 MB/s, with both ends in one process on 2 cores (measured, three runs
on a heavily shared machine: `go test ./internal/peer -run XXX -bench . -cpu 2`). The benchmark includes a
channel hand-off per message. It was not profiled, and the gain of batching TLS records into one system call
was not measured by itself.

## Choices that were reasoned, not measured

- **Both sides send on the newest connection.** One connection per direction is simpler, but it doubles the
  sockets, and a moved or restarted node would wait for each peer's redial before it got a fence answer.
  Simultaneous dials need no tie-break: both connections are read, and an unused one times out.
- **No heartbeat.** 1,280 nodes with 100 connections each would exchange about 250,000 messages per second at
  one ping a second (estimated). `TCP_USER_TIMEOUT` finds dead connections that carry data, and consensus has
  its own timers.
- **Duplicate keys need proof of overlap.** Two process identifiers for one key also appear after every power
  loss, because the old connection lingers. A ping to both separates the cases with no timing threshold.
