"""A client of the JSON API, written from docs/reference/api.md. It never retries and verifies nothing."""

import contextlib
import http.client
import json
import struct
import sys

SERVICE_PATH = "/cairn.v1.CairnService/"
END_OF_STREAM_FLAG = 2
# JSON has 64-bit integers as strings.
INTEGER_FIELDS = frozenset(
    (
        "amount",
        "balance",
        "batchHeight",
        "blockHeight",
        "chain",
        "deadlineMs",
        "epoch",
        "equivocations",
        "finalRecipient",
        "height",
        "held",
        "idempotencyLifetimeMs",
        "openingBalance",
        "payer",
        "pendingOperations",
        "recipient",
        "recoveryDelayMs",
        "recoveryTimeMs",
        "sender",
        "target",
        "timestampMs",
        "via",
    )
)
INTEGER_LIST_FIELDS = frozenset(("amounts", "subscribers", "approvedSubscribers"))


class ApiError(Exception):
    """A failed call. detail has the fields of cairn.v1.Error."""

    def __init__(self, detail):
        super().__init__(f"{detail['reason']}: {detail['message']}")
        self.detail = detail


def create_transport_error(message):
    return ApiError({"reason": "TRANSPORT", "effect": "ERROR_EFFECT_UNKNOWN", "retryable": True, "message": message})


def convert_call_error(document):
    for detail in document.get("details", []):
        if detail["type"] == "cairn.v1.Error":
            return ApiError({"retryable": False, "message": ""} | detail["debug"] | {"otherNodes": None})
    return create_transport_error(str(document))


def convert_integers(pairs):
    document = {}
    for name, value in pairs:
        if name in INTEGER_FIELDS and isinstance(value, str):
            value = int(value)
        elif name in INTEGER_LIST_FIELDS:
            value = [int(item) for item in value]
        document[sys.intern(name)] = value
    return document


def parse_document(data):
    return json.loads(data, object_pairs_hook=convert_integers)


@contextlib.contextmanager
def open_call(node, method, body, content_type, timeout):
    connection = http.client.HTTPConnection(node["addresses"]["api"], timeout=timeout)
    try:
        connection.request("POST", SERVICE_PATH + method, body, {"Content-Type": content_type})
        yield connection.getresponse()
    except (OSError, http.client.HTTPException) as error:
        raise create_transport_error(type(error).__name__) from None
    finally:
        connection.close()


def call_method(node, method, request, timeout=3):
    with open_call(node, method, json.dumps(request).encode(), "application/json", timeout) as response:
        document = parse_document(response.read())
    if response.status != http.client.OK:
        raise convert_call_error(document)
    return document


def set_faults(node, settings):
    connection = http.client.HTTPConnection(node["addresses"]["admin"], timeout=60)
    with contextlib.closing(connection):
        connection.request("PUT", "/faults", json.dumps(settings), {"Content-Type": "application/json"})
        if (response := connection.getresponse()).status >= http.client.MULTIPLE_CHOICES:
            raise RuntimeError(f"PUT /faults on {node['name']}: {response.status} {response.read()}")


def stream_responses(node, method, request, timeout=3):
    """Yield the responses of a server stream. timeout applies to each."""
    payload = json.dumps(request).encode()
    with open_call(node, method, struct.pack(">BI", 0, len(payload)) + payload, "application/connect+json", timeout) as response:
        while len(header := response.read(5)) == 5:
            flags, length = struct.unpack(">BI", header)
            if len(data := response.read(length)) < length:
                break
            document = parse_document(data)
            if "error" in document:
                raise convert_call_error(document["error"])
            if flags & END_OF_STREAM_FLAG:
                return
            yield document
    raise create_transport_error(f"{method} ended without its last frame")
