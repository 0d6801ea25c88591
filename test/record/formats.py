"""The signed bytes of operations and votes, written from docs/reference/signing.md and docs/internals/encoding.md."""

import base64
import hashlib
import hmac
import io
import itertools
import os
import uuid

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

ADMIN_CHAIN = 2**64 - 1
KIND_BYTES = {
    "TRANSFER": 1,
    "SET_RECORD": 2,
    "DELETE_RECORD": 3,
    "PUBLISH": 4,
    "SUBSCRIBE": 5,
    "UNSUBSCRIBE": 6,
    "CHANGE_OWNER": 7,
    "OPEN_CHAIN": 8,
    "APPROVE_SUBSCRIBER": 11,
    "REMOVE_SUBSCRIBER": 12,
    "FREEZE": 14,
    "UNFREEZE": 15,
    "RECOVER_OWNER": 16,
    "CANCEL_RECOVERY": 17,
    "CLOSE_CHAIN": 18,
    "CREATE_HOLD": 19,
    "CAPTURE_HOLD": 20,
    "VOID_HOLD": 21,
}


class Signer:
    """An Ed25519 key. public_key is hexadecimal, as in the API."""

    def __init__(self, seed):
        self.private_key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self.private_key.public_key().public_bytes_raw().hex()

    def sign_operation(self, network_id, operation):
        digest = hashlib.sha256(b"\2\1" + bytes.fromhex(network_id) + encode_signed_fields(operation)).digest()
        return operation | {"signature": self.private_key.sign(digest).hex()}


def derive_genesis_owner(owner_seed, chain):
    return Signer(hmac.digest(owner_seed, b"owner" + chain.to_bytes(8, "big"), "sha256"))


def compute_partition(chain, partition_count):
    value = chain * 0x9E3779B97F4A7C15 % 2**64
    return ((value ^ value >> 32) * 0x9E3779B97F4A7C15 % 2**64 >> 32) % partition_count


def generate_operation_id(time_ms):
    data = bytearray(time_ms.to_bytes(6, "big") + os.urandom(10))
    data[6], data[8] = 0x70 | data[6] & 0x0F, 0x80 | data[8] & 0x3F
    return str(uuid.UUID(bytes=bytes(data)))


def get_id_time_ms(operation_id):
    return int.from_bytes(uuid.UUID(operation_id).bytes[:6], "big")


def get_kind(item):
    """Return the kind of an operation, message, chain or row without the prefix of its enumeration."""
    return item["kind"].partition("_KIND_")[2]


def encode_base64(data):
    return base64.b64encode(data).decode()


def encode_uvarints(*values):
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_bytes(base64_text):
    data = base64.b64decode(base64_text)
    return encode_uvarints(len(data)) + data


def encode_legs(legs):
    return encode_uvarints(len(legs)) + b"".join(
        encode_uvarints(leg["recipient"], leg["amount"], *((1, leg["via"]) if "via" in leg else (0,))) + encode_bytes(leg["reference"])
        for leg in legs
    )


def encode_signed_fields(operation):
    kind = get_kind(operation)
    data = encode_uvarints(operation["chain"]) + uuid.UUID(operation["id"]).bytes
    if operation.get("idempotencyKey"):
        data += b"\x80" + encode_bytes(operation["idempotencyKey"]) + encode_uvarints(operation["idempotencyLifetimeMs"] * 10**6)
    data += bytes([KIND_BYTES[kind]])
    match kind:
        case "TRANSFER":
            return data + encode_legs(operation["legs"])
        case "SET_RECORD":
            return data + encode_bytes(operation["key"]) + encode_bytes(operation["value"])
        case "DELETE_RECORD":
            return data + encode_bytes(operation["key"])
        case "PUBLISH":
            return data + encode_bytes(operation["value"])
        case "SUBSCRIBE" | "UNSUBSCRIBE" | "APPROVE_SUBSCRIBER" | "REMOVE_SUBSCRIBER" | "CLOSE_CHAIN":
            return data + encode_uvarints(operation["target"])
        case "CHANGE_OWNER" | "RECOVER_OWNER":
            return data + bytes.fromhex(operation["owner"])
        case "OPEN_CHAIN":
            return data + bytes.fromhex(operation["owner"]) + (b"\2" if operation["chainKind"] == "CHAIN_KIND_RELAY" else b"\1")
        case "CREATE_HOLD":
            return data + encode_legs(operation["legs"]) + encode_uvarints(operation["deadlineMs"]) + bytes.fromhex(operation["resolver"])
        case "CAPTURE_HOLD":
            return data + uuid.UUID(operation["hold"]).bytes + encode_uvarints(len(operation["amounts"]), *operation["amounts"])
        case "VOID_HOLD":
            return data + uuid.UUID(operation["hold"]).bytes
    return data


def parse_certificate(data):
    """Decode a certificate of protocol version 3 or 4. A vote is [member, excluded chains, signature]."""
    stream = io.BytesIO(data)

    def read_uvarint():
        value = 0
        for shift in itertools.count(0, 7):
            (byte,) = stream.read(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value

    def read_uvarints(count):
        return [read_uvarint() for _ in range(count)]

    network, position = stream.read(32), read_uvarints(3)
    stream.read(32)  # parent
    timestamp = read_uvarint()
    stream.read(3 * 32)  # body_hash, blocks_root, messages_root
    if read_uvarint():  # The count of manifest_root, and its other fields.
        read_uvarint()
        stream.read(2 + 32)
    _replay_from, _switches_epoch, flags = read_uvarints(3)
    read_uvarints(7)  # epoch_start, leader, term_start, active
    version, _nonce, payments_root = read_uvarint(), stream.read(16), stream.read(32)
    read_uvarints(4 + bool(flags & 4))  # past_leaders, drained_since
    if version >= 4:
        read_uvarint()  # generation
        stream.read(2 * 32)  # state_hash, congestion_hash
    content = hashlib.sha256(b"\6\1" + data[: stream.tell()]).digest()
    header_hash = hashlib.sha256(b"\x20\1" + network + encode_uvarints(*position, timestamp) + payments_root + content).hexdigest()
    round_number, _phase = read_uvarints(2)
    votes = [[read_uvarint(), read_uvarints(read_uvarint()), stream.read(64).hex()] for _ in range(read_uvarint())]
    return {"version": version, "header_hash": header_hash, "round": round_number, "votes": votes}


def verify_commit_vote(network_id, batch, member_key, excluded_chains, signature):
    position = encode_uvarints(batch["epoch"], batch["partition"], batch["height"], batch["round"])
    data = b"\7\1" + bytes.fromhex(network_id) + position + b"\2" + bytes.fromhex(batch["hash"])
    digest = hashlib.sha256(data + encode_uvarints(len(excluded_chains), *excluded_chains)).digest()
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(member_key)).verify(bytes.fromhex(signature), digest)
    except InvalidSignature:
        return False
    return True
