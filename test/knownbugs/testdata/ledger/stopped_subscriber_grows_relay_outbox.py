#!/usr/bin/env python3
"""Usage: stopped_subscriber_grows_relay_outbox.py BINARY [--control]

A relay's only subscriber is stopped on two of four validators. Payments through the relay must not take that channel
beyond the documented limits. With --control, the stopped chain is the payments' recipient instead of a subscriber.
"""
import time

from ledger_common import (
    KIND_APPROVE_SUBSCRIBER,
    KIND_SUBSCRIBE,
    Network,
    describe_result,
    encode_uvarint,
    run_script,
)

RELAY, STOPPED_CHAIN, PAYER, HEALTHY_NODE = 1, 5, 10, 2
LEG_COUNT, PAYROLL_COUNT, CHAIN_LIMIT = 3000, 40, 65_536


def check_behavior(binary, is_control):
    with Network(binary, "--chains", 200, "--relay-chains", RELAY, "--cores-per-node", 1) as network:
        if not is_control:
            network.execute_operations([network.sign_operation(RELAY, KIND_APPROVE_SUBSCRIBER, encode_uvarint(STOPPED_CHAIN))])
            network.execute_operations([network.sign_operation(STOPPED_CHAIN, KIND_SUBSCRIBE, encode_uvarint(RELAY))])
            network.run_command("localnet", "wait", "--drained", "--timeout", "30s")
        network.inject_fault("fail-writes", "--chain", STOPPED_CHAIN, "--probability", 1, "--validators", "0,1")
        network.call_method(HEALTHY_NODE, "CheckpointChain", {"chain": str(STOPPED_CHAIN)})
        time.sleep(3)
        if len(network.search_logs("chain is unavailable")) < 2:
            raise RuntimeError(f"chain {STOPPED_CHAIN} did not stop on two validators")
        legs, results = [(STOPPED_CHAIN if is_control else 100 + index % 100, 1, RELAY, b"") for index in range(LEG_COUNT)], []
        for _ in range(PAYROLL_COUNT):
            results.append(describe_result(network.submit_operations([network.sign_transfer(PAYER, legs)], HEALTHY_NODE)[0]))
            time.sleep(0.4)
        time.sleep(3)
        outbox_count = int(network.get_chain(RELAY, HEALTHY_NODE)["outboxMessages"])
        return outbox_count > CHAIN_LIMIT + 4 * LEG_COUNT, (
            f"expected at most about {CHAIN_LIMIT} messages in the relay's outbox, got {outbox_count}; "
            f"results {({result: results.count(result) for result in results})}")


if __name__ == "__main__":
    run_script(check_behavior)
