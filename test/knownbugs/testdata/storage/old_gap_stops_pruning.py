#!/usr/bin/env python3
"""A validator must prune the batches that its running, current archive holds, whatever older history is lost.

Usage: old_gap_stops_pruning.py BINARY [--control]
The archive loses its disk while one validator is down. With --control, that validator returns before the loss.
"""
from cairn_harness import *

LOAD_SECONDS = 20


def measure_log_bytes(node):
    return int(subprocess.run(["du", "-sb", node.data / "log-0"], capture_output=True, text=True).stdout.split()[0])


def run_test(network, is_control):
    network.create("--chains", 100, "--partitions", 1, "--archives", 1, "--checkpoint-interval", "1s", "--savepoint-interval", "1s")
    network.start_nodes()
    validator, *other_validators, archive = network.nodes

    def write_records(seconds):
        for _ in range(2 * seconds):
            network.submit_operations([network.sign_set_record(chain, b"key", os.urandom(10_000)) for chain in range(100)], other_validators)
            time.sleep(0.5)

    write_records(1)
    validator.stop(signal.SIGTERM)
    write_records(10)
    if is_control:
        network.start_nodes([validator])
        write_records(6)
    archive.stop()
    archive.wipe_data()
    network.start_nodes([archive])
    if not is_control:
        network.start_nodes([validator])
    write_records(LOAD_SECONDS)
    # The partition is idle now, so every validator can prune all of the load.
    is_pruned = wait_until(lambda: max(map(measure_log_bytes, network.nodes[:4])) < LOAD_SECONDS * 1_000_000, 20, 1)
    sizes = [round(measure_log_bytes(node) / 1e6, 1) for node in network.nodes]
    if not archive.is_ready() or max(sizes[1:4]) >= LOAD_SECONDS:
        raise SetupError(f"expected a ready archive and pruned logs on the other validators, got {sizes} MB")
    print(network.run_command("status", check=False).stdout)
    return not is_pruned, f"expected a pruned log on {validator.name}, got {sizes[0]} MB; the other validators have {sizes[1:4]}, the archive {sizes[4]}"


run_scenario(run_test)
