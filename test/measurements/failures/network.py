"""A deployed test network, as its commands and its supervisors show it."""

import concurrent.futures
import json
import subprocess
import time
import urllib.request
from pathlib import Path

COMMAND_TIMEOUT_SECONDS = 150
BALANCES_PER_COMMAND = 20_000


class SetupError(Exception):
    """The failure was not injected as the procedure requires, so the run proves nothing."""


def map_parallel(function, items, worker_count=16):
    with concurrent.futures.ThreadPoolExecutor(worker_count) as pool:
        return list(pool.map(function, items))


def wait_until(description, evaluate_condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := evaluate_condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_seconds} s while waiting for {description}")
        time.sleep(0.5)
    return result


def list_nodes(validators):
    return [node for validator in validators for node in validator["nodes"] or [] if node and node.get("partitions")]


def list_partitions(validators):
    return [partition for node in list_nodes(validators) for partition in node["partitions"]]


class Network:
    """violations lists the promises that the network has broken. output_directory receives the output of background commands."""

    def __init__(self, binary, directory, output_directory):
        self.binary, self.directory, self.output_directory = binary, directory, output_directory
        layout, self.control, self.genesis = (
            json.loads((directory / f"{name}.json").read_text()) for name in ("layout", "control", "genesis")
        )
        self.layout = [node for node in layout if not node.get("archive")]
        self.validator_indexes = sorted({node["index"] for node in self.layout})
        self.violations, self.processes, self.start_time = [], [], time.monotonic()

    def log_message(self, message):
        print(f"{time.monotonic() - self.start_time:6.1f}s {message[:900]}", flush=True)

    def check_condition(self, condition, violation):
        if not condition:
            self.violations.append(violation)
            self.log_message(f"VIOLATION: {violation}")

    def build_command(self, arguments):
        return [self.binary, *map(str, arguments), "--network", self.directory, "--json"]

    def try_command(self, *arguments):
        return subprocess.run(self.build_command(arguments), capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)

    def run_command(self, *arguments):
        result = self.try_command(*arguments)
        if result.returncode:
            raise SetupError(f"cairn {' '.join(map(str, arguments[:4]))}: {result.stderr[-400:]}")
        return json.loads(result.stdout)

    def start_command(self, name, *arguments):
        with open(self.output_directory / f"{name}.json", "w") as output, open(self.output_directory / f"{name}.log", "w") as log:
            self.processes.append(subprocess.Popen(self.build_command(arguments), stdout=output, stderr=log))
        return self.processes[-1]

    def read_output(self, file_name):
        return (self.output_directory / file_name).read_text()

    def control_node(self, node, action):
        host = node["addresses"]["peer"].rsplit(":", 1)[0]
        url = f"http://{host}:{self.control['port']}/nodes/{Path(node['directory']).name}/{action}?bytes=0"
        request = urllib.request.Request(url, method="POST", headers={"Authorization": f"Bearer {self.control['token']}"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).close()

    def get_validators(self):
        """Return the status of each validator, or an empty list if the command has no answer."""
        status = json.loads(self.try_command("status").stdout or "{}")
        return [validator for validator in status.get("validators") or [] if not validator["archive"]]

    def wait_until_ready(self):
        def get_ready_validators():
            validators = self.get_validators()
            return sum(validator["ready"] for validator in validators) == len(self.validator_indexes) and validators

        return wait_until("every validator to be ready", get_ready_validators, 120)

    def wait_until_drained(self):
        def is_drained():
            ledgers = [partition["ledger"] for partition in list_partitions(self.get_validators()) if partition.get("ledger")]
            return ledgers and not any(int(ledger["outbox_messages"]) + int(ledger["parked_messages"]) for ledger in ledgers)

        wait_until("empty outboxes and inboxes", is_drained, 60)

    def read_balances(self, chains):
        """Return the balance, height and partition of each chain."""
        chains = list(chains)

        def read_page(start):
            return self.run_command("chain", "balance", *chains[start : start + BALANCES_PER_COMMAND], "--timeout=60s")["balances"]

        pages = map_parallel(read_page, range(0, len(chains), BALANCES_PER_COMMAND), 4)
        return {int(row["chain"]): row | {"balance": int(row["balance"])} for page in pages for row in page}

    def check_audit(self, audit):
        """Wait for the process audit, and require that it has passed and that no node has counted a conflicting vote."""
        audit.wait(timeout=COMMAND_TIMEOUT_SECONDS)
        report = json.loads(self.read_output("audit.json") or "{}")
        self.check_condition(audit.returncode == 0, f"the audit failed: {report.get('violations')} {self.read_output('audit.log')[-300:]}")
        self.check_condition(not report.get("unchecked_nodes"), f"the audit did not check {report.get('unchecked_nodes')}")
        self.log_message(f"audit: {report.get('counts')}")
        conflict_count = sum(
            int(item["consensus"]["equivocations"]) for item in list_partitions(self.get_validators()) if item.get("consensus")
        )
        self.check_condition(conflict_count == 0, f"the nodes have counted {conflict_count} conflicting votes or proposals")
