"""Local network, JSON API client and operation signing for the reproductions."""

import base64
import contextlib
import glob
import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import uuid

import h2.config
import h2.connection
import h2.events
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

S3_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "testaccess", "AWS_SECRET_ACCESS_KEY": "testsecret"}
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
        self.key, self.peer_address, self.token = description["key"], description["addresses"]["peer"], None
        self.config_path, self.data_directory = os.path.join(self.directory, "config.toml"), os.path.join(self.directory, "data")

    def open_connection(self, timeout=30.0, address=None):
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

    def is_ready(self):
        try:
            return self.read_admin("/readyz")[0] == 200
        except OSError:
            return False

    def list_partition_statuses(self):
        return self.call_method("GetStatus", {})["status"]["partitions"]

    def set_faults(self, **settings):
        connection = http.client.HTTPConnection(self.admin_address, timeout=30)
        connection.request("PUT", "/faults", json.dumps(settings), {"Content-Type": "application/json"})
        response = connection.getresponse()
        if response.status // 100 != 2:
            raise RuntimeError(f"PUT /faults returned {response.status}: {response.read()}")
        connection.close()

    def set_option(self, key, value):
        """Set the only key of that name in config.toml, or add it at the top level."""
        line, pattern = f"{key} = {json.dumps(value)}", rf"(?m)^{key} = .*$"
        edit_text(self.config_path, lambda text: re.sub(pattern, lambda _: line, text) if re.search(pattern, text) else line + "\n" + text)

    def read_log(self):
        return read_text(os.path.join(self.directory, "node.log"))

    def send_signal(self, number):
        os.kill(self.pid, number)


class Network:
    """A `cairn localnet` in a temporary directory."""

    def __init__(self, binary, *options):
        self.cleanups = []
        self.binary, self.options = os.path.abspath(binary), options
        self.root = tempfile.mkdtemp(prefix="cairn-")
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
        self.run_command("localnet", "down", check=False)
        for cleanup in self.cleanups:
            cleanup()
        shutil.rmtree(self.root, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=150):
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, env={**os.environ, "CAIRN_NETWORK": self.directory, "GOMAXPROCS": "2", **S3_CREDENTIALS})
        if check and result.returncode:
            raise RuntimeError(f"cairn {arguments} exited with {result.returncode}: {result.stderr[-600:]} {result.stdout[-600:]}")
        return result

    def apply_fault(self, *arguments):
        self.run_command("localnet", "fault", *arguments)
        self.refresh_nodes()

    def get_path(self, *names):
        return os.path.join(self.root, *names)

    def sign_proposal(self, kind, path):
        for index, key in enumerate(self.keyring["governance_keys"][:2]):
            key_path = self.get_path(f"governance-{index}.key")
            with open(os.open(key_path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
                file.write(f"cairn-private-key:{key.split(':')[-1]}\n")
            self.run_command(kind, "sign", path, "--key", key_path)

    def send_payment(self, sender, recipient, timeout=10):
        return self.run_command("pay", "--from", sender, "--to", recipient, "--amount", 1, "--wait", "credited", "--timeout", f"{timeout}s", check=False)

    def refresh_nodes(self):
        self.nodes = [Node(description) for description in json.loads(self.run_command("localnet", "list", "--json").stdout)["nodes"]]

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

class Minio:
    """A loopback MinIO server with the bucket "history", behind a TCP proxy that can refuse connections or limit uploads."""

    def __enter__(self):
        self.root, self.is_refusing, self.upload_bytes_per_second = tempfile.mkdtemp(prefix="minio-"), False, None
        self.link_lock, self.uploaded_bytes = threading.Lock(), 0
        os.makedirs(os.path.join(self.root, "data", "history"))
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        environment = dict(os.environ, MINIO_ROOT_USER="testaccess", MINIO_ROOT_PASSWORD="testsecret", MINIO_BROWSER="off", MINIO_UPDATE="off", HOME=self.root, GOMAXPROCS="2")
        self.process = subprocess.Popen(["minio", "server", "--quiet", "--address", f"127.0.0.1:{self.port}", os.path.join(self.root, "data")],
                                        env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until("MinIO is ready", self.is_ready, 40)
        except BaseException:
            self.__exit__()
            raise
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"s3://history/cairn?region=us-east-1&endpoint=http://127.0.0.1:{self.listener.getsockname()[1]}&use_path_style=true"
        threading.Thread(target=self.accept_connections, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def is_ready(self):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=3)
        connection.request("GET", "/minio/health/cluster")
        return connection.getresponse().status == 200

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            if self.is_refusing or self.process.poll() is not None:
                client.close()
                continue
            server = socket.create_connection(("127.0.0.1", self.port))
            for arguments in ((client, server, True), (server, client, False)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, target, is_upload):
        try:
            while (data := source.recv(4096)) and not self.is_refusing:
                if is_upload and (rate := self.upload_bytes_per_second):
                    with self.link_lock:
                        self.uploaded_bytes += len(data)
                        time.sleep(len(data) / rate)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        source.close()


class MockApi:
    """A gRPC server that passes unary calls to node. It answers with edit_response(method, request, response)."""

    def __init__(self, node, edit_response):
        self.node, self.edit_response = node, edit_response
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, accepted):
        connection, paths, bodies = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False, header_encoding="utf-8")), {}, {}
        connection.initiate_connection()
        with accepted, contextlib.suppress(OSError, h2.exceptions.H2Error):
            while data := accepted.recv(65536):
                for event in connection.receive_data(data):
                    if isinstance(event, h2.events.RequestReceived):
                        paths[event.stream_id], bodies[event.stream_id] = dict(event.headers)[":path"], b""
                    elif isinstance(event, h2.events.DataReceived):
                        bodies[event.stream_id] += event.data
                    elif isinstance(event, h2.events.StreamEnded):
                        self.answer_call(connection, event.stream_id, paths[event.stream_id], bodies[event.stream_id][5:])
                accepted.sendall(connection.data_to_send())

    def answer_call(self, connection, stream_id, path, request):
        upstream = self.node.open_connection()
        upstream.request("POST", path, request, {"Content-Type": "application/proto"})
        response = self.edit_response(path.removeprefix(SERVICE_PATH), request, upstream.getresponse().read())
        connection.send_headers(stream_id, [(":status", "200"), ("content-type", "application/grpc")])
        connection.send_data(stream_id, b"\0" + len(response).to_bytes(4, "big") + response)
        connection.send_headers(stream_id, [("grpc-status", "0")], end_stream=True)


def iterate_mock_addresses(network, node, edit_response, round_count=30):
    """Give node's API address in the nodes file to a new MockApi in each round. Each change shuffles the forwarding order."""
    address = node.address
    for _ in range(round_count):
        mock = MockApi(node, edit_response)
        edit_text(os.path.join(network.directory, "nodes.toml"), lambda text: text.replace(address, mock.address))
        address = mock.address
        time.sleep(2.2)
        yield address
    raise RuntimeError(f"no call was forwarded to {node.name}")


CREDIT_AMOUNT, SAVEPOINT_SECONDS = 7, 20
LARGE_PARTITION_OPTIONS = ("--partitions", 1, "--chains", 20_100, "--savepoint-interval", f"{SAVEPOINT_SECONDS}s", "--checkpoint-interval", f"{SAVEPOINT_SECONDS}s",
                           "--cores-per-node", 2, "--batch-interval", "20ms")


def get_ledger_status(node):
    return node.list_partition_statuses()[0]["ledger"]


def count_unavailable_chains(nodes):
    return [int(get_ledger_status(node)["unavailableChainCount"]) for node in nodes]


def count_queued_saves(node):
    return float(re.search(r"(?m)^cairn_\w*queued_saves\S* (\S+)", node.read_admin("/metrics")[1].decode())[1])


def mount_stores(network):
    """Move the store of every node to one loop file system, and return its mount point."""
    image, mount_point = network.get_path("stores.img"), network.get_path("stores")
    network.apply_fault("stop", "--all")
    os.mkdir(mount_point)
    subprocess.run(["mkfs.ext4", "-q", image, "8G"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop,noatime", image, mount_point], check=True)
    network.cleanups.append(lambda: subprocess.run(["umount", mount_point]))
    for node in network.nodes:
        store_directory = os.path.join(node.data_directory, "store")
        os.symlink(shutil.move(store_directory, os.path.join(mount_point, node.name)), store_directory)
    network.apply_fault("start", "--all")
    network.run_command("localnet", "wait")
    return mount_point


def pay_and_fail_saves(network, recipients, node_count):
    """Credit recipients, and fail their next save on node_count nodes. `fail_writes` also selects log writes, so the saves wait until the log is idle."""
    mount_point = mount_stores(network)
    nodes = network.nodes
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        time.sleep(SAVEPOINT_SECONDS - time.time() % SAVEPOINT_SECONDS + 1.5)  # The next savepoint blocks all later saves.
        for payer, legs in enumerate((recipients[:10_000], recipients[10_000:]), 1):
            transfer = network.create_transfer(payer, [(recipient, CREDIT_AMOUNT) for recipient in legs])
            require_status(nodes[0].submit_operation(transfer, "WAIT_CREDITED"), "STATUS_CREDITED")
        connection = nodes[0].open_connection()
        connection.request("POST", SERVICE_PATH + "CheckpointPartition", "{}", {"Content-Type": "application/json"})
        wait_until("the saves are queued", lambda: min(map(count_queued_saves, nodes)) >= len(recipients), 10)
        log("queued saves:", list(map(count_queued_saves, nodes)), "at second", round(time.time() % SAVEPOINT_SECONDS), "of the savepoint interval")
        cuts = [[other.key for other in nodes if other is not node] for node in nodes]
        for node, cut in zip(nodes, cuts):
            node.set_faults(cut_peers=cut)
        time.sleep(6)
        for node, cut in zip(nodes[:node_count], cuts):
            node.set_faults(cut_peers=cut, fail_writes={"probability": 1})
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    wait_until("the chains have stopped", lambda: min(count_unavailable_chains(nodes[:node_count])) >= len(recipients), 15)
    log("stopped chains:", count_unavailable_chains(nodes))
    for node in nodes:
        node.set_faults()


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def get_last_line(result):
    return (result.stderr.strip() or result.stdout.strip() or "no output").splitlines()[-1]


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
