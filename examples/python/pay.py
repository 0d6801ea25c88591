#!/usr/bin/env python3
"""Sign a payment and submit it through Cairn's JSON API.

Needs the "cryptography" package. The script trusts the node's answer.
docs/reference/signing.md defines the bytes that it signs.
"""

import argparse
import base64
import hashlib
import http.client
import json
import os
import sys
import time
import urllib.request
import uuid
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

DIGEST_PREFIX = bytes([2, 1])  # The operation domain and the format version.
KIND_TRANSFER = 1
REQUEST_TIMEOUT_SECONDS = 10
RETRY_DURATION_SECONDS = 90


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
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(private_key)).sign(digest).hex()


def call_method(url, method, body):
    """Return the response of one unary API method."""
    request = urllib.request.Request(
        f"{url}/cairn.v1.CairnService/{method}", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
        return json.load(response)


def submit_operation(url, operation):
    """Return the result of a signed operation. Retrying with one ID never pays twice."""
    deadline = time.monotonic() + RETRY_DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            response = call_method(url, "Submit", {"submissions": [{"operation": operation, "wait": "WAIT_CREDITED"}]})
            result = response["results"][0]
            if not result.get("error", {}).get("retryable"):
                return result
            cause = result["error"]["message"]
        except (OSError, http.client.HTTPException) as error:
            cause = error
        print(f"retrying: {cause}", file=sys.stderr)
        time.sleep(1)
    sys.exit(f"the outcome is unknown: retry only with --id {operation['id']}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="a node's API address, as http://host:port")
    parser.add_argument("--key-file", required=True, type=Path, help="the owner's 32-byte private key in hexadecimal")
    parser.add_argument("--sender", required=True, type=int)
    parser.add_argument("--recipient", required=True, type=int)
    parser.add_argument("--amount", required=True, type=int, help="in the currency's smallest unit")
    parser.add_argument("--reference", default="")
    parser.add_argument("--id", type=uuid.UUID, default=generate_operation_id(), help="repeat it to retry safely")
    arguments = parser.parse_args()

    reference = base64.b64encode(arguments.reference.encode()).decode()
    operation = {
        "chain": str(arguments.sender),
        "id": str(arguments.id),
        "kind": "OPERATION_KIND_TRANSFER",
        "legs": [{"recipient": str(arguments.recipient), "amount": str(arguments.amount), "reference": reference}],
    }
    network_id = call_method(arguments.url, "GetNetwork", {})["networkId"]
    operation["signature"] = sign_transfer(operation, network_id, arguments.key_file.read_text().strip())
    result = submit_operation(arguments.url, operation)
    print(operation["id"], result["status"], result["declineReason"] or result.get("error", ""))
    sys.exit(result["status"] != "STATUS_CREDITED")


if __name__ == "__main__":
    main()
