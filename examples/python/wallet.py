#!/usr/bin/env python3
"""A wallet backend on Cairn's JSON API: onboarding, a deposit, a checkout with a hold, a refund and a payment feed.

Needs Python 3.11, the "cryptography" package and a network of protocol version 4 with an archive.
docs/using/wallet.md explains it.
"""

import argparse
import base64
import collections
import hashlib
import http.client
import json
import queue
import sqlite3
import struct
import sys
import threading
import time
import tomllib
import uuid
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

import pay
from pay import encode_uvarint

KIND_BYTES = {"TRANSFER": 1, "OPEN_CHAIN": 8, "CREATE_HOLD": 19, "CAPTURE_HOLD": 20, "VOID_HOLD": 21}
IDEMPOTENCY_PREFIX = b"\x80"
ACCOUNT_KIND_BYTE = b"\x01"
# A bank can deliver a deposit again on the next day. A checkout is retried sooner, and is far more frequent.
KEY_LIFETIMES_MS = {"TRANSFER": 24 * 60 * 60 * 1000, "CREATE_HOLD": 60 * 60 * 1000}
MAX_CLOCK_SKEW_SECONDS = 10  # Between the clocks of any two nodes.
END_OF_STREAM_FLAG = 2
PAYMENT_KINDS = ("MESSAGE_KIND_CREDIT", "MESSAGE_KIND_REFUND")
RETRY_DELAY_SECONDS = 0.2


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def encode_bytes(base64_text):
    data = base64.b64decode(base64_text)
    return encode_uvarint(len(data)) + data


def encode_legs(legs):
    """Return the signed form of legs that use no relay."""
    encoded = [encode_uvarint(leg["recipient"]) + encode_uvarint(leg["amount"]) + b"\0" + encode_bytes(leg["reference"]) for leg in legs]
    return encode_uvarint(len(legs)) + b"".join(encoded)


def encode_signed_fields(operation):
    """Return the bytes that docs/reference/signing.md defines."""
    kind = operation["kind"].removeprefix("OPERATION_KIND_")
    fields = encode_uvarint(operation["chain"]) + uuid.UUID(operation["id"]).bytes
    if "idempotencyKey" in operation:
        fields += IDEMPOTENCY_PREFIX + encode_bytes(operation["idempotencyKey"]) + encode_uvarint(operation["idempotencyLifetimeMs"] * 1_000_000)
    fields += bytes([KIND_BYTES[kind]])
    match kind:
        case "TRANSFER":
            return fields + encode_legs(operation["legs"])
        case "OPEN_CHAIN":
            return fields + bytes.fromhex(operation["owner"]) + ACCOUNT_KIND_BYTE
        case "CREATE_HOLD":
            return fields + encode_legs(operation["legs"]) + encode_uvarint(operation["deadlineMs"]) + bytes.fromhex(operation["resolver"])
        case "CAPTURE_HOLD":
            amounts = operation["amounts"]
            return fields + uuid.UUID(operation["hold"]).bytes + encode_uvarint(len(amounts)) + b"".join(map(encode_uvarint, amounts))
        case "VOID_HOLD":
            return fields + uuid.UUID(operation["hold"]).bytes


def format_public_key(private_key):
    return private_key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()


def build_leg(recipient, amount, reference):
    return {"recipient": recipient, "amount": amount, "reference": encode_base64(reference)}


class OperationError(Exception):
    """An operation has not had its full effect, or its result is unknown. reason is the API's, or the decline reason."""

    def __init__(self, operation, reason):
        super().__init__(f"{operation['kind']} {operation['id']}: {reason}")
        self.operation, self.reason = operation, reason


# The fields of a SubmitResult on which honest validators agree.
Result = collections.namedtuple("Result", "status decline_reason error_reason first_id leg_statuses")


class Committee:
    """The validators, of which at most fault_limit are faulty."""

    def __init__(self, network, nodes_by_key):
        """network is a trusted response of GetNetwork. nodes_by_key may lack members, and may have former ones."""
        keys = [member["key"] for member in network["committee"]["members"]]
        self.nodes, self.network_id = [nodes_by_key[key] for key in keys if key in nodes_by_key], network["networkId"]
        self.operation_ttl_ms = int(network["operationTtlMs"])
        self.fault_limit = (len(keys) - 1) // 3
        if len(self.nodes) <= self.fault_limit:
            raise ValueError(f"{len(self.nodes)} of the {len(keys)} members are listed, expected at least {self.fault_limit + 1}")

    def execute_operation(self, signer, chain, kind, idempotency_key=None, **fields):
        """Sign and submit an operation, and return the ID of the one that has taken effect. Raise OperationError otherwise."""
        operation = {"chain": chain, "id": str(pay.generate_operation_id()), "kind": f"OPERATION_KIND_{kind}", **fields}
        if idempotency_key is not None:
            operation |= {"idempotencyKey": encode_base64(idempotency_key), "idempotencyLifetimeMs": KEY_LIFETIMES_MS[kind]}
        digest = hashlib.sha256(pay.DIGEST_PREFIX + bytes.fromhex(self.network_id) + encode_signed_fields(operation)).digest()
        operation["signature"] = signer.sign(digest).hex()
        result = self.confirm_result(operation)
        if result.status not in ("STATUS_SENT", "STATUS_CREDITED") or result.error_reason:
            raise OperationError(operation, result.decline_reason or result.error_reason or f"{result.status} {result.leg_statuses}")
        return result.first_id or operation["id"]

    def confirm_result(self, operation):
        """Submit one signed operation to every validator, and return the result that fault_limit + 1 of them give."""
        results, has_finished = queue.SimpleQueue(), threading.Event()
        for node in self.nodes:
            threading.Thread(target=fetch_result, args=(node, operation, results, has_finished), daemon=True).start()
        counts, deadline = collections.Counter(), time.monotonic() + pay.RETRY_DURATION_SECONDS
        try:
            while True:
                result = results.get(timeout=max(deadline - time.monotonic(), 0))
                counts[result] += 1
                if counts[result] > self.fault_limit:
                    return result
        except queue.Empty:
            raise OperationError(operation, "the outcome is unknown") from None
        finally:
            has_finished.set()


def fetch_result(node, operation, results, has_finished):
    """Put at most one Result into results. The routing option keeps the node from asking another validator."""
    request = {"submissions": [{"operation": operation, "wait": "WAIT_CREDITED"}], "routing": "ROUTING_VALIDATOR"}
    while not has_finished.is_set():
        try:
            result = node.call_method("Submit", request)["results"][0]
            error = result.get("error") or {}
            if not error.get("retryable"):
                leg_statuses = tuple(credit["status"] for credit in result["credits"])
                results.put(Result(result["status"], result["declineReason"], error.get("reason"), result["firstId"], leg_statuses))
                return
        except (OSError, http.client.HTTPException) as failure:
            print(f"{node.url}: {failure}", file=sys.stderr)
        has_finished.wait(RETRY_DELAY_SECONDS)


def stream_responses(node, method, body):
    """Yield the messages of a server stream. Each frame is a flags byte, a big-endian length and a JSON document."""
    payload = json.dumps(body).encode()
    with node.open_method(method, struct.pack(">BI", 0, len(payload)) + payload, "application/connect+json") as response:
        while len(header := response.read(5)) == 5:
            flags, length = struct.unpack(">BI", header)
            message = json.loads(response.read(length))
            if not flags & END_OF_STREAM_FLAG:
                yield message
            elif "error" in message:
                raise ConnectionError(message["error"]["message"])
            else:
                return
    raise ConnectionError(f"{method} ended without its last frame")


class Feed:
    """Copies every debit and credit into a database, exactly once, and each debit before its credit."""

    def __init__(self, archive, partition_count, database):
        self.archive, self.partition_count, self.database = archive, partition_count, database
        database.executescript("""
            CREATE TABLE IF NOT EXISTS cursors (partition_index INTEGER PRIMARY KEY, resume_token TEXT);
            CREATE TABLE IF NOT EXISTS in_flight (message TEXT PRIMARY KEY);
            CREATE TABLE IF NOT EXISTS entries (position INTEGER PRIMARY KEY, chain TEXT, side TEXT, amount TEXT, operation_id TEXT, reference BLOB);
        """)

    def copy_new_batches(self):
        """Copy what the archive has now. After a crash or an error, call it again."""
        tokens = dict(self.database.execute("SELECT partition_index, resume_token FROM cursors"))
        streams = [
            stream_responses(self.archive, "StreamBatches", {"partition": partition, "resumeToken": tokens.get(partition, "")})
            for partition in range(self.partition_count)
        ]
        heads = [next(stream, None) for stream in streams]
        has_advanced = True
        while has_advanced:
            has_advanced = False
            for partition, stream in enumerate(streams):
                while heads[partition] and self.store_batch(partition, heads[partition]):
                    heads[partition], has_advanced = next(stream, None), True

    def store_batch(self, partition, response):
        """Store a batch together with its cursor. Return False, and store nothing, if the debit of one of its credits is missing."""
        with self.database:  # One transaction.
            for block in response["batch"]["blocks"]:
                for side, messages in ("credit", block["consumed"]), ("debit", block["outgoing"]):
                    for message in messages:
                        if message["kind"] in PAYMENT_KINDS and not self.store_entry(block["chain"], side, message):
                            self.database.rollback()
                            return False
            self.database.execute("REPLACE INTO cursors VALUES (?, ?)", (partition, response["resumeToken"]))
        return True

    def store_entry(self, chain, side, message):
        key = f"{message['sender']} {message['recipient']} {message['sequence']}"
        statement = "INSERT INTO in_flight VALUES (?)" if side == "debit" else "DELETE FROM in_flight WHERE message = ?"
        if self.database.execute(statement, (key,)).rowcount == 0:
            return False
        values = (chain, side, message["amount"], message["operationId"], base64.b64decode(message["data"]))
        self.database.execute("INSERT INTO entries VALUES (NULL, ?, ?, ?, ?, ?)", values)
        return True


def capture_hold(committee, archive, resolver_key, payer, hold, amounts):
    """Return the ID of the capture that has paid hold, now or in an earlier call, or None if the hold was voided or has expired."""
    try:
        return committee.execute_operation(resolver_key, payer, "CAPTURE_HOLD", hold=hold, amounts=amounts)
    except OperationError as error:
        if error.reason != "ERROR_REASON_HOLD_NOT_OPEN":
            raise
    created_ms = int.from_bytes(uuid.UUID(hold).bytes[:6], "big")
    request = {"chain": payer, "fromMs": created_ms - committee.operation_ttl_ms, "includeEvents": True}
    for delay in 0, MAX_CLOCK_SKEW_SECONDS:  # A statement ends at the archive's time, which can precede that of the capture's batch.
        time.sleep(delay)
        for response in stream_responses(archive, "StreamStatement", request):
            for row in response["rows"]:
                if row["kind"] == "ENTRY_KIND_HOLD_CAPTURED" and row["relatedId"] == hold:
                    return check_earlier_capture(archive, payer, row["operationId"], amounts)
    return None


def check_earlier_capture(archive, payer, capture, amounts):
    """Return capture once it has credited amounts. Raise OperationError if it has paid others, or was refunded."""
    deadline = time.monotonic() + pay.RETRY_DURATION_SECONDS
    while True:
        payment = archive.call_method("GetPayment", {"sender": payer, "id": capture})["payment"]
        if payment["status"] != "STATUS_SENT" or time.monotonic() > deadline:
            break
        time.sleep(RETRY_DELAY_SECONDS)
    paid_amounts = [int(leg["amount"]) for leg in payment["legs"]]
    if payment["status"] != "STATUS_CREDITED" or amounts and paid_amounts != [amount for amount in amounts if amount]:
        raise OperationError(payment, f"{payment['status']} with the amounts {paid_amounts}")
    return capture


def run_checkout(committee, archive, registrar_key, treasury, treasury_key, user, merchant):
    """Run one customer's first order, and return the ID of its last payment."""
    user_key, merchant_key = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
    for chain, key in (user, user_key), (merchant, merchant_key):
        committee.execute_operation(registrar_key, chain, "OPEN_CHAIN", owner=format_public_key(key), chainKind="CHAIN_KIND_ACCOUNT")
    print(f"opened chains {user} and {merchant}")

    deposit, order = f"deposit-{user}-1", f"order-{user}-1"
    for attempt in "deposit", "repeated deposit":  # A worker that has lost its state makes the same call again.
        print(attempt, committee.execute_operation(treasury_key, treasury, "TRANSFER", deposit, legs=[build_leg(user, 5000, deposit)]))

    hold = committee.execute_operation(
        user_key, user, "CREATE_HOLD", order, legs=[build_leg(merchant, 2000, order), build_leg(treasury, 60, order)],
        deadlineMs=time.time_ns() // 1_000_000 + 15 * 60 * 1000, resolver=format_public_key(merchant_key),
    )
    print("hold", hold)
    for attempt in "capture", "repeated capture":
        print(attempt, capture_hold(committee, archive, merchant_key, user, hold, [1500, 45]))

    refund = committee.execute_operation(merchant_key, merchant, "TRANSFER", f"refund-{order}", legs=[build_leg(user, 500, order)])
    print("refund", refund)
    return refund


def read_private_key(text):
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(text.strip().removeprefix("cairn-private-key:")))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", required=True, type=Path, help="a directory with nodes.toml, and the registrar's key in keyring.toml")
    parser.add_argument("--token-file", type=Path, help="a token that may submit and read all chains; the nodes are then called with TLS")
    parser.add_argument("--ca-file", help="the certificates of the nodes, each from: cairn credential certificate")
    parser.add_argument("--treasury", required=True, type=int, help="the chain that pays deposits and receives fees")
    parser.add_argument("--treasury-key-file", required=True, type=Path)
    parser.add_argument("--user", required=True, type=int, help="a chain to open")
    parser.add_argument("--merchant", required=True, type=int, help="another chain to open")
    parser.add_argument("--database", default="wallet.sqlite", help="the feed's SQLite file")
    arguments = parser.parse_args()

    token = arguments.token_file and arguments.token_file.read_text().strip()
    validators, archives = {}, {}
    for entry in tomllib.loads((arguments.network / "nodes.toml").read_text())["node"]:
        node = pay.Node(f"{'https' if token else 'http'}://{entry['api_address'].split('://')[-1]}", token, arguments.ca_file)
        (archives if entry.get("archive") else validators)[entry["key"]] = node  # A validator counts once, however many nodes it has.
    if not archives:
        sys.exit("the feed needs an archive, and nodes.toml lists none")
    archive = next(iter(archives.values()))
    network = archive.call_method("GetNetwork", {})
    committee = Committee(network, validators)

    registrar_key = read_private_key(tomllib.loads((arguments.network / "keyring.toml").read_text())["registrar_key"])
    treasury_key = read_private_key(arguments.treasury_key_file.read_text())
    try:
        refund = run_checkout(committee, archive, registrar_key, arguments.treasury, treasury_key, arguments.user, arguments.merchant)
    except OperationError as error:
        sys.exit(str(error))

    database = sqlite3.connect(arguments.database)
    feed = Feed(archive, network["partitionCount"], database)
    while not database.execute("SELECT 1 FROM entries WHERE operation_id = ? AND side = 'credit'", (refund,)).fetchone():
        try:
            feed.copy_new_batches()
        except (OSError, http.client.HTTPException) as error:
            print(f"the feed continues after: {error}", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)
    chains = [str(chain) for chain in (arguments.user, arguments.merchant)]
    for chain, side, amount, reference in database.execute("SELECT chain, side, amount, reference FROM entries WHERE chain IN (?, ?) ORDER BY position", chains):
        print(f"feed: chain {chain} {side} {amount} {reference.decode(errors='replace')}")


if __name__ == "__main__":
    main()
