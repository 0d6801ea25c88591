"""Tests of wallet.py against scripted nodes. Run them with: python3 wallet_test.py"""

import json
import random
import sqlite3
import threading
import unittest
from pathlib import Path
from unittest import mock

import wallet


class ScriptedValidator:
    """Answers with status, but only after the validator in follows has answered. With the status None, it is down."""

    url = "URL"

    def __init__(self, status, follows=None):
        self.status, self.follows, self.has_answered = status, follows, threading.Event()

    def call_method(self, method, body):
        if self.status is None:
            raise ConnectionRefusedError
        if self.follows:
            self.follows.has_answered.wait()
        self.has_answered.set()
        return {"results": [{"status": self.status, "declineReason": "", "firstId": "", "credits": []}]}


def build_committee(nodes, member_keys=range(4)):
    return wallet.Committee({"networkId": "", "operationTtlMs": "60000", "committee": {"members": [{"key": key} for key in member_keys]}}, dict(enumerate(nodes)))


class CommitteeTest(unittest.TestCase):
    def test_fault_limit_is_that_of_the_whole_committee(self):
        nodes = [ScriptedValidator("STATUS_CREDITED")] * 3
        for member_keys in range(40), range(2, 6):
            with self.assertRaisesRegex(ValueError, "expected at least"):
                build_committee(nodes, member_keys)

    def test_one_validator_cannot_decide_the_result(self):
        faulty = ScriptedValidator("STATUS_DECLINED")
        nodes = [faulty, ScriptedValidator("STATUS_CREDITED", faulty), ScriptedValidator("STATUS_CREDITED", faulty), ScriptedValidator(None)]
        self.assertEqual(build_committee(nodes).confirm_result({}).status, "STATUS_CREDITED")

    def test_one_answer_leaves_the_outcome_unknown(self):
        nodes = [ScriptedValidator("STATUS_CREDITED")] + [ScriptedValidator(None)] * 3
        with mock.patch("pay.RETRY_DURATION_SECONDS", 0.5), self.assertRaisesRegex(wallet.OperationError, "unknown"):
            build_committee(nodes).confirm_result({"kind": "KIND", "id": "ID"})


class CaptureTest(unittest.TestCase):
    def test_earlier_capture_counts_only_if_it_has_credited_the_amounts(self):
        def check_capture(amounts, *statuses):
            payments = [{"payment": {"kind": "KIND", "id": "ID", "status": status, "legs": [{"amount": "7"}]}} for status in statuses]
            return wallet.check_earlier_capture(mock.Mock(**{"call_method.side_effect": payments}), 1, "ID", amounts)

        self.assertEqual(check_capture([0, 7], "STATUS_SENT", "STATUS_CREDITED"), "ID")
        for amounts, status in ([7], "STATUS_REFUNDED"), ([7], "STATUS_PARTIALLY_REFUNDED"), ([8], "STATUS_CREDITED"):
            with self.assertRaisesRegex(wallet.OperationError, status):
                check_capture(amounts, status)


class SigningTest(unittest.TestCase):
    def test_signed_fields_equal_the_vectors(self):
        vectors = json.loads((Path(__file__).parent / "../../docs/reference/signing-vectors.json").read_text())["vectors"]
        kinds = set()
        for vector in vectors:
            operation = json.loads(json.dumps(vector["operation"]), object_hook=convert_integers)
            kind = operation["kind"].removeprefix("OPERATION_KIND_")
            legs = operation["legs"] = [{"reference": ""} | leg for leg in operation.get("legs", [])]
            if kind in wallet.KIND_BYTES and kind != "OPEN_CHAIN" and not any("via" in leg for leg in legs):
                self.assertEqual(wallet.encode_signed_fields(operation).hex(), vector["signed_fields"])
                kinds.add(kind)
        self.assertEqual(kinds, {"TRANSFER", "CREATE_HOLD", "CAPTURE_HOLD", "VOID_HOLD"})


def convert_integers(fields):
    for name in {"chain", "recipient", "amount", "deadlineMs", "idempotencyLifetimeMs"} & fields.keys():
        fields[name] = int(fields[name])
    if "amounts" in fields:
        fields["amounts"] = [int(amount) for amount in fields["amounts"]]
    return fields


def generate_logs(generator, partition_count, payment_count):
    """Return the batches of each partition, which has one chain. Every payment is credited in a later batch."""
    logs, in_flight, sequence = [[] for _ in range(partition_count)], [], 0
    while sequence < payment_count or in_flight:
        chain = generator.randrange(partition_count)
        block = {"chain": str(chain), "consumed": [message for message in in_flight if message["recipient"] == chain], "outgoing": []}
        in_flight = [message for message in in_flight if message["recipient"] != chain]
        if sequence < payment_count:
            sequence += 1
            message = {"sender": chain, "recipient": generator.randrange(partition_count), "sequence": sequence, "operationId": str(sequence)}
            block["outgoing"].append(message | {"kind": "MESSAGE_KIND_CREDIT", "amount": "1", "data": ""})
            in_flight += block["outgoing"]
        logs[chain].append({"batch": {"blocks": [block]}, "resumeToken": str(len(logs[chain]) + 1)})
    return logs


class FeedTest(unittest.TestCase):
    def test_each_debit_precedes_its_credit_once_despite_broken_streams(self):
        partition_count, payment_count = 3, 300
        for seed in range(10):
            generator = random.Random(seed)
            logs = generate_logs(generator, partition_count, payment_count)

            def stream_responses(node, method, body):
                start = int(body["resumeToken"] or 0)
                for response in logs[body["partition"]][start : start + generator.randrange(20)]:
                    if generator.random() < 0.05:
                        raise ConnectionError
                    yield response

            database = sqlite3.connect(":memory:")
            with mock.patch("wallet.stream_responses", stream_responses):
                for _ in range(1000):
                    try:
                        wallet.Feed(None, partition_count, database).copy_new_batches()
                    except ConnectionError:
                        pass
            sides = {}
            for operation_id, side in database.execute("SELECT operation_id, side FROM entries ORDER BY position"):
                sides.setdefault(operation_id, []).append(side)
            self.assertEqual(list(sides.values()), [["debit", "credit"]] * payment_count, f"seed {seed}")
            database.close()


if __name__ == "__main__":
    unittest.main()
