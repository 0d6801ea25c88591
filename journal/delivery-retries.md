# Delivery retries and leader changes

All figures are measured by `go test -v ./internal/delivery`: four members and two partitions on a virtual clock, with
20 ms batches. The first version is commit 35d9698. [Ordered retries](delivery-backlog.md) later replaced the outbox scans.

## Retries grew with the backlog

The first version sent every overdue message again each second, from the leader and one rotating member. A checkpoint
proof takes kilobytes per sender, so one stopped merchant could fill the inbox that its whole partition shares.

| Retry traffic, bytes/s | First version | With probes |
|---|---|---|
| One stopped recipient, 100 senders | 468,829 | 4,835 |
| One stopped recipient, 1,000 senders | 5,403,700 | 5,377 |
| Partition down, 100 channels | 401,369 | 76,534 |
| Partition down, 1,000 channels | 4,537,669 | 86,935 |

We rejected two options without building them. Exponential backoff delays recovery by as much as it saves. A byte
budget alone queues a healthy channel's retry behind the stalled ones; it remains only as an upper bound.

The choice: after a channel's first retry, a recipient gets one short probe per interval until it sends an ack. All
1,000 payments were credited and acknowledged 1.14 s after the recovery.

Our first probe limiter remembered an ack for two intervals. A pass over a large outbox took longer than that, so a
channel of 12,000 messages moved only 192 in 5 s. Now an ack counts until the next visit and a pass runs without
pausing. The same test takes 2.14 s.

## Retries caused work for healthy chains

A retried bundle repeats messages that were consumed long ago, and each duplicate emitted its ack again. With one of 50
recipients stopped for 10 s, the other 49 emitted 490 acks. A retry now names the messages that are really overdue, and
they emit 49. A leader also leaves out incoming acks that would remove nothing.

## Leader changes fell back to the retry timer

- A delivery could reach the next leader before it knew of its term. It was forwarded to the previous leader and stayed
  there. Now a node keeps what it forwards until the next leader change.
- Sources learned leaders only from their own validator's node for the destination. If that node was the failed leader,
  the source kept sending to it. Now the new leader's validator copies deliveries to itself for 3 s, and sources also
  learn leaders from certified headers.

In each case the payment is now credited and acknowledged 40 ms after the new leader is known.

## Safety bugs found in the same review

- The header of a batch that switches from epoch e to e+1 has epoch e and a new `epoch_start`. That renewed the grace
  period of e-1 for one batch, in which retired keys could have proved a forged credit.
- Under ZIP-215 anyone can sign for the all-zero key, which also means "no owner". Callers checked for it, and now the
  signature scheme rejects it too.
- The genesis certificate was accepted with any round and any votes.
