#!/usr/bin/env python3
"""Sign a payment and submit it through Cairn's JSON API.

Needs the "cryptography" package. The script trusts the answer of the node, and of another
one that the node names if it cannot answer itself.
docs/reference/signing.md defines the bytes that it signs.
"""

import argparse
import base64
import hashlib
import http.client
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

DIGEST_PREFIX = bytes([2, 1])  # The operation domain and the format version.
KIND_TRANSFER = 1
REQUEST_TIMEOUT_SECONDS = 10
RETRY_DURATION_SECONDS = 90
CREDENTIAL_STATUS_CODES = (401, 403)
INVALID_REQUEST_STATUS_CODE = 400


def encode_uvarint(value):
    """Return value as a minimal unsigned LEB128 integer."""
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def generate_operation_id():
    """Return a random UUIDv7 with the current time."""
    data = bytearray((time.time_ns() // 1_000_000).to_bytes(6, "big") + os.urandom(10))
    data[6] = data[6] & 0x0F | 0x70
    data[8] = data[8] & 0x3F | 0x80
    return uuid.UUID(bytes=bytes(data))


def sign_transfer(operation, network_id, private_key):
    """Return the hexadecimal signature of a transfer in the API's JSON form."""
    fields = encode_uvarint(int(operation["chain"])) + uuid.UUID(operation["id"]).bytes
    fields += bytes([KIND_TRANSFER]) + encode_uvarint(len(operation["legs"]))
    for leg in operation["legs"]:
        reference = base64.b64decode(leg.get("reference", ""))
        fields += encode_uvarint(int(leg["recipient"])) + encode_uvarint(int(leg["amount"]))
        fields += b"\1" + encode_uvarint(int(leg["via"])) if "via" in leg else b"\0"
        fields += encode_uvarint(len(reference)) + reference
    digest = hashlib.sha256(DIGEST_PREFIX + bytes.fromhex(network_id) + fields).digest()
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(private_key.removeprefix("cairn-private-key:"))).sign(digest).hex()


class Node:
    """The JSON API of one node, and of the nodes that it names."""

    def __init__(self, url, token, ca_file):
        self.url = self.first_url = url
        self.other_urls = []
        self.token = token
        self.tls_context = ssl.create_default_context(cafile=ca_file)

    def select_next_url(self, other_nodes):
        """After a failure, move to the next node that the first one has named, or else back to the first."""
        if self.url == self.first_url:
            scheme = self.first_url.split("://")[0]  # A named node cannot turn TLS off.
            self.other_urls = [f"{scheme}://{node['address'].split('://')[-1]}" for node in other_nodes]
        self.url = self.other_urls.pop(0) if self.other_urls else self.first_url

    def open_method(self, method, data, content_type):
        """Return the HTTP response of one API method."""
        request = urllib.request.Request(f"{self.url}/cairn.v1.CairnService/{method}", data, {"Content-Type": content_type})
        if self.token:
            request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        return urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context)

    def call_method(self, method, body):
        """Return the response of one unary API method."""
        with self.open_method(method, json.dumps(body).encode(), "application/json") as response:
            return json.load(response)


def submit_operation(node, operation):
    """Return the result of a signed operation, or exit if it is unknown. Retrying with one ID never pays twice."""
    print(f"sending with --id {operation['id']}", file=sys.stderr, flush=True)  # The process may be interrupted.
    unknown_outcome_message = f"the outcome is unknown: retry only with --id {operation['id']}"
    may_be_admitted = False
    deadline = time.monotonic() + RETRY_DURATION_SECONDS
    while time.monotonic() < deadline:
        failure = {}
        try:
            response = node.call_method("Submit", {"submissions": [{"operation": operation, "wait": "WAIT_CREDITED"}]})
            result = response["results"][0]
            failure = result.get("error", {})
            is_not_applied = failure.get("effect") == "ERROR_EFFECT_NOT_APPLIED"
            if not failure.get("retryable"):
                if is_not_applied and may_be_admitted:  # That effect covers only the last attempt.
                    sys.exit(f"{failure['message']}\n{unknown_outcome_message}")
                return result
            may_be_admitted |= not is_not_applied
            cause = failure["message"]
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code in CREDENTIAL_STATUS_CODES and node.url == node.first_url:
                sys.exit(f"{error.read().decode()}\nretry only with --id {operation['id']}")
            if isinstance(error, urllib.error.HTTPError) and error.code == INVALID_REQUEST_STATUS_CODE:
                sys.exit(f"{error.read().decode()}\n{unknown_outcome_message if may_be_admitted else 'the node refused this request'}")
            may_be_admitted = True
            cause = error
        node.select_next_url(failure.get("otherNodes", []))
        print(f"retrying on {node.url}: {cause}", file=sys.stderr)
        if node.url == node.first_url:
            time.sleep(1)
    sys.exit(unknown_outcome_message)


def format_result(operation, result):
    """Return the status, and that of each leg after a partial refund: paying all legs again would pay the credited ones twice."""
    lines = [f"{operation['id']} {result['status']} {result['declineReason'] or result.get('error', '')}"]
    if result["status"] == "STATUS_PARTIALLY_REFUNDED":
        for leg, credit in zip(operation["legs"], result["credits"]):
            lines.append(f"  {leg['amount']} to chain {leg['recipient']}: {credit['status']}")
    return "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a node's API address, as https://host:port, or http:// on loopback")
    parser.add_argument("--token-file", type=Path, help="a token with the submit permission, from: cairn credential issue")
    parser.add_argument("--ca-file", help="the certificates of the trusted nodes, each from: cairn credential certificate")
    parser.add_argument("--key-file", required=True, type=Path, help="the owner's private key file, as cairn keygen writes it")
    parser.add_argument("--sender", required=True, type=int)
    parser.add_argument("--recipient", required=True, type=int)
    parser.add_argument("--amount", required=True, type=int, help="in the currency's smallest unit")
    parser.add_argument("--reference", default="")
    parser.add_argument("--id", type=uuid.UUID, default=generate_operation_id(), help="repeat it to retry safely")
    arguments = parser.parse_args()
    if arguments.token_file and not arguments.url.startswith("https://"):
        parser.error("--token-file needs an https:// URL")
    node = Node(arguments.url, arguments.token_file and arguments.token_file.read_text().strip(), arguments.ca_file)

    reference = base64.b64encode(arguments.reference.encode()).decode()
    operation = {
        "chain": str(arguments.sender),
        "id": str(arguments.id),
        "kind": "OPERATION_KIND_TRANSFER",
        "legs": [{"recipient": str(arguments.recipient), "amount": str(arguments.amount), "reference": reference}],
    }
    try:
        network_id = node.call_method("GetNetwork", {})["networkId"]
    except OSError as error:
        sys.exit(f"{arguments.url}: {error}")
    operation["signature"] = sign_transfer(operation, network_id, arguments.key_file.read_text().strip())
    result = submit_operation(node, operation)
    print(format_result(operation, result))
    sys.exit(result["status"] != "STATUS_CREDITED")


if __name__ == "__main__":
    main()
