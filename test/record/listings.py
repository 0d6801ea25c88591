"""Checks of outboxes, records and statement events, and of the error table of docs/reference/api.md."""

import collections

from checks import TIMESTAMP_TOLERANCE_MS, get_reason, has_status, list_calls
from formats import get_kind
from model import convert_message
from session import OUTCOME_RETENTION_SECONDS

RETRYABLE_REASONS = ("OVERLOADED", "BACKPRESSURE", "RATE_LIMITED", "NOT_HOSTED", "NOT_READY", "STOPPED", "CHAIN_REFUSED", "UNAVAILABLE")
FINAL_REASONS = ("EXPIRED", "HOLD_NOT_OPEN", "CONFLICT")
EVENT_KINDS = {
    "FREEZE": "FROZEN",
    "UNFREEZE": "UNFROZEN",
    "RECOVER_OWNER": "RECOVERY_STARTED",
    "CANCEL_RECOVERY": "RECOVERY_CANCELLED",
    "CLOSE_CHAIN": "CLOSED",
    "CREATE_HOLD": "HOLD_CREATED",
    "CAPTURE_HOLD": "HOLD_CAPTURED",
    "VOID_HOLD": "HOLD_VOIDED",
}


def list_answered_calls(record, method):
    return [call for call in list_calls(record, method) if "response" in call]


def check_outboxes(record, ledger, counts):
    """An outbox has only messages that its chain has sent. While delivery is held it has all of those, also after a restore."""
    for call in list_answered_calls(record, "ListOutbox"):
        chain, response = call["request"]["chain"], call["response"]
        batches = record["batches"][ledger.get_partition(chain)]
        hold_start_ms = next((start_ms for start_ms, end_ms in record["delivery_holds"] if start_ms < call["end_ms"] < end_ms), None)
        sent, held = set(), set()
        for batch_height, block in ledger.blocks[chain]:
            if batch_height <= response["position"]["batchHeight"]:
                messages = {(block["height"], message["sequence"], convert_message(message)) for message in block["outgoing"]}
                sent |= messages
                if hold_start_ms and batches[batch_height - 1]["timestampMs"] > hold_start_ms + TIMESTAMP_TOLERANCE_MS:
                    held |= messages
        listed = {(entry["blockHeight"], entry["message"]["sequence"], convert_message(entry["message"])) for entry in response["entries"]}
        counts["messages"] += len(listed)
        counts["held messages"] += len(held)
        if listed - sent:
            yield f"chain {chain} has not sent {listed - sent}: {call}"
        if held - listed and not response["hasMore"]:
            yield f"the outbox lacks the undelivered messages {held - listed}: {call}"


def check_records(record, ledger, counts):
    """Every node lists the records that the blocks have written, and the same records of genesis."""
    genesis_digests = {}
    for call in list_answered_calls(record, "ListRecords"):
        chain, response = call["request"]["chain"], call["response"]
        expected = {key: value for key, value in ledger.get_state(chain, response["position"]["batchHeight"]).records.items() if value}
        counts["listings"] += 1
        if response["records"] != expected:
            yield f"the records are {expected}: {call}"
        if genesis_digests.setdefault(chain, response["genesisDigest"]) != response["genesisDigest"]:
            yield f"the records of genesis differ from those of an earlier answer: {call}"


def list_events(record, ledger, chain):
    """Yield the timestamp, kind, ID and related ID of each row of the chain that changes no balance."""
    for batch_height, block in ledger.blocks[chain]:
        timestamp_ms = record["batches"][ledger.get_partition(chain)][batch_height - 1]["timestampMs"]
        for executed in block["operations"]:
            operation = executed["operation"]
            if executed["declineReason"] == "repeated":
                yield timestamp_ms, "REPEATED", operation["id"], executed["firstId"]
            elif not executed["declineReason"] and (kind := EVENT_KINDS.get(get_kind(operation))):
                yield from [(timestamp_ms, kind, operation["id"], operation["hold"])] * (len(operation["legs"]) or 1)


def check_events(record, ledger, counts):
    """A statement with events has one row for each control, hold leg, resolution and repeat in its period."""
    for call in list_answered_calls(record, "StreamStatement"):
        request = call["request"]
        if request.get("includeEvents"):
            events = list_events(record, ledger, request["chain"])
            expected = collections.Counter(event for event in events if request["fromMs"] <= event[0] < request["toMs"])
            rows = collections.Counter(
                (row["timestampMs"], get_kind(row), row["operationId"], row["relatedId"])
                for response in call["response"]
                for row in response["events"]
            )
            counts.update(event[1] for event in expected)
            if rows != expected:
                yield f"the statement lacks {expected - rows} and adds {rows - expected}: {call}"


def check_errors(record, ledger, counts):
    """Each reason has its documented effect and retryable flag, outcomes last for their retention, and a stale node denies no chain."""
    for attempt in record["attempts"]:
        reason = get_reason(attempt["result"])
        if has_status(attempt) or reason == "TRANSPORT":
            continue
        counts["submissions"] += 1
        error, operation = attempt["result"]["error"], record["operations"][attempt["signature"]]["operation"]
        if (error["retryable"], error.get("effect") == "ERROR_EFFECT_FINAL") != (reason in RETRYABLE_REASONS, reason in FINAL_REASONS):
            yield f"the error differs from the table: {attempt}"
        execution = ledger.executions.get((operation["chain"], operation["id"]))
        if reason == "OUTCOME_UNKNOWN" and execution and attempt["end_ms"] < execution.timestamp_ms + OUTCOME_RETENTION_SECONDS * 1000:
            yield f"the outcome {execution} is unknown within its retention: {attempt}"
    for call in list_answered_calls(record, "GetBalances"):
        if call["response"]["position"]["stale"]:
            counts["stale answers"] += 1
            if any(get_reason(balance) == "UNKNOWN_CHAIN" for balance in call["response"]["balances"]):
                yield f"a stale node denies a chain: {call}"


LISTING_CHECKS = check_outboxes, check_records, check_events, check_errors
