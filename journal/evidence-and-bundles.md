# Evidence outside the body, and bundles

## Evidence

A voter needs proof of each message that a batch consumes. Inside the body, the proofs would be hashed, synced,
archived and downloaded by every joiner. With 40 validators and 32 partitions they take 63,303 bytes for 93 payments,
whose blocks and acks take 323 bytes each (both measured). The log would be three times as large (estimated; that
variant was not built).

So evidence travels beside a fresh proposal and is then discarded. A prepared or certified batch needs none, because at
least f+1 honest members checked it. The leader is also free to choose the form of a proof without changing any hash,
which [source-certificates.md](source-certificates.md) relies on. The price is that one partition's history alone does
not prove its incoming messages: an auditor matches them against the source partition's history.

## Bundles

The leaves of `messages_root` are bundles of up to 256 messages and acks for one destination. One leaf per item would
add about 0.5 us of hashing per payment on every validator (estimated, not built), for a precision that first
deliveries never use. With bundles, encoding a body and computing all its roots takes 1.4 us per payment, and decoding
it with all roots 2.3 us (measured once: `go test ./internal/protocol -run none -bench Body -cpu 1`).

We overlooked that a retry of one message then repeats up to 255 others. [delivery-retries.md](delivery-retries.md)
has the effect and the fix.
