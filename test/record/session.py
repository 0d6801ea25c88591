"""A local network, the threads that use it, and the record of what they have sent and received."""

import json
import random
import subprocess
import threading
import time
import tomllib
import traceback

import api
import formats

CHAIN_COUNT = 64
GENESIS_BALANCE = 10**6
RELAYS = (1, 2)
OPERATION_TTL_SECONDS = 15
OUTCOME_RETENTION_SECONDS = 3 * OPERATION_TTL_SECONDS
RECOVERY_DELAY_SECONDS = 2
PROGRESS_TIMEOUT_SECONDS = 120
TOPOLOGIES = {
    "small": ["--validators=4", "--partitions=2"],
    "seven": ["--validators=7", "--partitions=3"],
    "sharded": ["--validators=4", "--partitions=3", "--nodes-per-validator=2"],
}
# The intervals are short, so that a run prunes batches and outcomes.
NETWORK_FLAGS = [
    f"--chains={CHAIN_COUNT}",
    f"--initial-balance={GENESIS_BALANCE}",
    f"--relay-chains={','.join(map(str, RELAYS))}",
    "--archives=2",
    "--state-bytes=4MB",
    "--checkpoint-interval=3s",
    "--savepoint-interval=1s",
    f"--operation-ttl={OPERATION_TTL_SECONDS}s",
    f"--outcome-retention={OUTCOME_RETENTION_SECONDS}s",
    "--batch-interval=60ms",
    "--internal-option=storage.segment_bytes=100000",
    "--cores-per-node=2",
    "--memory-limit=512MiB",
]


class ProgressError(Exception):
    """A command has failed, or the network has not reached an expected state."""


def get_time_ms():
    return time.time_ns() // 10**6


class Session:
    def __init__(self, binary, output_directory, seed):
        self.binary, self.network_directory, self.seed = binary, output_directory / "network", seed
        self.nodes, self.threads = [], []
        self.unresponsive_until = {}
        self.is_stopping = threading.Event()
        self.start_time = time.monotonic()
        self.record = {
            "seed": seed,
            "committees": [],
            "batches": [],
            "operations": {},
            "attempts": [],
            "calls": [],
            "watches": [],
            "streamed_batches": [],
            "outages": [],
            "delivery_holds": [],
            "receipts": [],
            "closings": [],
            "verified_batches": [],
            "faults": [],
            "failures": [],
        }

    def log_message(self, message):
        print(f"{time.monotonic() - self.start_time:6.1f}s {message}", flush=True)

    def create_random(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except ProgressError as error:
                self.record["failures"].append(str(error))
            except Exception:  # noqa: BLE001
                self.record["failures"].append(traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def run_command(self, *arguments, uses_network=True):
        command = [self.binary, *map(str, arguments), *(["--network", self.network_directory] if uses_network else []), "--json"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            raise ProgressError(
                f"cairn {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stdout[:1500]} {result.stderr[-1500:]}"
            )
        return json.loads(result.stdout)

    def start_network(self, topology, protocol_version, other_flags):
        flags = [f"--recovery-delay={RECOVERY_DELAY_SECONDS}s"] if protocol_version == 4 else []
        self.nodes = self.run_command(
            "localnet",
            "up",
            f"--seed={self.seed}",
            f"--protocol-version={protocol_version}",
            *flags,
            *NETWORK_FLAGS,
            *TOPOLOGIES[topology],
            *other_flags,
        )["nodes"]
        self.keyring = tomllib.loads((self.network_directory / "keyring.toml").read_text())
        network = api.call_method(self.nodes[0], "GetNetwork", {}, PROGRESS_TIMEOUT_SECONDS)
        self.network_id, self.partition_count = network["networkId"], network["partitionCount"]
        self.genesis_owners = [
            formats.derive_genesis_owner(bytes.fromhex(self.keyring["owner_seed"]), chain) for chain in range(CHAIN_COUNT)
        ]
        self.record |= {
            "network_id": self.network_id,
            "committees": [network["committee"]],
            "batches": [[] for _ in range(self.partition_count)],
            "genesis_owners": [owner.public_key for owner in self.genesis_owners],
        }

    def refresh_nodes(self):
        self.nodes = self.run_command("localnet", "list")["nodes"]

    def refresh_committees(self):
        committees = self.record["committees"]
        for node in self.nodes:
            try:
                changes = api.call_method(node, "ListEpochChanges", {"afterEpoch": len(committees) - 1})["changes"]
            except api.ApiError:
                continue
            committees += [change["committee"] for change in changes if change["committee"]["epoch"] >= len(committees)]

    def get_partition(self, chain):
        return formats.compute_partition(chain, self.partition_count)

    def list_validator_nodes(self, index=None):
        return [node for node in self.nodes if not node.get("archive") and index in (None, node["index"])]

    def select_node(self, generator, nodes=None):
        """Return a random node. One that has just timed out is rare, so that paused nodes do not block every thread."""
        while True:
            node = generator.choice(nodes or self.nodes)
            if self.unresponsive_until.get(node["addresses"]["api"], 0) < time.monotonic() or generator.random() < 0.05:
                return node

    def send_request(self, node, method, request, is_stream=False):
        """Return the description of a call, with "response" or "error"."""
        call = {"method": method, "request": request, "start_ms": get_time_ms(), **describe_node(node)}
        try:
            call["response"] = list(api.stream_responses(node, method, request)) if is_stream else api.call_method(node, method, request)
        except api.ApiError as error:
            call["error"] = error.detail
            if error.detail["message"] == "TimeoutError":
                self.unresponsive_until[node["addresses"]["api"]] = time.monotonic() + 2
        return call | {"end_ms": get_time_ms()}

    def record_call(self, node, method, request, is_stream=False, convert_response=None):
        """Make a call, record it unless its connection has failed, and return its response or None."""
        call = self.send_request(node, method, request, is_stream)
        if convert_response and "response" in call:
            call["response"] = convert_response(call["response"])
        if call.get("error", {}).get("reason") != "TRANSPORT":
            self.record["calls"].append(call)
        return call.get("response")

    def get_status(self, node):
        status = self.send_request(node, "GetStatus", {}).get("response", {}).get("status")
        for partition in status["partitions"] if status else []:
            if partition.get("consensus", {}).get("equivocations"):
                self.record["failures"].append(f"{node['name']} has received conflicting votes in partition {partition['partition']}")
        return status

    def wait_until(self, description, evaluate_condition):
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while not (result := evaluate_condition()):
            if time.monotonic() > deadline:
                raise ProgressError(f"timeout of {PROGRESS_TIMEOUT_SECONDS} s while waiting for {description}")
            time.sleep(0.2)
        return result

    def wait_until_ready(self, nodes=None):
        for node in nodes or self.nodes:
            self.wait_until(f"{node['name']} node {node['node']} to be ready", lambda node=node: (self.get_status(node) or {}).get("ready"))

    def wait_for_batches(self, batch_count=3):
        heights = [len(batches) + batch_count for batches in self.record["batches"]]
        self.wait_until(f"batches {heights}", lambda: all(map(int.__ge__, map(len, self.record["batches"]), heights)))


def describe_node(node):
    return {"validator": node["name"], "key": node["key"], "node": node["node"], "is_archive": node.get("archive", False)}
