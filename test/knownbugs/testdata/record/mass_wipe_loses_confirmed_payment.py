#!/usr/bin/env python3
"""Wiping three quarters of the validators loses a credited payment if the survivors lagged for under a second.

Usage: mass_wipe_loses_confirmed_payment.py BINARY [--control]

Two of eight validators receive no messages while one payment is certified. The other six are then wiped at
once, which is the proportion of 30 of 40. --control omits the lag.
"""

import os
import signal
import time

from common import call_method, run_reproduction, submit_required

AMOUNT = 250
INITIAL_BALANCE = 1000


def reproduce_bug(network, is_control):
    network.start_nodes("--validators=8", "--partitions=1", "--leader-term=60s", f"--initial-balance={INITIAL_BALANCE}")
    network.run_command("chain", "change-owner", 1, f"--owner=cairn-public-key:{network.owner.hex()}")
    time.sleep(2)
    leader_key = call_method(network.nodes[0], "GetStatus", {})["status"]["partitions"][0]["consensus"]["leader"]
    nodes = sorted(network.nodes, key=lambda node: node["key"] != leader_key)
    wiped, survivors = (",".join(str(node["index"]) for node in group) for group in (nodes[:6], nodes[6:]))
    start_time = time.time()
    if not is_control:
        network.apply_fault("partition", f"--validators={survivors}")
    try:
        result = submit_required(nodes[0], network.create_transfer(1, 2, AMOUNT), wait="WAIT_CREDITED")
    except (RuntimeError, TimeoutError):
        if is_control:
            raise
        return False, "expected no confirmed payment to be lost; got no confirmation without the durability margin"
    consensus = call_method(nodes[0], "GetStatus", {})["status"]["partitions"][0]["consensus"]
    for node in nodes[:6]:
        os.kill(node["pid"], signal.SIGKILL)
    print(f"{result['status']} in batch {result['batchHeight']}; killed {time.time() - start_time:.2f} s after the start; "
          f"the leader reported active_members {consensus['activeMembers']} and margin_missed {consensus['marginMissed']}", flush=True)
    time.sleep(0.3)
    network.apply_fault("heal", "--all")
    network.apply_fault("wipe", f"--validators={wiped}")
    if network.run_command("localnet", "wait", "--timeout=45s", check=is_control).returncode:
        return True, "expected the credited payment to survive; got a halted partition"
    balance = int(call_method(nodes[0], "GetChain", {"chain": 2})["chain"]["balance"])
    print("`status --check` exits with", network.run_command("status", "--check", check=False).returncode)
    return balance != INITIAL_BALANCE + AMOUNT, f"expected a balance of {INITIAL_BALANCE + AMOUNT} after the credited payment; got {balance}"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
