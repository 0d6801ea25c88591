"""Starts a Cairn test network as child processes, and signs operations for its JSON API."""
import base64
import hashlib
import hmac
import http.client
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import uuid
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


class SetupError(Exception):
    """The scenario did not reach its trigger."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Return the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def send_request(address, path, body=None, timeout_seconds=10):
    """Return the HTTP status and the response text. The status is 0 after a connection error."""
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        connection.close()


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


class Node:
    def __init__(self, binary, description):
        self.binary, self.name, self.directory = binary, description["name"], Path(description["directory"])
        self.api, self.admin = description["addresses"]["api"], description["addresses"]["admin"]
        self.data, self.config, self.log = self.directory / "data", self.directory / "config.toml", self.directory / "node.log"
        self.process, self.log_offset, self.core_count = None, 0, 1

    def start(self, command_prefix=()):
        self.log_offset = self.log.stat().st_size
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen([*command_prefix, self.binary, "node", "--config", self.config], stdout=log, stderr=log,
                                            env={**os.environ, "GOMAXPROCS": str(self.core_count)})

    def stop(self, signal_number=signal.SIGKILL):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
        self.process = None

    def wipe_data(self):
        for entry in self.data.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def read_log(self):
        """Return the log since the latest start."""
        with open(self.log, "rb") as log:
            log.seek(self.log_offset)
            return log.read().decode(errors="replace")

    def is_ready(self):
        return send_request(self.admin, "/readyz", timeout_seconds=2)[0] == 200

    def call_method(self, method, body, timeout_seconds=10):
        status, text = send_request(self.api, f"/cairn.v1.CairnService/{method}", body, timeout_seconds)
        return status, json.loads(text) if status == 200 else text


class Network:
    def __init__(self, binary):
        self.binary, self.root = os.path.abspath(binary), Path(tempfile.mkdtemp(prefix="cairn-"))
        self.directory, self.nodes, self.mounts, self.children, self.is_closed = self.root / "net", [], [], [], False

    def run_command(self, *arguments, check=True, timeout_seconds=120):
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds,
                                env={**os.environ, "CAIRN_NETWORK": str(self.directory), "GOMAXPROCS": "2"})
        if check and result.returncode:
            raise SetupError(f"cairn {' '.join(map(str, arguments))}: {result.stdout[-500:]} {result.stderr[-500:]}")
        return result

    def start_command(self, *arguments):
        child = subprocess.Popen([self.binary, *map(str, arguments)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
                                 env={**os.environ, "CAIRN_NETWORK": str(self.directory), "GOMAXPROCS": "1"})
        self.children.append(child)
        return child

    def create(self, *options):
        """Launch the network with `cairn localnet up`, and stop it again."""
        output = json.loads(self.run_command("localnet", "up", "--json", "--cores-per-node", 1, *options).stdout)
        self.nodes = [Node(self.binary, description) for description in output["nodes"]]
        self.network_id = bytes.fromhex(self.nodes[0].call_method("GetNetwork", {})[1]["networkId"])
        self.keyring = tomllib.loads((self.directory / "keyring.toml").read_text())
        self.run_command("localnet", "down")

    def start_nodes(self, nodes=None, timeout_seconds=90):
        nodes = nodes or self.nodes
        for node in nodes:
            node.start()
        if not wait_until(lambda: all(node.is_ready() for node in nodes), timeout_seconds):
            raise SetupError(f"the nodes are not ready after {timeout_seconds} s")

    def mount_directory(self, directory, *mount_arguments):
        """Move the content of a directory of a stopped node to a new file system, mounted at the same path."""
        previous = self.root / "previous-content"
        directory.rename(previous)
        directory.mkdir()
        subprocess.run(["mount", *mount_arguments, directory], check=True)
        self.mounts.append(directory)
        subprocess.run(["cp", "-a", f"{previous}/.", directory], check=True)
        shutil.rmtree(previous)

    def sign_operation(self, chain, kind_name, kind_byte, signed_fields, json_fields, private_key=None):
        private_key = private_key or hmac.digest(bytes.fromhex(self.keyring["owner_seed"][-64:]), b"owner" + chain.to_bytes(8, "big"), "sha256")
        identifier = bytearray((time.time_ns() // 1_000_000).to_bytes(6, "big") + os.urandom(10))
        identifier[6], identifier[8] = identifier[6] & 0x0F | 0x70, identifier[8] & 0x3F | 0x80
        digest = hashlib.sha256(b"\2\1" + self.network_id + encode_uvarint(chain) + identifier + bytes([kind_byte]) + signed_fields).digest()
        return {"chain": str(chain), "id": str(uuid.UUID(bytes=bytes(identifier))), "kind": f"OPERATION_KIND_{kind_name}", **json_fields,
                "signature": Ed25519PrivateKey.from_private_bytes(private_key).sign(digest).hex()}

    def sign_set_record(self, chain, key, value):
        return self.sign_operation(chain, "SET_RECORD", 2, encode_bytes(key) + encode_bytes(value), {"key": encode_base64(key), "value": encode_base64(value)})

    def sign_delete_record(self, chain, key):
        return self.sign_operation(chain, "DELETE_RECORD", 3, encode_bytes(key), {"key": encode_base64(key)})

    def sign_transfer(self, chain, recipients, reference=b""):
        fields = encode_uvarint(len(recipients)) + b"".join(encode_uvarint(recipient) + b"\1\0" + encode_bytes(reference) for recipient in recipients)
        legs = [{"recipient": str(recipient), "amount": "1", "reference": encode_base64(reference)} for recipient in recipients]
        return self.sign_operation(chain, "TRANSFER", 1, fields, {"legs": legs})

    def submit_operations(self, operations, nodes=None, timeout_seconds=120):
        """Return the final result of each operation, or None for one that has none after timeout_seconds."""
        results, deadline, attempt = [None] * len(operations), time.monotonic() + timeout_seconds, os.urandom(1)[0]
        while time.monotonic() < deadline and not self.is_closed:
            pending = [index for index, result in enumerate(results) if result is None]
            if not pending:
                break
            targets, attempt = nodes or self.nodes, attempt + 1
            status, response = targets[attempt % len(targets)].call_method(
                "Submit", {"submissions": [{"operation": operations[index], "wait": "WAIT_SENT"} for index in pending]}, 5)
            for index, result in zip(pending, response["results"] if status == 200 else []):
                if not (result.get("error") or {}).get("retryable"):
                    results[index] = result
            if None in results:
                time.sleep(0.1)
        return results

    def close(self):
        self.is_closed = True
        for child in self.children:
            child.kill()
            child.wait()
        for node in self.nodes:
            node.stop()
        if (self.directory / "localnet.json").exists():
            self.run_command("localnet", "down", check=False)
        for mount in reversed(self.mounts):
            subprocess.run(["umount", mount])
        if not os.environ.get("CAIRN_KEEP_DIRECTORY"):
            shutil.rmtree(self.root, ignore_errors=True)


def run_scenario(scenario):
    """Run scenario(network, is_control), which returns (has_bug, summary), and exit with its status."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    status, summary, network = 2, "set-up failed", None
    try:
        network = Network(sys.argv[1])
        has_bug, summary = scenario(network, "--control" in sys.argv[2:])
        status = int(has_bug)
    except BaseException as error:
        traceback.print_exc()
        summary = f"expected a complete set-up, got {error!r}"
    finally:
        try:
            if network:
                network.close()
        except Exception:
            traceback.print_exc()
    print(summary, flush=True)
    os._exit(status)
