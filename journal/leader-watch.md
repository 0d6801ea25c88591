# The watch of a leader, and other limits of delivery

## Problem

0e0bb7a promises that the members depose a leader that passes a message over for about 6 s, or whose batches hold fewer than 128 messages and acks in 3 s while one is overdue.
Version 4's first watch was weaker, in ways that I found by reading it as a faulty leader. Each of the first five is a case of `TestNoMessageIsPassedOverForMuchMoreThan6Seconds`.

| A faulty leader could | Delay (from the code) |
|---|---|
| Release a range just before the timeout, which restarted the wait for the messages behind it | 11 s |
| Hold a message in its stream, and then park it | 12 s |
| Withhold a stream whose source backdated its headers, since such a provider counted as silent | Its term |
| Park a message while it consumed 512 others in each batch | Its term |
| Starve a relay with subscribers while any stream had 256 messages without an ack | Its term |
| Starve one of many chains, since each voter watched a single random one | Its term |
| Call a chain blocked through the active set of its own headers | Its term |

## Ranges and acks

A voter now records when its provider first offered each length and height, so every message has its own clock. A backlog is excused as in version 3: by a quota for every 3 s.
I also tried, on paper, to count each batch that lacks the source's share. A correct leader with a distant substitute builds many such batches between two deliveries, and would be deposed.

## Parked messages

A voter can expect only what every correct leader does, and a correct leader could starve a relay too: chains took a stream's room in an order that varied with the height, so payrolls could take all of it.
The leader therefore had to change first.

| Option | Verdict |
|---|---|
| The voter computes the least room of a correct leader | A faulty one spends that room on its own payrolls. |
| Parked messages take the room first, by age | A payroll through one relay delays every other relay by its 650,000 messages. |
| One message of each relay needs no room, in every batch | Up to 65 messages per relay and batch, so a backlog could grow without bound (estimated). |
| A budget of turns for the rotation | A correct leader can get any number of new senders ahead of a message, so a budget is either wrong or useless. |
| **Four batches a second give each chain its oldest message without room** | Chosen. It adds at most 520 messages/s per relay, and room is no longer an excuse for the oldest message. |

Those batches also take the rotation's next message. Otherwise the rotation would restart after the oldest sender four times a second, and never reach the distant ones.

The old watch took a batch full of arrivals as having no room for parked messages. That was wrong: the inbox has its own limit of 2,048. So only a batch that takes 512 of those is full now.

In the simulator, beside a flood of payrolls, a leader that starves an account or a relay is deposed after 5.5 to 6.0 s (measured, four seeds each). The old watch fails both tests.
Under 12 s of overload through a relay with subscribers, no correct leader is suspected (four seeds).

## What cannot be told from a correct leader

A correct leader leaves messages waiting behind older ones, so a faulty one can too. These are the cases in which voters see the same batches from both:

- **Full batches.** It takes the source's quota from a stream, or 512 parked messages in each batch. 0e0bb7a has the same known issue.
- **A stream without room.** Voters cannot know how fast a destination could consume, and the rule that protects other payers makes a relay's fan-out wait. The relay's oldest message still leaves within 5 s, and each next one within about 3 s more.
  Version 3 likewise excuses a paced channel.
- **A full stream** holds back the messages that would enter it, under any leader.

## A relay behind a backlog

After an outage, a relay with a subscriber in that partition had no room until the whole backlog had drained. Inputs with several messages now earn a quarter of each ack, and repay what they overdraw.
A backlog that such inputs have caused is in debt, so a flood of payrolls is limited as before. I first wanted a quarter of the current batch's ack, without an account. A payroll would then have started with every ack,
and a relay with subscribers behind two backlogs would have needed both acks in one batch.

## A relay in front of a full stream

Only the relay's own partition knew that its stream was full, so payers elsewhere filled the relay's inbox until it refused everybody. A header's congestion now lists the full streams, for one more byte in each ack.

## Records beside a gap

A node took a refused chain as the cause of any gap, and confirmed the other chains' records. With a bug in the rebuild as well, a quorum could certify a record without a message (the test reproduces the proposal).

| Option | Verdict |
|---|---|
| Tally each chain's messages during the rebuild, and compare | It misses a bug before the tally, which is the one that the test injects. |
| Confirm the chains whose manifest leaf shows an empty record | Most cold payers have an acknowledged message in their record, so few would pass. |
| **Confirm no record while any gap exists** | Chosen. Only the accumulator proves that nothing is missing. |

[The first review](version-4-review.md#options-for-the-incomplete-record) rejected this because of P4. But a gap is fetched from any member, usually with the first request. It lasts only if every reachable member has lost that chain and its log,
which is outside the fault model and stops the stream anyway.
