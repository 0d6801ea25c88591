"""Alters one item of a valid record at a time, and requires that the responsible check rejects it."""

import collections
import contextlib
import itertools

import checks
import listings
import reports
from formats import get_kind
from model import Ledger
from session import CHAIN_COUNT

Falsification = collections.namedtuple("Falsification", "name check candidates create_changes")


def list_falsifications(record):
    """Each falsification applies create_changes to the first of its candidates, which are dictionaries in record."""
    batches = list(itertools.chain(*record["batches"]))
    blocks = [block for batch in batches for block in batch["blocks"]]
    executed = [item for block in blocks for item in block["operations"]]
    results = [attempt["result"] for attempt in record["attempts"]]
    calls = [call for call in record["calls"] if "response" in call]
    chains = [call["response"]["chain"] for call in calls if call["method"] == "GetChain" and call["response"]["chain"]["batchHeight"]]
    reads = [call for call in reversed(calls) if "position" in call["response"] and not call["is_archive"]]

    def select_results(status):
        return (result for result in results if result.get("status") == f"STATUS_{status}")

    def select_responses(method):
        return (call["response"] for call in calls if call["method"] == method)

    def select_old_calls(method):
        """Return calls about chains of genesis to a validator that had confirmed any payment that they name."""
        confirmation_times_ms = {
            (attempt["key"], record["operations"][attempt["signature"]]["operation"]["id"]): attempt["end_ms"]
            for attempt in list(record["attempts"])
            if attempt["result"].get("batchHeight")
        }
        return (
            call
            for call in calls
            if call["method"] == method
            and call["request"].get("chain", 0) < CHAIN_COUNT
            and (
                method != "GetPayment"
                or confirmation_times_ms.get((call["key"], call["request"]["id"]), call["start_ms"]) < call["start_ms"]
            )
        )

    def select_held_outboxes():
        """Return the listings that have a message from within a hold of delivery."""
        return (
            call["response"]
            for call in calls
            for start_ms, end_ms in record["delivery_holds"]
            if call["method"] == "ListOutbox"
            and call["end_ms"] < end_ms
            and any(
                entry["batchHeight"] and entry["timestampMs"] > start_ms + checks.TIMESTAMP_TOLERANCE_MS
                for entry in call["response"]["entries"]
            )
        )

    def select_signers(kind):
        return (record["operations"][item["operation"]["signature"]] for item in executed if get_kind(item["operation"]) == kind)

    def has_two_messages_of_one_sender(block):
        return len(block["consumed"]) > 1 and block["consumed"][0]["sender"] == block["consumed"][1]["sender"]

    final_error = {"reason": "ERROR_REASON_EXPIRED", "effect": "ERROR_EFFECT_FINAL", "retryable": False}
    return [
        Falsification(*fields)
        for fields in (
            ("a certificate without a quorum", checks.check_certificates, batches, lambda batch: {"votes": batch["votes"][:2]}),
            ("a fork", checks.check_certificates, batches[1:], lambda batch: {"parentHash": batch["hash"]}),
            ("a lost message", checks.check_delivery, (block for block in blocks if block["consumed"]), lambda _: {"consumed": []}),
            (
                "a repeated message",
                checks.check_delivery,
                (block for block in blocks if block["consumed"]),
                lambda block: {"consumed": block["consumed"] * 2},
            ),
            (
                "two messages in the wrong order",
                checks.check_delivery,
                filter(has_two_messages_of_one_sender, blocks),
                lambda block: {"consumed": block["consumed"][1::-1] + block["consumed"][2:]},
            ),
            (
                "an operation that executes twice",
                checks.check_execution,
                (block for block in blocks if block["operations"]),
                lambda block: {"operations": block["operations"] * 2},
            ),
            *(
                (f"{kind} by another key", checks.check_execution, select_signers(kind), lambda _: {"signer": "00"})
                for kind in ("TRANSFER", "FREEZE", "CAPTURE_HOLD")
            ),
            *(
                (
                    f"an applied operation instead of {reason}",
                    checks.check_execution,
                    [item for item in executed if item["declineReason"] == reason],
                    lambda _: {"declineReason": ""},
                )
                for reason in ("insufficient_funds", "chain_frozen", "chain_closed", "repeated", "hold_exceeded")
            ),
            ("a declined operation that is sent", checks.check_results, select_results("DECLINED"), lambda _: {"status": "STATUS_SENT"}),
            ("a refund that is credited", checks.check_results, select_results("REFUNDED"), lambda _: {"status": "STATUS_CREDITED"}),
            (
                "a result in another block",
                checks.check_results,
                select_results("SENT"),
                lambda result: {"blockHeight": result["blockHeight"] + 1},
            ),
            (
                "an executed operation that has expired",
                checks.check_refusals,
                select_results("SENT"),
                lambda _: {"status": "STATUS_UNSPECIFIED", "error": final_error},
            ),
            ("a wrong balance", checks.check_reads, chains, lambda chain: {"balance": chain["balance"] + 1}),
            ("a wrong state hash", checks.check_reads, reversed(chains), lambda _: {"stateHash": "00"}),
            ("a missing hold", checks.check_reads, (chain for chain in chains if chain["holds"]), lambda _: {"holds": []}),
            (
                "an old answer that is not stale",
                checks.check_reads,
                (call for call in reads if not call["response"]["position"]["stale"]),
                lambda call: {"start_ms": call["start_ms"] + 60_000},
            ),
            (
                "a read below an earlier one",
                checks.check_monotonic_reads,
                (call["response"]["position"] for call in reads),
                lambda _: {"batchHeight": 1},
            ),
            *(
                (
                    f"a denial by {method}",
                    checks.check_denials,
                    select_old_calls(method),
                    lambda _, reason=reason: {"error": {"reason": reason}},
                )
                for method, reason in (("GetChain", "UNKNOWN_CHAIN"), ("GetRecord", "UNKNOWN_CHAIN"), ("GetPayment", "NOT_FOUND"))
            ),
            (
                "another block",
                checks.check_lookups,
                (response["block"] for response in select_responses("GetBlock")),
                lambda _: {"hash": "00"},
            ),
            (
                "a credit that is refunded",
                checks.check_lookups,
                (
                    item
                    for response in select_responses("WaitCredits")
                    for item in response["results"]
                    if item["status"] == "STATUS_CREDITED"
                ),
                lambda _: {"status": "STATUS_REFUNDED"},
            ),
            ("answers during a stop", checks.check_fail_stop, record["outages"], lambda _: {"start_ms": 0}),
            (
                "a watch that omits a block",
                checks.check_watches,
                (update for watch in record["watches"] for update in watch["updates"] if update["blocks"]),
                lambda _: {"blocks": []},
            ),
            (
                "a statement that omits a row",
                checks.check_lookups,
                (item for items in select_responses("StreamStatement") for item in items if item["rows"]),
                lambda response: {"rows": response["rows"][1:]},
            ),
            (
                "an outbox with a message that was never sent",
                listings.check_outboxes,
                (entry["message"] for response in select_responses("ListOutbox") for entry in response["entries"]),
                lambda message: {"amount": message["amount"] + 1},
            ),
            (
                "an outbox without its undelivered messages",
                listings.check_outboxes,
                select_held_outboxes(),
                lambda _: {"entries": [], "hasMore": False},
            ),
            (
                "a lost record",
                listings.check_records,
                (response for response in select_responses("ListRecords") if response["records"]),
                lambda _: {"records": {}},
            ),
            (
                "a statement that omits an event",
                listings.check_events,
                (item for items in select_responses("StreamStatement") for item in items if item.get("events")),
                lambda response: {"events": response["events"][1:]},
            ),
            (
                "a final error that is retryable",
                listings.check_errors,
                (result["error"] for result in results if checks.get_reason(result) == "CONFLICT"),
                lambda _: {"retryable": True},
            ),
            (
                "a payment in another batch",
                checks.check_lookups,
                (response["payment"] for response in select_responses("GetPayment")),
                lambda payment: {"batchHeight": payment["batchHeight"] + 1},
            ),
        )
    ]


def list_report_falsifications(record):
    """The reports exist only after the load has ended."""
    return [
        Falsification(name, reports.check_reports, candidates, create_changes)
        for name, candidates, create_changes in (
            ("a receipt without its credit", (receipt["legs"][0] for receipt in record["receipts"]), lambda _: {"status": "sent"}),
            ("a closing that omits a chain", record["closings"], lambda closing: {"balances": closing["balances"][1:]}),
            ("an archive with another batch", record["verified_batches"], lambda _: {"header_hash": "00"}),
        )
    ]


@contextlib.contextmanager
def apply_changes(item, changes):
    original = dict(item)
    item.update(changes)
    yield
    item.clear()
    item.update(original)


def has_all_candidates(record):
    return all(next(iter(falsification.candidates), None) for falsification in list_falsifications(record))


def find_undetected_falsifications(record, ledger, counts):
    for name, check, candidates, create_changes in list_falsifications(record) + list_report_falsifications(record):
        item = next(iter(candidates), None)
        if item is None:
            yield f"the record has nothing to alter into {name}"
        else:
            counts["applied"] += 1
            with apply_changes(item, create_changes(item)):
                altered_ledger = Ledger(record) if check in (checks.check_execution, checks.check_delivery) else ledger
                is_detected = any(check(record, altered_ledger, collections.Counter()))
            if not is_detected:
                yield f"{check.__name__} accepts {name}"
