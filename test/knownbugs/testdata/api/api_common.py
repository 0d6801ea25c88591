"""Local network, JSON API client and operation signing for the API reproductions."""

import base64
import datetime
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import uuid

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

SERVICE_PATH = "/cairn.v1.CairnService/"


class ApiError(Exception):
    """A failed call. reason and effect come from its cairn.v1.Error detail."""

    def __init__(self, body):
        self.detail = next((detail.get("debug", {}) for detail in body.get("details", [])), {})
        self.reason = self.detail.get("reason", body.get("code", "")).removeprefix("ERROR_REASON_")
        self.effect = self.detail.get("effect", "").removeprefix("ERROR_EFFECT_")
        super().__init__(f"{self.reason}: {body.get('message', '')}")


def encode_uvarint(value):
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_bytes(data):
    return encode_uvarint(len(data)) + data


def encode_base64(data):
    return base64.b64encode(data).decode()


def generate_operation_id(age_seconds=0.0):
    data = bytearray(int((time.time() - age_seconds) * 1000).to_bytes(6, "big") + os.urandom(10))
    data[6], data[8] = data[6] & 0x0F | 0x70, data[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(data)))


def read_text(path):
    with open(path) as file:
        return file.read()


def edit_text(path, edit):
    text = edit(read_text(path))
    with open(path + ".new", "w") as file:
        file.write(text)
    os.replace(path + ".new", path)


def create_tls_context():
    """Return a context that accepts the self-signed certificates of the local nodes."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def create_node_context(private_key, path):
    """Return a TLS context that presents private_key as a node does when it forwards a call."""
    name, now = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "node")]), datetime.datetime.now()
    certificate = x509.CertificateBuilder(name, name, private_key.public_key(), 1, now - datetime.timedelta(1), now + datetime.timedelta(1)).sign(private_key, None)
    with open(path, "wb") as file:
        file.write(certificate.public_bytes(serialization.Encoding.PEM))
        file.write(private_key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    context = create_tls_context()
    context.load_cert_chain(path)
    context.set_alpn_protocols(["cairn-node-key", "http/1.1"])
    return context


def wait_until(description, is_satisfied, timeout=30.0, interval=0.1):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if value := is_satisfied():
                return value
        except (ApiError, OSError, http.client.HTTPException):
            pass
        time.sleep(interval)
    raise TimeoutError(f"timeout of {timeout} s passed before {description}")


class Node:
    """The JSON API of one process."""

    def __init__(self, description):
        self.name, self.pid, self.partitions = description["name"], description.get("pid"), description["partitions"]
        self.directory, self.address, self.admin_address = description["directory"], description["addresses"]["api"], description["addresses"]["admin"]
        self.tls_context, self.token = None, None

    def open_connection(self, timeout=30.0, address=None):
        if self.tls_context:
            return http.client.HTTPSConnection(address or self.address, timeout=timeout, context=self.tls_context)
        return http.client.HTTPConnection(address or self.address, timeout=timeout)

    def build_headers(self, content_type, token):
        token = self.token if token is None else token
        return {"Content-Type": content_type, **({"Authorization": "Bearer " + token} if token else {})}

    def call_method(self, method, body, timeout=30.0, connection=None, token=None):
        used = connection or self.open_connection(timeout)
        try:
            used.request("POST", SERVICE_PATH + method, body if isinstance(body, bytes) else json.dumps(body).encode(), self.build_headers("application/json", token))
            response = used.getresponse()
            document = json.loads(response.read())
        finally:
            if not connection:
                used.close()
        if response.status != 200:
            raise ApiError(document)
        return document

    def open_stream(self, method, body, timeout=30.0, token=None):
        connection, encoded = self.open_connection(timeout), json.dumps(body).encode()
        connection.request("POST", SERVICE_PATH + method, b"\0" + len(encoded).to_bytes(4, "big") + encoded, self.build_headers("application/connect+json", token))
        return connection

    def read_stream(self, method, body, timeout=30.0, token=None):
        """Yield the responses of a server stream. Return only if the node ends it without an error."""
        connection = self.open_stream(method, body, timeout, token)
        try:
            response = connection.getresponse()
            while True:
                envelope = response.read(5)
                if len(envelope) < 5:
                    raise ConnectionResetError("stream ended without an end-of-stream message")
                document = json.loads(response.read(int.from_bytes(envelope[1:], "big")))
                if envelope[0] & 2:
                    if "error" in document:
                        raise ApiError(document["error"])
                    return
                yield document
        finally:
            connection.close()

    def submit_operation(self, operation, wait="WAIT_SENT", timeout=30.0, **options):
        return self.call_method("Submit", {"submissions": [{"operation": operation, "wait": wait, **options}]}, timeout)["results"][0]

    def read_admin(self, path):
        connection = http.client.HTTPConnection(self.admin_address, timeout=30)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def read_memory_mib(self, field="VmRSS"):
        with open(f"/proc/{self.pid}/status") as status:
            return int(re.search(field + r":\s+(\d+)", status.read()).group(1)) // 1024

    def read_private_key(self):
        return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(re.search("[0-9a-f]{64}", read_text(os.path.join(self.directory, "node.key"))).group()))

    def send_signal(self, number):
        os.kill(self.pid, number)


class Network:
    """A `cairn localnet` in a temporary directory."""

    def __init__(self, binary, *options):
        self.binary, self.options = os.path.abspath(binary), options
        self.root = tempfile.mkdtemp(prefix="cairn-api-")
        self.directory, self.keys, self.processes = os.path.join(self.root, "net"), {}, []

    def __enter__(self):
        try:
            cores = () if "--cores-per-node" in self.options else ("--cores-per-node", 1)
            self.run_command("localnet", "up", *cores, *self.options)
            self.refresh_nodes()
            described = self.nodes[0].call_method("GetNetwork", {})
            self.network_id, self.partition_count = bytes.fromhex(described["networkId"]), described["partitionCount"]
            with open(os.path.join(self.directory, "keyring.toml"), "rb") as keyring:
                self.keyring = tomllib.load(keyring)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        self.run_command("localnet", "down", "--delete", check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=150):
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, env={**os.environ, "CAIRN_NETWORK": self.directory})
        if check and result.returncode:
            raise RuntimeError(f"cairn {arguments} exited with {result.returncode}: {result.stderr[-600:]} {result.stdout[-600:]}")
        return result

    def apply_fault(self, *arguments):
        self.run_command("localnet", "fault", *arguments)

    def refresh_nodes(self):
        self.nodes = [Node(description) for description in json.loads(self.run_command("localnet", "list", "--json").stdout)["nodes"]]

    def issue_credential(self, name, scope, file_name=None):
        path = os.path.join(self.directory, file_name or name + ".token")
        self.run_command("credential", "issue", name, "--scope", scope, "--output", path)
        return read_text(path).strip()

    def require_authentication(self, edit_config=lambda text: text):
        """Restart every node with authentication = "required" and without fault injection."""
        self.apply_fault("stop", "--all")
        token = self.issue_credential("operator", "submit,read-all,operate", "api.token")
        edit_text(os.path.join(self.directory, "nodes.toml"), lambda text: text.replace("api_address = '", "api_address = 'https://"))
        for node in self.nodes:
            edit_text(os.path.join(node.directory, "config.toml"), lambda text: edit_config(
                text.replace("authentication = 'auto'", "authentication = 'required'").replace("fault_injection = true", "fault_injection = false")))
            node.tls_context, node.token = create_tls_context(), token
            self.start_node(node)
        wait_until("all nodes are ready", lambda: all(node.read_admin("/readyz")[0] == 200 for node in self.nodes), 60)

    def start_node(self, node):
        with open(os.path.join(node.directory, "node.log"), "ab") as log:
            self.processes.append(subprocess.Popen([self.binary, "node", "--config", os.path.join(node.directory, "config.toml")],
                                                   stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "1"}))
        node.pid = self.processes[-1].pid

    def find_node(self, name, partition=None):
        return next(node for node in self.nodes if node.name == name and (partition is None or partition in node.partitions))

    def compute_partition(self, chain):
        multiplier, mask = 0x9E3779B97F4A7C15, 2**64 - 1
        mixed = chain * multiplier & mask
        return (((mixed ^ mixed >> 32) * multiplier & mask) >> 32) % self.partition_count

    def list_chains(self, partition, count, start=1):
        return [chain for chain in range(start, start + 50 * count + 100) if self.compute_partition(chain) == partition][:count]

    def get_owner_key(self, chain):
        if chain not in self.keys:
            seed = bytes.fromhex(self.keyring["owner_seed"].split(":")[-1])
            self.keys[chain] = Ed25519PrivateKey.from_private_bytes(hmac.digest(seed, b"owner" + chain.to_bytes(8, "big"), "sha256"))
        return self.keys[chain]

    def sign_operation(self, chain, fields, encoded_fields, key=None, operation_id=None):
        operation_id = operation_id or generate_operation_id()
        digest = hashlib.sha256(b"\2\1" + self.network_id + encode_uvarint(chain) + uuid.UUID(operation_id).bytes + encoded_fields).digest()
        return {"chain": str(chain), "id": operation_id, "signature": (key or self.get_owner_key(chain)).sign(digest).hex(), **fields}

    def create_transfer(self, chain, legs, reference=b"", operation_id=None):
        """Each of legs is (recipient, amount) or (recipient, amount, via)."""
        parts, documents = [b"\1", encode_uvarint(len(legs))], []
        for recipient, amount, *via in legs:
            parts += [encode_uvarint(recipient), encode_uvarint(amount), b"\1" + encode_uvarint(via[0]) if via else b"\0", encode_bytes(reference)]
            documents.append({"recipient": str(recipient), "amount": str(amount), "reference": encode_base64(reference), **({"via": str(via[0])} if via else {})})
        return self.sign_operation(chain, {"kind": "OPERATION_KIND_TRANSFER", "legs": documents}, b"".join(parts), operation_id=operation_id)

    def create_record_update(self, chain, key, value):
        fields = {"kind": "OPERATION_KIND_SET_RECORD", "key": encode_base64(key), "value": encode_base64(value)}
        return self.sign_operation(chain, fields, b"\2" + encode_bytes(key) + encode_bytes(value))

    def create_opening(self, chain, kind=1):
        owner = self.get_owner_key(chain).public_key().public_bytes_raw()
        registrar = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(self.keyring["registrar_key"].split(":")[-1]))
        return self.sign_operation(chain, {"kind": "OPERATION_KIND_OPEN_CHAIN", "owner": owner.hex(), "chainKind": kind}, b"\x08" + owner + bytes([kind]), registrar)


def require_status(result, expected):
    if result["status"] != expected:
        raise RuntimeError(f"status is {result['status']}, expected {expected}: {str(result)[:400]}")
    return result


def run_reproduction(reproduce):
    """Call reproduce(binary, is_control), which returns (has_bug, summary), and exit with 1, 0, or 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = reproduce(sys.argv[1], "--control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(summary)
    sys.exit(int(bool(has_bug)))
