"""Faults within the fault model of docs/guarantees.md, and its failures F1 to F3."""

import contextlib
import subprocess
import time

import api
from session import RECOVERY_DELAY_SECONDS, RELAYS, ProgressError, get_time_ms
from workload import STABLE_CHAINS

# Up to f of these run at once, each on its own validator.
VALIDATOR_FAULTS = (
    "kill",
    "pause",
    "wipe",
    "wipe_one_node",
    "interrupt_rejoin",
    "roll_back",
    "roll_back_in_isolation",
    "cut_off",
    "fill_disk",
    "fail_writes",
    "stop_chain",
    "stop_after_rejoin",
    "fail_file_system",
    "slow_disk",
)
NETWORK_FAULTS = (
    "kill_all",
    "crash_during_rejoin",
    "split_network",
    "pause_majority",
    "wipe_beyond_f",
    "wipe_all_in_turn",
    "roll_back_all",
    "wipe_all_and_resume",
    "corrupt_snapshots",
    "wipe_archive",
    "stop_chain_on_quorum",
    "congest_chain",
    "replace_validator",
    "reshard",
)
# These need governance or a still network, so they cannot run beside an upgrade.
EXCLUSIVE_FAULTS = ("replace_validator", "roll_back_all", "wipe_all_and_resume")


class Faults:
    def __init__(self, session, workload, readers):
        self.session, self.workload, self.readers = session, workload, readers
        self.indexes = sorted({node["index"] for node in session.list_validator_nodes()})
        self.fault_limit = (len(self.indexes) - 1) // 3

    def run_round(self, generator, name, should_upgrade):
        """Run the fault name, beside further validator faults up to f and any upgrade, and wait for the recovery."""
        indexes = generator.sample(self.indexes, len(self.indexes))
        if name in NETWORK_FAULTS:
            faults = [(name, indexes)]
        else:
            faults = list(zip([name, *generator.choices(VALIDATOR_FAULTS, k=self.fault_limit - 1)], indexes, strict=False))
        self.session.log_message(f"faults: {faults}")
        self.session.record["faults"].append({"start_ms": get_time_ms(), "faults": faults})
        threads = []
        if should_upgrade:  # It takes about a second, and usually starts first.
            head_start_seconds = generator.uniform(-0.4, 1)
            threads.append(self.session.start_thread(self.upgrade_protocol, max(0, -head_start_seconds)))
            time.sleep(max(0, head_start_seconds))
        threads += [
            self.session.start_thread(getattr(self, name), self.session.create_random(generator.random()), target)
            for name, target in faults
        ]
        for thread in threads:
            thread.join()
        if not self.session.record["failures"]:
            self.session.wait_until_ready()
            self.session.wait_for_batches()

    def apply_fault(self, action, indexes, *flags):
        self.session.run_command("localnet", "fault", action, "--validators", ",".join(map(str, indexes)), *flags)

    def probe_validator(self, generator, index, seconds, chain=None):
        """Read from one validator without a pause, to meet the first answers after a restart or a fault."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            self.readers.read_state(generator, generator.choice(self.session.list_validator_nodes(index)), chain)
            time.sleep(0.01)

    def restart_validator(self, generator, index):
        self.apply_fault("kill", [index])
        self.apply_fault("start", [index])
        self.probe_validator(generator, index, 1)

    def kill(self, generator, index):
        self.apply_fault("kill", [index])
        time.sleep(generator.choice((0, 1, 6)))
        self.apply_fault("start", [index])
        self.probe_validator(generator, index, 1)

    def pause(self, generator, index):
        self.apply_fault("pause", [index])
        time.sleep(generator.choice((0.5, 3, 11)))
        self.apply_fault("resume", [index])
        self.probe_validator(generator, index, 1)

    def wipe(self, generator, index):
        self.apply_fault("wipe", [index])
        self.probe_validator(generator, index, 1.5)

    def wipe_one_node(self, generator, index):
        self.apply_fault("wipe", [index], "--node", generator.choice(self.session.list_validator_nodes(index))["node"])
        self.probe_validator(generator, index, 1.5)

    def interrupt_rejoin(self, generator, index):
        self.apply_fault("wipe", [index])
        for _ in range(3):
            self.probe_validator(generator, index, generator.uniform(0, 0.6))
            self.apply_fault("kill", [index])
            self.apply_fault("start", [index])

    def roll_back(self, generator, index):
        self.apply_fault("backup", [index])
        self.probe_validator(generator, index, generator.choice((0.3, 2, 7)))
        self.apply_fault("rollback", [index])
        self.probe_validator(generator, index, 1.5)

    def roll_back_in_isolation(self, generator, index):
        """A validator that reaches no peer cannot catch up, so only its refusal keeps its reads monotonic."""
        self.apply_fault("backup", [index])
        self.session.wait_for_batches(10)
        self.probe_validator(generator, index, 0.5)
        self.apply_fault("partition", [index])
        self.apply_fault("rollback", [index])
        self.probe_validator(generator, index, 2)
        self.apply_fault("heal", [index])
        self.probe_validator(generator, index, 1)

    def cut_off(self, generator, index):
        self.apply_fault("partition", [index])
        self.probe_validator(generator, index, generator.choice((1, 5, 11)))
        if generator.random() < 0.4:
            self.apply_fault("wipe", [index])
            self.probe_validator(generator, index, 1)
        self.apply_fault("heal", [index])

    def find_stopped_partitions(self, index, chain):
        """Return the partitions in which the validator has stopped chain, or all chains if that is None."""
        statuses = filter(None, map(self.session.get_status, self.session.list_validator_nodes(index)))
        return [
            partition["partition"]
            for status in statuses
            for partition in status["partitions"]
            if (
                partition["failure"]
                if chain is None
                else any(
                    (item["chain"], item["state"]) == (chain, "stopped")
                    for item in partition.get("ledger", {}).get("unavailableChains", [])
                )
            )
        ]

    @contextlib.contextmanager
    def record_outage(self, index, chain):
        """Wait until the validator reports a stop, and record the duration of the block as one in which it must refuse requests."""
        partitions = self.session.wait_until(
            f"a stop of chain {chain} on validator {index}", lambda: self.find_stopped_partitions(index, chain)
        )
        outage = {
            "key": self.session.list_validator_nodes(index)[0]["key"],
            "chain": chain,
            "partitions": partitions,
            "start_ms": get_time_ms(),
        }
        yield
        self.session.record["outages"].append(outage | {"end_ms": get_time_ms()})

    def stop_storage(self, generator, index, fault, repair, chain=None):
        self.apply_fault(fault[0], [index], *fault[1:])
        with self.record_outage(index, chain):
            self.probe_validator(generator, index, generator.choice((0.5, 3)), chain)
            self.apply_fault(repair[0], [index], *repair[1:])
            self.probe_validator(generator, index, generator.choice((1, 5)), chain)
        self.restart_validator(generator, index)

    def fill_disk(self, generator, index):
        self.stop_storage(generator, index, ["disk-full"], ["disk-free"])

    def fail_writes(self, generator, index):
        self.stop_storage(generator, index, ["fail-writes", "--probability=0.1"], ["fail-writes", "--probability=0"])

    def stop_chain(self, generator, index):
        chain = generator.choice((*RELAYS, *STABLE_CHAINS[:3]))
        self.stop_storage(generator, index, ["fail-writes", f"--chain={chain}"], ["fail-writes", "--probability=0"], chain)

    def stop_after_rejoin(self, generator, index):
        """A stream that starts during a restore gets its batches from other validators, and must still end at a stop."""
        stop = generator.choice((self.stop_chain, self.stop_chain, self.fill_disk))
        self.apply_fault("partition", [index])
        self.apply_fault("wipe", [index])
        nodes = self.session.list_validator_nodes(index)
        for node in nodes:
            self.session.wait_until(f"the API of {node['name']}", lambda node=node: self.session.get_status(node))
            for partition in node["partitions"]:
                self.session.start_thread(self.readers.follow_batches_once, node, partition)
        self.probe_validator(generator, index, 0.5)
        self.apply_fault("heal", [index])
        self.session.wait_until_ready(nodes)
        stop(generator, index)

    def inject_file_system_faults(self, generator, index, settings):
        for node_settings, seconds in ({"file_system": settings}, generator.choice((2, 6))), ({}, 0.5):
            for node in self.session.list_validator_nodes(index):
                api.set_faults(node, node_settings)
            self.probe_validator(generator, index, seconds)

    def fail_file_system(self, generator, index):
        self.inject_file_system_faults(
            generator, index, {generator.choice(("write_error", "short_write", "sync_error", "corrupt_read")): 0.05}
        )
        self.restart_validator(generator, index)

    def slow_disk(self, generator, index):
        self.inject_file_system_faults(generator, index, {"latency_ns": generator.choice((30, 300, 2000)) * 10**6})

    @contextlib.contextmanager
    def park_messages(self, generator, indexes, chain):
        """Keep chain stopped on more than f validators during the block, so that its messages are parked."""
        stopped_indexes = indexes[: self.fault_limit + 1]
        self.apply_fault("fail-writes", stopped_indexes, f"--chain={chain}")
        with contextlib.ExitStack() as outages:
            for index in stopped_indexes:
                outages.enter_context(self.record_outage(index, chain))
            self.apply_fault("fail-writes", stopped_indexes, "--probability=0")
            yield
        for index in stopped_indexes:
            self.restart_validator(generator, index)

    def stop_chain_on_quorum(self, generator, indexes):
        with self.park_messages(generator, indexes, generator.choice((*RELAYS, *STABLE_CHAINS[:3]))):
            self.session.wait_for_batches(30)
            if generator.random() < 0.5:
                self.wipe(generator, indexes[-1])

    def congest_chain(self, generator, indexes):
        """Send payrolls to a stopped chain until payments to it are refused. Others must still be credited, and a joiner restores its inbox."""
        chain, attempts = generator.choice(STABLE_CHAINS[:3]), self.session.record["attempts"]

        def has_new_result(start, is_expected):
            return any(is_expected(attempt["result"]) for attempt in attempts[start:])

        def send_payroll():
            self.workload.add_payroll(generator.choice(STABLE_CHAINS[6:]), chain, generator.choice((None, *RELAYS)))
            self.session.wait_for_batches(5)
            return has_new_result(start, lambda result: result.get("error", {}).get("reason") == "ERROR_REASON_BACKPRESSURE")

        with self.park_messages(generator, indexes, chain):
            start = len(attempts)
            self.session.wait_until(f"the congestion of chain {chain}", send_payroll)
            start = len(attempts)
            self.session.wait_until(
                "a credit beside the congestion", lambda: has_new_result(start, lambda result: result.get("status") == "STATUS_CREDITED")
            )
            self.session.wait_for_batches(20)
            self.wipe(generator, indexes[-1])

    def kill_all(self, generator, indexes):
        self.session.run_command("localnet", "fault", "kill", "--all")
        time.sleep(generator.choice((0, 2)))
        self.apply_fault("start", indexes[:-1])
        self.probe_validator(generator, indexes[0], 1)
        self.session.run_command("localnet", "fault", "start", "--all")

    def crash_during_rejoin(self, generator, indexes):
        """Wipe or roll back f validators, and restart random ones and archives meanwhile."""
        self.apply_fault("backup", indexes[: self.fault_limit])
        time.sleep(generator.uniform(0, 2))
        self.apply_fault(generator.choice(("wipe", "rollback")), indexes[: self.fault_limit])
        for _ in range(8):
            selection = "--archives=0" if generator.random() < 0.2 else f"--validators={generator.choice(indexes)}"
            self.session.run_command("localnet", "fault", "kill", selection)
            self.probe_validator(generator, indexes[0], generator.uniform(0, 0.3))
            self.session.run_command("localnet", "fault", "start", selection)
            self.probe_validator(generator, indexes[0], generator.uniform(0, 0.5))

    def split_network(self, generator, indexes):
        self.apply_fault("partition", indexes[: len(indexes) // 2])
        self.probe_validator(generator, indexes[0], generator.choice((2, 11)))
        self.apply_fault("heal", indexes)

    def pause_majority(self, generator, indexes):
        self.apply_fault("pause", indexes[1:])
        self.probe_validator(generator, indexes[0], generator.choice((2, 11)))
        self.apply_fault("resume", indexes[1:])

    def wipe_beyond_f(self, generator, indexes):
        """F3, with the number of wipes that is safe also without the durability margin."""
        self.apply_fault("wipe", indexes[self.fault_limit + 1 :])
        self.probe_validator(generator, indexes[-1], 2)

    def wipe_all_in_turn(self, _generator, indexes):
        """F1: no validator keeps the disk with which it has sent the undelivered payments."""
        self.apply_fault("hold-delivery", indexes)
        hold_start_ms = get_time_ms()
        self.session.wait_for_batches(10)
        self.session.run_command("chain", "checkpoint", "--all")
        for start in range(0, len(indexes), self.fault_limit):
            self.apply_fault("wipe", indexes[start : start + self.fault_limit])
            self.session.wait_until_ready()
        for node in self.session.list_validator_nodes():
            for chain in STABLE_CHAINS[:3]:
                self.session.record_call(node, "ListOutbox", {"chain": chain})
        self.session.record["delivery_holds"].append((hold_start_ms, get_time_ms()))
        self.apply_fault("release-delivery", indexes)

    def stop_certification(self, indexes):
        """Split the network at an instant at which the archives have every batch, so that no validator's disk has the only copy."""

        def list_heights():
            statuses = map(self.session.get_status, self.session.nodes)
            return {(item["partition"], item["batchHeight"]) for status in statuses for item in (status or {}).get("partitions", [])}

        def try_split():
            self.apply_fault("partition", indexes[: len(indexes) // 2])
            time.sleep(1)
            heights = list_heights()
            time.sleep(1)
            if len(heights) == self.session.partition_count and heights == list_heights():
                return True
            self.apply_fault("heal", indexes)
            self.session.wait_for_batches()
            return False

        self.session.wait_until("equal batch heights without a quorum", try_split)

    def roll_back_all(self, generator, indexes):
        """Every validator returns to a backup beside current archives, which needs no governance."""
        self.apply_fault("backup", indexes)
        self.session.wait_for_batches(generator.choice((3, 60)))
        self.stop_certification(indexes)
        self.apply_fault("rollback", indexes)
        self.probe_validator(generator, indexes[0], 0.5)
        self.apply_fault("heal", indexes)
        self.probe_validator(generator, indexes[0], 1)

    def wipe_all_and_resume(self, generator, indexes):
        """Every validator loses its disk at once, and governance accepts the archives' last batches."""
        self.stop_certification(indexes)
        self.apply_fault("wipe", indexes)
        self.apply_fault("heal", indexes)
        self.probe_validator(generator, indexes[0], 1)
        admin_addresses = ",".join(node["addresses"]["admin"] for node in self.session.list_validator_nodes(indexes[0]))

        def try_resume():
            try:
                statement = self.sign_proposal("resume")
                self.session.run_command("resume", "submit", statement, "--admin", admin_addresses, uses_network=False)
            except ProgressError as error:  # The commands refuse until every node has restored and reported.
                self.session.log_message(" ".join(str(error).split())[-300:])
                return False
            return True

        self.session.wait_until("the resume statement", try_resume)
        self.probe_validator(generator, indexes[-1], 1)

    def corrupt_snapshots(self, generator, indexes):
        """Wipe a validator while all others serve altered snapshots."""
        self.apply_fault("corrupt-snapshots", indexes[1:], f"--probability={generator.choice((0.3, 1))}")
        self.wipe(generator, indexes[0])
        self.apply_fault("corrupt-snapshots", indexes[1:], "--probability=0")

    def wipe_archive(self, generator, _indexes):
        self.session.run_command("localnet", "fault", "wipe", "--archives=1")
        time.sleep(generator.uniform(0, 2))

    def change_nodes(self, action, index, *flags):
        command = self.session.start_thread(self.apply_fault, action, [index], *flags)
        while command.is_alive():
            command.join(0.3)
            self.session.refresh_nodes()
        self.session.refresh_nodes()

    def replace_validator(self, _generator, indexes):
        self.change_nodes("replace", indexes[0])
        self.session.refresh_committees()

    def reshard(self, generator, indexes):
        node_count = len(self.session.list_validator_nodes(indexes[0]))
        self.change_nodes("reshard", indexes[0], "--nodes", generator.choice([count for count in (1, 2) if count != node_count]))

    def write_key_file(self, private_key):
        path = self.session.network_directory / "signing.key"
        path.touch(0o600)
        path.write_text(private_key)
        return path

    def sign_proposal(self, command, *flags):
        """Write the proposal of a governance command, sign it with every key, and return its file."""
        proposal = self.session.network_directory / f"{command}.json"
        proposal.unlink(missing_ok=True)
        self.session.run_command(command, "propose", *flags, "--output", proposal)
        for key in self.session.keyring["governance_keys"]:
            self.session.run_command(command, "sign", proposal, "--key", self.write_key_file(key), uses_network=False)
        return proposal

    def change_committee(self, *flags):
        self.session.run_command("committee", "submit", self.sign_proposal("committee", *flags), "--force")
        self.session.refresh_committees()

    def upgrade_protocol(self, delay_seconds):
        def try_upgrade():
            try:
                self.change_committee("--protocol-version=4")
            except ProgressError as error:  # A fault can prevent or cancel the change.
                self.session.log_message(" ".join(str(error).split())[-300:])
                self.session.refresh_committees()
            return self.session.record["committees"][-1]["protocolVersion"] == 4

        time.sleep(delay_seconds)
        self.session.wait_until("the upgrade", try_upgrade)
        self.session.log_message("upgraded to protocol version 4")

    def set_controller(self):
        key_file = self.write_key_file(self.workload.controller.private_key.private_bytes_raw().hex())
        public_key = subprocess.check_output([self.session.binary, "keygen", "--show", key_file], text=True).strip()
        self.change_committee("--controller-key", public_key, f"--recovery-delay={RECOVERY_DELAY_SECONDS}s")
