#!/usr/bin/env python3
"""Usage: relay_events_exhaust_memory.py BINARY [--control]

One payer sends payrolls through a relay with 64 subscribers, and obeys every refusal. The relay's events
count toward no limit, so its outbox fills the memory of every validator, and all of them refuse every
operation in every partition. With --control the relay has no subscribers.
"""

import os
import threading
import time

from ledger_common import (
    KIND_APPROVE_SUBSCRIBER,
    KIND_SUBSCRIBE,
    ApiError,
    Network,
    encode_uvarint,
    run_script,
)

RELAY, PAYER = 1, 10
MEMORY_LIMIT_MIB = 256
PAYROLL_COUNT, LEG_COUNT, REFERENCE_BYTES = 3, 10_000, 140
OBSERVATION_SECONDS = 100


def send_payrolls(network, stop_event, sent_payrolls):
    for index in range(PAYROLL_COUNT):
        legs = [(1000 + leg % 1000, 1, RELAY, os.urandom(REFERENCE_BYTES // 2).hex().encode()) for leg in range(LEG_COUNT)]
        operation = network.sign_transfer(PAYER, legs)
        while not stop_event.is_set():
            try:
                result = network.submit_operations([operation])[0]
            except (OSError, ApiError):
                result = {"status": "", "error": {}}
            if result["status"] == "STATUS_SENT":
                sent_payrolls.append(index)
                break
            if result.get("error", {}).get("reason") == "ERROR_REASON_EXPIRED":
                operation = network.sign_transfer(PAYER, legs)
            time.sleep(0.5)


def check_behavior(binary, is_control):
    with Network(binary, "--chains", 2000, "--relay-chains", RELAY, "--prune", "--cores-per-node", 1, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB") as network:
        subscribers = [] if is_control else range(100, 164)
        network.execute_operations([network.sign_operation(RELAY, KIND_APPROVE_SUBSCRIBER, encode_uvarint(chain)) for chain in subscribers])
        network.execute_operations([network.sign_operation(chain, KIND_SUBSCRIBE, encode_uvarint(RELAY)) for chain in subscribers])
        network.run_command("localnet", "wait", "--drained", "--timeout", "30s")
        # These two chains are in another partition than the relay, and use neither it nor the payer.
        sender, recipient = [chain for chain in range(300, 400) if network.get_partition(chain) != network.get_partition(RELAY)][:2]
        stop_event, sent_payrolls = threading.Event(), []
        threading.Thread(target=send_payrolls, args=(network, stop_event, sent_payrolls), daemon=True).start()
        start_time, peak_outbox, refusals = time.monotonic(), 0, {}
        while time.monotonic() - start_time < OBSERVATION_SECONDS and len(refusals) < len(network.nodes):
            time.sleep(1)
            outbox_count = None
            for node_index in range(len(network.nodes)):
                try:
                    outbox_count = int(network.get_chain(RELAY, node_index, timeout=2, allowStale=True)["outboxMessages"])
                    peak_outbox = max(peak_outbox, outbox_count)
                except (OSError, ApiError):
                    pass
                try:
                    result = network.submit_operations([network.sign_transfer(sender, [(recipient, 1, None, b"")])], node_index, timeout=3)[0]
                except (OSError, ApiError):
                    continue
                if "live heap" in result.get("error", {}).get("message", ""):
                    refusals[node_index] = result["error"]["message"]
            print(f"{time.monotonic() - start_time:.0f} s: {len(sent_payrolls)} payrolls sent, relay outbox {outbox_count}, "
                  f"RSS {network.read_resident_mebibytes()} MiB, {len(refusals)} nodes have refused the unrelated payer")
            if len(sent_payrolls) == PAYROLL_COUNT and outbox_count == 0 and network.get_chain(PAYER)["outboxMessages"] == "0":
                break
        stop_event.set()
        print(*refusals.values(), sep="\n")
        return len(refusals) >= 2, (
            f"expected no refusal of an unrelated payer for lack of memory; got it on {len(refusals)} of 4 nodes after {len(sent_payrolls)} payrolls "
            f"(relay outbox peak {peak_outbox}, peak RSS {max(network.read_resident_mebibytes('VmHWM'))} MiB, memory_limit {MEMORY_LIMIT_MIB} MiB)")


if __name__ == "__main__":
    run_script(check_behavior)
